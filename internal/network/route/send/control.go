package send

import (
	"slices"
	"time"

	"qmesh/internal/network/column"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/dial"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/liveness"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/route/ways"
	"qmesh/internal/network/timing"
)

// A Courier sends control traffic: all that is not a tunnel's.
type Courier struct {
	ev       *event.Context
	ways     *ways.Map
	timeouts *liveness.Timeouts
	sender   *Sender
	dialer   *dial.Dialer
	held     *Held
	lookups  *Lookups

	// owed is when the first of the messages left that a peer has not answered, or 0.
	owed *column.Column[time.Duration]
}

// NewCourier returns one to which no answer is owed.
func NewCourier(s *Sender, dialer *dial.Dialer, held *Held, lookups *Lookups) *Courier {
	return &Courier{
		ev: s.ev, ways: s.ways, timeouts: s.timeouts, sender: s, dialer: dialer, held: held, lookups: lookups,
		owed: column.New(&s.peers.Slots, time.Duration(0)),
	}
}

// Send goes straight to a peer that is at hand. To any other it goes back the way that the peer's last message
// came, for as long as that brings answers, and otherwise by each of the peer's ways in turn.
func (c *Courier) Send(p *peers.Peer, pkt packet.Packet) {
	p.SentAt = c.ev.Now
	c.expectAnswer(p)
	switch {
	case c.goesBack(p):
		c.sender.On(p, p.Back, pkt)
	case c.sender.hand(p, pkt):
	case p.Path.Relayed() && c.ev.Within(timing.IdleCheck, p.Heard):
		c.sender.On(p, p.Path, pkt)
	case c.ev.View.IsVoucher(p.Key) && !c.ev.Loopback:
		c.sender.Via(p, nil, pkt)
		if c.sender.isSilent(p) && p.Path.UDP() && pkt.Channel == packet.Replica { // it may only be flooded, and so may every relay
			c.sender.Write(p, p.Path.Hop, pkt)
		}
	case !c.tryWay(p, pkt):
		c.held.Hold(p, pkt, peers.Path{})
		c.lookups.Locate(p)
	}
}

// expectAnswer turns to a peer's next way if the last has brought none.
func (c *Courier) expectAnswer(p *peers.Peer) {
	switch owed := c.owed.Edit(p.Slot); {
	case *owed == 0:
		*owed = c.ev.Now
	case c.ev.Now-*owed > 2*c.timeouts.Of(p):
		*owed, p.Turn = c.ev.Now, p.Turn+1
		if p.Back.Relayed() {
			p.Back = peers.Path{}
		}
	}
}

// Heard notes the way by which a peer's message came.
func (c *Courier) Heard(p *peers.Peer, from peers.Path) {
	p.Back, p.BackAt = from, c.ev.Now
	if owed := c.owed.Find(p.Slot); owed != nil {
		*owed = 0
	}
}

// goesBack reports whether a peer's last message came by relays, and it is either being answered or has left its path.
func (c *Courier) goesBack(p *peers.Peer) bool {
	roaming := c.ev.Within(timing.Idle, p.BackAt) && p.BackAt-p.Heard > timing.IdleCheck
	return p.Back.Relayed() && (roaming || p.BackAt == c.ev.Now)
}

// tryWay sends by the way whose turn it is, and reports whether there was one that is not in doubt.
func (c *Courier) tryWay(p *peers.Peer, pkt packet.Packet) bool {
	ways, _ := c.ways.To(p.Key)
	if len(ways) == 0 || c.ev.Loopback {
		return false
	}
	way := ways[p.Turn%len(ways)]
	c.sender.Via(p, way, pkt)
	return len(way) == 0 || !c.ev.Silent[way[0]]
}

// Located sends what has waited for a peer's record.
func (c *Courier) Located(p *peers.Peer) {
	for _, h := range c.held.take(p) {
		if c.ev.Within(timing.Persist, h.at) {
			c.Send(p, h.packet)
		}
	}
}

// Try sends a message straight to a peer, once: on its path, or else to the addresses that it
// publishes. With wide it goes to all of those, and over a TCP connection that is opened if need be.
func (c *Courier) Try(p *peers.Peer, message packet.Packet, wide bool) {
	p.SentAt = c.ev.Now
	if p.Path.Stream != 0 {
		c.dialer.Await(p)
	}
	var paths []peers.Path
	if p.Path.Direct() {
		paths = append(paths, p.Path)
	}
	if p.CameStraight(c.ev.Now) {
		paths = append(paths, p.Back)
	}
	if wide || len(paths) == 0 {
		paths = append(paths, c.ways.Candidates(p.Key, true)...)
	}
	if wide {
		paths = append(paths, c.dialer.Dial(p, &message, timing.Dial)...)
	}
	if len(paths) == 0 && !c.ev.Dir.Located(p.Key) {
		c.lookups.Locate(p)
	}
	if isCheck := message.Channel == packet.Urgent && !message.IsOrder(); isCheck && !c.dialer.TakeCheck(p) {
		paths = slices.DeleteFunc(paths, func(r peers.Path) bool { return r.Stream != 0 })
	}
	for i, r := range paths {
		if !slices.Contains(paths[:i], r) {
			c.sender.Write(p, r.Hop, message)
		}
	}
}

// Knock is like a wide Try, but goes by TCP alone. At a port that does not answer, it costs a single packet.
func (c *Courier) Knock(p *peers.Peer, message packet.Packet) {
	// A server with no endpoint is known only to take UDP, and every device may be looking for it.
	if !c.ev.View.IsVoucher(p.Key) && len(c.ev.Dir.Endpoints(p.Key)) == 0 {
		return
	}
	rtt := time.Duration(max(p.RTT, c.timeouts.FarRTT()))
	for _, r := range c.dialer.Dial(p, &message, min(max(timing.Knock, rtt*4/3), timing.Dial)) {
		c.sender.Write(p, r.Hop, message)
	}
}
