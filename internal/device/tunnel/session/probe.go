package session

import (
	"time"
)

// Handshakes travel as the Mux's own messages, so they pass where a tunnel's data may not. When a session has
// gone unanswered and the peer agrees to another, that one is put to the test, and the Mux is told if it fails.

// echoTries is how many times in a row a new session must go unanswered. Loss alone seldom does that.
const echoTries = 4

// probing is a peer's part in that.
type probing struct {
	// suspect is set from a silence until the next session that we ask for.
	suspect bool
	// triesLeft counts down at probeAt, which is 0 once the session has been heard on.
	triesLeft int
	probeAt   moment
}

// probeIfSuspect follows a handshake that we asked for.
func (p *Peer) probeIfSuspect(now time.Duration) {
	if p.suspect && !p.phone {
		p.suspect, p.triesLeft = false, echoTries
		p.probeAt.set(now + p.table.probeGap())
	}
}

func (t *Table) probeGap() time.Duration { return max(checkAfter, t.spacing()) }

// probe sends on the session, so that the peer can take it up, and asks for a keepalive in return.
func (p *Peer) probe(now time.Duration) {
	p.probeAt.set(0)
	switch {
	case !p.usable(now) || !p.mayShake() || now < p.declinedUntil.get():
	case p.triesLeft == 0:
		p.blamePath(true)
	default:
		p.triesLeft--
		p.probeAt.set(now + p.table.probeGap())
		p.keepalive(now)
		p.postCheck(0)
	}
}

// probeAnswered notes an answer. One on an older session shows only that the peer's packets arrive, and not that ours do.
func (p *Peer) probeAnswered(s *Session) {
	if p.probeAt.get() != 0 && p.current.Load() == s {
		p.probeAt.set(0)
	}
}

// blamePath is for use inside act.
func (p *Peer) blamePath(onlyData bool) {
	if !p.phone {
		p.outbox = append(p.outbox, func() { p.table.cfg.Mux.Withheld(p.key, onlyData) })
	}
}
