// Package overlay decides who links to whom, who asks whom for news, and how removal
// orders spread, so that the last device hears of one within [Bound].
//
// It does no I/O, reads no clock and starts no goroutine, so the simulator runs the same code
// as the daemon. The caller makes one call at a time, and after each carries out what
// [Node.Drain] returns. docs/architecture.md gives the rules.
package overlay

import (
	"math/rand/v2"
	"slices"
	"time"

	"qmesh/internal/pace"
	"qmesh/internal/timing"
	"qmesh/internal/view"
	"qmesh/internal/wire"
)

// Config is what a Node is given once.
type Config struct {
	View func() *view.View
	// Contacts are the vouchers that the invitation names.
	Contacts []wire.Key
	Rand     *rand.Rand
}

// Surroundings is what the layer below knows of other devices. All of it is hearsay.
type Surroundings struct {
	// Nearby lists, in order, the keys heard on this LAN, and Borders those of them that link off site.
	Nearby, Borders []wire.Key
	// Reachable lists the vouchers that anyone can reach, in the order in which to ask them, and
	// BehindNAT those that are known not to be so. Either may hold this device.
	Reachable, BehindNAT []wire.Key
	// OwnWayOut is set if this machine does not use its site's uplink, so the site's links say nothing of its reach.
	OwnWayOut bool
}

// A Way says how hard to try to deliver a datagram.
type Way uint8

// The ways.
const (
	// Routed seeks a route if there is none.
	Routed Way = iota
	// Direct is one try, on the route in use or else to the peer's published addresses.
	Direct
	// Race is Direct, and by TCP too.
	Race
	// Seek is Direct, and seeks a route too, at leisure.
	Seek
)

// A Send is a datagram for a peer's Receive.
type Send struct {
	To      wire.Key
	Message Message
	Way     Way
}

// Effects is what the caller must do for a Node.
type Effects struct {
	Sends []Send
	// Each Dial must end in LinkUp or LinkDown. A Ping crosses the link, and its echo is Heard.
	Dial, HangUp, Ping []wire.Key
	// Wake is when to call Tick.
	Wake time.Duration
}

// A Node is one device's part in the overlay. It is not safe for concurrent use.
type Node struct {
	cfg          Config
	now, started time.Duration
	view         *view.View // of the call in progress
	around       Surroundings
	out          Effects

	// peers is in key order, so that a simulation replays exactly.
	peers []*peer
	byKey map[wire.Key]*peer

	choice
	search
	news
	// busyUntil is when checks go back to the idle pace.
	busyUntil time.Duration
	// changedAt is when this device's answer last changed in more than its digest.
	changedAt time.Duration
}

// New returns a Node with no links.
func New(cfg Config, now time.Duration) *Node {
	n := &Node{cfg: cfg, now: now, started: now, view: cfg.View(), byKey: map[wire.Key]*peer{}}
	n.out.Wake, n.touchedAt, n.owedSince = now, now, pace.Never
	n.changedAt, n.recoveredAt, n.chosenAt, n.spreadAt, n.needyAt = longAgo, longAgo, longAgo, longAgo, longAgo
	return n
}

// Drain returns what the calls since the last Drain have caused.
func (n *Node) Drain() Effects {
	e := n.out
	n.out = Effects{Wake: e.Wake}
	return e
}

// begin starts every call. Time for which this device stood still is not held against its peers.
func (n *Node) begin(now time.Duration) {
	if stalled := now - max(n.out.Wake, n.now); stalled > timing.Stall {
		for _, p := range n.peers {
			p.Since = min(p.Since+stalled, now)
		}
		n.owedSince = pace.Never
	}
	n.now, n.view = now, n.cfg.View()
}

// wake asks for a Tick. One that is due at once waits a moment, to serve all that come together.
func (n *Node) wake(at time.Duration) { n.out.Wake = min(n.out.Wake, max(at, n.now+timing.Grain)) }

// Tick runs whatever is due. Calling it early does no harm.
func (n *Node) Tick(now time.Duration) {
	n.begin(now)
	n.out.Wake = pace.Never
	for _, p := range n.peers {
		n.listen(p)
	}
	n.choose()
	n.judge()
	n.sweep()
	n.peers = slices.DeleteFunc(n.peers, n.forget)
	for _, p := range n.peers {
		n.tend(p)
		n.check(p)
	}
	n.wake(now + timing.Forget)
}

// Review follows a change of view.
func (n *Node) Review(now time.Duration) {
	n.begin(now)
	n.replan()
}

// Survey follows a change of surroundings, or of this device's own address. The Node keeps the slices.
func (n *Node) Survey(now time.Duration, s Surroundings) {
	n.begin(now)
	was := n.around
	n.around = s
	for _, key := range s.Nearby {
		if !among(was.Nearby, key) {
			n.meet(key)
		}
	}
	if p := n.first(); p != nil && now-p.Heard > timing.Meet {
		n.prompt(p)
	}
	n.replan()
}

// Carrying says that this device has just taken tunnel packets. Call it every timing.BusyCheck or so while it does.
func (n *Node) Carrying(now time.Duration) {
	n.begin(now)
	n.hurry()
}

func (n *Node) hurry() {
	if !n.busy() {
		n.wake(n.now)
	}
	n.busyUntil = n.now + timing.BusyFor
}

func (n *Node) busy() bool { return n.now < n.busyUntil }

// Receive takes a datagram from an authenticated key. It may be a stranger's, or a replay.
// The caller first hands any Order to the replica, and calls Spread if that was new.
func (n *Node) Receive(now time.Duration, from wire.Key, m Message) {
	n.begin(now)
	switch {
	case n.view.IsBarred(from):
	case m.Kind == Ask:
		n.asked(from, m)
	case m.Kind == Answer:
		n.answered(from, m)
	case n.view.Known(from):
		n.offered(from, m)
	}
}

func (n *Node) send(to wire.Key, m Message, way Way) {
	if !n.view.IsBarred(to) {
		n.out.Sends = append(n.out.Sends, Send{to, m, way})
	}
}

func among(sorted []wire.Key, key wire.Key) bool {
	_, found := slices.BinarySearchFunc(sorted, key, wire.Key.Compare)
	return found
}
