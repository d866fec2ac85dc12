package failover

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/device/api"
)

type recorder struct{ calls []string }

func (r *recorder) note(call string) { r.calls = slices.Compact(append(r.calls, call)) }
func (*recorder) deaf(bool) bool     { return false }
func (r *recorder) stop()            { r.note("stop") }

func (r *recorder) announce(phones map[netip.Addr][]netip.Addr) {
	r.note(fmt.Sprint("announce:", len(phones)))
}

func (r *recorder) prioritise(priority int) error {
	r.note(fmt.Sprint(priority))
	return nil
}

func TestKeepalivedFollowsTheDaemonAndOutlivesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		one, two := []api.SharedAddress{{Link: "one"}}, []api.SharedAddress{{Link: "two"}}
		phones := map[netip.Addr][]netip.Addr{{}: {{}}}
		// With nil the daemon hangs.
		answers := []*api.Failover{nil, {Addresses: one}, nil, {Addresses: one, Priority: 200, Fallback: 10, Announce: true, Phones: phones}, nil, {}, {Addresses: two}}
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
		if got := fmt.Sprint(r.calls); got != "[one 0 200 announce:1 10 stop two]" || !errors.Is(err, broken) {
			t.Errorf("after %v: %s, and %v", time.Since(began), got, err)
		}
	})
}
