// Package onlink proves that a link is the LAN of a gateway's subnet, and not another
// with the same numbers. A device broadcasts a fresh question on the link. The gateway
// answers over the authenticated channel, and only if it heard the question on that subnet.
package onlink

import (
	"cmp"
	"context"
	"crypto/rand"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/net/ipv4"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/transport"
)

// Port is the one that LANs already open for beacons.
const Port = transport.BeaconPort

const (
	// An answer counts only for the latest question, which is replaced this often.
	round = 5 * time.Second
	// patience is how long a gateway may take before its silence is worth a warning.
	patience   = time.Second
	firstRetry = 50 * time.Millisecond
	// unrouted is the TTL of a packet that has crossed no router (RFC 5082).
	unrouted = 255
	magic    = "qmesh-lan?"
)

// A question travels in the clear, after magic.
type question struct {
	_       struct{} `cbor:",toarray"`
	Asker   netip.Addr
	Gateway netip.Addr
	Hosts   netip.Prefix
	Nonce   [16]byte
}

// An Answer names the whole question, so that nobody on the way can change its subnet.
type Answer = [16]byte

func (q question) answer() Answer {
	sum := wire.Digest("onlink/1", q)
	return Answer(sum[:])
}

// A Guess is that some hosts of a gateway's subnet are on a link.
type Guess struct {
	Gateway wire.Key
	// Self and GatewayAddr are mesh addresses.
	Self, GatewayAddr netip.Addr
	Hosts             netip.Prefix
	Link              int
	// From is this machine's address on the link.
	From netip.Addr
	// Epoch changes when the link's carrier does, which makes this another guess.
	Epoch uint32
}

// A Verdict is how a guess stands.
type Verdict int

// The verdicts, from worst to best.
const (
	Unproved Verdict = iota
	Pending
	Proved
)

// An Asker asks about each of a set of guesses until it is answered.
type Asker struct {
	changed func()

	mu     sync.Mutex
	trials map[Guess]*trial
}

type trial struct {
	stop     context.CancelFunc
	expected Answer
	verdict  Verdict
}

// NewAsker returns an Asker that calls changed when a verdict has changed.
func NewAsker(changed func()) *Asker { return &Asker{changed: changed} }

// Test replaces the guesses, and says how each stands. It gives Proved once, and then forgets that guess.
func (a *Asker) Test(guesses []Guess) map[Guess]Verdict {
	a.mu.Lock()
	defer a.mu.Unlock()
	verdicts, next := map[Guess]Verdict{}, map[Guess]*trial{}
	for _, g := range guesses {
		t := cmp.Or(next[g], a.trials[g])
		if t == nil {
			ctx, stop := context.WithCancel(context.Background())
			t = &trial{stop: stop, verdict: Pending}
			rand.Read(t.expected[:]) // so that nothing matches before it has asked
			go a.ask(ctx, g, t)
		}
		if verdicts[g] = t.verdict; t.verdict != Proved {
			next[g] = t
		}
	}
	for g, t := range a.trials {
		if next[g] == nil {
			t.stop()
		}
	}
	a.trials = next
	return verdicts
}

// Heard takes an answer that is known to come from gateway. It never blocks.
func (a *Asker) Heard(gateway wire.Key, answer Answer) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for g, t := range a.trials {
		if g.Gateway == gateway && t.expected == answer {
			t.verdict = Proved
			a.changed()
		}
	}
}

func (a *Asker) ask(ctx context.Context, g Guess, t *trial) {
	var asked time.Time
	q := question{Asker: g.Self, Gateway: g.GatewayAddr, Hosts: g.Hosts}
	for retry := firstRetry; ctx.Err() == nil; retry = min(2*retry, round) {
		a.mu.Lock()
		if time.Since(asked) >= round {
			rand.Read(q.Nonce[:])
			t.expected, asked = q.answer(), time.Now()
		}
		if t.verdict == Pending && retry > patience {
			t.verdict = Unproved
			a.changed()
		}
		a.mu.Unlock()
		broadcast(g, q)
		time.Sleep(retry)
	}
}

// broadcast ignores errors: a question that cannot be sent goes unanswered.
func broadcast(g Guess, q question) {
	c, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(g.From, 0)))
	if err != nil {
		return
	}
	defer c.Close()
	p := ipv4.NewPacketConn(c)
	_ = p.SetTTL(unrouted)
	_, _ = p.WriteTo(append([]byte(magic), wire.Encode(q)...), &ipv4.ControlMessage{IfIndex: g.Link, Src: g.From.AsSlice()}, &net.UDPAddr{IP: net.IPv4bcast, Port: Port})
}
