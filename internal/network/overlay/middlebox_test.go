package overlay

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/network/timing"
)

// inTimeBehindAMiddlebox has one take a site's dials and stay silent, which leaves the site one laptop's way to one hub, by TCP.
// It reports whether an order crosses that way within the Promise, if the way opens and the order is signed some time into the fault.
func inTimeBehindAMiddlebox(t *testing.T, after time.Duration) bool {
	const hubs = 14
	w := settled(t, hubs, append(slices.Repeat([]int{1}, hubs), 70)...)
	laptop, hub, opens := w.plain(hubs), w.sites[0][0], w.Now()+after
	w.drops = func(from, to *device, s Send) bool {
		if (from.site == hubs) == (to.site == hubs) {
			return false
		}
		if w.Now() >= opens && (from == hub && to == laptop || from == laptop && to == hub && s.Way >= Wide) {
			return false
		}
		if from.site == hubs && s.Way >= Wide {
			from.Accepted(w.Now(), to.key, true)
		}
		return true
	}
	w.pass(after)
	order := w.sites[1][0].sign()
	w.pass(Promise)
	return laptop.v.IsBarred(order)
}

func TestASiteSeesThroughAMiddleboxThatStaysSilent(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{timing.Mute + time.Minute, 2 * timing.Mute} {
		if !inTimeBehindAMiddlebox(t, after) {
			t.Errorf("an order came late, %v into the fault", after)
		}
	}
}

// This is expected to fail: it passes while the bug shows. At first the borders take the middlebox for a stalled hub, so nobody knocks.
func TestKnownIssueASilentMiddleboxAtFirstHidesOneLaptopsWayByTCP(t *testing.T) {
	t.Parallel()
	if inTimeBehindAMiddlebox(t, 0) {
		t.Error("the order came in time")
	}
}
