package daemon

import (
	"context"
	"fmt"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/replica"
	"qmesh/internal/device/api"
	"qmesh/internal/network/route"
)

func (d *Daemon) describeRoute(peer wire.Key) string {
	switch r := d.mux.Route(peer); r.Kind {
	case route.Relayed:
		return "relayed by " + d.View().Roster.Label(r.Relay)
	case route.None, "":
		return "no path at present"
	default:
		return fmt.Sprintf("%s %s", r.Kind, r.Addr)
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
	rtt, err := d.tunnel.Prober().Ping(ctx, m.Addr)
	pong := api.Pong{Device: m.Name, Address: m.Addr, Time: rtt, Path: d.describeRoute(m.Key)}
	pass := d.gate().Begin(d.View(), d.cfg.Clock.Now())
	if m.Key == d.View().Self {
		pong.Path = "this device"
	} else if carrier, ok := pass.Carrier(m.Addr); ok && m.Phone() {
		pong.Path = "through " + carrier.Name
	}
	return pong, err
}

// answerPatience allows for a lookup and an answer over a satellite link.
const answerPatience = 3 * time.Second

// Answering implements api.Service.
func (d *Daemon) Answering(ctx context.Context, keys []wire.Key) ([]wire.Key, error) {
	return d.callRoll(ctx, keys, (*replica.Replica).Answering)
}

// Readers implements api.Service.
func (d *Daemon) Readers(ctx context.Context, format uint64, keys []wire.Key) ([]wire.Key, error) {
	return d.callRoll(ctx, keys, func(r *replica.Replica, now clock.Time, keys []wire.Key, since time.Duration) []wire.Key {
		return r.Readers(now, format, keys, since)
	})
}

// Level implements api.Service.
func (d *Daemon) Level(ctx context.Context, keys []wire.Key) ([]wire.Key, error) {
	return d.callRoll(ctx, keys, (*replica.Replica).Level)
}

// Aware implements api.Service.
func (d *Daemon) Aware(ctx context.Context, keys []wire.Key) ([]wire.Key, error) {
	return d.callRoll(ctx, keys, (*replica.Replica).Aware)
}

// Lagging implements api.Service.
func (d *Daemon) Lagging(_ context.Context, keys []wire.Key) ([]wire.Key, error) {
	if d.mesh == nil {
		return nil, api.ErrNotRunning
	}
	return ask(d, func(r *replica.Replica, now clock.Time) ([]wire.Key, error) { return r.Lagging(now, keys), nil })
}

// A rollCall returns those of keys that have answered since some time, and asks the others.
type rollCall func(r *replica.Replica, now clock.Time, keys []wire.Key, since time.Duration) []wire.Key

func (d *Daemon) callRoll(ctx context.Context, keys []wire.Key, call rollCall) ([]wire.Key, error) {
	return d.callRollOf(ctx, witnesses{keys, len(keys)}, call)
}

func (d *Daemon) callRollOf(ctx context.Context, w witnesses, call rollCall) (answered []wire.Key, err error) {
	if d.mesh == nil {
		return nil, api.ErrNotRunning
	}
	since := d.cfg.Clock.Now().Boot
	err = d.poll(ctx, answerPatience, func(r *replica.Replica, now clock.Time) bool {
		answered = call(r, now, w.keys, since)
		return len(answered) >= w.needs
	})
	return answered, err
}
