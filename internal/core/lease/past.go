package lease

import (
	"slices"
	"sort"
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// The vouchers' clocks can all go back at once, as when a power cut restarts machines that have no
// battery. So a device also keeps what it knows to be past, from two sources that no clock can undo:
//
//   - The log. The date is never earlier than when the admins signed the accepted head.
//   - Its own disk. An expiry that the device has seen pass stays passed.
//
// The disk holds those expiries and not the latest date, or one jump to 2099 would end every later access too.
type past struct {
	// logged counts on from the head's date, and is 0 if the head has none.
	logged origin
	// ended holds the roster's expiries that have surely passed, and coming the others, both in order. Views share ended.
	ended, coming []roster.Expiry
	// doubted counts the first of coming, which have passed only by the agreed date.
	doubted int
}

// unsetGap is how far behind the log a clock must be to count as never set. Less may be an admin's wrong time zone.
const unsetGap = origin(24 * time.Hour / time.Millisecond)

// storedPast is saved with each record.
type storedPast struct {
	Version int             `cbor:"1,keyasint"`
	Ended   []roster.Expiry `cbor:"2,keyasint,omitempty"`
	Doubt   origin          `cbor:"3,keyasint,omitempty"`
}

const pastVersion = 1

func (k *Keeper) restorePast() (err error) {
	var stored storedPast
	if k.cfg.Stored.Past != nil {
		stored, err = wire.DecodeStored[storedPast]("the passed expiries", k.cfg.Stored.Past, pastVersion)
	}
	k.calendar.ended = stored.Ended
	k.calendar.doubt += stored.Doubt
	k.calendar.follow(&Facts{}, &k.facts, k.now.Boot)
	return err
}

// follow takes in a new head. Only that head's date counts, so the next entry corrects one that was too late.
func (p *past) follow(was, is *Facts, now time.Duration) {
	if !is.Signed.Equal(was.Signed) {
		if p.logged = 0; !is.Signed.IsZero() {
			p.logged = originOf(is.Signed.UnixMilli(), now)
		}
	}
	if is.Roster == was.Roster {
		return
	}
	ended := p.ended
	p.ended, p.coming = nil, nil
	for _, e := range is.Roster.Expiries() {
		if _, passed := slices.BinarySearch(ended, e); passed {
			p.ended = append(p.ended, e)
		} else {
			p.coming = append(p.coming, e)
		}
	}
}

// step ends the expiries that have surely passed, and returns when the next one will have.
func (c *calendar) step(now time.Duration) time.Duration {
	if c.agreed == 0 {
		return pace.Never
	}
	sure := time.UnixMilli(c.agreed.date(now) - int64(c.doubt))
	passed := sort.Search(len(c.coming), func(i int) bool { return sure.Before(c.coming[i].Time()) })
	if c.ended, c.coming = append(slices.Clip(c.ended), c.coming[:passed]...), c.coming[passed:]; passed > 0 {
		slices.Sort(c.ended)
		c.unsaved = true
	}
	if len(c.coming) == 0 {
		c.doubted = 0
		return pace.Never
	}
	return now + min(c.coming[0].Time().Sub(sure), c.stepDoubted(now), 24*time.Hour)
}

// stepDoubted has the date saved as it passes an expiry, so that no later boot counts on from before that. It returns the time until the next.
func (c *calendar) stepDoubted(now time.Duration) time.Duration {
	date := time.UnixMilli(c.agreed.date(now))
	passed := sort.Search(len(c.coming), func(i int) bool { return date.Before(c.coming[i].Time()) })
	c.unsaved, c.doubted = c.unsaved || passed > c.doubted, passed
	if passed == len(c.coming) {
		return pace.Never
	}
	return c.coming[passed].Time().Sub(date)
}
