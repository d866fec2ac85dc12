package lease

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"qmesh/internal/base/wire"
)

// Access that expires needs the date, and no one clock is trusted for it. In format 3 a voucher's
// answer gives its own clock, its grant gives the median of the clocks that answered it, and a
// device takes the latest date among its M newest grantors.
// M-1 liars can therefore end an access early, and cannot prolong it.

// An origin is the date at which this device's clock.Time.Boot read 0, in Unix milliseconds. 0 is unknown.
type origin int64

// maxDate is in the year 10000. It keeps a liar's date from overflowing.
const maxDate = 253402300800_000

func originOf(date int64, at time.Duration) origin {
	return origin(max(min(date, maxDate)-at.Milliseconds(), 1))
}

// date returns the date at a reading of clock.Time.Boot, or 0.
func (o origin) date(at time.Duration) int64 {
	if o == 0 {
		return 0
	}
	return int64(o) + at.Milliseconds()
}

// refine takes in a date that was read between a nonce and now. An origin that fits it stays, so that
// a slow answer does no harm. Otherwise the date counts from the nonce, which is the latest that it can mean.
func (o origin) refine(w word, now time.Duration) origin {
	earliest, latest := originOf(w.standing.Date, now), originOf(w.standing.Date, w.made)
	if earliest <= o && o <= latest {
		return o
	}
	return latest
}

// A dating is what one grant says of the date.
type dating struct {
	voucher wire.Key
	made    time.Duration
	origin  origin
}

// A calendar is what a device knows of the date.
type calendar struct {
	// first is by this machine's own clock, when the daemon first ran after the boot.
	first origin
	// clocks holds each voucher's latest answer, and grants the newest of each of M.
	clocks map[wire.Key]origin
	grants []dating
	agreed origin
}

// dated reports whether standings carry the date. No release that reads only earlier formats can decode one that does.
func (f *Facts) dated() bool { return f.Roster.Format() >= 3 }

func (k *Keeper) lacksDate() bool { return k.facts.dated() && k.calendar.agreed == 0 }

// ownClock ignores a step back, unless that undoes a step forward.
func (k *Keeper) ownClock() origin {
	return max(k.calendar.first, originOf(k.now.Wall.UnixMilli(), k.now.Boot))
}

// medianClock lies between two honest clocks, since fewer than half of any Q vouchers lie.
func (k *Keeper) medianClock() origin {
	all := append(slices.Collect(maps.Values(k.calendar.clocks)), k.ownClock())
	if len(all) < k.facts.Roster.Authority().Q() {
		return 0
	}
	slices.Sort(all)
	return all[len(all)/2]
}

// standingAt is this device's standing, with the date by some clock at a reading of clock.Time.Boot.
func (k *Keeper) standingAt(by origin, at time.Duration) Standing {
	s := k.facts.Standing
	if k.facts.dated() {
		s.Date = by.date(at)
	}
	return s
}

func (c *calendar) answered(w word, now time.Duration) {
	if w.standing.Date != 0 {
		c.clocks[w.voucher] = c.clocks[w.voucher].refine(w, now)
	}
}

func (c *calendar) granted(w word, now time.Duration, m int) {
	newer := func(g dating) bool { return g.voucher == w.voucher && g.made > w.made }
	if w.standing.Date == 0 || slices.ContainsFunc(c.grants, newer) {
		return
	}
	c.grants = slices.DeleteFunc(c.grants, func(g dating) bool { return g.voucher == w.voucher })
	c.grants = append(c.grants, dating{w.voucher, w.made, c.agreed.refine(w, now)})
	if len(c.grants) < m {
		return
	}
	slices.SortStableFunc(c.grants, func(a, b dating) int { return cmp.Compare(b.made, a.made) })
	c.grants, c.agreed = c.grants[:m], 0
	for _, g := range c.grants {
		c.agreed = max(c.agreed, g.origin)
	}
}

// keep forgets the keys that no longer count.
func (c *calendar) keep(counts func(wire.Key) bool) {
	maps.DeleteFunc(c.clocks, func(key wire.Key, _ origin) bool { return !counts(key) })
	c.grants = slices.DeleteFunc(c.grants, func(g dating) bool { return !counts(g.voucher) })
}
