package reports

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// FileAgain repeats each of this device's reports that was dismissed by a key which had been retired before it was filed.
// The device had not heard of that, so the report passes for one from that admin's time. The new one does not.
// Clocks can thus only repeat a false alarm, and never hide a theft.
func (b *Book) FileAgain(now time.Time, self wire.Signer, retiredAt func(admin wire.Key) time.Time) error {
	if b.reviewed {
		return nil
	}
	b.reviewed = true
	isOwn := func(e *Entry) bool { return e.Report.Claim.Reporter == self.Public() && b.facts.current(e) }
	for _, e := range lists.Filter(b.closed, isOwn) {
		c := e.Report.Claim
		later := func(o *Entry) bool { return o.Arrival > e.Arrival && o.Report.Claim.Device == c.Device && isOwn(o) }
		if e.Dismissal == nil || !b.facts.member(c.Reporter) {
			continue
		}
		// A vote's time is rounded down to a second.
		retired := retiredAt(e.Dismissal.Admin)
		if retired.IsZero() || c.Time/1000 <= retired.Unix() || slices.ContainsFunc(slices.Concat(b.open, b.closed), later) {
			continue
		}
		c.Time = max(now.UnixMilli(), c.Time+1)
		if _, err := b.File(self, c); err != nil && !errors.Is(err, ErrQuota) { // an answer makes room, and brings another try
			return fmt.Errorf("repeating a report that a retired admin has dismissed: %w", err)
		}
	}
	return nil
}
