package transport

import (
	"hash/maphash"

	"qmesh/internal/network/packet"
)

// serve starts a port's readers.
func (s *systemSocket) serve(p *systemPort, r Receiver) {
	arrived := func(d datagram) packet.Run {
		s.host.heardOn(d.at.link, r.Moved)
		s.heard(p, d)
		return packet.Run{Data: d.data, Segment: min(d.segment, len(d.data)), From: packet.Remote{Addr: s.nat64.origin(d.from)}, TOS: d.tos}
	}
	if len(p.Conns) == 1 {
		s.readers.Go(func() { s.sortByHand(p, r, arrived) })
		return
	}
	p.Guard(r)
	for i, conn := range p.Conns {
		queue := i % queues
		take := p.taker(queue, r)
		read := func() { readUDP(conn, largeBuffer, func(d datagram) { take(nil, arrived(d)) }) }
		switch queue {
		case int(packet.DataLane):
			s.readers.Go(func() { serveTunnels(conn, func(w *worker, d datagram) { take(w, arrived(d)) }) })
		case RemovalQueue:
			s.readers.Go(func() { conn.ServeUrgently(read) })
		default:
			s.readers.Go(read)
		}
	}
}

// sortByHand reads a port that has one socket. It only copies packets into queues, so the socket holds no backlog.
func (s *systemSocket) sortByHand(p *systemPort, r Receiver, arrived func(datagram) packet.Run) {
	closed, room := make(chan struct{}), queueRoom
	defer close(closed)
	if mux, isMux := r.(receiver); isMux {
		room = mux.m.tunnelRoom()
	}
	var all [queues]*queue
	for i := range all {
		all[i] = newQueue(patienceOf(i, socketPatience))
		s.readers.Go(func() { all[i].drain(closed, p.taker(i, r)) })
	}
	readUDP(p.Conns[0], largeBuffer, func(d datagram) {
		if len(d.data) > 0 {
			all[p.queueOf(d.data)].put(packet.ID(maphash.Comparable(sumSeed, d.from)), arrived(d), room)
		}
	})
}

// taker returns what the reader of a queue does with each run.
func (p *systemPort) taker(queue int, r Receiver) func(*worker, packet.Run) {
	if mux, isMux := r.(receiver); isMux && queue == int(packet.DataLane) {
		return mux.receiveAs
	}
	return func(_ *worker, run packet.Run) {
		if queue != RemovalQueue || p.Admit(run.Data, run.Segment, run.From.Addr, r) {
			r.Receive(run.Data, run.Segment, run.From.Addr)
		}
	}
}
