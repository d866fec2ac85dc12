package receipt

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

const (
	maxInquiries = 16
	// interest is how long an inquiry goes on after somebody last looked at it.
	interest     = 10 * time.Second
	canvassLimit = 20 * time.Second
	// callBack is how long a voucher gets to obtain the receipts that it lacked.
	callBack = 700 * time.Millisecond
	// countingTakes is how long a device has to answer before its silence means anything.
	countingTakes = 5 * time.Second
)

// An inquiry is the gathering of receipts for one key.
type inquiry struct {
	barred wire.Key
	signed map[wire.Key]Signed
	// held says by when each voucher had the order, on this device's clock.
	held map[wire.Key]time.Duration
	// came says when each receipt was verified, by which time its signer had the order.
	came map[wire.Key]time.Duration
	// The gathering has gone on since began, and goes on until until.
	began, until time.Duration
	// A round is two canvasses of the same vouchers. again is when the second is due, or 0.
	retry pace.Retry
	again time.Duration
}

// A Report is the proof so far that a key is cut off. Its lists are sorted.
type Report struct {
	// Former holds the receipts of devices that have been removed since they signed.
	Former []Signed
	// Signed names the members whose receipts this device has verified, and
	// Missing the other members that run qmesh.
	Signed, Missing []string
	// Unheard names the home networks that may not have the order: a voucher of theirs has not signed, or if they have none, any member.
	Unheard []string
	// Counting is set for the first seconds of asking, in which Missing and Unheard still hold devices that are about to answer.
	Counting bool
	// Receipts holds the receipt of each member in Signed, in the roster's order.
	Receipts []Signed
	// Contained is true once a quorum of vouchers is known to have held the order,
	// by the time Since. No voucher can be confirmed without it after that, so a
	// device that lacks it has no lease beyond Since + L.
	Contained bool
	Since     time.Duration
	// Spread is no earlier than Since, and is by when every voucher that has answered held the order.
	Spread time.Duration
	// PassedOver names the vouchers that a reseat replaced, and whose silence keeps Contained false.
	PassedOver []string
}

// Inquire reports on a barred key, and gathers further for a while.
func (c *Service) Inquire(now time.Duration, barred wire.Key) Report {
	q := c.inquiry(barred)
	if q == nil {
		q = &inquiry{barred: barred, signed: map[wire.Key]Signed{}, held: map[wire.Key]time.Duration{}, came: map[wire.Key]time.Duration{}}
		for device, s := range c.verified.sigs[barred] {
			q.signed[device], q.came[device] = s, now
		}
	}
	// The one that has gone longest without a look makes room.
	others := slices.DeleteFunc(c.inquiries, func(other *inquiry) bool { return other == q })
	c.inquiries = slices.Concat(others[max(0, len(others)-maxInquiries+1):], []*inquiry{q})
	if now >= q.until {
		q.began = now
		q.retry.Reset()
		if KnownFormat(barred) { // a bar is for good, but a device may have gone back to an earlier release
			clear(q.signed)
		}
	}
	q.until = now + interest
	self := c.self.Public()
	if _, held := c.heldSince(barred); held && q.signed[self].Key != self {
		if s, err := c.sign(barred); err == nil { // or else this device is missing
			q.signed[self], q.came[self] = s, now
		}
	}
	r := c.facts.Report(q.signed)
	for device, s := range q.signed {
		if c.facts.Barred(device) {
			r.Former = append(r.Former, s)
		}
	}
	lists.Sort(r.Former, func(a, b Signed) int { return a.Key.Compare(b.Key) })
	r.Since, r.Contained = c.contained(q)
	r.Spread = slices.Max(slices.AppendSeq([]time.Duration{r.Since}, maps.Values(q.held)))
	r.PassedOver, r.Counting = c.awaited(q), len(r.Missing) > 0 && now-q.began < countingTakes
	return r
}

