package daemon

import (
	"context"
	"fmt"
	"strings"

	"qmesh/internal/api"
	"qmesh/internal/clock"
	"qmesh/internal/replica"
	"qmesh/internal/wire"
)

// barredKey finds a removed device, even if a member has taken its name since.
func (d *Daemon) barredKey(device string) (wire.Key, error) {
	v := d.View()
	m, err := member(v.Roster, device)
	if err == nil && v.IsBarred(m.Key) {
		return m.Key, nil
	}
	var found []wire.Key
	for gone := range v.Roster.AllRemoved() {
		if gone.Name == device || gone.Key.Matches(device) {
			found = append(found, gone.Key)
		}
	}
	switch {
	case len(found) == 1 && err != nil:
		return found[0], nil
	case len(found) > 0:
		keys := make([]string, len(found))
		for i, key := range found {
			keys[i] = key.Short()
		}
		return wire.Key{}, fmt.Errorf("more than one device has been called %s; name a removed one by its key: %s", device, strings.Join(keys, ", "))
	case err == nil:
		err = fmt.Errorf("%s has not been removed; see 'qmesh pending'", m.Name)
	}
	return wire.Key{}, err
}

// Receipts implements api.Service.
func (d *Daemon) Receipts(_ context.Context, device string) (api.Receipts, error) {
	if d.mesh == nil {
		return api.Receipts{}, api.ErrNotRunning
	}
	key, err := d.barredKey(device)
	if err != nil {
		return api.Receipts{}, err
	}
	return ask(d, func(r *replica.Replica, now clock.Time) (api.Receipts, error) {
		report, err := r.Receipts(now, key)
		return api.Receipts{
			Device: d.View().Roster.Label(key), Key: key,
			Signed: report.Signed, Missing: report.Missing, Unheard: report.Unheard, LeasesEnd: report.LeasesEnd,
		}, err
	})
}
