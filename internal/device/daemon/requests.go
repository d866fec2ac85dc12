package daemon

import (
	"context"
	"errors"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
	"qmesh/internal/device/notify"
)

// Requests implements api.Service.
func (d *Daemon) Requests(context.Context) (api.Requests, error) {
	return ask(d, func(r *replica.Replica, _ clock.Time) (all api.Requests, _ error) {
		all.Open, all.Taken = r.Requests()
		all.Version = wire.Digest("requests/1", [][]byte{wire.Encode(r.Fingerprint()), wire.Encode(all.Open)})
		return all, nil
	})
}

// Lapsed implements api.Service.
func (d *Daemon) Lapsed(context.Context) ([]delegation.Request, error) {
	return ask(d, func(r *replica.Replica, _ clock.Time) ([]delegation.Request, error) { return r.Lapsed(), nil })
}

// Request implements api.Service.
func (d *Daemon) Request(_ context.Context, request delegation.Request) error {
	if d.mesh == nil {
		return api.ErrNotRunning
	}
	_, err := ask(d, func(r *replica.Replica, now clock.Time) (none struct{}, _ error) {
		return none, r.Request(now, request)
	})
	if refused := errors.Is(err, chain.ErrQuota); err == nil || refused {
		d.watchRemoval(request, refused)
	}
	return err
}

// Alert implements api.Service.
func (d *Daemon) Alert(_ context.Context, a delegation.Alert) error {
	if d.mesh == nil {
		return api.ErrNotRunning
	}
	_, err := ask(d, func(r *replica.Replica, now clock.Time) (none struct{}, _ error) { return none, r.Alert(now, a) })
	return err
}

// requestMatters has the webhooks tell of the removals that have stalled and have no report.
func requestMatters(r *replica.Replica) (matters []notify.Matter) {
	open, _ := r.Requests()
	reported := lists.Map(r.OpenReports(), func(report reports.Report) wire.Key { return report.Claim.Device })
	for _, request := range append(open, r.Lapsed()...) {
		if text, unseen := request.Unreported(r.Ledger(), reported); unseen {
			id, first := request.Tally.Change.Short(), request.Uncut(r.Ledger())[0]
			e := view.Event{Kind: view.Waiting, ID: id, Device: r.Ledger().Roster().Label(first), Key: first, Detail: text}
			matters = append(matters, notify.Matter{Name: "request/" + id, Event: e, Urgent: true, Patience: agentPatience})
		}
	}
	return matters
}

// alertMatters has the webhooks repeat each delegate's alert for as long as it stands.
func alertMatters(r *replica.Replica) (matters []notify.Matter) {
	for _, w := range lists.Filter(r.Alerts(), delegation.Word.Raised) {
		e := r.AlertEvent(w)
		m := notify.Matter{Name: e.Detail, Event: e}
		if w.Silent { // a device that has just started or woken is about to hear the latest
			m.Patience = agentPatience
		}
		matters = append(matters, m)
	}
	return matters
}

func describeAlerts(s *api.Status, r *replica.Replica) {
	for _, w := range r.Alerts() {
		a := api.Alert{Delegate: w.Delegate, Serial: w.Serial, Due: w.DueAt(), Text: w.Text}
		if w.Raised() {
			a.Warning = r.AlertEvent(w).Detail
			s.Warnings = append(s.Warnings, a.Warning)
		}
		s.Alerts = append(s.Alerts, a)
	}
}
