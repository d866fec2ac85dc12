package tunnel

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
func (t *Tunnel) schedule(p *peer, deadline *moment, at time.Duration) {
	if deadline.get() != 0 {
		return
	}
	deadline.set(at)
	if alarm := p.alarm.get(); alarm == 0 || alarm > at {
		t.act(p, func(time.Duration) {})
	}
}

// deadline returns when something is next due, or 0.
func (p *peer) deadline() (first time.Duration) {
	consider := func(at time.Duration) {
		if first == 0 || at != 0 && at < first {
			first = at
		}
	}
	consider(p.silentAt.get())
	consider(p.keepaliveAt.get())
	consider(p.vetAt.get())
	if p.asking != nil {
		consider(min(p.asking.repeatAt, p.asking.ends))
	}
	for _, s := range [...]*session{p.previous, p.current.Load(), p.unproven.Load()} {
		if s != nil {
			consider(s.ends())
		}
	}
	return first
}

func (t *Tunnel) setAlarm(p *peer) {
	at, alarm := p.deadline(), p.alarm.get()
	switch {
	case p.gone && p.timer != nil:
		p.timer.Stop()
	case p.gone, at == 0, alarm != 0 && alarm <= at:
	case p.timer == nil:
		p.alarm.set(at)
		p.timer = time.AfterFunc(at-t.uptime(), func() { t.act(p, func(now time.Duration) { t.tend(p, now) }) })
	default:
		p.alarm.set(at)
		p.timer.Reset(at - t.uptime())
	}
}

// tend does what is due.
func (t *Tunnel) tend(p *peer, now time.Duration) {
	p.alarm.set(0)
	due := func(m *moment) bool { at := m.get(); return at != 0 && now >= at }
	unexpired := func(s *session) *session {
		if s != nil && now >= s.ends() {
			t.peers.end(s)
			return nil
		}
		return s
	}
	p.previous = unexpired(p.previous)
	p.current.Store(unexpired(p.current.Load()))
	p.unproven.Store(unexpired(p.unproven.Load()))

	switch a := p.asking; {
	case a == nil:
	case now >= a.ends:
		t.complain(p, false)
		if t.stopAsking(p); now-p.used.get() < giveUpAfter {
			t.ask(p, now, maxUnanswered)
		}
	case now >= a.repeatAt:
		t.askAgain(p, now)
	}
	if due(&p.keepaliveAt) {
		t.keepalive(p, now)
	}
	if due(&p.vetAt) {
		t.vet(p, now)
	}
	if due(&p.silentAt) {
		p.silentAt.set(0)
		t.silent(p, now)
	}
}

// silent replaces a session that goes unanswered. A daemon gets a check first, since its keepalive may only be late, or lost.
func (t *Tunnel) silent(p *peer, now time.Duration) {
	if s := p.live(now); s != nil && !p.phone && !p.doubted.Load() {
		t.doubt(p, s, now)
	} else {
		p.suspect = true
		t.renew(p, now)
	}
}
