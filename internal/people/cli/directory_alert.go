package cli

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
	"qmesh/internal/people/staff"
)

const (
	// usualAlertAfter suits a run each day, and timersAlertAfter the package's timer.
	usualAlertAfter, timersAlertAfter = "25h", "4h"
	maxAlertAfter                     = 40 * 24 * time.Hour
)

// tellAdmins raises an alert about a failure and about the owners who need checking, or else says that all is well. It returns the failure.
func (y *staffSync) tellAdmins(ctx context.Context, failure error) error {
	if ctx.Err() != nil || y.declined {
		return failure
	}
	var lines []string
	if failure != nil {
		lines = append(lines, failureLine(failure))
	}
	if owners := lists.Map(y.unchecked, func(owner string) string { return fmt.Sprintf("%.40q", owner) }); len(owners) > 0 {
		lines = append(lines, fmt.Sprintf("check the devices of %s, whom the directory cannot follow; run the sync by hand to list and accept them", lists.Few(owners, 3)))
	}
	if len(y.outdated) > 0 {
		lines = append(lines, fmt.Sprintf("dismiss the reports %s, whose devices are no longer to go", lists.Few(y.outdated, 3)))
	}
	if err := y.alert(ctx, strings.Join(lines, "; ")); err != nil {
		return together(failure, fmt.Errorf("the admins were NOT told of this run: %w", err))
	} else if len(lines) > 0 {
		y.notef("An alert is on its way to the admins.")
	}
	return failure
}

// findOutdatedReports notes the reports that earlier requests have raised on devices which are to stay. Only an admin can close one.
func (y *staffSync) findOutdatedReports(ctx context.Context, p staff.Plan) error {
	g, _ := y.view.Delegation()
	open, err := y.svc.Reports(ctx)
	for _, r := range open {
		isIt := func(f staff.Finding) bool { return f.Key == r.Key }
		stays := !slices.ContainsFunc(p.Remove, isIt) && !slices.ContainsFunc(lists.Filter(p.Keep, staff.Finding.NeedsAPerson), isIt)
		if stays && g != nil && strings.HasPrefix(r.Reason, delegation.AskedBy(g.Name)) && givesLeaversReason(r.Reason) {
			y.outdated = append(y.outdated, fmt.Sprintf("%s (%s)", r.ID, r.Device))
		}
	}
	return err
}

// givesLeaversReason allows for a long report having been cut short.
func givesLeaversReason(report string) bool {
	return strings.HasSuffix(report, leaversReason) || len(report) > reports.MaxReason-utf8.UTFMax
}

// alert tells the mesh how this run went, and when the next is due. Since that reaches every device, it
// allows a quarter more time than is asked, and does not say again that all is well until that has gone.
func (y *staffSync) alert(ctx context.Context, text string) error {
	status, err := y.svc.Status(ctx)
	if err != nil {
		return err
	}
	var last api.Alert
	for _, a := range status.Alerts {
		if a.Delegate == y.key.Public() {
			last = a
		}
	}
	soonest := status.Date.Add(y.alertAfter)
	due := soonest.Add(y.alertAfter / 4)
	if text != "" {
		text = fmt.Sprintf("directory sync at %s: %s", status.Name, text)
	}
	if text = strings.TrimSpace(y.withdrawal() + text); text == "" && last.Text == "" && last.Due.After(soonest) && !last.Due.After(due) {
		return nil
	}
	if err := y.key.Unlock(); err != nil {
		return err
	}
	short := strings.ToValidUTF8(text[:min(len(text), roster.MaxReason)], "")
	if y.unreachable && sameButForNumbers(short, last.Text) { // such as a connection's port, or the time
		short = last.Text
	}
	a, err := delegation.SignAlert(y.ledger.Scope(), y.key, max(time.Now().UnixMilli(), last.Serial+1), due, short)
	if err != nil {
		return err
	}
	return y.svc.Alert(ctx, a)
}

// withdrawal starts every alert for as long as a request that was taken back could still be approved somewhere.
func (y *staffSync) withdrawal() string {
	maps.DeleteFunc(y.memory.Withdrawn, func(_ string, at time.Time) bool { return time.Since(at) > roster.RequestLifetime })
	if len(y.memory.Withdrawn) == 0 {
		return ""
	}
	return delegation.Withdrawal(slices.Sorted(maps.Keys(y.memory.Withdrawn))) + "as outdated, so dismiss any report on it. "
}

var number = regexp.MustCompile(`\d+`)

// sameButForNumbers allows for a longer number having pushed more of a text past the most that an alert holds.
func sameButForNumbers(a, b string) bool {
	cut := min(len(a), len(b)) > roster.MaxReason-utf8.UTFMax
	a, b = number.ReplaceAllString(a, ""), number.ReplaceAllString(b, "")
	return a == b || cut && (strings.HasPrefix(a, b) || strings.HasPrefix(b, a))
}
