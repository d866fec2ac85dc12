package overlay

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/network/timing"
)

// inTimeBehindAMiddlebox has one take a site's dials and stay silent, which leaves the site one laptop's way to one hub, by TCP.
// It reports whether an order crosses that way within the Promise, if the way opens and the order is signed some time into the fault.
func inTimeBehindAMiddlebox(t *testing.T, after time.Duration, lateErrors bool) bool {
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
			if lateErrors { // the last dial ended in an error page, after it was judged
				from.Accepted(w.Now(), to.key, false)
			}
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
	for after, lateErrors := range map[time.Duration]bool{timing.Mute + time.Minute: false, 2 * timing.Mute: true} {
		if !inTimeBehindAMiddlebox(t, after, lateErrors) {
			t.Errorf("an order came late, %v into the fault", after)
		}
	}
}

// This is expected to fail: it passes while the bug shows. At first the borders take the middlebox for a stalled hub, so nobody knocks.
func TestKnownIssueASilentMiddleboxAtFirstHidesOneLaptopsWayByTCP(t *testing.T) {
	t.Parallel()
	if inTimeBehindAMiddlebox(t, 0, false) {
		t.Error("the order came in time")
	}
}
