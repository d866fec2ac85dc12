package diag

import (
	"context"
	"crypto/rand"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/network/packet"
)

// A support device may have a member try one TCP connection of its own, and learns only how that went. The member's
// limit alone would let it scan one server from thousands of members at once. So the member also asks the daemon at the
// other end, which limits the different services that are tried there. See journal/trying-from-afar.md.
const (
	// A source tries so many connections at once, and then one each sourceEvery.
	sourceBurst, sourceEvery = 10, 6 * time.Second
	// A destination lets so many different services be tried at once, and then another each serviceEvery.
	serviceBurst, serviceEvery = 10, time.Minute
	// remembered is how many requests a source keeps the answers to, and how many services a destination lets be tried again.
	remembered = 32

	permitPatience, connectPatience = 3 * time.Second, 5 * time.Second
	// TrialPatience is how long an asker should wait for another device's trial.
	TrialPatience = permitPatience + connectPatience + 2*time.Second
)

// The reasons for which a trial is not made, besides the gate's and wire.ErrRateLimited.
const (
	ErrNotSupport wire.Refusal = "not-support"
	// ErrNoPermit means that the destination did not answer, and ErrTooManyServices that it said no.
	ErrNoPermit        wire.Refusal = "no-permit"
	ErrTooManyServices wire.Refusal = "too-many-services"
)

// trials holds what bounds the trials that other devices ask for.
type trials struct {
	awaited sync.Map // inquiryKey to chan envelope.TrialReply

	mu                sync.Mutex
	sources, services *rate.Limiter
	recent            []*trial
	permitted         []netip.AddrPort
}

// A trial is one request. Its reply is nil while it runs.
type trial struct {
	inquiryKey
	reply []byte
}

func keepLast[T any](list []T, item T) []T {
	return append(list[max(0, len(list)+1-remembered):], item)
}

// TryAt has a flow's source try it, and waits until ctx ends. The refusal says why it would not.
func (p *Prober) TryAt(ctx context.Context, source wire.Key, f Flow) (Trial, wire.Refusal, error) {
	reply, err := p.request(ctx, source, envelope.TrialRequest{Flow: f})
	return Trial(reply.Trial), reply.Refusal, err
}

func (p *Prober) request(ctx context.Context, peer wire.Key, m envelope.TrialRequest) (envelope.TrialReply, error) {
	rand.Read(m.Nonce[:])
	return exchange[envelope.TrialReply](ctx, p, &p.trials.awaited, inquiryKey{peer, m.Nonce}, m)
}

// TrialReply takes the answer to a request. Like TrialRequest, it runs on the Mux's reader.
func (p *Prober) TrialReply(from wire.Key, m envelope.TrialReply) {
	if answer, ok := p.trials.awaited.LoadAndDelete(inquiryKey{from, m.Nonce}); ok {
		answer.(chan envelope.TrialReply) <- m
	}
}

// TrialRequest takes a support device's request, or a source's question.
func (p *Prober) TrialRequest(from wire.Key, m envelope.TrialRequest) wire.Refusal {
	if !p.answers.Allow() {
		return wire.ErrRateLimited
	}
	go func() {
		if m.Permit {
			p.cfg.Mux.Send(from, packet.Handshakes, envelope.TrialReply{Nonce: m.Nonce, Refusal: p.permit(from, m.Flow)}.Encode())
		} else if reply := p.serve(from, m); reply != nil {
			p.cfg.Mux.Send(from, packet.Handshakes, reply)
		}
	}()
	return ""
}

// opens judges one TCP connection from a device's own address.
func (p *Prober) opens(source wire.Key, f Flow) wire.Refusal {
	m, ok := p.cfg.View().Member(source)
	if !ok || m.Addr.As4() != f.From || f.Proto != policy.TCP || f.Port == 0 {
		return wire.ErrMalformed
	}
	pass := p.cfg.Pass()
	return pass.Opens(m.Addr, netip.AddrFrom4(f.To), policy.Service{Proto: f.Proto, Port: f.Port})
}

// permit is the destination's part.
func (p *Prober) permit(source wire.Key, f Flow) wire.Refusal {
	if refusal := p.opens(source, f); refusal != "" {
		return refusal
	}
	t, service := &p.trials, netip.AddrPortFrom(netip.AddrFrom4(f.To), f.Port)
	t.mu.Lock()
	defer t.mu.Unlock()
	if !slices.Contains(t.permitted, service) {
		if !t.services.Allow() {
			return ErrTooManyServices
		}
		t.permitted = keepLast(t.permitted, service)
	}
	return ""
}

// serve is the source's part. However often a request comes, it is tried once. The reply is nil meanwhile.
func (p *Prober) serve(asker wire.Key, m envelope.TrialRequest) []byte {
	refuse := func(why wire.Refusal) []byte { return envelope.TrialReply{Nonce: m.Nonce, Refusal: why}.Encode() }
	v := p.cfg.View()
	member, ok := v.Member(asker)
	if !ok || !v.Roster.Supports(member.Tags) || policy.Standing(v, p.cfg.Clock.Now(), member) != "" {
		return refuse(ErrNotSupport)
	}
	if refusal := p.opens(v.Self, m.Flow); refusal != "" {
		return refuse(refusal)
	}
	mine, earlier, allowed := p.trials.begin(inquiryKey{asker, m.Nonce})
	if !allowed {
		return refuse(wire.ErrRateLimited)
	} else if mine == nil {
		return earlier
	}
	reply := envelope.TrialReply{Nonce: m.Nonce, Refusal: p.seekPermit(m.Flow)}
	if to := netip.AddrPortFrom(netip.AddrFrom4(m.Flow.To), m.Flow.Port); reply.Refusal == "" {
		p.cfg.Logger.Info("trying a connection for a support device", "device", member.Name, "to", to)
		ctx, cancel := context.WithTimeout(p.ctx, connectPatience)
		defer cancel()
		reply.Trial = uint8(p.TryConnect(ctx, to))
	}
	p.trials.mu.Lock()
	defer p.trials.mu.Unlock()
	mine.reply = reply.Encode()
	return mine.reply
}

// begin returns a new trial, or else the reply so far to one that has begun.
func (t *trials) begin(key inquiryKey) (mine *trial, earlier []byte, allowed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.IndexFunc(t.recent, func(o *trial) bool { return o.inquiryKey == key }); i >= 0 {
		return nil, t.recent[i].reply, true
	}
	if !t.sources.Allow() {
		return nil, nil, false
	}
	mine = &trial{inquiryKey: key}
	t.recent = keepLast(t.recent, mine)
	return mine, nil, true
}

func (p *Prober) seekPermit(f Flow) wire.Refusal {
	pass := p.cfg.Pass()
	carrier, ok := pass.Carrier(netip.AddrFrom4(f.To))
	switch self := p.cfg.View().Self; {
	case !ok:
		return ErrNoPermit
	case carrier.Key == self:
		return p.permit(self, f)
	}
	ctx, cancel := context.WithTimeout(p.ctx, permitPatience)
	defer cancel()
	reply, err := p.request(ctx, carrier.Key, envelope.TrialRequest{Flow: f, Permit: true})
	if err != nil {
		return ErrNoPermit
	}
	return reply.Refusal
}
