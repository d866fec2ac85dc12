package reports

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// Limits on what a device holds.
const (
	// Quota is how many open reports one member may have.
	Quota   = 5
	MaxOpen = 1024
	// perDevice keeps a member's reports on one device from using up its Quota.
	perDevice = 3
	// sameReport is how soon the same words are the same report, as when a command is run twice.
	sameReport = time.Minute
	// MaxClosed is how many reports that a removal has closed are kept as evidence, newest first.
	MaxClosed = 1024
	// MaxDismissed is how many of a member's reports may be dismissed before it can file no more.
	// Each is kept while it could be replayed, which is until the reported device is removed.
	MaxDismissed = 2048
)

// ErrQuota refuses a report past Quota, MaxOpen or MaxDismissed.
const ErrQuota wire.Refusal = "over-quota"

// Version is that of a stored Entry.
const Version = 1

// An Entry is a report as a device stores it.
type Entry struct {
	Version int    `cbor:"1,keyasint"`
	Report  Report `cbor:"4,keyasint"`
	// Arrival counts this device's reports.
	Arrival   uint64     `cbor:"2,keyasint"`
	Dismissal *Dismissal `cbor:"3,keyasint,omitzero"`
	// Length is that of the device's log when it took the report, or 0 if that is not known.
	// A Host stores it beside the entry.
	Length uint64 `cbor:"-"`
	// witnesses holds, by retired admin, the vouchers that have sent its dismissal.
	witnesses map[wire.Key][]wire.Key
	// called counts the vouchers that have been asked to be one.
	called int
}

// Facts is what the device knows of the log.
type Facts struct {
	Self   wire.Key
	Roster *roster.Roster
	Barred func(wire.Key) bool
	// Outdated holds the keys that are barred here by a removal which other devices do not obey, in order.
	Outdated []wire.Key
	// Length counts the entries in the log, and Past yields the earlier admins, each with the position at which their time ended.
	Length uint64
	Past   chain.Succession
}

// Dismisser returns the admin with a key, if that one may dismiss a report. One who has retired may
// dismiss only a report from before then, so a stolen key that was replaced hides no later theft. That is
// shown by the reporter's own signature, by when this device took the report, or by the word of M vouchers.
func (f Facts) Dismisser(e *Entry, key wire.Key) (roster.Admin, bool) {
	if i, ok := f.Roster.Authority().AdminIndex(key); ok {
		return f.Roster.Authority().Admins[i], true
	}
	for ended, then := range f.Past {
		if i, ok := then.Authority.AdminIndex(key); ok {
			before := func(length uint64) bool { return length > 0 && length <= ended }
			heldBefore := before(e.Report.Claim.Length) || before(e.Length)
			return then.Authority.Admins[i], heldBefore || len(lists.Filter(e.witnesses[key], f.voucher)) >= f.Roster.Authority().M()
		}
	}
	return roster.Admin{}, false
}

func (f Facts) voucher(key wire.Key) bool {
	return f.Roster.Authority().IsVoucher(key) && f.member(key)
}

func (f Facts) member(key wire.Key) bool {
	_, ok := f.Roster.Member(key)
	return ok && !f.Barred(key)
}

// reportable reports whether a key is a member's, here or at the devices that do not obey its removal.
func (f Facts) reportable(key wire.Key) bool {
	_, listed := f.Roster.Member(key)
	_, outdated := slices.BinarySearchFunc(f.Outdated, key, wire.Key.Compare)
	return listed && (outdated || !f.Barred(key))
}

// current ignores what has become of the reporter: a theft is no less real once the computer that reported it is gone.
func (f Facts) current(e *Entry) bool { return f.reportable(e.Report.Claim.Device) }

// heeds reports whether a report counts when it comes from a peer. A removed device files none, but others pass on those that it filed.
func (f Facts) heeds(reporter, from wire.Key) bool {
	_, listed := f.Roster.Member(reporter)
	_, removed := f.Roster.Removed(reporter)
	if from == reporter {
		return f.member(reporter)
	}
	return listed || removed
}

func (f Facts) keepsOpen(e *Entry) bool { return e.Dismissal == nil && f.current(e) }

// A Host is the device that keeps a Book.
type Host interface {
	// Links lists the peers that this device has links to, and that may read reports.
	Links() []wire.Key
	// Send reaches a member with no link too, though that message may be lost.
	Send(to wire.Key, m Message)
	// Store writes an entry, or with nil deletes it.
	Store(id wire.Hash, e *Entry)
	// Dismissed is told when an admin closes a report.
	Dismissed(e Entry)
}

