package session

import (
	"time"

	"qmesh/internal/device/tunnel/wg"
)

// A peer has one timer. Whatever is due follows from its state, so a timer that fires early or late does no harm.

const (
	// checkAfter is how long packets go unanswered before a daemon is asked if it has restarted.
	checkAfter = time.Second
	// silentAfter is WireGuard's wait for an answer to a packet.
	silentAfter = wg.KeepaliveTimeout + wg.RekeyTimeout
)

// schedule sets one of p's deadlines, unless it is set. While packets flow it seldom takes the lock.
func (p *Peer) schedule(deadline *moment, at time.Duration) {
	if deadline.get() != 0 {
		return
	}
	deadline.set(at)
	if alarm := p.alarm.get(); alarm == 0 || alarm > at {
		p.act(func(time.Duration) {})
	}
}

// deadline returns when something is next due, or 0.
func (p *Peer) deadline() (first time.Duration) {
	consider := func(at time.Duration) {
		if first == 0 || at != 0 && at < first {
			first = at
		}
	}
	consider(p.silentAt.get())
	consider(p.keepaliveAt.get())
	consider(p.probeAt.get())
	if p.initiating != nil {
		consider(min(p.initiating.repeatAt, p.initiating.ends))
	}
	for _, s := range [...]*Session{p.previous, p.current.Load(), p.unproven.Load()} {
		if s != nil {
			consider(s.ends())
		}
	}
	return first
}

func (p *Peer) setAlarm() {
	at, alarm := p.deadline(), p.alarm.get()
	switch {
	case p.gone && p.timer != nil:
		p.timer.Stop()
	case p.gone, at == 0, alarm != 0 && alarm <= at:
	case p.timer == nil:
		p.alarm.set(at)
		p.timer = time.AfterFunc(at-p.table.Uptime(), func() { p.act(func(now time.Duration) { p.expireTimers(now) }) })
	default:
		p.alarm.set(at)
		p.timer.Reset(at - p.table.Uptime())
	}
}

// expireTimers does what is due.
func (p *Peer) expireTimers(now time.Duration) {
	p.alarm.set(0)
	due := func(m *moment) bool { at := m.get(); return at != 0 && now >= at }
	unexpired := func(s *Session) *Session {
		if s != nil && now >= s.ends() {
			p.table.peers.end(s)
			return nil
		}
		return s
	}
	p.previous = unexpired(p.previous)
	p.current.Store(unexpired(p.current.Load()))
	p.unproven.Store(unexpired(p.unproven.Load()))

	switch a := p.initiating; {
	case a == nil:
	case now >= a.ends:
		p.blamePath(false)
		if p.stopInitiating(); now-p.used.get() < giveUpAfter {
			p.initiate(now, maxUnanswered)
		}
	case now >= a.repeatAt:
		p.retransmit(now)
	}
	if due(&p.keepaliveAt) {
		p.keepalive(now)
	}
	if due(&p.probeAt) {
		p.probe(now)
	}
	if due(&p.silentAt) {
		p.silentAt.set(0)
		p.silent(now)
	}
}

// silent replaces a session that goes unanswered. A daemon gets a check first, since its keepalive may only be late, or lost.
func (p *Peer) silent(now time.Duration) {
	if s := p.Current(now); s != nil && !p.phone && !p.doubted.Load() {
		p.sendCheck(s, now)
	} else {
		p.suspect = true
		p.renew(now)
	}
}
