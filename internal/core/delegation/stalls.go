package delegation

import (
	"fmt"
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/reports"
)

// Asked starts the reason of each report on a request that has stalled. A report has no other field in which to name one.
func (r Request) Asked() string {
	return AskedBy(r.Change.Warrant.Name) + r.Tally.Change.Short()
}

// AskedBy starts Asked for all of a delegate's requests.
func AskedBy(delegate string) string { return delegate + " asked for this in request " }

// DismissedIn returns a report on the request that an admin has called a false alarm, with the dismissal. That ends the whole request.
func (r Request) DismissedIn(b *reports.Book) (_ reports.Message, dismissed bool) {
	asked := r.Asked()
	for _, key := range r.Change.Remove {
		all, dismissals := b.About(key)
		for _, report := range lists.Filter(all, func(report reports.Report) bool { return strings.HasPrefix(report.Claim.Reason, asked) }) {
			if closing := lists.Filter(dismissals, func(d reports.Dismissal) bool { return d.Report == report.Claim.ID() }); len(closing) > 0 {
				return reports.Message{Reports: []reports.Report{report}, Dismissals: closing}, true
			}
		}
	}
	return reports.Message{}, false
}

const withdraws = "withdraws request "

// Withdrawal starts the text of an alert by which a delegate takes back some requests, given by their short ids.
// An alert has no other field in which to name them.
func Withdrawal(ids []string) string { return withdraws + strings.Join(ids, ",") + " " }

// Withdraws reports whether the alert ends a delegate's request.
func (w Word) Withdraws(delegate wire.Key, request wire.Hash) bool {
	rest, withdrawal := strings.CutPrefix(w.Text, withdraws)
	ids, _, _ := strings.Cut(rest, " ")
	return withdrawal && w.Delegate == delegate && slices.Contains(strings.Split(ids, ","), request.Short())
}

// Uncut returns the devices that the request removes, and that are not cut off yet.
func (r Request) Uncut(l *chain.Ledger) []wire.Key {
	return lists.Filter(r.Change.Remove, func(key wire.Key) bool { return l.Roster().Has(key) && !l.Barred(key) })
}

// Unreported words a removal that is not in force, unless there is an open report on one of its devices.
// A device can have only a few reports open, so the admins' tools and webhooks show such a request by itself.
func (r Request) Unreported(l *chain.Ledger, reported []wire.Key) (text string, unseen bool) {
	uncut := r.Uncut(l)
	if len(uncut) == 0 || len(lists.Among(uncut, reported)) > 0 {
		return "", false
	}
	text = fmt.Sprintf("%s asks for the removal of %s", r.Change.Warrant.Name, lists.Few(lists.Map(uncut, l.Roster().Label), 5))
	if r.Change.Reason != "" {
		text += fmt.Sprintf(", saying %.200q", r.Change.Reason)
	}
	return fmt.Sprintf("%s, and the agents have not done it; run 'qmesh approve %s'", text, r.Tally.Change.Short()), true
}
