package lease

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
)

// Access that expires needs the date, and no one clock is trusted for it. In format 3 a voucher's
// answer gives its own clock, its grant gives the median of the clocks that answered it, and a
// device takes the M-th earliest date among its newest grantors. M-1 liars therefore cannot prolong
// an access. If the dates disagree it asks for 2M-1 grants, of which they cannot end one early either.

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
	earliest, latest := originOf(w.frontier.Date, now), originOf(w.frontier.Date, w.made)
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
	// least is what the grant means if it took no time to come.
	least origin
}

// A calendar is what a device knows of the date.
type calendar struct {
	// first is by this machine's own clock, when the daemon first ran after the boot.
	first origin
	// resumed is that clock too, for as long as it may have resumed where it stopped, and otherwise 0.
	resumed origin
	// expected is the stored date, counted on by a battery-backed clock. Without a lease it needs a grant that fits it.
	expected origin
	// clocks holds each voucher's latest answer, which is 0 if it has told no date, and grants the newest of each of M, and of any that are as new.
	clocks map[wire.Key]origin
	grants []dating
	agreed origin
	// told is the vouchers' last date, even if the log ruled it out.
	told origin
	// doubt is the most by which a slow grant, a liar or a reboot can have put agreed ahead of the honest vouchers.
	doubt origin
	// dispute is nil unless the grants disagree, and are too few to outvote liars.
	dispute *dispute
	past
	own ownDate
	// unsaved is true if an expiry has ended since the last save.
	unsaved bool
	// undated counts the renewals that brought no date.
	undated int
}

// A dispute keeps the date from going forward while other vouchers are asked. One that is unknown stays so.
type dispute struct {
	claimed, sure origin
	due, ends     time.Duration
}

const (
	// dateSlack is how far dates may differ and still agree. Honest clocks do a little.
	dateSlack = origin(10 * time.Second / time.Millisecond)
	// setSlack is the same for clocks that may have been set by hand.
	setSlack = 6 * dateSlack
	// disputeLength is how long other vouchers have to answer. The later date then stands.
	disputeLength = 3 * lapsedRetry
)

// dated reports whether frontiers carry the date. Earlier formats have no expiries.
func (f *Facts) dated() bool { return f.Roster.Format() >= 3 }

func (k *Keeper) lacksDate() bool { return k.facts.dated() && k.calendar.agreed == 0 }

// ownClock ignores a step back, unless that undoes a step forward.
func (k *Keeper) ownClock() origin {
	return max(k.calendar.first, originOf(k.now.Wall.UnixMilli(), k.now.Boot))
}

// medianClock lies between two honest clocks, since fewer than half of any Q vouchers lie. If so many
// tell no date that liars could be half of the rest, more clocks must agree than may lie.
func (k *Keeper) medianClock() origin {
	all := append(slices.Collect(maps.Values(k.calendar.clocks)), k.vouchedClock())
	a, answers := k.facts.Roster.Authority(), len(all)
	all = slices.DeleteFunc(all, func(o origin) bool { return o == 0 })
	if answers < a.Q() || len(all) <= a.F() {
		return 0
	}
	slices.Sort(all)
	if len(all) > 2*a.F() || len(all) == answers {
		return all[len(all)/2]
	}
	for i := len(all) - 1; i >= a.F(); i-- {
		if all[i]-all[i-a.F()] <= setSlack {
			return all[i]
		}
	}
	return 0
}

// frontierAt is this device's frontier, with the date by some clock at a reading of clock.Time.Boot.
func (k *Keeper) frontierAt(by origin, at time.Duration) Frontier {
	s := k.facts.Frontier
	if k.facts.dated() {
		s.Date = by.date(at)
	}
	return s
}

func (c *calendar) answered(w word, now time.Duration) {
	if w.frontier.Date != 0 {
		c.clocks[w.voucher] = c.clocks[w.voucher].refine(w, now)
	} else if _, heard := c.clocks[w.voucher]; !heard {
		c.clocks[w.voucher] = 0
	}
}

