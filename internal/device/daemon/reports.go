package daemon

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
)

func describeReport(r *roster.Roster, c reports.Claim) api.Report {
	id, reporter := c.ID(), r.Label(c.Reporter)
	if !r.Has(c.Reporter) { // a member may have its name by now
		reporter += " (removed)"
	}
	return api.Report{
		ID: id.Short(), Hash: id, Device: r.Label(c.Device), Key: c.Device,
		Reason: c.Reason, Reporter: reporter, Time: account.Instant(c.Time),
	}
}

var errReporterRemoved = fmt.Errorf("%w: this device has been removed; report from another, or phone an admin", wire.ErrBarred)

// reportable finds the one current member that a name means. A reporter has the device in mind
// that went missing, so a name that a removed device once had means its present holder.
func (d *Daemon) reportable(device string) (*roster.Member, error) {
	v := d.View()
	m, err := member(v.Roster, device)
	if err != nil {
		if meant := d.meantBy(device); len(meant) == 1 {
			m, err = meant[0], nil
		}
	}
	switch {
	case v.IsBarred(v.Self):
		return nil, errReporterRemoved
	case err != nil && len(policy.Candidates(v.Roster, device)) == 1, err == nil && v.IsBarred(m.Key):
		return nil, fmt.Errorf("%.80s has been removed already; see 'qmesh receipts %[1]s'", device)
	}
	return m, err
}

// meantBy returns the members that a reporter may mean by a text: a device, or else a person's devices, or else the device that a host of that name became.
func (d *Daemon) meantBy(text string) []*roster.Member {
	r := d.View().Roster
	if m, ok := policy.Identify(r, text); ok {
		return []*roster.Member{m}
	}
	if len(policy.Keyed(r, text)) > 0 || len(ownedBy(r, text)) > 0 || strings.Contains(text, "@") { // ann.lee is not the host ann
		return d.personsDevices(text)
	}
	if m, ok := r.ByName(roster.NameOfHost(text)); ok {
		return []*roster.Member{m}
	}
	return nil
}

// personsDevices returns what a report may mean by some text, if that is a person's name and no device's. It leaves out gateways.
func (d *Daemon) personsDevices(text string) []*roster.Member {
	v := d.View()
	if len(policy.Candidates(v.Roster, text)) > 0 {
		return nil
	}
	return lists.Filter(ownedBy(v.Roster, text), func(m *roster.Member) bool { return !v.IsBarred(m.Key) && !v.Roster.IsGateway(m) })
}

// Report implements api.Service.
func (d *Daemon) Report(ctx context.Context, q api.ReportQuery) (api.Report, error) {
	return d.reportIf(ctx, q, func(wire.Key, []reports.Claim) error { return nil })
}

// reportIf is Report with reports.Book.FileIf.
func (d *Daemon) reportIf(ctx context.Context, q api.ReportQuery, admit func(device wire.Key, open []reports.Claim) error) (api.Report, error) {
	m, err := d.reportable(q.Device)
	if err != nil {
		return api.Report{}, err
	}
	var filed reports.Report
	err = d.withReports(ctx, func(b *reports.Book, now clock.Time) (err error) {
		claim := reports.Claim{Device: m.Key, Reason: strings.Join(strings.Fields(q.Reason), " "), Time: now.Wall.UnixMilli()}
		filed, err = b.FileIf(d.id.Key(), claim, func(open []reports.Claim) error { return admit(m.Key, open) })
		return err
	})
	return describeReport(d.View().Roster, filed.Claim), err
}

// Dismiss implements api.Service.
func (d *Daemon) Dismiss(ctx context.Context, dismissal reports.Dismissal) error {
	return d.changeReports(ctx, func(r *replica.Replica, now clock.Time) error { return r.Dismiss(now, dismissal) })
}

func (d *Daemon) withReports(ctx context.Context, change func(*reports.Book, clock.Time) error) error {
	return d.changeReports(ctx, func(r *replica.Replica, now clock.Time) error {
		return r.Reports(now, func(b *reports.Book) error { return change(b, now) })
	})
}

func (d *Daemon) changeReports(ctx context.Context, change func(*replica.Replica, clock.Time) error) error {
	_, err := ask(d, func(r *replica.Replica, now clock.Time) (none struct{}, _ error) { return none, change(r, now) })
	if err != nil {
		return err
	}
	if err := d.flush(ctx); err != nil {
		return fmt.Errorf("%w: it goes to the other devices, but this one's disk did not take it: %w", api.ErrUnsaved, err)
	}
	return nil
}

// Reports implements api.Service.
func (d *Daemon) Reports(context.Context) ([]api.Report, error) {
	return ask(d, func(r *replica.Replica, _ clock.Time) ([]api.Report, error) {
		open := []api.Report{}
		for _, report := range r.OpenReports() {
			open = append(open, describeReport(r.Ledger().Roster(), report.Claim))
		}
		return open, nil
	})
}

// Granted implements api.Service.
func (d *Daemon) Granted(context.Context) ([]api.Report, error) {
	return ask(d, func(r *replica.Replica, now clock.Time) (granted []api.Report, err error) {
		err = r.Reports(now, func(b *reports.Book) error {
			granted = lists.Map(b.Granted(), func(c reports.Claim) api.Report { return describeReport(r.Ledger().Roster(), c) })
			return nil
		})
		return granted, err
	})
}

// holdsReport tells only a member. Asked about a request, it says whether it holds that one's dismissal.
func (d *Daemon) holdsReport(asker wire.Key, report reportState) (held bool) {
	if _, member := d.View().Member(asker); member {
		d.step(func(r *replica.Replica, now clock.Time) {
			_, dismissed := r.DismissalOf(report.id)
			_ = r.Reports(now, func(b *reports.Book) error { // with no book it cannot say
				if held = dismissed || b.Holds(report.id); report.closed {
					held = !slices.ContainsFunc(b.Waiting(), func(open reports.Report) bool { return open.Claim.ID() == report.id })
				}
				return nil
			})
		})
	}
	return held
}

// Spared implements api.Service.
func (d *Daemon) Spared(_ context.Context, admin wire.Key) ([]wire.Key, error) {
	return ask(d, func(r *replica.Replica, now clock.Time) ([]wire.Key, error) { return r.Spared(now, admin) })
}
