package session

import (
	"time"

	"qmesh/internal/device/tunnel/wg"
)

// A gateway that is replaced or rebuilt loses the date of its last call to a phone, which ignores any earlier one and never tells it.
// So while a phone is seen to be there, and has never answered this gateway, its calls try later and later dates.

const day = 24 * time.Hour

// leads are how far ahead of the clock each call is dated. One call may only be lost.
var leads = [...]time.Duration{0, 0, 2 * time.Hour, 2 * day, 370 * day, 7000 * day}

// dating is a phone's part in that.
type dating struct {
	// thereUntil is when its last sign of life grows old, and ignored counts the calls that it has not answered meanwhile.
	thereUntil time.Duration
	ignored    int
}

func (d *dating) noteLife(now time.Duration) {
	if now >= d.thereUntil {
		d.ignored = 0
	}
	d.thereUntil = now + giveUpAfter // which outlasts the gap between its keepalives
}

// callStamp never searches in a pair. Its members tell each other the date, and one on an earlier release could not follow.
func (p *Peer) callStamp(now time.Duration) wg.Stamp {
	t := p.table
	if now >= p.thereUntil || t.endpoints.has(p.key) {
		return t.cfg.Stamps.Next()
	}
	v := t.cfg.View()
	if _, paired := v.Roster.Partner(v.Self); paired {
		return t.cfg.Stamps.Next()
	}
	return t.cfg.Stamps.Try(leads[p.ignored%len(leads)])
}
