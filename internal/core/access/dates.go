package access

import (
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
)

// No seal says when it was made, and an order takes effect before any entry holds it. So the evidence gives each a span:
//
//   - An entry took effect after the vote that made its quorum, if the voucher accepted it by itself and so saw the votes that were sealed.
//     Otherwise those at hand may be a later quorum, from a site that was cut off, and it took effect after it was proposed.
//   - It had taken effect when a later change was proposed that names it as accepted, and when the voucher noted that it accepted it, which it also signs in an export.
//   - An order took effect after the signature that completed it or, if that is not at hand, after it was proposed.
//
//   - It had taken effect when the log accepted it. The voucher's own bar shows nothing, since the voucher may have been cut off.
//   - A suspension is in no entry. The voucher may have been the first to hear of it, and the last to hear of its end.
//
// Where two clocks contradict each other, neither is believed. See journal/who-had-access.md.

// dates holds when each entry and order took effect.
type dates struct {
	// entries is by position. Both ends only rise.
	entries []span
	bans    map[wire.Key][]ban
	// disputed holds the positions about which clocks disagree.
	disputed []int
}

// A ban shuts a device out, whatever the roster says. It began within start, and lasted until end.
type ban struct {
	start span
	end   moment
	// why says that in words.
	why string
}

func readDates(e Evidence) (*dates, error) {
	d := &dates{entries: make([]span, len(e.History.Entries)), bans: map[wire.Key][]ban{}}
	notes := e.Notes
	if notes == nil {
		notes = new(store.Memory)
	}
	if err := d.dateEntries(e.History, notes, momentOf(e.Now, never)); err != nil {
		return nil, err
	}
	if err := d.dateOrders(e.History, notes); err != nil {
		return nil, err
	}
	suspensions, err := account.Suspensions(notes)
	for _, spells := range suspensions {
		for _, s := range spells {
			seen := span{moment(s.From), momentOf(s.Until.Time(), never)}
			why := "was suspended at this voucher from " + s.From.Time().Format(time.RFC3339) + ", but other devices may have heard of that later, or of its end sooner"
			d.bans[s.Key] = append(d.bans[s.Key], ban{seen, seen.until, why})
		}
	}
	return d, err
}

// signedWithin returns the first of some times, and the one that made a quorum.
func signedWithin(times []time.Time, quorum int) span {
	if len(times) == 0 {
		return span{longAgo, longAgo}
	}
	lists.Sort(times, time.Time.Compare)
	first := momentOf(times[0], longAgo)
	if len(times) < quorum { // a reseat adopted it
		return span{first, first}
	}
	return span{first, momentOf(times[quorum-1], longAgo)}
}

func signing(e *chain.PastEntry) span {
	if e.Judges == nil {
		return span{longAgo, longAgo}
	}
	signed := signedWithin(lists.Map(e.Votes, func(v chain.Vote) time.Time { return v.Time() }), e.Judges.Authority.K)
	// A vote gives only its second. A change that was proposed in that second says more.
	second := span{signed.until, signed.until + 1000}
	for i := range e.Changes {
		if proposed := momentOf(e.Changes[i].Proposed(), never); second.holds(proposed) {
			signed.until = max(signed.until, proposed)
		}
	}
	return signed
}

