// Package mtu tracks the largest packet that crosses each path whole. That is measured with padded
// probes while large packets flow, and never from ICMP, which is often dropped and can be forged.
package mtu

import (
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/network/column"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/liveness"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/route/probe"
	"qmesh/internal/network/route/send"
	"qmesh/internal/network/timing"
)

const (
	// measureAfter this many large packets, a padded probe is worth its bytes.
	measureAfter = 8
	// After bulk of them it is made even if many other paths wait for one.
	bulk = 8 * measureAfter
	// maxMisses in a row tell a smaller MTU from ordinary loss.
	maxMisses = 4
	jumbo     = 9000
	// One entry makes a hub send large packets on all its links. It measures only so many paths that no tunnel uses.
	idlePerSecond = 2
)

// A Meter keeps each peer's Limit.
type Meter struct {
	ev       *event.Context
	peers    *peers.Table
	timeouts *liveness.Timeouts
	prober   *probe.Prober
	// budgeted reports whether packets to a peer count against a congested hub's budget.
	budgeted func(*peers.Peer) bool
	// last holds each tunnel's last large packet, and after a miss the last few. If the path has narrowed, TCP is by then seconds from its next try.
	last *send.Held

	paths *column.Column[rounds]
	idle  *rate.Limiter
}

// rounds is the state of one path's measurement.
type rounds struct {
	// large counts the packets above packet.FloorSize since the last round, and largest is their size.
	large, largest int
	// asked is the size that the last round tried, and best the largest that it got through.
	asked, best int
	misses      int
	// unchecked is set if a packet has relied on the limit since large was last reset.
	unchecked bool
	// wanted is set if enough large packets have gone for another round.
	wanted bool
	// hurried is set while a tunnel depends on the outcome. Rounds that follow a miss then overlap, and count as one.
	hurried bool
	// began is when the last round did. deadline is zero once it has ended.
	began, deadline time.Duration
}

// New returns a Meter that has measured nothing.
func New(ev *event.Context, table *peers.Table, timeouts *liveness.Timeouts, prober *probe.Prober, last *send.Held, budgeted func(*peers.Peer) bool) *Meter {
	return &Meter{
		ev: ev, peers: table, timeouts: timeouts, prober: prober, last: last, budgeted: budgeted,
		paths: peers.NewPathColumn(table, rounds{}), idle: rate.NewLimiter(idlePerSecond, 2*idlePerSecond),
	}
}

// Sending notes a packet about to go on a peer's own path. A round that an order calls for
// begins with the check that follows it, or the probes of a whole site would compete with the order.
func (m *Meter) Sending(p *peers.Peer, pkt *packet.Packet) {
	if !event.ForTunnel(pkt) && m.budgeted(p) { // lost probes would draw more
		return
	}
	size := pkt.Size()
	large := size > packet.FloorSize
	if large && p.Limit != packet.MaxSize && p.Path.UDP() {
		m.countLarge(p, size, pkt.Type == packet.Tunnel)
		if own := pkt.Type == packet.Tunnel && len(pkt.Relays) == 0; own && size <= p.Limit {
			if m.paths.Read(p.Slot).misses == 0 {
				m.last.Drop(p)
			}
			m.last.Hold(p, *pkt, p.Path)
		}
	}
	if isOrder := large && pkt.Channel == packet.Urgent; !isOrder && m.paths.Read(p.Slot).wanted {
		m.paths.Edit(p.Slot).wanted = false
		m.Remeasure(p)
	}
}

func (m *Meter) countLarge(p *peers.Peer, size int, ofTunnel bool) {
	u := m.paths.Edit(p.Slot)
	u.hurried = u.hurried || ofTunnel && size <= p.Limit && u.deadline == 0
	u.large, u.largest = u.large+1, max(u.largest, min(size, jumbo))
	if risky := ofTunnel || size > packet.SafeSize; risky && !u.unchecked && size <= p.Limit { // no more may follow if this one is lost
		u.unchecked = true
		m.peers.SetBusy(p, u.began+timing.MTUCheck)
	}
	mayBeLarger := u.largest > max(u.asked, p.Limit) || m.ev.Now-u.began > timing.MTURaise
	u.wanted = mayBeLarger && u.large >= measureAfter
}

