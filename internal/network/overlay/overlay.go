// Package overlay decides who links to whom, who asks whom for news, and how removal
// orders spread, so that the last device hears of one within [Bound].
//
// It does no I/O, reads no clock and starts no goroutine, so the simulator runs the same code
// as the daemon. The caller makes one call at a time, and after each carries out what
// [Node.Drain] returns. docs/design/links.md gives the rules.
package overlay

import (
	"math/rand/v2"
	"slices"
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/timing"
)

// Config is what a Node is given once.
type Config struct {
	View func() *view.View
	// Contacts are the vouchers that the invitation names.
	Contacts []wire.Key
	Rand     *rand.Rand
	// MostCallers is 0 for the constant of that name.
	MostCallers int
}

// Surroundings is what the layer below knows of other devices.
type Surroundings = directory.Surroundings

// A Way says how to deliver a datagram.
type Way uint8

// The ways.
const (
	// Routed is as any control traffic goes.
	Routed Way = iota
	// Direct is straight to the peer, and through no relay.
	Direct
	// Wide is Direct, to each of its addresses and by TCP too.
	Wide
	// Knock is by TCP alone, and gives up within a round trip or so unless a connection is taken.
	Knock
)

// A Send is a datagram for a peer's Receive.
type Send struct {
	To      wire.Key
	Message Message
	Way     Way
}

// Effects is what the caller must do for a Node.
type Effects struct {
	// Links is nil unless they have changed.
	Links *Links
	Sends []Send
	// Each Dial must end in LinkUp or LinkDown.
	Dial, HangUp []wire.Key
	// Wake is when to call Tick.
	Wake time.Duration
}

// A Node is one device's part in the overlay. It is not safe for concurrent use.
type Node struct {
	cfg    Config
	now    time.Duration
	view   *view.View // of the call in progress
	around Surroundings
	out    Effects

	// peers is in key order, so that a simulation replays exactly.
	peers []*peer
	byKey map[wire.Key]*peer

	choice
	standing
	naming
	looking
	consulting
	news
	roll    roll
	seeking seeking
	uplink  gauge
	// callers counts the followers that a hub has room for.
	callers int
	// nearRTT and farRTT stand in for the round trip to a peer that has not answered yet.
	nearRTT, farRTT timing.RTT
	// movedAt is when the device started or last moved, and busyUntil when checks go back to the idle pace.
	movedAt, busyUntil time.Duration
}

// New returns a Node with no links.
func New(cfg Config, now time.Duration) *Node {
	n := &Node{cfg: cfg, now: now, movedAt: now, view: cfg.View(), byKey: map[wire.Key]*peer{}, farRTT: timing.RTT(timing.Settle)}
	n.out.Wake, n.touchedAt, n.strandedAt, n.toVisit = now, now, pace.Never, map[wire.Key]time.Duration{}
	n.chosenAt, n.spreadAt, n.lookedAt, n.doubtedAt, n.announcedAt = longAgo, longAgo, longAgo, longAgo, longAgo
	n.roll.digest, n.seeking = n.digest(), newSeeking()
	n.bridging.last = n.view.Self // so that not all begin with the same partner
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
	stalled := now - max(n.out.Wake, n.now)
	if stalled > timing.Stall {
		for _, p := range n.peers {
			p.owedSince = min(p.owedSince+stalled, now)
		}
	}
	// A hub that is short of processor time may have a full uplink too. Only in a large mesh does a needless budget cost more than a missing one.
	if stalled > timing.Stall || stalled > timing.Grain && n.inLargeMesh() {
		n.uplink.stalled += stalled
	}
	was := n.view
	n.now, n.view = now, n.cfg.View()
	if n.view != was {
		n.dropEnded()
	}
}

// wake asks for a Tick. One that is due at once waits a moment, to serve all that come together.
func (n *Node) wake(at time.Duration) { n.out.Wake = min(n.out.Wake, max(at, n.now+timing.Grain)) }

// due reports whether a time has come, and otherwise arranges to wake for it.
func (n *Node) due(at time.Duration) bool {
	if at > n.now {
		n.wake(at)
	}
	return at <= n.now
}

// Tick runs whatever is due. Calling it early does no harm.
func (n *Node) Tick(now time.Duration) {
	n.begin(now)
	n.out.Wake = pace.Never
	for _, p := range n.peers {
		n.listen(p)
	}
	n.tendCongestion()
	n.choose()
	n.judge()
	n.look()
	n.mindDoors()
	n.beginFlood()
	n.callRoll()
	n.mindServers()
	n.callServers()
	n.knockAtServers()
	n.peers = slices.DeleteFunc(n.peers, n.forget)
	for _, p := range n.peers {
		n.tend(p)
		n.check(p)
	}
	n.wake(now + timing.Forget)
}

// Survey follows a change of view or of surroundings. The Node keeps the slices.
func (n *Node) Survey(now time.Duration, s Surroundings) {
	n.begin(now)
	was := n.around
	n.around = s
	moved := s.Moves != was.Moves
	if moved {
		n.movedAt = now
	}
	for _, p := range n.peers {
		if arrived := n.near(p.key) && !among(was.Nearby, p.key); p.role != unwanted && (moved || arrived) {
			n.prompt(p)
		}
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
		n.consulted(from, m)
	case m.Kind == Answer:
		n.answered(from, m)
		n.consulted(from, m)
	case m.Kind == Seek:
		n.takeSeek(from, m.Servers)
	case m.Kind == Closed:
		n.takeClosed(from, m.ClosedHubs)
	case n.view.Known(from):
		n.offered(from, m)
	}
}

func (n *Node) send(to wire.Key, m Message, way Way) {
	if !n.view.IsBarred(to) {
		n.out.Sends = append(n.out.Sends, Send{to, m, way})
	}
}

func (n *Node) near(key wire.Key) bool { return among(n.around.Nearby, key) }

func among(sorted []wire.Key, key wire.Key) bool {
	_, found := slices.BinarySearchFunc(sorted, key, wire.Key.Compare)
	return found
}
