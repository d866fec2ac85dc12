package daemon

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"qmesh/internal/api"
	"qmesh/internal/clock"
	"qmesh/internal/path"
	"qmesh/internal/policy"
	"qmesh/internal/replica"
	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

func names(r *roster.Roster, keys []wire.Key) []string {
	all := make([]string, len(keys))
	for i, key := range keys {
		all[i] = r.Label(key)
	}
	slices.Sort(all)
	return all
}

var errNotAdmitted = fmt.Errorf("%w: this device is waiting to be admitted", replica.ErrNoLog)

// member finds a device in the accepted log, barred or not.
func member(r *roster.Roster, device string) (*roster.Member, error) {
	if r.Len() == 0 {
		return nil, errNotAdmitted
	}
	if m, ok := policy.Identify(r, device); ok {
		return m, nil
	}
	return nil, fmt.Errorf("%w: no device is called %.80q; see 'qmesh devices'", roster.ErrNotMember, device)
}

// Devices implements api.Service.
func (d *Daemon) Devices(context.Context) ([]api.Device, error) {
	v := d.View()
	devices := make([]api.Device, 0, v.Roster.Len())
	for m := range v.Roster.Members() {
		if _, barred := v.Barred[m.Key]; barred {
			continue
		}
		device := api.Device{
			Name: m.Name, Address: m.Addr, Networks: m.Networks, Key: m.Key, Tags: m.Tags, Routes: m.Routes,
			Voucher: v.Roster.Authority().IsVoucher(m.Key),
		}
		if m.Phone() {
			device.Via = v.Roster.Label(m.Via)
		}
		devices = append(devices, device)
	}
	slices.SortFunc(devices, func(a, b api.Device) int { return strings.Compare(a.Name, b.Name) })
	return devices, nil
}

func (d *Daemon) describeRoute(peer wire.Key) string {
	switch route := d.mux.Route(peer); route.Kind {
	case path.Relayed:
		return "relayed by " + d.View().Roster.Label(route.Relay)
	case path.None, "":
		return "no path at present"
	default:
		return fmt.Sprintf("%s %s", route.Kind, route.Addr)
	}
}

// Ping implements api.Service.
func (d *Daemon) Ping(ctx context.Context, device string) (api.Pong, error) {
	if d.tunnel == nil {
		return api.Pong{}, api.ErrNotRunning
	}
	m, err := member(d.View().Roster, device)
	if err != nil {
		return api.Pong{}, err
	}
	rtt, err := d.tunnel.Ping(ctx, m.Addr)
	pong := api.Pong{Device: m.Name, Address: m.Addr, Time: rtt, Path: d.describeRoute(m.Key)}
	if m.Key == d.View().Self {
		pong.Path = "this device"
	} else if m.Phone() {
		pong.Path = "through " + d.View().Roster.Label(m.Via)
	}
	return pong, err
}

// Why implements api.Service.
func (d *Daemon) Why(ctx context.Context, q api.WhyQuery) (api.Explanation, error) {
	why := policy.Explain(d.View(), d.cfg.Clock.Now(), q.From, q.To, q.Proto, q.Port)
	out := api.Explanation{Allowed: why.Allowed}
	for _, step := range why.Steps {
		out.Steps = append(out.Steps, api.Step(step))
	}
	if !why.Allowed || why.Peer == (wire.Key{}) {
		return out, nil
	}
	step, name := api.Step{Topic: "path"}, d.View().Roster.Label(why.Peer)
	switch answered, err := d.Answering(ctx, []wire.Key{why.Peer}); {
	case err != nil:
		step.Text = err.Error()
	case len(answered) == 0:
		step.Text = name + " does not answer by any path; it may be off, or cut off"
	default:
		step.OK, step.Text = true, name+" answers: "+d.describeRoute(why.Peer)
	}
	return api.Explanation{Allowed: step.OK, Steps: append(out.Steps, step)}, nil
}

// answerPatience allows for a lookup and an answer over a satellite link.
const answerPatience = 3 * time.Second

// Answering implements api.Service.
func (d *Daemon) Answering(ctx context.Context, keys []wire.Key) (answered []wire.Key, err error) {
	if d.mesh == nil {
		return nil, api.ErrNotRunning
	}
	since := d.cfg.Clock.Now().Boot
	err = d.poll(ctx, answerPatience, func(r *replica.Replica, now clock.Time) bool {
		answered = r.Answering(now, keys, since)
		return len(answered) >= len(keys)
	})
	return answered, err
}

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

// Endpoints implements api.Service.
func (d *Daemon) Endpoints(_ context.Context, device string) ([]string, error) {
	v := d.View()
	m, err := member(v.Roster, device)
	switch {
	case err != nil:
		return nil, err
	case m.Key == v.Self && len(d.endpoints()) > 0:
		return d.endpoints(), nil
	case d.mux == nil:
		return nil, api.ErrNotRunning
	}
	for _, hint := range d.mux.Hints(roster.MaxVouchers) {
		if hint.Key == m.Key {
			return hint.Addrs, nil
		}
	}
	return nil, nil
}

// AddPeer implements api.Service.
func (d *Daemon) AddPeer(ctx context.Context, addr string) (wire.Key, error) {
	if d.mesh == nil {
		return wire.Key{}, api.ErrNotRunning
	}
	ctx, cancel := context.WithTimeout(ctx, 2*answerPatience)
	defer cancel()
	key, err := d.mux.Hail(ctx, addr)
	if err != nil {
		return key, fmt.Errorf("no device of this log answers at %s: %w", addr, err)
	}
	d.mesh.Invite(key)
	return key, nil
}
