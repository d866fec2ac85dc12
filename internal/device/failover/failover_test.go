package failover

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/device/api"
)

type recorder struct{ calls []string }

func (r *recorder) note(call string) { r.calls = slices.Compact(append(r.calls, call)) }
func (r *recorder) announce()        { r.note("announce") }
func (*recorder) deaf(bool) bool     { return false }
func (r *recorder) stop()            { r.note("stop") }

func (r *recorder) prioritise(priority int) error {
	r.note(fmt.Sprint(priority))
	return nil
}

func TestKeepalivedFollowsTheDaemonAndOutlivesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		one, two := []api.SharedAddress{{Link: "one"}}, []api.SharedAddress{{Link: "two"}}
		// With nil the daemon hangs.
		answers := []*api.Failover{nil, {Addresses: one}, nil, {Addresses: one, Priority: 200, Fallback: 10, Announce: true}, nil, {}, {Addresses: two}}
		ask := func(ctx context.Context, _ bool) (api.Failover, error) {
			answer := answers[0]
			if answers = answers[1:]; answer == nil {
				<-ctx.Done()
				return api.Failover{}, ctx.Err()
			}
			return *answer, nil
		}
		r, broken, began := &recorder{}, errors.New("broken"), time.Now()
		err := supervise(t.Context(), ask, func(addresses []api.SharedAddress) (vrrp, error) {
			if r.note(addresses[0].Link); addresses[0].Link == "two" {
				return nil, broken
			}
			return r, nil
		})
		if got := fmt.Sprint(r.calls); got != "[one 0 200 announce 10 stop two]" || !errors.Is(err, broken) {
			t.Errorf("after %v: %s, and %v", time.Since(began), got, err)
		}
	})
}
