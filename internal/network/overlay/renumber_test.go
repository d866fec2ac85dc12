package overlay

import (
	"testing"
	"time"

	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/timing"
)

// renumber gives every site but the hubs' a new address. A hub reaches a device there only once that has sent it something.
func (w *world) renumber(hubs int) {
	opened := map[[2]*device]bool{}
	w.drops = func(from, to *device, s Send) bool {
		if s.Message.Kind != 0 {
			opened[[2]*device{from, to}] = true
		}
		return from.site != to.site && to.site >= hubs && !opened[[2]*device{to, from}]
	}
}

func TestAnIdleDeviceWithANewAddressIsSoonReached(t *testing.T) {
	const hubs = 8
	sites := func(t *testing.T) *world { return settled(t, hubs, 1, 1, 1, 1, 1, 1, 1, 1, 6, 6, 6) }
	for name, c := range map[string]struct {
		world func(*testing.T) *world
		// sources is how many hubs it or its site has.
		sources time.Duration
	}{
		"alone":  {func(t *testing.T) *world { return roaming(t, hubs, 20, 0, func(*device, *Surroundings) {}) }, datagram.Turns},
		"a site": {sites, siteLinks},
		"no gateway": {func(t *testing.T) *world {
			w := sites(t)
			w.sites[hubs][0].off = true
			w.pass(settling)
			return w
		}, borders + 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := c.world(t)
			for after := time.Second; after < 2*timing.IdleCheck; after += 3 * time.Second {
				w.drops = nil
				w.devices[0].sign()
				w.pass(after)
				w.renumber(hubs)
				w.wantBarred(w.devices[0].sign(), timing.IdleCheck/c.sources+2*rtt)
				w.pass(timing.Idle)
			}
		})
	}
}

func TestAnIdleDeviceChecksEachHubOnceInARound(t *testing.T) {
	w, all := roamers(t, 8, 1)
	const rounds = 30
	asks := w.count(rounds*timing.IdleCheck, func(from, _ *device, s Send) bool { return from == all[0] && s.Message.Kind == Ask })
	if asks > rounds*datagram.Turns+1 {
		t.Errorf("%d checks in %d rounds", asks, rounds)
	}
}
