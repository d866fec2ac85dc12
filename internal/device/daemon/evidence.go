package daemon

import (
	"context"
	"slices"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/visits"
	"qmesh/internal/device/api"
	"qmesh/internal/device/canvass"
	"qmesh/internal/device/incident"
)

// witness implements replica.Witness. The replica calls it under mu.
func (d *Daemon) witness(key wire.Key) (since, last time.Time) {
	if d.tunnel == nil {
		return d.started.Wall, last
	}
	heard, wholeSince := d.tunnel.Visits().Earlier(key)
	if last = d.tunnel.LastAccepted(key); last.IsZero() && heard != 0 {
		last = time.UnixMilli(heard)
	}
	return time.UnixMilli(wholeSince), last
}

// exportSince returns what api.Since describes. It reads the entries beside the replica.
func (d *Daemon) exportSince(key wire.Key) ([]byte, error) {
	var b chain.Bundle
	var logged bool
	archive, err := ask(d, func(r *replica.Replica, _ clock.Time) (*chain.Archive, error) {
		l := r.Ledger()
		if l.Empty() {
			return nil, errNotAdmitted
		}
		b = l.Snapshot()
		_, logged = l.Roster().Removed(key)
		return l.Archive(d.db), l.Err()
	})
	if err != nil {
		return nil, err
	}
	if logged {
		entries := slices.Concat(incident.Since(key, b.Checkpoint.Head.Entry.Header.Position, archive.Record))
		if below := len(entries) - 1; below > len(b.Past) {
			b.Past = entries[:below]
		}
	}
	return b.Encode(), archive.Err()
}

// Evidence implements api.Service.
func (d *Daemon) Evidence(ctx context.Context, device string) ([]byte, error) {
	if d.mesh == nil {
		return nil, api.ErrNotRunning
	}
	key, err := d.barredKey(device)
	if err != nil {
		return nil, err
	}
	var statements []visits.Statement
	if v := d.View(); canvass.MayAsk(v, v.Self) {
		if statements, err = d.gatherVisits(ctx, key); err != nil {
			return nil, err
		}
	}
	e, err := ask(d, func(r *replica.Replica, now clock.Time) (incident.Evidence, error) {
		receipts, err := r.Receipts(now, key)
		e := incident.Evidence{Device: key, Receipts: slices.Concat(receipts.Receipts, receipts.Former), Visits: statements, Time: now.Wall.UnixMilli()}
		if err != nil {
			return e, err
		}
		if !receipts.LeasesEnd.IsZero() {
			e.LeasesEnd = receipts.LeasesEnd.UnixMilli()
		}
		if e.Decision, err = account.ReadDecision(d.db, key); err != nil {
			return e, err
		}
		e.Decision = e.Decision.With(r.Ledger(), key)
		if e.Suspensions, err = account.SuspensionsOf(d.db, key); err != nil {
			return e, err
		}
		err = r.Reports(now, func(b *reports.Book) error {
			e.Reports, e.Dismissals = b.About(key)
			return nil
		})
		return e, err
	})
	if err == nil {
		e.Log, err = d.exportSince(key)
	}
	if err != nil {
		return nil, err
	}
	return e.Seal(d.scope(), d.id.Key())
}
