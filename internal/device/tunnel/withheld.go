package tunnel

import "time"

// Handshakes travel as the Mux's own messages, so they pass where a tunnel's data may not. When a session has
// gone unanswered and the peer agrees to another, that one is put to the test, and the Mux is told if it fails.

// echoTries is how many times in a row a new session must go unanswered. Loss alone seldom does that.
const echoTries = 4

// vetting is a peer's part in that.
type vetting struct {
	// suspect is set from a silence until the next session that we ask for.
	suspect bool
	// triesLeft counts down at vetAt, which is 0 once the session has been heard on.
	triesLeft int
	vetAt     moment
}

// vetIfSuspect follows a handshake that we asked for.
func (t *Tunnel) vetIfSuspect(p *peer, now time.Duration) {
	if p.suspect && !p.phone {
		p.suspect, p.triesLeft = false, echoTries
		p.vetAt.set(now + t.vetGap())
	}
}

func (t *Tunnel) vetGap() time.Duration { return max(checkAfter, t.spacing()) }

// vet sends on the session, so that the peer can take it up, and asks for a keepalive in return.
func (t *Tunnel) vet(p *peer, now time.Duration) {
	p.vetAt.set(0)
	switch {
	case !p.usable(now) || !t.mayShake(p) || now < p.declinedUntil.get():
	case p.triesLeft == 0:
		t.complain(p, true)
	default:
		p.triesLeft--
		p.vetAt.set(now + t.vetGap())
		t.keepalive(p, now)
		t.post(p, note{Kind: check})
	}
}

// vetted notes an answer. One on an older session shows only that the peer's packets arrive, and not that ours do.
func (p *peer) vetted(s *session) {
	if p.vetAt.get() != 0 && p.current.Load() == s {
		p.vetAt.set(0)
	}
}

// complain is for use inside act.
func (t *Tunnel) complain(p *peer, onlyData bool) {
	if !p.phone {
		p.outbox = append(p.outbox, func() { t.cfg.Mux.Withheld(p.key, onlyData) })
	}
}