func (c *calendar) granted(w word, now time.Duration, m int) {
	newer := func(g dating) bool { return g.voucher == w.voucher && g.made > w.made }
	if w.frontier.Date == 0 || slices.ContainsFunc(c.grants, newer) {
		return
	}
	c.grants = slices.DeleteFunc(c.grants, func(g dating) bool { return g.voucher == w.voucher })
	c.grants = append(c.grants, dating{w.voucher, w.made, c.prior().refine(w, now), originOf(w.frontier.Date, now)})
	if len(c.grants) < m {
		return
	}
	lists.SortStable(c.grants, func(a, b dating) int { return cmp.Compare(b.made, a.made) })
	newest := c.grants[m-1].made
	c.grants = slices.DeleteFunc(c.grants, func(g dating) bool { return g.made < newest })
	lists.SortStable(c.grants, func(a, b dating) int { return cmp.Compare(a.origin, b.origin) })
	claimed, disagree := c.grants[m-1].origin, c.grants[m-1].least-c.grants[0].origin > dateSlack
	// At least one of any M is honest, so the M-th latest is never ahead.
	sure := lists.Sorted(slices.Values(c.grants), func(a, b dating) int { return cmp.Compare(b.least, a.least) })[m-1].least
	if !disagree || len(c.grants) >= 2*m-1 {
		c.accept(claimed, sure)
		c.dispute = nil
		return
	}
	if c.dispute == nil {
		c.dispute = &dispute{due: now, ends: now + disputeLength}
	}
	if c.dispute.claimed, c.dispute.sure = claimed, sure; claimed < c.agreed {
		c.accept(claimed, sure)
	}
}

// accept takes the vouchers' date, unless the log shows that their clocks have not been set.
func (c *calendar) accept(claimed, sure origin) {
	c.told = claimed
	if claimed < c.logged-unsetGap {
		return
	}
	sure = max(sure, c.prior()-c.doubt) // a slow grant takes away nothing that was known
	c.agreed, c.doubt = claimed, max(claimed-sure, 0)
}

// prior is the date that a grant is compared with, or 0.
func (c *calendar) prior() origin { return cmp.Or(c.agreed, c.expected) }

// earliest is the date by which access starts. It is never ahead, as inForce is never behind.
func (c *calendar) earliest() origin {
	if c.agreed == 0 {
		return 0
	}
	return max(c.agreed-c.doubt, c.logged)
}

// inForce is the date by which access ends. It is unknown until the vouchers have told one, since the log may be months old.
func (c *calendar) inForce() origin {
	if c.agreed == 0 {
		return 0
	}
	return max(c.agreed, c.logged, c.own.ahead)
}

// logAhead returns by how much the log's date is ahead of the vouchers', in whole minutes.
func (c *calendar) logAhead() time.Duration {
	if c.told == 0 || c.logged < c.told {
		return 0
	}
	return time.UnixMilli(int64(c.logged)).Sub(time.UnixMilli(int64(c.told))).Truncate(time.Minute)
}

// dateRetry returns the longest gap after a renewal. One that brought no date is soon repeated, since clocks are soon set.
func (k *Keeper) dateRetry() time.Duration {
	if !k.lacksDate() {
		return pace.Never
	}
	k.calendar.undated++
	return disputeLength << min(k.calendar.undated-1, 20)
}

func (k *Keeper) nextDispute() time.Duration {
	if d := k.calendar.dispute; d != nil {
		return d.due
	}
	return pace.Never
}

// stepDispute asks the panel itself, since the liar may be the relay.
func (k *Keeper) stepDispute() {
	c, now := &k.calendar, k.now.Boot
	if now < k.nextDispute() {
		return
	}
	if now >= c.dispute.ends {
		c.accept(c.dispute.claimed, c.dispute.sure)
		c.dispute = nil
		return
	}
	c.dispute.due = min(now+lapsedRetry, c.dispute.ends)
	around := k.cfg.Host.Surroundings()
	panel := k.panel(&around)
	request := Request{Nonce: k.mint.nonce(k.holder.nonceAt)}
	for _, v := range panel {
		if !slices.ContainsFunc(c.grants, func(g dating) bool { return g.voucher == v }) {
			k.send(v, Message{Request: &request})
		}
	}
}

// keep forgets the keys that no longer count.
func (c *calendar) keep(counts func(wire.Key) bool) {
	maps.DeleteFunc(c.clocks, func(key wire.Key, _ origin) bool { return !counts(key) })
	c.grants = slices.DeleteFunc(c.grants, func(g dating) bool { return !counts(g.voucher) })
}
