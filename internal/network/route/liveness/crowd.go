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
	// So it is once leastFarCrowd peers beyond its LAN have.
	leastFarCrowd = 128
	// A crowd asks one question in crowdGap between them, and each gives it crowdPatience for each member to answer.
	crowdGap, crowdPatience = 100 * time.Millisecond, 10 * time.Millisecond
	// One beyond the LAN repeats a question once in farGap between them, and each waits from half of timing.FarTurn to all of it.
	farGap            = 200 * time.Microsecond
	longestSurveyTurn = 2 * time.Minute
	// A crowd is told again after retellCrowd, and forgets after twice that.
	retellCrowd = 5 * time.Minute
	mostTold    = 1 << 15
)

// A Crowd is the neighbours that have tunnels to one device.
//
// Each end of a tunnel asks after the other when it hears nothing. A laptop can afford that every second, but a gateway
// or a server to which a whole site sends cannot, and its late answers draw more questions. So it tells its
// neighbours how many they are, and they share one pace. See journal/crowds.md.
//
// A path beyond the LAN fails too often for that pace. A server tells such peers too, but they only search for it gently, and repeat themselves less.
type Crowd struct {
	ev    *event.Context
	peers *peers.Table

	// size is that of this device's own, and far that of its crowd beyond the LAN. Each is 0 if they are few.
	size, far int
	// counted is how many peers there were at the last count.
	counted int
	crowds  *column.Column[crowding]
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
	if c.size, c.far, c.counted = 0, 0, c.peers.Len(); c.counted < leastCrowd {
		return
	}
	for p := range c.peers.All() {
		switch {
		case !c.uses(p):
		case c.peers.OnLAN(p.Path):
			c.size++
		case !c.ev.Site.Near(p.Key):
			c.far++
		}
	}
	if min(c.size, c.ev.Site.Size()) < leastCrowd {
		c.size = 0
	}
	if c.far < leastFarCrowd || c.ev.Loopback {
		c.far = 0
	}
}

// CountIfGrown follows a probe, so that a crowd is told of itself while it gathers.
func (c *Crowd) CountIfGrown() {
	if c.peers.Len() >= c.counted+max(c.counted/2, leastFarCrowd/2) {
		c.Count()
	}
}

// uses reports whether a peer has a tunnel to this device, or is opening one from afar. Only a hub is probed for other reasons.
func (c *Crowd) uses(p *peers.Peer) bool {
	opening := c.ev.Within(timing.Idle, p.ChallengedAt) && !c.ev.IsHub() && !c.peers.OnLAN(p.Path)
	return opening || c.ev.Within(timing.Idle, p.UsedAt)
}

// Far returns the size of this device's crowd beyond the LAN, if a peer is one of it, and otherwise 0.
func (c *Crowd) Far(p *peers.Peer) uint16 {
	if c.far == 0 || !c.uses(p) || c.ev.Site.Near(p.Key) {
		return 0
	}
	return uint16(min(c.far, mostTold))
}

// Tell returns Far for a message to the peer. Each answer to a probe has it.
func (c *Crowd) Tell(p *peers.Peer) uint16 {
	size := c.Far(p)
	if size > 0 {
		c.crowds.Edit(p.Slot).toldAt = c.ev.Now
	}
	return size
}

// Untold follows a tunnel's packet. It is Tell for a peer that has had no such answer, since one whose flow is acknowledged seldom probes.
func (c *Crowd) Untold(p *peers.Peer) uint16 {
	if c.crowds.Read(p.Slot).toldAt != 0 {
		return 0
	}
	return c.Tell(p)
}

// MayGather reports whether a crowd may be calling this device that it has yet to count, as after a restart.
func (c *Crowd) MayGather() bool { return c.ev.Open || c.peers.Len() >= leastFarCrowd }

// Besets reports whether a peer beyond the LAN has said that it is crowded.
func (c *Crowd) Besets(p *peers.Peer) bool {
	return c.ev.Within(2*retellCrowd, c.crowds.Read(p.Slot).saidAt) && !c.ev.Site.Near(p.Key)
}

// FarTurn is the least time before a question to such a peer is repeated, or 0.
func (c *Crowd) FarTurn(p *peers.Peer) time.Duration {
	if !c.Besets(p) {
		return 0
	}
	return min(max(time.Duration(c.crowds.Read(p.Slot).size)*farGap, timing.FarTurn/2), timing.FarTurn)
}

// SurveyTurn is the time over which such a peer's crowd spreads its surveys, or 0.
func (c *Crowd) SurveyTurn(p *peers.Peer) time.Duration {
	if !c.Besets(p) {
		return 0
	}
	return min(time.Duration(c.crowds.Read(p.Slot).size)*crowdGap, longestSurveyTurn)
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
	return uint16(min(c.size, mostTold))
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
