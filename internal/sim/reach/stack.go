package reach

import (
	"cmp"
	"net/netip"
	"time"

	"qmesh/internal/directory"
	"qmesh/internal/overlay"
	"qmesh/internal/packet"
	"qmesh/internal/route"
	"qmesh/internal/sim/simnet"
	"qmesh/internal/timing"
	"qmesh/internal/wire"
)

// Shipped is the daemon's own design.
var Shipped = Design{
	Start: func(s *Seat) Device { return start(s, nil) },
	Bound: bound,
}

func bound(c Case) time.Duration {
	limit := overlay.Bound(overlay.Case{RTT: c.RTT, Busy: c.Busy && !c.Compound, Split: c.Kind != Plain})
	switch c.Kind {
	case Plain:
		limit += timing.FirstPass
	case Private:
		limit = promised
	}
	return limit
}

// A stack is a route.Node and an overlay.Node. It stands in for what the daemon puts round them: sockets, QUIC and the replica.
type stack struct {
	*Seat
	routes *route.Node
	core   *overlay.Node
	// coreAt is when the core wants a Tick, and surveyAt when it is next told of its surroundings.
	coreAt, surveyAt, surveyed time.Duration
	streams
	links
	// spoil, if set, takes a rule away: it changes what the core sends, or returns false to drop it.
	spoil func(*overlay.Send) bool
	// claimed holds the digest that each peer last gave a liar.
	claimed map[wire.Key]overlay.Digest
}

// start runs them on a seat. Signatures are not checked, since no device forges.
func start(s *Seat, spoil func(*overlay.Send) bool) Device {
	d := &stack{Seat: s, spoil: spoil, surveyed: -time.Hour, claimed: map[wire.Key]overlay.Digest{}}
	routes := route.Config{
		Config: directory.Config{
			Key: s.Key, Rand: s.Rand, Saved: s.Saved,
			Sign: func([]byte) wire.Sig { return wire.Sig{1} }, Verify: func(wire.Claim) bool { return true },
		},
		Listen: netip.AddrPortFrom(netip.Addr{}, simnet.Port), Advertise: s.Advertise, View: s.View,
		Source: func(to netip.AddrPort) netip.Addr { return s.Host.Source(to.Addr()) },
	}
	core := overlay.Config{View: s.View, Rand: s.Rand}
	for _, c := range s.Contacts {
		routes.Hints, core.Contacts = append(routes.Hints, directory.Hint{Key: c.Key, Addrs: c.Advertise}), append(core.Contacts, c.Key)
	}
	d.routes, d.core, d.surveyAt = route.New(routes, d.now()), overlay.New(core, d.now()), d.now()
	s.Host.Start(d)
	d.Moved()
	return d
}

func (d *stack) now() time.Duration { return d.Net.Now() }

func (d *stack) Moved() {
	d.routes.SetPrefixes(d.now(), d.Host.Prefixes())
	d.settle()
}

func (d *stack) Wake() {
	now := d.now()
	if d.routes.Deadline() <= now {
		d.routes.Tick(now)
		d.settle()
	}
	if d.surveyAt <= now {
		d.survey()
	}
	if d.coreAt <= now {
		d.core.Tick(now)
	}
	d.tendLinks()
	d.tendStreams()
	d.settle()
}

func (d *stack) survey() {
	now := d.now()
	d.surveyAt, d.surveyed = simnet.Never, now
	d.core.Survey(now, d.routes.At(now).Surroundings())
}

func (d *stack) resurvey() { d.surveyAt = min(d.surveyAt, d.surveyed+timing.Rechoose) }

// settle carries out effects until there are none, and sets the alarm.
func (d *stack) settle() {
	for d.serveCore(d.core.Drain()); d.serveRoutes(d.routes.Flush()); {
		d.serveCore(d.core.Drain())
	}
	d.Host.WakeAt(min(d.routes.Deadline(), d.coreAt, d.surveyAt, d.linksAt, d.streamsAt))
}

