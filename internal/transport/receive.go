package transport

import (
	"bytes"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"qmesh/internal/packet"
	"qmesh/internal/route"
	"qmesh/internal/wire"
)

type receiver struct{ m *Mux }

func (r receiver) Moved() {
	var prefixes []netip.Prefix
	if !r.m.loopback() {
		prefixes = r.m.socket.Prefixes()
	}
	r.m.step(func(now time.Duration) { r.m.node.SetPrefixes(now, prefixes) })
}

func (r receiver) Receive(data []byte, segment int, from netip.AddrPort) {
	if len(data) > 0 && segment > 0 && r.m.mayContact(from) {
		r.m.receive(data, min(segment, len(data)), route.Hop{Addr: from})
	}
}

// mayContact keeps a Mux that listens on loopback from dealing with anywhere else.
func (m *Mux) mayContact(addr netip.AddrPort) bool { return !m.loopback() || addr.Addr().IsLoopback() }

// receive takes one or more datagrams. A run of one tunnel's is passed on in one piece.
func (m *Mux) receive(data []byte, segment int, from route.Hop) {
	pkt := packet.Parse(data[:segment], nil)
	run := arrival{data: data, segment: segment, skip: segment - len(pkt.Body)}
	switch {
	case pkt.Type == packet.Tunnel && run.isTunnel() && m.pass(pkt, run, from):
	case len(data) > segment:
		for one := range slices.Chunk(data, segment) {
			m.receive(one, len(one), from)
		}
	case packet.IsPiece(data):
		m.receivePiece(data, from)
	case pkt.Type == packet.Link && m.pass(pkt, run, from):
	default:
		m.counts.of(&pkt, !pkt.Arrived()).received(1, len(data))
		if pkt.Type != packet.Sealed || !pkt.Arrived() || m.open(&pkt, from) {
			m.step(func(now time.Duration) { m.node.Receive(now, from, pkt) })
		}
	}
}

func (a *arrival) isTunnel() bool {
	for one := range slices.Chunk(a.data, a.segment) {
		if !bytes.HasPrefix(one, a.data[:a.skip]) || packet.TypeOf(one[a.skip:]) != packet.Tunnel {
			return false
		}
	}
	return true
}

// pass delivers or relays a run of packets by the table, and reports whether it could. first is the first of them.
func (m *Mux) pass(first packet.Packet, run arrival, hop route.Hop) bool {
	v := m.config.View()
	from := member(v, m.table.byHop.get(hop))
	trail, rest := first.Relays[:first.Crossed()], first.Relays[first.Crossed():]
	plain := first.Type == packet.Tunnel && first.Relays == nil && hop.Stream == 0
	first.Sample = true
	show := func(now time.Duration) { m.node.Receive(now, hop, first) }
	switch {
	case from == nil && plain && m.table.byHop.get(hop) == nil:
		// It is a stock phone's, or from a peer whose address has changed. WireGuard can tell.
		m.enqueue(first.Type, run, addrEndpoint(hop.Addr))
		if first.Body[0] == tunnelData && !m.bind.isPhone(hop.Addr) {
			m.sample(new(atomic.Int64), true, show)
		}
	case from == nil:
		return false
	case len(rest) == 0:
		if len(trail) > 0 {
			from = member(v, m.table.byID.get(packet.IDOf(trail[len(trail)-1].Key)))
		}
		if from == nil {
			return false
		}
		m.enqueue(first.Type, run, (*keyEndpoint)(&from.Key))
		m.sample(&from.heard, false, show)
	default:
		to := member(v, m.table.byID.get(packet.IDOf(rest[0].Key)))
		if to == nil || to == from || !to.Hop.Addr.IsValid() {
			return false
		}
		headers := slices.Concat([]packet.Header{{Kind: packet.Forwarded, Key: from.Key}}, trail, rest[1:])
		var bodies [][]byte
		for one := range slices.Chunk(run.data, run.segment) {
			bodies = append(bodies, one[run.skip:])
		}
		m.counts.relayed.received(len(bodies), len(run.data))
		split := m.writeAll(to, headers, bodies, &m.counts.relayed)
		m.sample(&from.heard, split, show)
		m.sample(&to.sent, false, show)
		return true
	}
	m.counts.of(&first, false).received((len(run.data)-1)/run.segment+1, len(run.data))
	return true
}

func (m *Mux) receivePiece(piece []byte, from route.Hop) {
	if m.table.byHop.get(from) == nil && !m.admit(from, false) {
		return
	}
	m.joining.Lock()
	whole := m.pieces.Add(m.now(), from, piece)
	m.joining.Unlock()
	switch {
	case packet.IsPiece(whole):
		m.counts.drop(wire.ErrMalformed)
	case whole != nil:
		m.receive(whole, len(whole), from)
	}
}

func (m *Mux) admit(from route.Hop, newcomer bool) (ok bool) {
	m.step(func(now time.Duration) { ok = m.node.Admit(now, from, newcomer) })
	return ok
}

// deliver hands over what the node has found to be for this device.
func (m *Mux) deliver(pkt *packet.Packet) {
	if pkt.Type != packet.Message {
		m.enqueue(pkt.Type, arrival{data: pkt.Body, segment: len(pkt.Body)}, Endpoint(pkt.From))
	} else if handler := m.handlers[pkt.Channel].Load(); handler != nil {
		(*handler)(pkt.From, pkt.Body)
	}
}