func (d *dates) dateEntries(h *chain.History, notes store.Reader, now moment) error {
	entries := h.Entries
	signed := make([]span, len(entries))
	// earliest holds the first time by which anybody says that an entry was accepted, believed or not.
	earliest := make([]moment, len(entries))
	for p := range entries {
		signed[p], earliest[p], d.entries[p].until = signing(&entries[p]), never, never
	}
	acceptedBy := func(p int, at moment) {
		if earliest[p] = min(earliest[p], at); at >= signed[p].until {
			d.entries[p].until = min(d.entries[p].until, at)
		}
	}
	notedAt := make([]moment, len(entries))
	for p := range entries {
		noted, err := account.Accepted(notes, uint64(p))
		if err != nil {
			return err
		}
		notedAt[p] = momentOf(noted, never)
		acceptedBy(p, notedAt[p])
		if times := h.Accepted.Times; p < len(times) {
			acceptedBy(p, momentOf(account.Instant(times[p]), never))
		}
		for i := range entries[p].Changes {
			if c := &entries[p].Changes[i]; c.Base < uint64(p) {
				acceptedBy(int(c.Base), momentOf(c.Proposed(), never))
			}
		}
	}
	acceptedBy(len(entries)-1, now)
	until := never
	for p := range slices.Backward(entries) {
		until = min(until, d.entries[p].until)
		if d.entries[p] = (span{signed[p].until, until}); min(until, earliest[p]) < signed[p].until {
			d.entries[p].from, d.disputed = min(signed[p].from, until, earliest[p]), append(d.disputed, p)
		}
	}
	for p := 1; p < len(entries); p++ {
		if beforeAGap := p+1 == len(entries) && !h.Whole(); beforeAGap || !acceptedAlone(notedAt, p) {
			d.entries[p].from = min(d.entries[p].from, signed[p].from, proposal(&entries[p]))
		}
		d.entries[p].from = max(d.entries[p].from, d.entries[p-1].from)
	}
	return nil
}

// acceptedAlone reports whether a voucher noted an entry, and the next one later. A catch-up by checkpoint notes several at once, and skips others.
func acceptedAlone(notedAt []moment, p int) bool {
	return notedAt[p] != never && (p+1 == len(notedAt) || notedAt[p] < notedAt[p+1] && notedAt[p+1] != never)
}

// proposal returns when the last of an entry's changes was proposed, or never if none says.
func proposal(e *chain.PastEntry) moment {
	last := longAgo
	for i := range e.Changes {
		last = max(last, momentOf(e.Changes[i].Proposed(), longAgo))
	}
	if last == longAgo {
		return never
	}
	return last
}

func (d *dates) dateOrders(h *chain.History, notes store.Reader) error {
	decisionOn := account.Decisions(notes)
	dated := map[wire.Key]bool{}
	date := func(key wire.Key, start span, held []chain.RemovalCertificate) error {
		if dated[key] {
			return nil
		}
		decision, err := decisionOn(key)
		for _, c := range append(held, decision.Certificate) {
			if len(c) > 0 && c.Deciding() {
				completed := signedWithin(lists.Map(chain.SignaturesIn(c), chain.Signature.When), c.Under().K).until
				if second := (span{completed, completed + 1000}); completed != longAgo && !second.holds(start.from) {
					start.from = completed
				}
			}
		}
		barredHere := momentOf(account.Instant(decision.Time), never)
		start = span{min(start.from, start.until, barredHere), max(start.from, start.until)}
		dated[key], d.bans[key] = true, []ban{{start, never, "was shut out " + start.String()}}
		return err
	}
	for p, e := range h.Entries {
		for i := range e.Changes {
			for _, key := range e.Changes[i].Remove {
				if err := date(key, span{momentOf(e.Changes[i].Proposed(), longAgo), d.entries[p].until}, nil); err != nil {
					return err
				}
			}
		}
	}
	for _, key := range h.Ledger.Unlogged() {
		if err := date(key, span{longAgo, never}, slices.Clip(h.Ledger.Certificates(key))); err != nil {
			return err
		}
	}
	return nil
}

// surelyBy returns the newest position that had taken effect by some time, or 0.
func (d *dates) surelyBy(at moment) int {
	later := slices.IndexFunc(d.entries, func(s span) bool { return s.until > at })
	if later < 0 {
		return len(d.entries) - 1
	}
	return max(later-1, 0)
}

// possiblyBefore returns the newest position that may have taken effect before some time.
func (d *dates) possiblyBefore(at moment) int {
	later := slices.IndexFunc(d.entries, func(s span) bool { return s.from >= at })
	if later < 0 {
		return len(d.entries) - 1
	}
	return max(later-1, 0)
}

// inForce returns when some entry from one position until before another may have been the newest.
func (d *dates) inForce(from, until int) span {
	switch {
	case from == until:
		return span{}
	case until == len(d.entries):
		return span{d.entries[from].from, never}
	}
	return span{d.entries[from].from, d.entries[until].until}
}
