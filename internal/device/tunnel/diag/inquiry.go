package diag

import (
	"context"
	"crypto/rand"
	"net/netip"
	"strings"
	"sync"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/network/packet"
)

const (
	inquireEvery = 500 * time.Millisecond
	// A finding must fit in an envelope.
	maxObstacles, maxObstacleBytes = 2, 420
)

// Inspect gives this device's finding.
func (p *Prober) Inspect(f Flow) Finding {
	v, pass := p.cfg.View(), p.cfg.Pass()
	from, to := netip.AddrFrom4(f.From), netip.AddrFrom4(f.To)
	found := Finding{Refusal: pass.Opens(from, to, policy.Service{Proto: f.Proto, Port: f.Port}), Position: v.Position, Userspace: p.cfg.Userspace != nil}
	if found.Refusal == policy.ErrNoRule && f.Proto == 0 {
		found.Refusal = ""
	}
	layout := p.cfg.Layout().Between(f.From, f.To)
	for _, address := range []netip.Addr{from, to} {
		carrier, carried := pass.Carrier(address)
		here := carried && carrier.Key == v.Self
		if m, ok := v.Roster.ByAddr(address); ok && m.Phone() && here && !p.cfg.Connected(m.Key) {
			found.Absent = append(found.Absent, m.Key)
		}
		end, _, ok := layout.Locate(address)
		own := ok && layout.Holds(end)
		if own {
			address = end.Hosts.Addr() // as this machine knows it
		}
		obstacles, suspected := p.cfg.Obstacles(address, own && end.Routed())
		found.Obstacles, found.Suspected = append(found.Obstacles, lists.Without(obstacles, found.Obstacles)...), suspected
	}
	return found
}

type inquiryKey struct {
	peer  wire.Key
	nonce [16]byte
}

// Inquire asks another daemon for its finding, until ctx ends. It needs no tunnel, so a lapsed device answers too.
func (p *Prober) Inquire(ctx context.Context, peer wire.Key, f Flow) (Finding, error) {
	m := envelope.Inquiry{Flow: f}
	rand.Read(m.Nonce[:])
	return exchange[Finding](ctx, p, &p.inquiries, inquiryKey{peer, m.Nonce}, m)
}

// exchange repeats a question until its answer comes on the channel that it has put in awaited, or ctx ends.
func exchange[Answer any](ctx context.Context, p *Prober, awaited *sync.Map, key inquiryKey, question envelope.Message) (none Answer, _ error) {
	answer := make(chan Answer, 1)
	awaited.Store(key, answer)
	defer awaited.Delete(key)
	for {
		p.cfg.Mux.Send(key.peer, packet.Handshakes, question.Encode())
		select {
		case found := <-answer:
			return found, nil
		case <-ctx.Done():
			return none, ctx.Err()
		case <-time.After(inquireEvery):
		}
	}
}

// Inquiry takes another daemon's question. Like Reply, it runs on the Mux's reader.
func (p *Prober) Inquiry(from wire.Key, n envelope.Inquiry) wire.Refusal {
	if !p.answers.Allow() {
		return wire.ErrRateLimited
	}
	go p.answerInquiry(from, n)
	return ""
}

// Reply takes the answer to one of Inquire's questions.
func (p *Prober) Reply(from wire.Key, n envelope.Reply) {
	if answer, ok := p.inquiries.LoadAndDelete(inquiryKey{from, n.Nonce}); ok {
		answer.(chan Finding) <- n.Finding
	}
}

// answerInquiry describes this machine only to a member that has some business with it.
func (p *Prober) answerInquiry(from wire.Key, n envelope.Inquiry) {
	v, found := p.cfg.View(), p.Inspect(n.Flow)
	self, admitted := v.Member(v.Self)
	asker, known := v.Member(from)
	if !admitted || !known {
		return
	}
	if !self.Shares(asker) && !p.carries(from, n.Flow, found) {
		found.Obstacles, found.Suspected = nil, nil
	}
	found.Obstacles = shorten(found.Obstacles, maxObstacles)
	found.Suspected = shorten(found.Suspected, maxObstacles-len(found.Obstacles))
	p.cfg.Mux.Send(from, packet.Handshakes, envelope.Reply{Nonce: n.Nonce, Finding: found}.Encode())
}

func shorten(texts []string, most int) (short []string) {
	for _, text := range texts[:min(len(texts), most)] {
		short = append(short, strings.ToValidUTF8(text[:min(len(text), maxObstacleBytes)], ""))
	}
	return short
}

// carries reports whether a member is the source of a flow that the rules let in.
func (p *Prober) carries(member wire.Key, f Flow, found Finding) bool {
	source, _, ok := p.cfg.Layout().Locate(netip.AddrFrom4(f.From))
	return ok && found.Refusal == "" && f.Proto != 0 && policy.MayCarry(p.cfg.View().Roster, member, source)
}
