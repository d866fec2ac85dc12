package overlay

import (
	"cmp"
	"slices"
	"testing"
	"time"
)

// Each case is a connected device that waits longer than the Promise. docs/design/links.md says what it would cost to be in time.
// The test passes for as long as they are late, so that whoever mends one takes it out of the known issues.
func TestKnownIssueOneDevicesWayToOneHubIsFoundLate(t *testing.T) {
	for name, c := range map[string]struct {
		hubs, sites, devices int
		// hubCutOff has the hub's site cut off, and not the device's. Two more hubs are then dead.
		hubCutOff, onlyTCP bool
	}{
		"by TCP alone from a large site": {hubs: 14, sites: 1, devices: 70, onlyTCP: true},
		"from too many pairs":            {hubs: 30, sites: 1, devices: 70},
		"to one of several silent hubs":  {hubs: 14, sites: 1, devices: 70, hubCutOff: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := settled(t, c.hubs, append(slices.Repeat([]int{1}, c.hubs), slices.Repeat([]int{c.devices}, c.sites)...)...)
			laptop, cut, late := w.plain(c.hubs), c.hubs, w.plain(c.hubs)
			hub := w.sites[0][0]
			if c.hubCutOff {
				cut, late = 0, hub
				w.sites[2][0].off, w.sites[3][0].off = true, true
			}
			// The way opens just after the laptop has tried it by UDP, which is the worst moment.
			tried, opened, triedAt := false, false, time.Duration(0)
			w.drops = func(from, to *device, s Send) bool {
				if from == laptop && to == hub {
					again := tried && w.Now() > triedAt+time.Second // and not the same look's turn by TCP
					opened = opened || again && (s.Way == Wide || !c.onlyTCP)
					tried, triedAt = true, cmp.Or(triedAt, w.Now())
				}
				through := opened && (from == laptop && to == hub || from == hub && to == laptop)
				return (from.site == cut) != (to.site == cut) && !through
			}
			order := w.sites[1][0].sign()
			for !tried {
				w.pass(time.Second)
			}
			if w.pass(Promise); late.v.IsBarred(order) {
				t.Error("the order came in time")
			}
		})
	}
}

// The server would answer anyone, but advertises no address and has no tunnel in use. Only one laptop can reach it.
func TestKnownIssueNobodyLooksForACutOffDeviceThatIsNoHub(t *testing.T) {
	t.Parallel()
	w := settled(t, 4, 1, 1, 1, 1, 5, 1)
	laptop, server := w.plain(4), w.sites[5][0]
	w.drops = func(from, to *device, _ Send) bool {
		return from == server && to != laptop || to == server && from != laptop
	}
	order := w.sites[0][0].sign()
	if w.pass(2 * Promise); server.v.IsBarred(order) {
		t.Fatal("the order came")
	}
	laptop.keepTunnels(server)
	w.wantBarred(order, 5*time.Second)
}
