// Package fleet tells each voucher how every site is doing, and says when one goes dark.
//
// Each site gives its pulse to the same few vouchers, the collectors, and a voucher gets back what has changed.
// It believes only what M collectors say, so liars can neither hide a dark site nor darken a healthy one.
//
// It does no I/O and reads no clock. The caller makes one call at a time. journal/seeing-the-fleet.md gives the reasons.
package fleet

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// A round is the time between two pulses. It is shorter under a short lease, so that a site is dark before it lapses.
const shortestRound, longestRound, roundsInLease = time.Second, 20 * time.Second, 12

// ticksInRound is how often a question may be repeated, and after so many less one its collector is passed over.
const ticksInRound = 5

// Surroundings is what the links know. All of it is hearsay.
type Surroundings struct {
	// Sources are the peers that this device counts on, Nearby those on its LAN, and Peers those that it has links to.
	Sources, Nearby, Peers []wire.Key
	// Hubs are those that are not known to be silent, in key order.
	Hubs []wire.Key
	// Lost is set while the device is out of touch with the main part of the mesh.
	Lost bool
	// Departures counts the times that the device has left a LAN.
	Departures uint64
	// Address is the device's own on its LAN, if that is known.
	Address netip.Addr
}

// A Send is a datagram for a peer's Receive.
type Send struct {
	To   wire.Key
	Body []byte
}

// Effects is what the caller must do for a Node.
type Effects struct {
	Sends  []Send
	Events []view.Event
}

// Config is what a Node needs.
type Config struct {
	Release string
	Scope   wire.Scope
	Self    wire.Signer
	// Secret is random, and differs from run to run.
	Secret [32]byte
}

// A Node is one device's part. It is not safe for concurrent use.
type Node struct {
	cfg Config
	run timestamp

	// These are of the call in progress. Times are readings of clock.Time.Boot.
	now   time.Duration
	view  *view.View
	round time.Duration
	out   Effects

	// tickedAt is the last Tick, and ledAt the last at which another device was there to speak for this one's site.
	tickedAt, ledAt time.Duration
	pulse           pulse
	// leaseLength has been the log's since leaseSince.
	leaseLength, leaseSince time.Duration

	whereabouts
	speaking
	table
	watch
	alarms
	spares
	errands
}

// New returns a Node that has heard nothing.
func New(cfg Config, now time.Duration) *Node {
	cfg.Release = strings.ToValidUTF8(cfg.Release[:min(len(cfg.Release), maxRelease)], "")
	n := &Node{cfg: cfg, run: timestamp(idOf(wire.Key(cfg.Secret))), tickedAt: now, ledAt: now}
	n.collectors, n.entries, n.doubtedAt, n.touchedAt = map[wire.Key]*collector{}, map[id]*entry{}, now, now
	n.arrivals, n.spareAskedAt = map[wire.Key]bool{}, map[wire.Key]time.Duration{}
	n.witnesses = map[wire.Key][]wire.Key{}
	return n
}

func (n *Node) begin(now time.Duration, v *view.View) {
	n.now, n.view, n.out = now, v, Effects{}
	if length := n.authority().Lease; length != n.leaseLength {
		n.leaseLength, n.leaseSince = length, now
	}
	n.round = min(max(n.authority().Lease/roundsInLease, shortestRound), longestRound)
}

func (n *Node) authority() *roster.Authority { return n.view.Roster.Authority() }

func (n *Node) tick() time.Duration { return n.round / ticksInRound }

// liveFor is how long a collector goes on saying that a speaker is in touch.
func (n *Node) liveFor() time.Duration { return 2 * n.round }

