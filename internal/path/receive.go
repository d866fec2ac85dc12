package path

import (
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/wire"
)

// An origin is where a packet came from.
type origin struct {
	route route
	// peer has answered a challenge on route, and is nil if nobody has. An address
	// can be forged, so that only decides where to deliver what authenticates itself.
	peer *peer
	// claimed is the id that the relay gave, if there is one.
	claimed id
}

// A delivery is a message for a handler, which runs once the lock is released.
type delivery struct {
	handler func(wire.Key, []byte)
	from    wire.Key
	body    []byte
}

type receiver struct{ m *Mux }

func (r receiver) Moved() {
	m := r.m
	m.lock()
	defer m.mu.Unlock()
	old := m.self.prefixes
	switch m.readAddrs(); {
	case slices.ContainsFunc(old, func(p netip.Prefix) bool { return !slices.Contains(m.self.prefixes, p) }):
		m.moved()
	case len(m.self.prefixes) > len(old):
		m.gained()
	}
}

func (r receiver) Receive(data []byte, segment int, from netip.AddrPort) {
	if len(data) == 0 || segment <= 0 || !r.m.mayContact(from) {
		return
	}
	whole := true
	for packet := range slices.Chunk(data, segment) {
		whole = whole && isTunnel(packet)
	}
	if whole {
		r.m.receive(data, segment, route{addr: from})
		return
	}
	for packet := range slices.Chunk(data, segment) {
		r.m.receive(packet, len(packet), route{addr: from})
	}
}

// receive takes one packet that is not empty, or a run of WireGuard's.
func (m *Mux) receive(data []byte, segment int, r route) {
	m.lock()
	d := m.dispatch(data, segment, origin{route: r, peer: m.sources[r]})
	m.mu.Unlock()
	if d.handler != nil {
		d.handler(d.from, d.body)
	}
}

func (m *Mux) dispatch(packet []byte, segment int, from origin) delivery {
	// These two name their sender, who need not be the address's last holder.
	switch packet[0] {
	case typeSealed:
		m.stats.Control.received(1, len(packet))
		return m.receiveSealed(packet, from)
	case typeBeacon:
		m.stats.Control.received(1, len(packet))
		m.receiveBeacon(packet[1:], from)
		return delivery{}
	case typePiece:
		if packet = m.receivePiece(packet, from); packet == nil {
			return delivery{}
		}
		return m.dispatch(packet, len(packet), from)
	}

	p := from.peer
	switch {
	case p == nil:
		m.receiveUnclaimed(packet, segment, from)
		return delivery{}
	case !m.admit(p):
		return delivery{}
	case packet[0] == typeWho:
		if m.limits.source(m, from) {
			p.disowned = true
			m.ping(p, from.route, probe{Opening: true})
		}
		return delivery{}
	}
	m.hear(p, from.route)
	switch {
	case isTunnel(packet):
		p.heardData()
		if !isKeepalive(packet) {
			p.replies = true
			m.heardFlow(p)
		}
		m.enqueueTunnel(packet, segment, (*keyEndpoint)(&p.key))
	case isLink(packet):
		p.heardData()
		p.replies = true
		m.stats.Control.received(1, len(packet))
		if !m.quic.queue.push(packet, len(packet), (*keyEndpoint)(&p.key)) {
			m.drop(errQueueFull)
		}
	case packet[0] == typeForwarded: // each peer beyond it has watches of its own
		p.heardData()
		p.heardMessage()
		p.replies = true
		return m.receiveForwarded(packet, p)
	case packet[0] == typeForward || packet[0] == typeIntroduce:
		m.forward(packet, p)
	default:
		m.drop(wire.ErrMalformed)
	}
	return delivery{}
}

