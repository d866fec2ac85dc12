package daemon

import (
	"context"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/replica"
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

// Request implements api.Service.
func (d *Daemon) Request(_ context.Context, request delegation.Request) error {
	if d.mesh == nil {
		return api.ErrNotRunning
	}
	_, err := ask(d, func(r *replica.Replica, now clock.Time) (none struct{}, _ error) {
		return none, r.Request(now, request)
	})
	if err == nil {
		d.watchRemoval(request)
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

// alertMatters has the webhooks repeat each delegate's alert for as long as its text stands.
func alertMatters(r *replica.Replica) (matters []notify.Matter) {
	for _, a := range r.Alerts() {
		if e := r.AlertEvent(a); a.Text != "" {
			matters = append(matters, notify.Matter{Name: e.Detail, Event: e})
		}
	}
	return matters
}

func describeAlerts(s *api.Status, r *replica.Replica) {
	for _, a := range r.Alerts() {
		if s.Alerts = append(s.Alerts, api.Alert{Delegate: a.Delegate, Serial: a.Serial, Text: a.Text}); a.Text != "" {
			s.Warnings = append(s.Warnings, r.AlertEvent(a).Detail)
		}
	}
}
