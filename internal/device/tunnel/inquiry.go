package tunnel

import (
	"context"
	"crypto/rand"
	"net/netip"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/network/packet"
)

const (
	inquireEvery = 500 * time.Millisecond
	// lately is as long as a trial may take.
	lately = 5 * time.Second
	// A finding must fit in a note.
	maxObstacles, maxObstacleBytes = 2, 420
	// unservedField is the key of Finding.Unserved. An earlier release drops a whole finding that has it.
	unservedField = 7
)

// A Flow is what `qmesh why` asks about. With no protocol it is any traffic.
type Flow struct {
	From  [4]byte `cbor:"1,keyasint"`
	To    [4]byte `cbor:"2,keyasint"`
	Proto uint8   `cbor:"3,keyasint,omitempty"`
	Port  uint16  `cbor:"4,keyasint,omitempty"`
}

// A Finding is what one daemon on a flow's way knows against it.
type Finding struct {
	// Refusal is its gate's, judged at entry Position of the log.
	Refusal  wire.Refusal `cbor:"1,keyasint,omitempty"`
	Position uint64       `cbor:"2,keyasint,omitempty"`
	// Absent holds the ends that are its phones, and have no session.
	Absent []wire.Key `cbor:"3,keyasint,omitempty"`
	// Obstacles says in words what is in the way on its machine.
	Obstacles []string `cbor:"4,keyasint,omitempty"`
	// Suspected says what may be.
	Suspected []string `cbor:"6,keyasint,omitempty"`
	Userspace bool     `cbor:"5,keyasint,omitempty"`
	// Unserved is true of an exposed port whose service has not lately taken a connection. The port itself accepts them all.
	Unserved bool `cbor:"7,keyasint,omitempty"`
}

// Gate returns what judges this device's packets.
func (t *Tunnel) Gate() *policy.Gate { return t.policy }

// Inspect gives this device's finding.
func (t *Tunnel) Inspect(f Flow) Finding {
	v, pass := t.cfg.View(), t.pass()
	from, to := netip.AddrFrom4(f.From), netip.AddrFrom4(f.To)
	found := Finding{Refusal: pass.Opens(from, to, policy.Service{Proto: f.Proto, Port: f.Port}), Position: v.Position, Userspace: t.cfg.Userspace}
	if found.Refusal == policy.ErrNoRule && f.Proto == 0 {
		found.Refusal = ""
	}
	if served := t.served[f.Port]; served != nil && f.Proto == policy.TCP && to == t.self() {
		found.Unserved = t.uptime() >= served.get()
	}
	for _, address := range []netip.Addr{from, to} {
		if m, ok := v.Roster.ByAddr(address); ok && m.Via == v.Self {
			if p := t.peers.find(m.Key); p == nil || !p.usable(t.uptime()) {
				found.Absent = append(found.Absent, m.Key)
			}
		}
		end, _, ok := t.layout().Locate(address)
		own := ok && end.Member.Key == v.Self
		if own {
			address = end.Hosts.Addr() // as this machine knows it
		}
		if t.user != nil && own && end.Routed() {
			if _, err := t.ways.To(address); err != nil {
				found.Obstacles = append(found.Obstacles, err.Error())
			}
		}
		if t.host != nil {
			obstacles, suspected := t.host.Obstacles(address)
			found.Obstacles, found.Suspected = append(found.Obstacles, lists.Without(obstacles, found.Obstacles)...), suspected
		}
	}
	return found
}

type inquiryKey struct {
	peer  wire.Key
	nonce [16]byte
}

type inquiries struct {
	waiting sync.Map // inquiryKey to chan Finding
	allowed *rate.Limiter
}

// newInquiries answers ten a second, however many members ask.
func newInquiries() *inquiries { return &inquiries{allowed: rate.NewLimiter(10, 30)} }

// Inquire asks another daemon for its finding, until ctx ends. It needs no tunnel, so a lapsed device answers too.
func (t *Tunnel) Inquire(ctx context.Context, peer wire.Key, f Flow) (Finding, error) {
	key, answer := inquiryKey{peer: peer}, make(chan Finding, 1)
	rand.Read(key.nonce[:])
	t.inquiries.waiting.Store(key, answer)
	defer t.inquiries.waiting.Delete(key)
	for {
		t.cfg.Mux.Send(peer, packet.Handshakes, wire.Encode(note{Version: noteVersion, Kind: inquiry, Nonce: key.nonce, Flow: f, Newest: unservedField}))
		select {
		case found := <-answer:
			return found, nil
		case <-ctx.Done():
			return Finding{}, ctx.Err()
		case <-time.After(inquireEvery):
		}
	}
}

// readInquiry takes an inquiry or a finding. It runs on the Mux's reader.
func (t *Tunnel) readInquiry(from wire.Key, n note) wire.Refusal {
	switch {
	case n.Kind == inquiry && !t.inquiries.allowed.Allow():
		return wire.ErrRateLimited
	case n.Kind == inquiry:
		go t.answerInquiry(from, n)
	default:
		if answer, ok := t.inquiries.waiting.LoadAndDelete(inquiryKey{from, n.Nonce}); ok {
			answer.(chan Finding) <- n.Finding
		}
	}
	return ""
}

// answerInquiry describes this machine only to a member that has some business with it.
func (t *Tunnel) answerInquiry(from wire.Key, n note) {
	v, found := t.cfg.View(), t.Inspect(n.Flow)
	self, admitted := v.Member(v.Self)
	asker, known := v.Member(from)
	if !admitted || !known {
		return
	}
	if !self.Shares(asker) && !t.carries(from, n.Flow, found) {
		found.Obstacles, found.Suspected = nil, nil
	}
	found.Unserved = found.Unserved && n.Newest >= unservedField
	found.Obstacles = shorten(found.Obstacles, maxObstacles)
	found.Suspected = shorten(found.Suspected, maxObstacles-len(found.Obstacles))
	t.cfg.Mux.Send(from, packet.Handshakes, wire.Encode(note{Version: noteVersion, Kind: finding, Nonce: n.Nonce, Finding: found}))
}

func shorten(texts []string, most int) (short []string) {
	for _, text := range texts[:min(len(texts), most)] {
		short = append(short, strings.ToValidUTF8(text[:min(len(text), maxObstacleBytes)], ""))
	}
	return short
}

// carries reports whether a member is the source of a flow that the rules let in.
func (t *Tunnel) carries(member wire.Key, f Flow, found Finding) bool {
	source, _, ok := t.policy.Layout(t.cfg.View()).Locate(netip.AddrFrom4(f.From))
	return ok && found.Refusal == "" && f.Proto != 0 && (source.Member.Key == member || source.Member.Via == member)
}
