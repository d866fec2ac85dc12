package access

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// Evidence is what is known of the past.
type Evidence struct {
	History *chain.History
	// Notes are those of the voucher that holds the history, as account.Import returns them. A file has none.
	Notes store.Reader
	// Now is a time by which all of it had happened.
	Now time.Time
}

// ErrPastAGap refuses a time at which an entry that the history lacks may have been in force.
const ErrPastAGap wire.Refusal = "partial-history"

// During answers for a period, or for a moment if its ends are equal.
func During(e Evidence, q Question, from, until time.Time) (Answer, error) {
	period := span{momentOf(from, 0), max(momentOf(until, 0), momentOf(from, 0)+1)}
	a, newest := newAnswer(q, period), e.History.Ledger.Head()
	a.Log, a.Position = e.History.Ledger.Scope().Log, newest.Header.Position
	d, err := readDates(e)
	if err != nil {
		return a, err
	}
	find, err := newFinder(newest.Roster, withoutNetwork(newest.Roster, q.Target))
	if err != nil {
		return a, err
	}
	last := d.possiblyBefore(period.until)
	if lacked := len(d.entries); !e.History.Whole() {
		if last == lacked-1 {
			return a, fmt.Errorf("%w: this device lacks entry %d, so it can answer only for times before %s; ask another voucher, or use an exported history",
				ErrPastAGap, lacked, max(d.entries[last].from, 0).time().Format(time.RFC3339))
		}
		a.doubt("gap", "This device lacks entry %d. A device whose removal was logged from there on may have been shut out already.", lacked)
	}
	s := &sweep{dates: d, service: q.Service, find: find, period: period, lease: longestLease(e.History, d, period.from, last), totals: map[source]*total{}}
	s.first = d.surelyBy(period.from - s.lease)
	r, next := roster.Empty(), 0
	if from := e.History.From; s.first < from {
		return a, fmt.Errorf("%w: this device lacks some entries, and after those it can answer only for times from %s; ask another voucher, or use an exported history",
			ErrPastAGap, (d.entries[from].until + s.lease).time().Format(time.RFC3339))
	} else if from > 0 {
		r, next = e.History.Base, from+1
	}
	for p := s.first; p <= last; p, next = p+1, p+1 {
		if p == len(d.entries)-1 {
			r = newest.Roster
		} else if r, err = e.History.Advance(r, next, p); err != nil {
			return a, err
		}
		if err := s.enter(p, r, e.History.Entries[p].Changes); err != nil {
			return a, fmt.Errorf("at entry %d: %w", p, err)
		}
	}
	if !s.sawTarget && !known(newest.Roster, q.Target) {
		return a, errNoTarget(q.Target)
	}
	a.Devices = s.finish(last + 1)
	s.addDoubts(&a, e, last)
	return a, nil
}

// withoutNetwork shortens a device's full name. Its first part is unique, and the device may have been in another network then.
func withoutNetwork(newest *roster.Roster, text string) string {
	name, rest, _ := strings.Cut(strings.TrimSuffix(strings.ToLower(text), "."), ".")
	_, isNetwork := newest.Network(strings.TrimSuffix(rest, "."+newest.Suffix()))
	if _, notHost := netip.ParseAddr(strings.ReplaceAll(name, "-", ".")); isNetwork && notHost != nil {
		return name
	}
	return text
}

// longestLease returns that of the leases which may have been running at some time, given the last position that may have been reached.
func longestLease(h *chain.History, d *dates, at moment, last int) (longest moment) {
	length := func(m *chain.Mandate) moment { return moment(m.Authority.Lease.Milliseconds()) }
	steps, replaced := h.Mandates, len(d.entries)
	for _, ref := range slices.Backward(lists.Sorted(maps.Keys(steps), func(a, b chain.Ref) int { return int(a.Position) - int(b.Position) })) {
		if p := int(ref.Position); p <= last && d.inForce(p, replaced).until+length(steps[ref]) > at {
			longest = max(longest, length(steps[ref]))
		}
		replaced = min(replaced, int(ref.Position))
	}
	return longest
}

func (s *sweep) addDoubts(a *Answer, e Evidence, last int) {
	if !s.sawTarget {
		a.doubt("absent", "Nothing in the mesh had the target's name, address or key then.")
	}
	if s.sawRouted {
		a.doubtLAN()
	} else if s.sawRouter {
		a.doubtLANAddress()
	}
	if head := len(s.entries) - 1; last == head { // a voucher that is cut off sees a quiet log too
		a.doubt("history-ends", "This history ends with entry %d, which took effect %s. It lacks any later change or order that had not reached its voucher.", head, s.entries[head])
	}
	if disputed := lists.Filter(s.disputed, func(p int) bool { return s.first <= p && p <= last+1 }); len(disputed) > 0 {
		a.doubt("clocks", "Clocks disagree about entry %s, so more is uncertain than need be.", lists.Few(lists.Map(disputed, func(p int) string { return fmt.Sprint(p) }), 5))
	}
	if voucher := e.History.Accepted.Device; e.Notes == nil && voucher != (wire.Key{}) {
		a.doubt("no-notes", "A file dates a change between its proposal and the time at which %s, which wrote the file, says that it accepted it. A voucher's own answer is closer.", e.History.Ledger.Roster().Label(voucher))
	} else if e.Notes == nil {
		a.doubt("no-notes", "This file dates changes only by the admins' clocks, and removals by when they were proposed. A voucher's own answer is closer.")
	}
	switch suspendable := slices.ContainsFunc(a.Devices, func(d *Device) bool { return d.Suspendable }); {
	case suspendable && e.Notes == nil:
		a.doubt("suspensions", "The log does not record suspensions, so a device marked suspendable may have been shut out then.")
	case suspendable:
		a.doubt("suspensions", "Only the suspensions that this voucher saw are counted. It may have missed one of a device marked suspendable.")
	}
	a.doubt(DarkSite, "The log does not show who was cut off. Such a device hears of no change. It goes by its older log for up to %s, and then keeps only the tunnels between a voucher and its networks' members.",
		strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace((time.Duration(s.lease) * time.Millisecond).String()))
}
