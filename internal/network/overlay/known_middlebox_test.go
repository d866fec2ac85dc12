package overlay

import (
	"slices"
	"testing"
)

// This is expected to fail: it passes while the bug shows. The borders take the middlebox for a stalled hub, so nobody knocks.
func TestKnownIssueASilentMiddleboxHidesOneLaptopsWayByTCP(t *testing.T) {
	for name, middlebox := range map[string]bool{"with one": true, "with none": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const hubs = 14
			w := settled(t, hubs, append(slices.Repeat([]int{1}, hubs), 70)...)
			laptop, hub := w.plain(hubs), w.sites[0][0]
			w.drops = func(from, to *device, s Send) bool {
				if (from.site == hubs) == (to.site == hubs) || from == hub && to == laptop {
					return false
				}
				if from == laptop && to == hub {
					return s.Way < Wide
				}
				if middlebox && from.site == hubs && s.Way >= Wide {
					from.Accepted(w.Now(), to.key, true)
				}
				return true
			}
			order := w.sites[1][0].sign()
			if w.pass(4 * Promise); laptop.v.IsBarred(order) == middlebox {
				t.Errorf("the order came: %t", middlebox)
			}
		})
	}
}
