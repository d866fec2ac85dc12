// Package onlink proves that a link is the LAN of a gateway's subnet, and not another
// with the same numbers. A device broadcasts a fresh question on the link. The gateway
// answers over the authenticated channel, and only if it heard the question on that subnet.
package onlink

import (
	"context"
	"crypto/rand"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/net/ipv4"

	"qmesh/internal/clock"
	"qmesh/internal/transport"
	"qmesh/internal/wire"
)

// Port is the one that LANs already open for beacons.
const Port = transport.BeaconPort

const (
	// A proof is renewed every round, and lasts long enough for a gateway to restart.
	round = 5 * time.Second
	lasts = 3 * round
	// patience is how long a gateway may take before its silence is worth a warning.
	patience              = time.Second
	firstRetry, lastRetry = 50 * time.Millisecond, 2 * time.Second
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

// An Asker keeps a set of guesses under test.
type Asker struct {
	clock   clock.Clock
	changed func()

	mu     sync.Mutex
	trials map[Guess]*trial
}

type trial struct {
	stop     context.CancelFunc
	expected Answer
	answered chan struct{}
	// These are readings of clock.Time.Boot, which runs on through a suspend.
	began, asked, until time.Duration
}

func (t *trial) verdict(now time.Duration) Verdict {
	switch {
	case now < t.until:
		return Proved
	case now < t.began+patience:
		return Pending
	}
	return Unproved
}

// NewAsker returns an Asker that calls changed when a verdict has changed.
func NewAsker(c clock.Clock, changed func()) *Asker { return &Asker{clock: c, changed: changed} }

// Test replaces the guesses, and says how each stands.
func (a *Asker) Test(guesses []Guess) map[Guess]Verdict {
	a.mu.Lock()
	defer a.mu.Unlock()
	now, verdicts, next := a.clock.Now().Boot, map[Guess]Verdict{}, map[Guess]*trial{}
	for _, g := range guesses {
		if next[g] != nil {
			continue
		}
		t := a.trials[g]
		if t == nil {
			ctx, stop := context.WithCancel(context.Background())
			t = &trial{stop: stop, began: now, answered: make(chan struct{}, 1)}
			go a.ask(ctx, g, t)
		}
		delete(a.trials, g)
		next[g], verdicts[g] = t, t.verdict(now)
	}
	for _, t := range a.trials {
		t.stop()
	}
	a.trials = next
	return verdicts
}

// Heard takes an answer that is known to come from gateway. It never blocks.
func (a *Asker) Heard(gateway wire.Key, answer Answer) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for g, t := range a.trials {
		if g.Gateway == gateway && t.expected == answer && t.until != t.asked+lasts {
			t.until = t.asked + lasts
			select {
			case t.answered <- struct{}{}:
			default:
			}
		}
	}
}

func (a *Asker) ask(ctx context.Context, g Guess, t *trial) {
	var q question
	for told, retry := Pending, firstRetry; ; {
		a.mu.Lock()
		now := a.clock.Now().Boot
		if q.Nonce == [16]byte{} || now >= t.asked+round {
			q = question{Asker: g.Self, Gateway: g.GatewayAddr, Hosts: g.Hosts}
			rand.Read(q.Nonce[:])
			t.expected, t.asked = q.answer(), now
		}
		verdict, answered, wait := t.verdict(now), t.until == t.asked+lasts, t.asked+round-now
		a.mu.Unlock()
		if verdict != told {
			told = verdict
			a.changed()
		}
		if answered {
			retry = firstRetry
		} else {
			broadcast(g, q)
			wait, retry = min(wait, retry), min(2*retry, lastRetry)
		}
		select {
		case <-ctx.Done():
			return
		case <-t.answered:
		case <-time.After(wait):
		}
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
