package overlay

import (
	"slices"
	"testing"
	"time"
)

// A middlebox takes a site's dials and stays silent, as a stalled hub would. That leaves the site one laptop's way to one hub, by TCP.
func TestASiteSeesThroughAMiddleboxThatStaysSilent(t *testing.T) {
	for _, after := range []time.Duration{0, 20 * time.Second, 3 * time.Minute} {
		t.Run(after.String(), func(t *testing.T) {
			t.Parallel()
			const hubs = 14
			w := settled(t, hubs, append(slices.Repeat([]int{1}, hubs), 70)...)
			laptop, hub, opens := w.plain(hubs), w.sites[0][0], w.Now()+after
			w.drops = func(from, to *device, s Send) bool {
				through := from == hub && to == laptop || from == laptop && to == hub && s.Way >= Wide
				return crossing(hubs)(from, to, s) && (w.Now() < opens || !through)
			}
			w.pass(after)
			w.wantBarred(w.sites[1][0].sign(), Promise, laptop)
		})
	}
}