func (d *stack) serveCore(e overlay.Effects) {
	d.coreAt = e.Wake
	for _, key := range e.HangUp {
		d.hangUp(key)
	}
	if e.Links != nil {
		d.Trace("sources %v, silent %v, border %v", d.labels(e.Links.Sources), d.labels(e.Links.Silent), e.Links.Border)
		d.routes.SetLinks(d.now(), *e.Links)
	}
	for _, key := range e.Dial {
		d.dial(key)
	}
	for _, s := range e.Sends {
		if d.Lying && !d.falsify(&s) || d.spoil != nil && !d.spoil(&s) {
			continue
		}
		if d.watched {
			d.Trace("overlay sends %s to %s, way %d", describe(s.Message), d.Label(s.To), s.Way)
		}
		if s.Way == overlay.Routed {
			d.routes.Send(d.now(), s.To, packet.Urgent, s.Message.Encode())
		} else {
			d.routes.Try(d.now(), s.To, packet.Urgent, s.Message.Encode(), s.Way == overlay.Wide)
		}
	}
}

func (d *stack) labels(keys []wire.Key) (names []string) {
	for i := 0; d.watched && i < len(keys); i++ {
		names = append(names, d.Label(keys[i]))
	}
	return names
}

// falsify makes a liar say that all is well, and that it holds just what its peer does. It returns false to say nothing.
func (d *stack) falsify(s *overlay.Send) bool {
	m := &s.Message
	m.Digest, m.Silent, m.Flags = cmp.Or(d.claimed[s.To], m.Digest), nil, m.Flags&^overlay.Lost
	return m.Kind == overlay.Ask || m.Kind == overlay.Answer
}

// serveRoutes reports whether it has given either node more to do.
func (d *stack) serveRoutes(e route.Effects) bool {
	for _, s := range e.Sends {
		if withheld := d.Lying && carriesOrder(s.Packet); !withheld {
			d.transmit(s.Hop, s.Packet)
		}
	}
	for _, p := range e.Broadcasts {
		d.Host.Broadcast(&datagram{p}, p.Size())
	}
	for _, hop := range e.Hangups {
		d.closeStream(hop)
	}
	for _, dial := range e.Dials {
		d.openStream(dial)
	}
	for _, s := range e.Snapshots {
		d.claim(s.Hops)
	}
	if e.Changed {
		d.resurvey()
	}
	if e.Save != nil {
		d.Saved = e.Save
	}
	for _, p := range e.Delivered {
		d.deliver(p)
	}
	return len(e.Delivered) > 0
}

func (d *stack) deliver(p packet.Packet) {
	switch {
	case p.Type == packet.Link:
		d.receiveOnLink(p.From, p.Body)
	case p.Type == packet.Tunnel:
		d.Carried()
		d.core.Carrying(d.now())
		if p.Body[1] == request {
			d.routes.SendPacket(d.now(), p.From, packet.Packet{Type: packet.Tunnel, Body: tunnelPackets[response]})
		} else {
			d.Answered()
		}
	case p.Channel == packet.Urgent:
		m, err := overlay.Decode(p.Body)
		if err != nil {
			panic(err)
		}
		if m.Order != nil {
			d.learn(Order(m.Order[0]), p.From)
		}
		if m.Digest != 0 && d.Lying {
			d.claimed[p.From] = m.Digest
		}
		d.core.Receive(d.now(), p.From, m)
	}
}

func (d *stack) Take(o Order) {
	d.learn(o, d.Key)
	d.settle()
}

func (d *stack) learn(o Order, from wire.Key) {
	if d.Learn(o) {
		d.core.Spread(d.now(), o.Body(), from, false)
		d.routes.ViewChanged(d.now())
	}
}

// A tunnel packet is answered with one other.
const request, response = 0, 1

var tunnelPackets = [...][]byte{request: append([]byte{4, request}, make([]byte, 126)...), response: append([]byte{4, response}, make([]byte, 126)...)}

func (d *stack) Carry(to *Seat) {
	d.routes.SendPacket(d.now(), to.Key, packet.Packet{Type: packet.Tunnel, Body: tunnelPackets[request]})
	d.settle()
}
