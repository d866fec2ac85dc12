package incident

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/receipt"
	"qmesh/internal/core/roster"
)

// An Account is what some evidence proves. Each time is its signer's own word, and is absent if it gave none.
type Account struct {
	account.Removal
	Log      wire.Hash `json:"log"`
	Position uint64    `json:"position"`
	Head     wire.Hash `json:"head"`
	Gatherer string    `json:"gatherer"`
	Time     time.Time `json:"time"`
	// version is the evidence's.
	version int

	// Owner is the person who had the device. The log forgets that once it is replaced, and HeirsOwner then has the replacement.
	Owner      string `json:"owner,omitempty"`
	HeirsOwner string `json:"replacement_owner,omitempty"`

	Reports []Report `json:"reports"`
	// Entry is the position of the removal, or 0 while only its order is complete.
	Entry uint64 `json:"entry"`
	// Suspensions are the gatherer's word.
	Suspensions []account.Suspension `json:"suspensions,omitempty"`

	// Complete is true if no device that owes a receipt is Missing.
	Complete bool      `json:"complete"`
	Receipts []Receipt `json:"receipts"`
	Missing  []string  `json:"missing"`
	// Former holds the receipts of devices that have been removed since.
	Former []Receipt `json:"former_receipts,omitempty"`
	// LeasesEnd is the gatherer's bound on the leases of those.
	LeasesEnd time.Time `json:"leases_end,omitzero"`
	// Joined and Left name the devices that were added and removed afterwards.
	Joined []string `json:"joined"`
	Left   []string `json:"left"`
	// Reach is nil in a record from before there were journals.
	Reach *Reach `json:"reach,omitempty"`
}

// A Report is a member's request for the removal.
type Report struct {
	Reporter string    `json:"reporter"`
	Reason   string    `json:"reason"`
	Time     time.Time `json:"time,omitzero"`
	// DismissedBy names the admin who called it a false alarm. Up to version 3 it leaves out one who has retired.
	DismissedBy string `json:"dismissed_by,omitempty"`
}

// A Receipt is one device's word that it has barred the key. See receipt.Times.
type Receipt struct {
	Device     string    `json:"device"`
	Site       string    `json:"site"`
	Barred     time.Time `json:"barred,omitzero"`
	LastPacket time.Time `json:"last_packet,omitzero"`
	Started    time.Time `json:"started,omitzero"`
	// OrLater means that the device may have accepted a later packet, before Started.
	OrLater bool `json:"or_later,omitempty"`

	key wire.Key
}

func newReceipt(device, site string, s receipt.Signed) Receipt {
	return Receipt{device, site, account.Instant(s.Times.Barred), account.Instant(s.Times.Last), account.Instant(s.Times.Started), s.Times.LastIsABound(), s.Key}
}

func newAccount(e Evidence, l *chain.Ledger) (*Account, error) {
	r, trace := l.Roster(), Follow(l, e.Device)
	for _, key := range l.BarredKeys() {
		if _, member := r.Member(key); member && key != e.Device && e.Version >= 4 { // its removal is not logged yet
			trace.Left[key] = true
		}
	}
	if e.Version >= 6 {
		trace.addWitnesses(l, e)
	}
	a := &Account{
		Log: l.Scope().Log, Position: l.Head().Header.Position, Head: l.Head().Hash, Suspensions: e.Suspensions,
		Gatherer: r.Label(e.Gatherer), Time: account.Instant(e.Time), LeasesEnd: account.Instant(e.LeasesEnd),
		Reports: []Report{}, Receipts: []Receipt{}, Joined: labels(r, trace.Joined), Left: labels(r, trace.Left),
	}
	if e.Version >= 7 {
		a.readOwner(r, e.Device)
	}
	cutOff := account.Instant(e.Decision.Time)
	if e.Version < 4 {
		e.Decision.Time, e.Decision.Signing = 0, nil // so that the entry's votes date the signatures, however late
	}
	switch _, logged := r.Removed(e.Device); {
	case trace.Entries != nil:
		first := trace.Entries[0]
		judges, _ := l.MandateAt(first.Entry.Header.Admins) // the ledger has checked the votes against it
		judges = e.Decision.Judges(l.Predecessors(), judges, e.Device)
		tell := account.Logged
		if e.Version < 3 {
			tell = account.ByVoters
		}
		a.Entry, a.Removal = first.Entry.Header.Position, tell(Removal(first.Entry, e.Device), first.Votes, judges, r, e.Device, e.Decision)
		if e.Version >= 6 {
			a.Removal = a.OrApprovers(Removal(first.Entry, e.Device).ID(), first.Tallies, judges.Authority)
		}
	case logged:
		return nil, fmt.Errorf("%w: the entry that removed %s is too old for this device to hold; make the record at a voucher", chain.ErrMissing, r.Label(e.Device))
	case !l.Barred(e.Device):
		return nil, fmt.Errorf("%w: no quorum has signed the removal of %s", wire.ErrUnderSigned, r.Label(e.Device))
	default:
		a.Removal = account.Waiting(l, e.Device, e.Decision)
	}
	if a.CutOff, a.version = cutOff, e.Version; e.Version == 1 {
		a.asInVersion1(l, trace.Entries)
	}
	dismissers := map[wire.Hash]string{}
	for _, d := range e.Dismissals {
		if admins := lastServed(l, d.Admin); admins == r.Authority() || admins != nil && e.Version >= 4 {
			dismissers[d.Report] = account.AdminName(admins, d.Admin)
		}
	}
	for _, report := range e.Reports {
		a.Reports = append(a.Reports, Report{r.Label(report.Claim.Reporter), report.Claim.Reason, account.Instant(report.Claim.Time), dismissers[report.Claim.ID()]})
	}
	if a.readReceipts(l, trace, e.Receipts); e.Version >= 5 {
		a.Reach = newReach(e, l, a, trace)
	}
	if e.Version >= 6 {
		a.readFormerReceipts(r, trace, e.Receipts)
	} else {
		a.Delegate = ""
	}
	return a, nil
}

