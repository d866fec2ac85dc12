package reach

import (
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/timing"
	"qmesh/internal/proof/sim/simnet"
)

// This file stands in for package links and QUIC's handshake. Its packets take the shipped
// routes, in about the sizes and at the pace of the real ones.

const (
	// These are the sizes of the handshake's three flights.
	helloSize, welcomeSize, finishSize = 2400, 3000, 1000

	firstRepeat = 200 * time.Millisecond
)

var padding [fullPacket]byte

type link struct {
	peer    wire.Key
	number  uint32
	dialled bool
	// up is set once the overlay knows of it.
	up bool
	// began is when the handshake did, and raised when it ended.
	began, raised time.Duration
	// Whatever has no answer is repeated at due, after gap.
	due, gap time.Duration
	pipe
}

// links holds a device's, with those being made.
type links struct {
	all     []*link
	linksAt time.Duration
}

func (d *stack) upTo(peer wire.Key) *link {
	return d.findLink(func(l *link) bool { return l.up && l.peer == peer })
}

func (d *stack) findLink(fits func(*link) bool) *link {
	if i := slices.IndexFunc(d.all, fits); i >= 0 {
		return d.all[i]
	}
	return nil
}

// greet sends one flight of the handshake.
func (d *stack) greet(l *link, kind frameKind, size int) {
	for ; size > fullPacket; size -= fullPacket {
		d.post(l, frame{kind: paddingFrame, purpose: Handshakes, data: padding[:]})
	}
	d.post(l, frame{kind: kind, purpose: Handshakes, data: padding[:size]})
}

func (d *stack) schedule(l *link, after time.Duration) {
	l.due = d.now() + after
	d.linksAt = min(d.linksAt, l.due)
}

func (d *stack) begin(peer wire.Key, number uint32, dialled bool) *link {
	l := &link{peer: peer, number: number, dialled: dialled, began: d.now(), gap: firstRepeat}
	l.early = map[uint32]frame{}
	d.all = append(d.all, l)
	d.schedule(l, timing.Handshake)
	return l
}

func (d *stack) dial(peer wire.Key) {
	d.Trace("opens a link to %s", d.Label(peer))
	l := d.begin(peer, d.Rand.Uint32(), true)
	d.greet(l, helloFrame, helloSize)
	d.schedule(l, l.gap)
}

func (d *stack) hangUp(peer wire.Key) {
	if l := d.upTo(peer); l != nil {
		d.Trace("hangs up on %s", d.Label(peer))
		d.greet(l, closeFrame, 0)
		d.forget(l)
	}
}

func (d *stack) forget(l *link) {
	d.all = slices.DeleteFunc(d.all, func(o *link) bool { return o == l })
	if l.up {
		d.replica.LinkDown(d.clock(), l.peer)
		d.serveReplica()
	}
}

// drop ends a link or a handshake, and tells the overlay unless another link remains.
func (d *stack) drop(l *link) {
	d.forget(l)
	if (l.up || l.dialled) && d.upTo(l.peer) == nil {
		d.Trace("loses its link to %s", d.Label(l.peer))
		d.overlay.LinkDown(d.now(), l.peer)
	}
}

// raise reports whether a new link is kept. Of two that cross, both ends keep the one that the lower key dialled.
func (d *stack) raise(l *link) bool {
	if old := d.upTo(l.peer); old != nil {
		crossed := old.dialled != l.dialled && d.now()-old.raised < timing.Early
		if crossed && old.dialled == (d.Key.Compare(l.peer) < 0) {
			d.drop(l)
			return false
		}
		d.forget(old)
	}
	d.Trace("has a link to %s", d.Label(l.peer))
	l.up, l.raised, l.rtt = true, d.now(), min(d.now()-l.began, time.Second)
	if l.dialled {
		d.write(l, Handshakes, padding[:finishSize])
	}
	d.overlay.LinkUp(d.now(), l.peer, l.dialled)
	d.replica.LinkUp(d.clock(), l.peer)
	d.serveReplica()
	return true
}

func (d *stack) receiveOnLink(from wire.Key, f frame) {
	d.overlay.Received(d.now(), from)
	l := d.findLink(func(l *link) bool { return l.number == f.link && l.peer == from })
	switch {
	case f.kind == paddingFrame:
	case l == nil && f.kind == helloFrame:
		d.Spend(handshakeCost)
		d.greet(d.begin(from, f.link, false), welcomeFrame, welcomeSize)
	case l == nil:
		if f.kind != closeFrame {
			d.greet(&link{peer: from, number: f.link}, closeFrame, 0)
		}
	case f.kind == closeFrame:
		d.drop(l)
	case f.kind == helloFrame:
		d.greet(l, welcomeFrame, 0)
	case f.kind == welcomeFrame:
		if !l.up {
			d.Spend(handshakeCost)
			d.raise(l)
		}
	case f.kind == ackFrame:
		d.acknowledged(l, f.seq)
	case l.up || d.raise(l):
		d.read(l, f)
	}
}

func (d *stack) tendLinks() {
	now := d.now()
	if d.linksAt > now {
		return
	}
	d.linksAt = simnet.Never
	for _, l := range slices.Clone(d.all) {
		switch {
		case l.up && len(l.unacked) == 0:
		case l.due > now:
			d.linksAt = min(d.linksAt, l.due)
		case l.up:
			d.repeat(l)
		case now-l.began >= timing.Handshake:
			d.drop(l)
		default:
			l.gap *= 2
			d.greet(l, helloFrame, helloSize)
			d.schedule(l, min(l.gap, l.began+timing.Handshake-now))
		}
	}
}

// repent has a device that no longer lies start afresh on each link, since its replica has missed messages there.
func (d *stack) repent() {
	d.deaf = false
	for _, l := range d.all {
		if l.up {
			d.replica.LinkUp(d.clock(), l.peer)
			d.serveReplica()
		}
	}
}
