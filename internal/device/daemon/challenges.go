package daemon

import (
	"context"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/challenge"
	"qmesh/internal/core/replica"
)

// Challenges implements api.Service.
func (d *Daemon) Challenges(_ context.Context, admin wire.Key) ([]challenge.Challenge, error) {
	if d.mesh == nil { // it would forget the answer
		return nil, nil
	}
	return ask(d, func(r *replica.Replica, now clock.Time) ([]challenge.Challenge, error) {
		return r.Challenges(now, admin), nil
	})
}

// Answer implements api.Service.
func (d *Daemon) AnswerChallenges(_ context.Context, a challenge.Answer) error {
	_, err := ask(d, func(r *replica.Replica, now clock.Time) (none struct{}, _ error) { return none, r.Answer(now, a) })
	return err
}
