package reach

import (
	"encoding/binary"
	"slices"
	"time"

	"qmesh/internal/packet"
	"qmesh/internal/sim/simnet"
	"qmesh/internal/timing"
	"qmesh/internal/wire"
)

// This file stands in for QUIC and for the replica's part in a link. Its packets take the shipped
// routes, in about the sizes and at the pace of the real ones. It repairs less than they do: a lost
// order waits for the next comparison.

// A frameKind is the first byte of a link's packet. The link's number and the sender's orders follow.
type frameKind uint8

const (
	padding frameKind = 0x40 + iota
	helloFrame
	welcomeFrame
	// A summary is echoed. The first also ends the handshake.
	summaryFrame
	echoFrame
	orderFrame
	closeFrame
)

const (
	frameSize = 7
	// Each flight of the handshake has a frame and this much padding, in packets of up to fullPacket.
	helloSize, welcomeSize, finishSize, fullPacket = 2400, 3000, 1000, 1000

	firstRepeat  = 200 * time.Millisecond
	compareEvery = 10 * time.Second
)

type link struct {
	peer    wire.Key
	number  uint32
	dialled bool
	// up is set once the core knows of it, and confirmed once both ends do.
	up, confirmed bool
	// began is when the handshake did. It is repeated at due, after gap. Later, due is when orders are compared.
	began, due, gap time.Duration
	// raised is when it came up.
	raised time.Duration
}

// links holds a device's, with those being made.
type links struct {
	all     []*link
	linksAt time.Duration
}

func (d *stack) upTo(peer wire.Key) *link {
	return d.findLink(func(l *link) bool { return l.peer == peer && l.up })
}

func (d *stack) findLink(fits func(*link) bool) *link {
	if i := slices.IndexFunc(d.all, fits); i >= 0 {
		return d.all[i]
	}
	return nil
}

func (d *stack) post(l *link, kind frameKind, held Orders, pad int) {
	for ; pad > 0; pad -= fullPacket {
		d.routes.SendPacket(d.now(), l.peer, packet.Packet{Type: packet.Link, Body: paddings[:min(pad, fullPacket)]})
	}
	body := binary.BigEndian.AppendUint32(append(make([]byte, 0, frameSize), byte(kind)), l.number)
	body = binary.BigEndian.AppendUint16(body, uint16(held))
	if kind == orderFrame {
		body = append(body, paddings[:orderSize]...)
	}
	d.routes.SendPacket(d.now(), l.peer, packet.Packet{Type: packet.Link, Body: body})
}

var paddings = append([]byte{byte(padding)}, make([]byte, fullPacket)...)

func (d *stack) schedule(l *link, after time.Duration) {
	l.due = d.now() + after
	d.linksAt = min(d.linksAt, l.due)
}

func (d *stack) begin(peer wire.Key, number uint32, dialled bool) *link {
	l := &link{peer: peer, number: number, dialled: dialled, began: d.now(), gap: firstRepeat}
	d.all = append(d.all, l)
	d.schedule(l, timing.Handshake)
	return l
}

func (d *stack) dial(peer wire.Key) {
	d.Trace("opens a link to %s", d.Label(peer))
	l := d.begin(peer, d.Rand.Uint32(), true)
	d.post(l, helloFrame, 0, helloSize)
	d.schedule(l, l.gap)
}

func (d *stack) hangUp(peer wire.Key) {
	if l := d.upTo(peer); l != nil {
		d.Trace("hangs up on %s", d.Label(peer))
		d.post(l, closeFrame, 0, 0)
		d.forget(l)
	}
}

func (d *stack) forget(l *link) {
	d.all = slices.DeleteFunc(d.all, func(o *link) bool { return o == l })
}

// drop ends a link or a handshake, and tells the core unless another link remains.
func (d *stack) drop(l *link) {
	d.forget(l)
	if (l.up || l.dialled) && d.upTo(l.peer) == nil {
		d.Trace("loses its link to %s", d.Label(l.peer))
		d.core.LinkDown(d.now(), l.peer)
	}
}

// raise reports whether a new link is kept. Of two that cross, both ends keep the one that the lower key dialled.
func (d *stack) raise(l *link) bool {
	if old := d.upTo(l.peer); old != nil {
		crossed := old.dialled != l.dialled && d.now()-old.raised < timing.Early
		if crossed && old.dialled == (d.Key.Compare(l.peer) < 0) {
			d.forget(l)
			return false
		}
		d.forget(old)
	}
	d.Trace("has a link to %s", d.Label(l.peer))
	l.up, l.raised = true, d.now()
	d.core.LinkUp(d.now(), l.peer, l.dialled)
	return true
}

func (d *stack) receiveOnLink(from wire.Key, body []byte) {
	kind := frameKind(body[0])
	if kind == padding {
		return
	}
	number, theirs := binary.BigEndian.Uint32(body[1:]), Orders(binary.BigEndian.Uint16(body[5:]))
	l := d.findLink(func(l *link) bool { return l.peer == from && l.number == number })
	switch {
	case l == nil && kind == helloFrame:
		d.post(d.begin(from, number, false), welcomeFrame, 0, welcomeSize)
	case l == nil:
		if kind < closeFrame {
			d.post(&link{peer: from, number: number}, closeFrame, 0, 0)
		}
	case kind == closeFrame:
		d.drop(l)
	case kind == helloFrame:
		d.post(l, welcomeFrame, 0, 0)
	case kind == welcomeFrame:
		if !l.up && d.raise(l) {
			d.post(l, summaryFrame, d.Held(), finishSize)
			d.schedule(l, l.gap+d.now()-l.began)
		}
	case l.up || d.raise(l):
		d.exchange(l, kind, theirs)
	}
}

// exchange takes a frame on a link that is up.
func (d *stack) exchange(l *link, kind frameKind, theirs Orders) {
	if !l.confirmed {
		l.confirmed = true
		d.schedule(l, compareEvery)
	}
	d.core.Heard(d.now(), l.peer)
	switch {
	case kind == orderFrame:
		for o := range theirs.All {
			d.learn(o, l.peer)
		}
	case d.Lying && kind == summaryFrame:
		d.post(l, echoFrame, theirs, 0)
	case kind == summaryFrame:
		d.post(l, echoFrame, d.Held(), 0)
		fallthrough
	default:
		for o := range (d.Held() &^ theirs).All {
			d.post(l, orderFrame, 1<<o, 0)
		}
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
		case l.due > now:
			d.linksAt = min(d.linksAt, l.due)
		case !l.up && now-l.began >= timing.Handshake:
			d.drop(l)
		case !l.confirmed:
			l.gap *= 2
			if l.up {
				d.post(l, summaryFrame, d.Held(), 0)
				d.schedule(l, min(l.gap, compareEvery))
			} else {
				d.post(l, helloFrame, 0, helloSize)
				d.schedule(l, min(l.gap, l.began+timing.Handshake-now))
			}
		default:
			if d.Key.Compare(l.peer) < 0 {
				d.post(l, summaryFrame, d.Held(), 0)
			}
			d.schedule(l, compareEvery)
		}
	}
}
