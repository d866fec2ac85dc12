package cli

import (
	"context"
	"errors"

	"qmesh/internal/base/wire"
	"qmesh/internal/device/api"
	"qmesh/internal/people/audit"
)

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
	return audit.Follow(ctx, svc, api.LogQuery{From: q.From, Actions: q.Actions, Older: exact}, after,
		func(e api.Entry) error { return report(a, e, func() { a.printLog([]api.Entry{e}, false) }) },
		func(error) { a.notef("The daemon does not answer. This goes on when it does.") })
}