// Busy reports whether a round is under way or due.
func (m *Meter) Busy(p *peers.Peer) bool {
	u := m.paths.Read(p.Slot)
	return u.deadline != 0 || u.unchecked
}

// Tend takes the step that is due, if any.
func (m *Meter) Tend(p *peers.Peer) {
	u := m.paths.Find(p.Slot)
	if u == nil {
		return
	}
	if u.deadline != 0 && m.ev.Due(u.deadline) {
		m.conclude(p, u)
	}
	if u.unchecked && u.deadline == 0 && m.ev.Due(u.began+timing.MTUCheck) {
		m.Remeasure(p)
	}
}

// Remeasure starts a round, if large packets were sent and none is under way.
func (m *Meter) Remeasure(p *peers.Peer) {
	if u := m.paths.Read(p.Slot); u.large == 0 || u.deadline != 0 || !p.Path.UDP() {
		return
	}
	u := m.paths.Edit(p.Slot)
	switch u.unchecked = false; {
	case m.ev.Within(timing.Idle, p.UsedAt), m.ev.Take(m.idle), u.large >= bulk:
		u.asked, u.large, u.largest = u.largest, 0, 0
		m.measure(p, u)
	}
}

// Probed takes the size of a peer's padded probe. One of packet.SafeSize says that its larger
// ones are being lost, and what narrows a path one way mostly does so both ways.
func (m *Meter) Probed(p *peers.Peer, size int) {
	if mayShrink := p.Limit > packet.SafeSize && p.Limit <= jumbo && p.Path.UDP(); !mayShrink || size != packet.SafeSize {
		return
	}
	if u := m.paths.Edit(p.Slot); u.deadline == 0 {
		u.asked = p.Limit
		m.measure(p, u)
	}
}

func (m *Meter) measure(p *peers.Peer, u *rounds) {
	if u.deadline = m.ev.Now + m.wait(p, u); u.misses == 0 || !u.hurried {
		u.began, u.best = m.ev.Now, 0
	}
	m.peers.SetBusy(p, u.deadline)
	m.prober.PingPadded(p, u.asked)
	if narrow := u.misses > 0 || p.Limit < packet.SafeSize; narrow && u.asked > packet.SafeSize {
		m.prober.PingPadded(p, packet.SafeSize)
	}
	if u.asked > p.Limit && p.Limit > packet.SafeSize {
		m.prober.PingPadded(p, p.Limit)
	}
	if u.misses > 0 {
		m.prober.PingPath(p)
	}
}

// wait is the time that a round is given.
func (m *Meter) wait(p *peers.Peer, u *rounds) time.Duration {
	switch timeout := m.timeouts.Of(p); {
	case !u.hurried, u.misses == maxMisses-1:
		return timeout
	case u.misses == 0:
		return m.timeouts.Patience(p)
	default:
		return max(timeout/6, timing.Turn) // which keeps two rounds out of one burst of loss
	}
}

// Crossed notes that a probe of some size, sent at a time, was answered.
func (m *Meter) Crossed(p *peers.Peer, size int, at time.Duration) {
	if u := m.paths.Find(p.Slot); u != nil && at >= u.began && size <= max(u.asked, p.Limit) {
		u.best, p.Limit = max(u.best, size), max(p.Limit, size)
	}
}

func (m *Meter) conclude(p *peers.Peer, u *rounds) {
	u.deadline, u.misses = 0, u.misses+1
	// If small probes are lost too, the path is dead or full, and size is not the cause.
	answersDue := u.misses == maxMisses || u.misses > 1 && !u.hurried
	switch allLost := answersDue && p.Confirmed < u.began; {
	case u.best >= min(u.asked, p.Limit), allLost, !p.Path.UDP(), m.budgeted(p):
	case u.misses < maxMisses:
		m.measure(p, u)
		return
	default:
		p.Limit = max(u.best, packet.FloorSize)
		m.peers.Touch(p)
		m.ev.Logger.Info("large packets are being dropped, so they will be split", "peer", p.Key.Short(), "max_packet", p.Limit)
		if !m.ev.View.IsBarred(p.Key) {
			m.last.Release(p, true)
		}
	}
	if u.misses = 0; !u.unchecked {
		u.hurried = false
		m.last.Drop(p)
	}
}