// A Book is one device's reports. Call Step after any other method, and at the time that Step returns.
type Book struct {
	scope wire.Scope
	host  Host
	facts Facts

	byID         map[wire.Hash]*Entry
	open, closed []*Entry // oldest first
	arrivals     uint64
	repeats      map[wire.Key]repeat
	// reportAt is when ReportOutdated files what it has found.
	reportAt time.Duration
	// reviewed means that FileAgain has seen the closed reports and the facts as they are.
	reviewed bool
}

// Open resumes from the stored entries.
func Open(scope wire.Scope, host Host, facts Facts, stored []*Entry) *Book {
	b := &Book{scope: scope, host: host, byID: map[wire.Hash]*Entry{}, open: stored, reportAt: pace.Never}
	lists.Sort(stored, byArrival)
	for _, e := range stored {
		b.byID[e.Report.Claim.ID()], b.arrivals = e, e.Arrival
	}
	b.Update(facts)
	return b
}

func byArrival(x, y *Entry) int { return cmp.Compare(x.Arrival, y.Arrival) }

// Update closes the reports that a change to the log has settled, and opens again those whose removals it has outdated.
func (b *Book) Update(facts Facts) {
	if !slices.Equal(facts.Outdated, b.facts.Outdated) {
		b.open = append(b.open, lists.Filter(b.closed, facts.keepsOpen)...)
		b.closed = slices.DeleteFunc(b.closed, facts.keepsOpen)
		lists.Sort(b.open, byArrival)
		b.repeats = nil // every link is sent them
	}
	b.facts, b.reviewed = facts, false
	b.open = slices.DeleteFunc(b.open, func(e *Entry) bool {
		if facts.keepsOpen(e) {
			return false
		}
		b.closed = append(b.closed, e)
		return true
	})
	if len(b.closed) <= MaxClosed {
		return
	}
	spent := lists.Filter(b.closed, func(e *Entry) bool { return !facts.current(e) })
	forgotten := spent[:max(0, len(spent)-MaxClosed)]
	for _, e := range forgotten {
		id := e.Report.Claim.ID()
		delete(b.byID, id)
		b.host.Store(id, nil)
	}
	if len(forgotten) > 0 {
		b.closed = lists.Without(b.closed, forgotten)
	}
}

// Waiting returns the open reports, oldest first.
func (b *Book) Waiting() (open []Report) {
	for _, e := range b.open {
		open = append(open, e.Report)
	}
	return open
}

// Granted returns the reports that a removal has closed.
func (b *Book) Granted() (claims []Claim) {
	for _, e := range b.closed {
		if e.Dismissal == nil && b.facts.Barred(e.Report.Claim.Device) {
			claims = append(claims, e.Report.Claim)
		}
	}
	return claims
}

// Holds reports whether a report has reached this device, open or not.
func (b *Book) Holds(id wire.Hash) bool { return b.byID[id] != nil }

// AwaitsAnswer reports whether one of this device's own reports is open.
func (b *Book) AwaitsAnswer() bool {
	return slices.ContainsFunc(b.open, func(e *Entry) bool { return e.Report.Claim.Reporter == b.facts.Self })
}

// About returns the reports on a device, open or not, and the dismissals of any.
func (b *Book) About(device wire.Key) (found []Report, dismissals []Dismissal) {
	for _, e := range slices.Concat(b.closed, b.open) {
		if e.Report.Claim.Device != device {
			continue
		}
		found = append(found, e.Report)
		if e.Dismissal != nil {
			dismissals = append(dismissals, *e.Dismissal)
		}
	}
	return found, dismissals
}

// Spared returns the members on which an admin has dismissed a report.
func (b *Book) Spared(admin wire.Key) (devices []wire.Key) {
	for _, e := range b.closed {
		if device := e.Report.Claim.Device; e.Dismissal != nil && e.Dismissal.Admin == admin && b.facts.member(device) {
			devices = append(devices, device)
		}
	}
	return devices
}

// File signs and spreads this device's report. One that is open here may have been dismissed out of
// sight, so it stands for no later one, unless that only repeats it at once.
func (b *Book) File(self wire.Signer, c Claim) (Report, error) { return b.FileIf(self, c, nil) }

