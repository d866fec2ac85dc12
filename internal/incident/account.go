package incident

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/chain"
	"qmesh/internal/receipt"
	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// An Account is what some evidence proves. Each time is its signer's own word, and is absent if it gave none.
type Account struct {
	Log      wire.Hash `json:"log"`
	Position uint64    `json:"position"`
	Head     wire.Hash `json:"head"`
	Device   string    `json:"device"`
	Key      wire.Key  `json:"key"`
	Gatherer string    `json:"gatherer"`
	Time     time.Time `json:"time"`

	Reports []Report `json:"reports"`
	// Entry is the position of the removal, or 0 while only its order is complete.
	Entry    uint64      `json:"entry"`
	Reason   string      `json:"reason"`
	Proposed time.Time   `json:"proposed,omitzero"`
	Signers  []Signature `json:"signers"`

	// Complete is true if no device that owes a receipt is Missing.
	Complete bool      `json:"complete"`
	Receipts []Receipt `json:"receipts"`
	Missing  []string  `json:"missing"`
	// LeasesEnd is the gatherer's bound on the leases of those.
	LeasesEnd time.Time `json:"leases_end,omitzero"`
	// Joined and Left name the devices that were added and removed afterwards.
	Joined []string `json:"joined"`
	Left   []string `json:"left"`
}

// A Report is a member's request for the removal.
type Report struct {
	Reporter string    `json:"reporter"`
	Reason   string    `json:"reason"`
	Time     time.Time `json:"time,omitzero"`
}

// A Signature is one admin's on the removal.
type Signature struct {
	Admin string    `json:"admin"`
	Key   wire.Key  `json:"key"`
	Time  time.Time `json:"time,omitzero"`
}

// A Receipt is one device's word that it has barred the key. See receipt.Times.
type Receipt struct {
	Device     string    `json:"device"`
	Site       string    `json:"site"`
	Barred     time.Time `json:"barred,omitzero"`
	LastPacket time.Time `json:"last_packet,omitzero"`
	Started    time.Time `json:"started,omitzero"`
}

// instant reads a signed time, which may be absent or absurd.
func instant(milliseconds int64) time.Time {
	if t := time.UnixMilli(milliseconds).UTC(); milliseconds > 0 && t.Year() <= 9999 {
		return t
	}
	return time.Time{}
}

func newAccount(e Evidence, l *chain.Ledger) (*Account, error) {
	r, trace := l.Roster(), Follow(l, e.Device)
	a := &Account{
		Log: l.Scope().Log, Position: l.Head().Header.Position, Head: l.Head().Hash, Device: r.Label(e.Device), Key: e.Device,
		Gatherer: r.Label(e.Gatherer), Time: instant(e.Time), LeasesEnd: instant(e.LeasesEnd),
		Reports: []Report{}, Receipts: []Receipt{}, Joined: labels(r, trace.Joined), Left: labels(r, trace.Left),
	}
	switch _, logged := r.Removed(e.Device); {
	case trace.Entries != nil:
		a.readEntry(l, trace.Entries[0])
	case logged:
		return nil, fmt.Errorf("%w: the entry that removed %s is too old for this device to hold; make the record at a voucher", chain.ErrMissing, a.Device)
	case l.Barred(e.Device):
		a.readOrder(l)
	default:
		return nil, fmt.Errorf("%w: no quorum has signed the removal of %s", wire.ErrUnderSigned, a.Device)
	}
	slices.SortFunc(a.Signers, func(x, y Signature) int { return cmp.Or(x.Time.Compare(y.Time), cmp.Compare(x.Admin, y.Admin)) })
	for _, report := range e.Reports {
		a.Reports = append(a.Reports, Report{r.Label(report.Claim.Reporter), report.Claim.Reason, instant(report.Claim.Time)})
	}
	a.readReceipts(l, trace, e.Receipts)
	return a, nil
}

func labels(r *roster.Roster, keys map[wire.Key]bool) []string {
	names := []string{}
	for key := range keys {
		names = append(names, r.Label(key))
	}
	slices.Sort(names)
	return names
}

func (a *Account) readEntry(l *chain.Ledger, record chain.Record) {
	change := Removal(record.Entry, a.Key)
	a.Entry, a.Reason, a.Proposed = record.Entry.Header.Position, change.Reason, instant(change.Made)
	judges, _ := l.MandateAt(record.Entry.Header.Admins) // the ledger has checked the votes against it
	for _, v := range record.Votes {
		a.addSigner(judges.Authority, v.Admin, instant(v.Time().UnixMilli()))
	}
}

// readOrder describes a removal that is not logged. Its reason and times are those of an entry that waits, if one does.
func (a *Account) readOrder(l *chain.Ledger) {
	times := map[wire.Key]time.Time{}
	for _, n := range l.Nodes() {
		if change := Removal(n.Record().Entry, a.Key); change != nil {
			a.Reason, a.Proposed = change.Reason, instant(change.Made)
			for _, v := range n.Votes {
				times[v.Admin] = instant(v.Time().UnixMilli())
			}
		}
	}
	for _, order := range l.OrdersFor(a.Key) {
		for _, s := range order.Sigs {
			a.addSigner(l.Roster().Authority(), s.Admin, times[s.Admin])
		}
	}
}

func (a *Account) addSigner(admins *roster.Authority, key wire.Key, at time.Time) {
	s := Signature{Admin: key.Short(), Key: key, Time: at}
	for _, admin := range admins.Admins {
		if admin.Key == key {
			s.Admin = admin.Name
		}
	}
	if !slices.Contains(a.Signers, s) {
		a.Signers = append(a.Signers, s)
	}
}

func (a *Account) readReceipts(l *chain.Ledger, trace Trace, receipts []receipt.Signed) {
	signed := map[wire.Key]receipt.Signed{}
	for _, s := range receipts {
		if !trace.Joined[s.Key] {
			signed[s.Key] = s
		}
	}
	tally := receipt.Facts{Roster: l.Roster(), Barred: l.Barred, Excused: trace.Joined}.Tally(signed)
	for _, s := range tally.Receipts {
		m, _ := l.Roster().Member(s.Key)
		a.Receipts = append(a.Receipts, Receipt{m.Name, m.Networks[0], instant(s.Times.Barred), instant(s.Times.Last), instant(s.Times.Started)})
	}
	slices.SortFunc(a.Receipts, func(x, y Receipt) int { return cmp.Or(cmp.Compare(x.Site, y.Site), cmp.Compare(x.Device, y.Device)) })
	a.Missing, a.Complete = append([]string{}, tally.Missing...), len(tally.Missing) == 0
}

// Supersedes reports whether a is of the same removal as old, and has every report and receipt that old does.
func (a *Account) Supersedes(old *Account) bool {
	signed := map[string]bool{}
	for _, r := range a.Receipts {
		signed[r.Device] = true
	}
	return a.Key == old.Key && len(a.Reports) >= len(old.Reports) && !slices.ContainsFunc(old.Receipts, func(r Receipt) bool { return !signed[r.Device] })
}
