package load

import (
	"cmp"
	"slices"
	"time"

	"qmesh/internal/network/directory"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/peers"
)

const (
	// A hub sends at once what its uplink carries in burstTime, and at least leastBurst bytes.
	burstTime, leastBurst = 40 * time.Millisecond, 32 << 10
	// Datagrams of up to smallDatagram bytes are questions and their answers, and never wait.
	smallDatagram = 256
	// The queue moves at least so fast that what it holds would take drainWithin.
	drainWithin = time.Second
)

// A Pacer is the queue of a hub that has no budget. One grant can make it send a reply to each of its callers, which
// is more than its router holds. So such a burst waits here, behind any orders, and leaves at the uplink's rate.
//
// The hub may not know that rate. So the Pacer drops nothing, and speeds up as it fills: it spreads a burst, and is no limit on a steady load.
type Pacer struct {
	ev    *event.Context
	peers *peers.Table
	// least is the uplink's rate, in bytes a second.
	least int

	queue   queue
	waiting []event.Send
	bytes   int
}

// NewPacer takes the rate that the device was told of. A hub that was told none goes by half of the usual.
func NewPacer(ev *event.Context, table *peers.Table, uplink directory.Kbits) *Pacer {
	rate := int(cmp.Or(uplink, directory.UsualUplink/2)) * 1000 / 8
	return &Pacer{ev: ev, peers: table, least: rate, queue: queue{rate: rate, burst: max(leastBurst, rate/int(time.Second/burstTime))}}
}

// Pace takes out of the outbox what has to wait, and adds what has waited enough.
func (r *Pacer) Pace() {
	ev, q := r.ev, &r.queue
	if len(ev.Out.Sends) > 0 && ev.IsHub() && !ev.Loopback {
		ev.Out.Sends = slices.DeleteFunc(ev.Out.Sends, r.holds)
	}
	if len(r.waiting) == 0 {
		return
	}
	q.setRate(ev.Now, max(r.least, r.bytes*int(time.Second/drainWithin)))
	for len(r.waiting) > 0 && q.roomAt() <= ev.Now {
		s := r.waiting[0]
		r.waiting[0], r.waiting, r.bytes = event.Send{}, r.waiting[1:], r.bytes-costOf(&s)
		if !ev.View.IsBarred(s.Packet.To) {
			q.addFirst(ev.Now, costOf(&s))
			ev.Out.Sends = append(ev.Out.Sends, s)
		}
	}
	if len(r.waiting) > 0 {
		ev.Wake(max(q.roomAt(), ev.Now+burstTime/4))
	} else {
		r.waiting = nil
		q.setRate(ev.Now, r.least)
	}
}

// holds leaves out links, which share a window instead.
func (r *Pacer) holds(s event.Send) bool {
	p, now := &s.Packet, r.ev.Now
	if isTunnels(p) || p.Type == packet.Link || r.peers.OnLAN(peers.Path{Hop: s.Hop}) {
		return false
	}
	if hasRoom := len(r.waiting) == 0 && r.queue.roomAt() <= now; hasRoom || goesFirst(p) {
		r.queue.addFirst(now, costOf(&s))
		return false
	}
	p.Body, p.Relays = slices.Clone(p.Body), slices.Clone(p.Relays) // they may lie in a reader's buffer
	r.waiting, r.bytes = append(r.waiting, s), r.bytes+costOf(&s)
	return true
}

// goesFirst holds for orders, for the notice of one to a device that it removes, and for what is timed or small.
func goesFirst(p *packet.Packet) bool {
	if p.Type == packet.Message && (p.Channel == packet.Notices || p.Channel == packet.Probes) {
		return true
	}
	return p.Lane() == packet.OrderLane || p.Size() <= smallDatagram
}