// FileIf is File, but admit may refuse a new report, given this device's that are open.
func (b *Book) FileIf(self wire.Signer, c Claim, admit func(open []Claim) error) (Report, error) {
	var open []Claim
	alike := 0
	for _, e := range b.open {
		held := e.Report.Claim
		if held.Reporter != self.Public() {
			continue
		}
		if open = append(open, held); held.Device != c.Device {
			continue
		}
		if since := c.Time - held.Time; held.Reason == c.Reason && 0 <= since && since < sameReport.Milliseconds() {
			return e.Report, nil
		}
		alike++
	}
	if alike >= perDevice {
		return Report{}, fmt.Errorf("%w: this device has reported that one %d times and has heard no answer, so nothing was sent; phone an admin", ErrQuota, alike)
	}
	if admit != nil {
		if err := admit(open); err != nil {
			return Report{}, err
		}
	}
	if b.facts.Roster.Format() >= 4 {
		c.Length = b.facts.Length
	}
	r, err := Sign(b.scope, self, c)
	if err != nil {
		return r, err
	}
	return r, b.Receive(self.Public(), Message{Reports: []Report{r}})
}

// take adds a report that is not held.
func (b *Book) take(from wire.Key, id wire.Hash, r Report) error {
	e := &Entry{Version: Version, Report: r, Arrival: b.arrivals + 1, Length: b.facts.Length}
	own := func(other *Entry) bool {
		return other.Report.Claim.Reporter == r.Claim.Reporter && b.facts.current(other)
	}
	switch {
	case !b.facts.keepsOpen(e), !b.facts.heeds(r.Claim.Reporter, from):
		return fmt.Errorf("%w: a report is by one current member, on another", roster.ErrNotMember)
	case len(lists.Filter(b.open, own)) >= Quota:
		return fmt.Errorf("%w: this device has %d reports open, which is the most; phone an admin", ErrQuota, Quota)
	case len(lists.Filter(b.closed, own)) >= MaxDismissed:
		return fmt.Errorf("%w: %d of this device's reports were false alarms, which is the most; phone an admin", ErrQuota, MaxDismissed)
	case len(b.open) >= MaxOpen:
		return fmt.Errorf("%w: %d reports are open, which is the most; phone an admin", ErrQuota, MaxOpen)
	}
	if err := r.Verify(b.scope); err != nil {
		return err
	}
	b.byID[id], b.open, b.arrivals = e, append(b.open, e), e.Arrival
	b.host.Store(id, e)
	return nil
}

// dismiss closes an open report.
func (b *Book) dismiss(e *Entry, from wire.Key, d Dismissal) error {
	if err := d.Verify(b.scope); err != nil {
		return err
	}
	admin, may := b.facts.Dismisser(e, d.Admin)
	retired := admin.Key == d.Admin && !may
	if retired {
		b.witness(e, from, d.Admin)
	}
	if _, may := b.facts.Dismisser(e, d.Admin); !may {
		if retired && slices.Contains(b.host.Links(), from) {
			b.callWitnesses(e, d.Admin)
		}
		return fmt.Errorf("%w: %s is not an admin, so it cannot dismiss a report", wire.ErrForged, d.Admin.Short())
	}
	e.Dismissal = &d
	b.host.Store(d.Report, e)
	b.host.Dismissed(*e)
	b.Update(b.facts)
	return nil
}

// witness notes that a peer has taken a retired admin's dismissal, if it is a voucher. One that is honest sends no other.
func (b *Book) witness(e *Entry, from, admin wire.Key) {
	if !b.facts.voucher(from) || from == b.facts.Self || slices.Contains(e.witnesses[admin], from) {
		return
	}
	if e.witnesses == nil {
		e.witnesses = map[wire.Key][]wire.Key{}
	}
	e.witnesses[admin] = append(e.witnesses[admin], from)
}

// callWitnesses sends a report to the next few vouchers that this device has no link to. Those that hold its dismissal answer with that.
// A link sends the dismissal again whenever it is sent the report, so this is repeated for as long as the report is open.
func (b *Book) callWitnesses(e *Entry, admin wire.Key) {
	a := b.facts.Roster.Authority()
	others := lists.Without(a.Vouchers, slices.Concat(b.host.Links(), e.witnesses[admin], []wire.Key{b.facts.Self}))
	for range min(len(others), 2*a.M()) {
		b.host.Send(others[e.called%len(others)], Message{Reports: []Report{e.Report}})
		e.called++
	}
}
