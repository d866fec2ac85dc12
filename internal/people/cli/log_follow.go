package cli

import (
	"context"
	"errors"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/device/api"
	"qmesh/internal/people/audit"
)

// A voucher that has caught up by a checkpoint gets historyPatience to fetch the entries before that.
const historyPatience, historyPoll = 2 * time.Minute, 250 * time.Millisecond

// awaitedDaemon is dial for a daemon that may have yet to start, as at boot.
func (a *app) awaitedDaemon() (api.Service, error) {
	svc, err := a.dial()
	if errors.Is(err, api.ErrNotRunning) {
		return api.At(a.state), nil
	}
	return svc, err
}

// followLog starts at the exact position, or else among the newest entries that have no gap. After is the hash of the entry before, if that is known.
func (a *app) followLog(ctx context.Context, svc api.Service, q api.LogQuery, exact bool, after wire.Hash) error {
	if !exact {
		first, err := svc.Log(ctx, api.LogQuery{Last: q.Last, Limit: max(q.Limit, 1)})
		if err != nil {
			return err
		} else if len(first) > 0 {
			q.From = first[0].Position
		}
	}
	q, gapSince := api.LogQuery{From: q.From, Actions: q.Actions, Older: exact}, time.Time{}
	each := func(e api.Entry) error {
		q.From, after, gapSince = e.Position+1, e.Hash, time.Time{}
		return report(a, e, func() { a.printLog([]api.Entry{e}, false) })
	}
	for {
		err := audit.Follow(ctx, svc, q, after, each, func(error) { a.notef("The daemon does not answer. This goes on when it does.") })
		if !errors.Is(err, audit.ErrGap) {
			return err
		}
		if gapSince.IsZero() {
			gapSince = time.Now()
		}
		if status, failure := svc.Status(ctx); failure != nil || !status.Voucher || time.Since(gapSince) > historyPatience {
			return err
		}
		if err := wait.For(ctx, historyPoll); err != nil {
			return err
		}
	}
}