// receiveUnclaimed takes a packet from where no peer is known to be: a stock phone,
// a peer whose address has changed, or one that this device forgot by restarting.
func (m *Mux) receiveUnclaimed(packet []byte, segment int, from origin) {
	if isTunnel(packet) && from.route.addr.IsValid() {
		m.enqueueTunnel(packet, segment, addrEndpoint(from.route.addr))
		if _, phone := m.plain[from.route.addr]; phone || packet[0] != tunnelData {
			return
		}
	} else {
		m.drop(errUnknownSource)
	}
	if packet[0] == typeWho || !m.limits.mayAskWho(m, from) {
		return
	}
	who := []byte{typeWho}
	if relay := from.route.relay; relay != nil {
		m.write(m.post(relay, wrap(typeForward, from.claimed, who), m.own()))
	} else {
		m.writeWhole(from.route, who)
	}
}

func (m *Mux) receiveSealed(packet []byte, from origin) delivery {
	if len(packet) < sealOverhead || len(packet) > sealOverhead+MaxMessage {
		m.drop(wire.ErrMalformed)
		return delivery{}
	}
	p, channel, body := m.authenticate(packet, from)
	if p == nil {
		return delivery{}
	}
	if channel != channelProbe && m.now-p.heard > fresh {
		m.rested(p)
	}
	if channel != channelProbe && slices.Contains(m.self.holds, from.route.relay) && m.follow(p, from.route) {
		from.peer = p
	}
	if from.peer == p {
		m.hear(p, from.route)
	} else {
		from.peer = nil
		if channel != channelProbe && m.limits.mayAskWho(m, from) {
			m.challenge(p, from.route, probe{}) // any reply will need a route
		}
	}
	p.replies = p.replies || channel != channelProbe
	var err error
	switch {
	case channel == channelProbe:
		err = m.receiveProbe(p, body, from)
	case channel == channelLookup:
		err = m.receiveLookup(p, body)
	case channel == channelRecords:
		err = m.receiveRecords(p, body, from)
	case channel < channels:
		p.heardMessage()
		return delivery{handler: m.handlers[channel], from: p.key, body: body}
	default:
		err = wire.ErrNeedsUpgrade
	}
	if err != nil {
		m.drop(wire.Reason(err))
	}
	return delivery{}
}

// authenticate opens a sealed packet, or returns a nil peer. Deriving a pair's key
// is the one costly step that anyone can cause. It happens once for each member,
// and within a rate limit for other keys.
func (m *Mux) authenticate(packet []byte, from origin) (*peer, Channel, []byte) {
	key := wire.Key(packet[1:])
	if m.view.IsBarred(key) {
		m.drop(wire.ErrBarred)
		return nil, 0, nil
	}
	p := m.find(key)
	newcomer := p == nil && !m.view.Known(key)
	if newcomer && !m.limits.newcomer(m, from) {
		return nil, 0, nil
	}
	if p == nil {
		p = m.insert(key)
	}
	if p == nil {
		m.drop(wire.ErrStranger)
		return nil, 0, nil
	}
	if m.cipher(p) != nil {
		if channel, body, ok := unseal(p.pair, packet); ok {
			if !m.admit(p) {
				return nil, 0, nil
			}
			return p, channel, body
		}
		m.drop(wire.ErrForged)
	}
	if newcomer {
		m.remove(p)
	}
	return nil, 0, nil
}

// hear notes a packet from p on a proven route.
func (m *Mux) hear(p *peer, r route) {
	p.heard, p.unanswered = m.now, 0
	if r.relay == nil && m.outside(r) {
		m.uplink.heard = m.now
		if r.stream == nil {
			m.uplink.heardUDP = m.now
		}
	}
	// A peer that keeps using another route may know that ours is dead. But each end of
	// a relayed pair may simply be using the other's relay.
	crossed := p.route.relay != nil && slices.Contains(m.self.holds, r.relay)
	if r != p.route && !crossed && m.now-p.confirmed > time.Minute && p.search == nil && p.rival.take(m.now, time.Minute, idleUpgrade) {
		m.challenge(p, r, probe{})
	}
}