// awaited names the silent members of each set that a reseat passed over, and that may still be granting.
func (c *Service) awaited(q *inquiry) (names []string) {
	for _, former := range c.facts.PassedOver {
		if c.stopped(q, former) != pace.Never {
			continue
		}
		for _, voucher := range former.Sealers() {
			_, told := q.heldBy(voucher)
			if m, member := c.facts.Roster.Member(voucher); member && !told {
				names = append(names, m.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// heldBy returns by when a voucher, or a former one, had the order.
func (q *inquiry) heldBy(voucher wire.Key) (at time.Duration, told bool) {
	if at, told = q.held[voucher]; !told {
		at, told = q.came[voucher]
	}
	return at, told
}

// Report sorts the members by whether they are among the signers of some verified receipts.
func (f Facts) Report(verified map[wire.Key]Signed) (r Report) {
	// A member that has signed may be far from its site. A voucher stays there, and tells its LAN.
	vouched, silent, lacking := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for m := range f.Roster.Scan() {
		receipt, signed := verified[m.Key]
		if !f.owes(m) || !signed && f.Excused[m.Key] {
			continue
		}
		site, voucher := m.Networks[0], f.Roster.Authority().IsVoucher(m.Key) && !f.Away[m.Key]
		if voucher && !signed && f.standbySigned(m.Key, verified) {
			voucher, vouched[site] = false, true
		}
		if signed {
			r.Signed, r.Receipts, vouched[site] = append(r.Signed, m.Name), append(r.Receipts, receipt), vouched[site] || voucher
		} else {
			r.Missing, lacking[site], silent[site] = append(r.Missing, m.Name), true, silent[site] || voucher
		}
	}
	r.Unheard = slices.DeleteFunc(slices.Sorted(maps.Keys(lacking)), func(site string) bool { return vouched[site] && !silent[site] })
	slices.Sort(r.Signed)
	slices.Sort(r.Missing)
	return r
}

// Verify returns those of some receipts for a barred key whose signatures are good.
func Verify(scope wire.Scope, barred wire.Key, receipts []Signed) (good []Signed) {
	receipts = lists.Filter(receipts, func(s Signed) bool { return s.List.covers(barred) })
	claims := make([]wire.Claim, len(receipts))
	for i, s := range receipts {
		claims[i] = wire.Claim{Key: s.Key, Message: s.statement(scope, barred), Sig: s.Sig}
	}
	// One device's bad receipt must not hide those of its whole site.
	allGood := scope.Verify(claims...)
	for i, s := range receipts {
		if allGood || scope.Verify(claims[i]) {
			good = append(good, s)
		}
	}
	return good
}

func (c *Service) inquiry(barred wire.Key) *inquiry {
	if i := slices.IndexFunc(c.inquiries, func(q *inquiry) bool { return q.barred == barred }); i >= 0 {
		return c.inquiries[i]
	}
	return nil
}

// standbySigned reports whether a gateway's standby, which tells the same LAN, has given a receipt.
func (f Facts) standbySigned(gateway wire.Key, verified map[wire.Key]Signed) bool {
	standby, paired := f.Roster.Standby(gateway)
	return paired && f.owes(standby) && !f.Away[standby.Key] && verified[standby.Key].Key == standby.Key
}

// owes reports whether a member can sign a receipt. A phone's gateway answers for it.
func (f Facts) owes(m *roster.Member) bool { return !m.Phone() && !f.Barred(m.Key) }

// contained returns when Q sealers had all held the order. Even if f of them
// lie about it, every other quorum includes one that does not.
func (c *Service) contained(q *inquiry) (time.Duration, bool) {
	a := c.facts.Roster.Authority()
	var times []time.Duration
	for _, voucher := range a.Sealers() {
		if at, ok := q.held[voucher]; ok {
			times = append(times, at)
		}
	}
	slices.Sort(times)
	since := pace.Never
	if len(times) >= a.Q() {
		since = c.facts.inOffice(times[a.Q()-1])
	}
	// An accepted removal was echoed by a quorum, each of which had it on disk.
	if _, logged := c.facts.Roster.Removed(q.barred); logged && c.unsynced == 0 {
		since = min(since, c.facts.LoggedBy.before(q.barred, c.syncedAt))
	}
	for _, former := range c.facts.PassedOver {
		since = max(since, c.stopped(q, former))
	}
	return since, since != pace.Never
}

// stopped returns by when a set that a reseat passed over had no quorum without the order. The admins
// have removed those of its vouchers that they know to be gone, and any other may only be cut off.
func (c *Service) stopped(q *inquiry, former *roster.Authority) time.Duration {
	var times []time.Duration
	for _, voucher := range former.Sealers() {
		at, told := q.heldBy(voucher)
		if !told {
			at = pace.Never
		}
		if _, member := c.facts.Roster.Member(voucher); !member { // it may have granted until it was removed
			if removed, held := c.heldSince(voucher); held {
				at = min(at, removed)
			}
		}
		times = append(times, at)
	}
	if slices.Sort(times); len(times) < former.Q() {
		return 0
	}
	return times[len(times)-former.Q()]
}

func (c *Service) stepInquiries(now time.Duration) (time.Duration, error) {
	wake := pace.Never
	for _, q := range c.inquiries {
		if now >= q.until {
			continue
		}
		if now >= q.next() {
			if err := c.canvass(now, q); err != nil {
				return wake, err
			}
			if q.again == 0 {
				q.again = now + callBack
			} else {
				q.again = 0
				q.retry.Try(now, canvassLimit)
			}
		}
		wake = min(wake, q.next())
	}
	return wake, nil
}

func (q *inquiry) next() time.Duration { return max(q.again, q.retry.Next(canvassLimit)) }

// canvass asks for the missing receipts. After the first round it goes round a
// collector that is silent, and after the second mostly round the others too,
// since they may be withholding.
func (c *Service) canvass(now time.Duration, q *inquiry) error {
	round := q.retry.Tries()
	collectors, missing := newCollectors(c.facts), map[wire.Key][]wire.Key{}
	for m := range c.facts.Roster.Scan() {
		if _, signed := q.signed[m.Key]; !signed && c.facts.owes(m) {
			to, _ := collectors.of(m, 0)
			if _, answered := q.held[to]; !answered || round%4 != 1 {
				to, _ = collectors.of(m, round)
			}
			missing[to] = append(missing[to], m.Key)
		}
	}
	for _, to := range collectors.all {
		parts := slices.Collect(slices.Chunk(missing[to], maxList))
		if _, told := q.held[to]; !told && len(parts) == 0 {
			parts = append(parts, nil)
		}
		for _, devices := range parts {
			if err := c.deliver(now, to, Message{Canvass: &Canvass{Barred: q.barred, Devices: devices}}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Service) gathered(now time.Duration, from wire.Key, b *Batch) error {
	q := c.inquiry(b.Barred)
	if q == nil || !c.facts.Roster.Authority().IsVoucher(from) {
		return nil
	}
	if b.Held < 0 {
		return fmt.Errorf("%w: an order held for a negative time", wire.ErrMalformed)
	}
	if at, ok := q.held[from]; !ok || now-b.Held < at {
		q.held[from] = now - b.Held
	}
	fresh := slices.DeleteFunc(Unpack(b.Receipts), func(s Signed) bool {
		_, member := c.facts.Roster.Member(s.Key)
		_, signed := q.signed[s.Key]
		return !member || signed
	})
	good := Verify(c.scope, b.Barred, fresh)
	for _, s := range good {
		q.signed[s.Key], q.came[s.Key] = s, now
		if !KnownFormat(b.Barred) {
			c.verified.file(b.Barred, s)
		}
	}
	if len(good) < len(fresh) {
		return fmt.Errorf("%w: a receipt passed on by %s", wire.ErrForged, from.Short())
	}
	return nil
}
