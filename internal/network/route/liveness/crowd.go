package liveness

import (
	"time"

	"qmesh/internal/network/column"
	"qmesh/internal/network/lan"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/timing"
)

const (
	// A device is crowded once leastCrowd neighbours have tunnels to it.
	leastCrowd = 48
	// A crowd asks one question in crowdGap between them, and each gives it crowdPatience for each member to answer.
	crowdGap, crowdPatience = 100 * time.Millisecond, 10 * time.Millisecond
	// A crowd is told again after retellCrowd, and forgets after twice that.
	retellCrowd = 5 * time.Minute
)

// A Crowd is the neighbours that have tunnels to one device.
//
// Each end of a tunnel asks after the other when it hears nothing. A laptop can afford that every second, but a gateway
// or a server to which a whole site sends cannot, and its late answers draw more questions. So it tells its
// neighbours how many they are, and they share one pace. See journal/crowds.md.
type Crowd struct {
	ev    *event.Context
	peers *peers.Table

	// size is that of this device's own, and 0 if they are few.
	size   int
	crowds *column.Column[crowding]
}

// crowding is what a peer has said of its crowd, and when it was last told of this device's.
type crowding struct {
	size           int
	saidAt, toldAt time.Duration
	// questionedAt is when it last sent a message about its session.
	questionedAt time.Duration
}

// NewCrowd returns an empty one.
func NewCrowd(ev *event.Context, table *peers.Table) *Crowd {
	return &Crowd{ev: ev, peers: table, crowds: column.New(&table.Slots, crowding{})}
}

// Count is a chore.
func (c *Crowd) Count() {
	if c.size = 0; c.ev.Site.Size() < leastCrowd {
		return
	}
	for p := range c.peers.All() {
		if c.ev.Within(timing.Idle, p.UsedAt) && c.peers.OnLAN(p.Path) {
			c.size++
		}
	}
	if c.size < leastCrowd {
		c.size = 0
	}
}

// Questioned follows a peer's question about a tunnel, and returns the size of crowd to tell it of, or 0.
func (c *Crowd) Questioned(p *peers.Peer) uint16 {
	state, now := c.crowds.Edit(p.Slot), c.ev.Now
	retell := retellCrowd
	if now-state.questionedAt < turnAmong(c.size)/2 { // one that asks again within its turn has not heard
		retell = timing.Idle
	}
	if state.questionedAt = now; c.size == 0 || now-state.toldAt <= retell || !c.peers.OnLAN(p.Path) {
		return 0
	}
	state.toldAt = now
	return uint16(min(c.size, 1<<15))
}

// Take notes the size of a peer's crowd.
func (c *Crowd) Take(p *peers.Peer, size uint16) {
	state := c.crowds.Edit(p.Slot)
	state.size, state.saidAt = int(size), c.ev.Now
	c.peers.Touch(p)
}

// At returns the size of the crowd at either end of the tunnel to a peer. A path beyond the LAN fails too often to be left unchecked.
func (c *Crowd) At(p *peers.Peer) int {
	switch site, state := c.ev.Site, c.crowds.Read(p.Slot); {
	case !site.Near(p.Key), !p.Path.None() && !c.peers.OnLAN(p.Path):
		return 0
	case c.ev.Within(2*retellCrowd, state.saidAt):
		return max(state.size, c.size)
	case site.Size() > lan.Large && c.ev.View.IsVoucher(p.Key): // it may be too busy to say
		return site.Size()
	}
	return c.size
}

// Turn is the time between this device's questions to a peer.
func (c *Crowd) Turn(p *peers.Peer) time.Duration { return turnAmong(c.At(p)) }

// turnAmong stops growing before WireGuard's keepalive is due.
func turnAmong(crowd int) time.Duration { return min(time.Duration(crowd)*crowdGap, timing.Idle/2) }