func (a *Account) readOwner(r *roster.Roster, device wire.Key) {
	if place, _ := r.Place(r.Holder(device)); place.Key == device {
		a.Owner = place.Owner
	} else {
		a.HeirsOwner = place.Owner
	}
}

// lastServed returns the latest admins among whom a key was, or nil.
func lastServed(l *chain.Ledger, key wire.Key) *roster.Authority {
	if present := l.Roster().Authority(); present.IsAdmin(key) {
		return present
	}
	for _, earlier := range l.Predecessors() {
		if earlier.Authority.IsAdmin(key) {
			return earlier.Authority
		}
	}
	return nil
}

// asInVersion1 gives the words that such a record has: the whole reason, from the last entry to propose the removal while none is logged.
func (a *Account) asInVersion1(l *chain.Ledger, logged []chain.Record) {
	if logged != nil {
		a.Reason = Removal(logged[0].Entry, a.Key).Reason
		return
	}
	a.Removal = account.Waiting(l, a.Key, account.Decision{Orders: l.OrdersFor(a.Key)})
	for _, n := range l.Nodes() {
		if change := Removal(n.Record().Entry, a.Key); change != nil {
			a.Reason, a.Proposed = change.Reason, account.Instant(change.Made)
		}
	}
}

func labels(r *roster.Roster, keys map[wire.Key]bool) []string {
	names := []string{}
	for key := range keys {
		names = append(names, r.Label(key))
	}
	slices.Sort(names)
	return names
}

func (a *Account) readReceipts(l *chain.Ledger, trace Trace, receipts []receipt.Signed) {
	signed := map[wire.Key]receipt.Signed{}
	for _, s := range receipts {
		if !trace.Joined[s.Key] {
			signed[s.Key] = s
		}
	}
	report := receipt.Facts{Roster: l.Roster(), Barred: l.Barred, Excused: trace.Joined}.Report(signed)
	for _, s := range report.Receipts {
		m, _ := l.Roster().Member(s.Key)
		a.Receipts = append(a.Receipts, newReceipt(m.Name, m.Networks[0], s))
	}
	lists.Sort(a.Receipts, func(x, y Receipt) int { return cmp.Or(cmp.Compare(x.Site, y.Site), cmp.Compare(x.Device, y.Device)) })
	a.Missing, a.Complete = append([]string{}, report.Missing...), len(report.Missing) == 0
}

func (a *Account) readFormerReceipts(r *roster.Roster, trace Trace, receipts []receipt.Signed) {
	for _, s := range receipts {
		if trace.Left[s.Key] {
			a.Former = append(a.Former, newReceipt(r.Label(s.Key)+sinceRemoved, "none", s))
		}
	}
}

// Supersedes reports whether a is of the same removal as old, and proves all that old does.
func (a *Account) Supersedes(old *Account) bool {
	signed := map[wire.Key]Receipt{}
	for _, r := range slices.Concat(a.Receipts, a.Former) {
		signed[r.key] = r
	}
	receipts := lists.Every(slices.Concat(old.Receipts, old.Former), func(earlier Receipt) bool {
		r, ok := signed[earlier.key]
		return ok && r.covers(earlier)
	})
	reports := lists.Every(old.Reports, func(earlier Report) bool { return slices.ContainsFunc(a.Reports, earlier.within) })
	suspensions := lists.Every(old.Suspensions, func(earlier account.Suspension) bool { return slices.ContainsFunc(a.Suspensions, earlier.Within) })
	logged := old.Entry == 0 || old.Entry == a.Entry
	decision := logged && a.Covers(old.Removal) && (old.Owner == "" || old.Owner == cmp.Or(a.Owner, a.HeirsOwner))
	devices := receipts && a.Reach.covers(old.Reach)
	return decision && devices && reports && suspensions
}

// covers reports whether a receipt says all that an earlier one by its device does. A device that has lost its database signs later times.
func (r Receipt) covers(earlier Receipt) bool {
	return account.NoLater(r.Barred, earlier.Barred) && account.NoLater(r.Started, earlier.Started) && !r.LastPacket.Before(earlier.LastPacket)
}

// within reports whether a later record has the same report, and its dismissal if it had one.
func (r Report) within(later Report) bool {
	return r.Reason == later.Reason && r.Time.Equal(later.Time) && (r.DismissedBy == "" || r.DismissedBy == later.DismissedBy)
}