// Tick does what is due, and returns how soon to call it again.
func (n *Node) Tick(now time.Duration, v *view.View, around Surroundings) (Effects, time.Duration) {
	n.begin(now, v)
	if stoodStill := now-n.tickedAt > n.round; stoodStill {
		n.doubtedAt, n.touchedAt = now, now
	}
	n.noteTravel(around)
	n.tickedAt, n.nearby = now, around.Nearby
	self, member := v.Member(v.Self)
	if !member {
		return n.out, n.tick()
	}
	voucher := v.IsVoucher(v.Self)
	n.onSite = n.onSite || voucher || n.recognisesSite(self, around)
	n.noteArrival(self, around.Nearby)
	if !voucher && !n.leads(self, around) {
		n.ledAt = now
	}
	if speaks := voucher || self.IsStandby() && !n.onBench || now-n.ledAt > n.round; speaks && !v.Syncing {
		n.pulse = n.takePulse(self, around)
		n.speak(around.Hubs)
	}
	if voucher {
		n.tellOfBench()
		n.introduce()
		n.judge(around.Lost)
		n.askForErrands()
	} else {
		n.watch = watch{doubtedAt: now, touchedAt: now}
		n.endOwnAlarm(self.Networks[0], around.Lost)
	}
	n.pingDarkSites()
	n.tellErrands()
	return n.out, n.tick()
}

// atHome counts the keys that share a member's home network.
func (n *Node) atHome(self *roster.Member, keys []wire.Key) (count uint32) {
	for key := range lists.Set(keys) {
		if m, ok := n.view.Member(key); ok && m.Networks[0] == self.Networks[0] {
			count++
		}
	}
	return count
}

func (n *Node) takePulse(self *roster.Member, around Surroundings) pulse {
	length := max(n.authority().Lease, 1)
	left := min(max(n.view.LeaseEnd-n.now, 0), length)
	company := slices.Concat(around.Nearby, around.Peers)
	if n.onBench { // those beside it are no sign of life at the site
		company = lists.Without(around.Peers, around.Nearby)
	}
	return pulse{
		Up:    n.atHome(self, append(company, self.Key)),
		Lease: uint8((eighths*left + length - 1) / length), Release: n.cfg.Release,
	}
}

// Receive takes a datagram from an authenticated key. It may be a stranger's, or a replay.
func (n *Node) Receive(now time.Duration, v *view.View, from wire.Key, body []byte) Effects {
	n.begin(now, v)
	sender, member := v.Member(from)
	if !member || len(body) == 0 || len(body) > 2*pageSize {
		return n.out
	}
	switch body[0] {
	case kindQuestion:
		if q, err := wire.Decode[question](body[1:]); err == nil && q.Pulse.valid() && v.IsVoucher(v.Self) {
			n.send(from, encode(kindAnswer, n.asked(sender, q)))
		}
	case kindAnswer:
		if a, err := wire.Decode[answer](body[1:]); err == nil && n.collectors[from] != nil {
			n.answered(n.collectors[from], a)
		}
	case kindIntroduction:
		decoded(body, func(speaker wire.Key) { n.introduced(from, speaker) })
	case kindChallenge:
		decoded(body, func(c challenge) { n.challenged(from, c) })
	case kindSignedPulse:
		decoded(body, func(p signedPulse) { n.carried(from, p) })
	case kindPing:
		decoded(body, func(s timestamp) { n.send(from, encode(kindPong, s)) })
	case kindPong:
		decoded(body, func(s timestamp) { n.ponged(sender, s) })
	case kindWhere:
		n.sayWhere(from)
	case kindArrived, kindUnmet:
		n.heardWhere(from, body[0] == kindArrived)
	case kindSeen:
		decoded(body, func(spare wire.Key) { n.sayBeside(from, spare) })
	case kindBeside:
		decoded(body, func(spare wire.Key) { n.heardBeside(from, spare) })
	case kindErrands:
		n.retellErrands(from)
	case kindOnBench:
		n.heardOfBench(from)
	case kindRenewal:
		decoded(body, n.renewed)
	}
	return n.out
}

// decoded hands on a datagram's message, unless it is malformed.
func decoded[T any](body []byte, handle func(T)) {
	if message, err := wire.Decode[T](body[1:]); err == nil {
		handle(message)
	}
}

func (n *Node) send(to wire.Key, body []byte) { n.out.Sends = append(n.out.Sends, Send{to, body}) }
