package overlay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
)

// Two of the three borders have a liar for their only hub. Each liar names the cut-off hub just often enough not to be contradicted, and never together with the other.
func TestLyingHubsCannotHideAHubByNamingItNowAndThen(t *testing.T) {
	for _, period := range []time.Duration{10 * time.Second, 15 * time.Second, 23 * time.Second, 27 * time.Second, 40 * time.Second} {
		t.Run(fmt.Sprint(period), func(t *testing.T) {
			w := coOp(t)
			phases := map[*device]time.Duration{}
			for _, d := range w.sites[20][1:] {
				if d.place.Border && d.place.Rank > 0 {
					phases[linksOffSite(d)[0]] = time.Duration(d.place.Rank) * period / 2
				}
			}
			others := linksOffSite(w.sites[20]...)
			hub := w.sites[slices.IndexFunc(w.sites, func(s []*device) bool { return !slices.Contains(others, s[0]) })][0]
			w.forge = func(from *device, m *Message) {
				if phase, lies := phases[from]; lies && (w.Now()+phase)%period >= 2*time.Second {
					m.Silent = nil
				}
			}
			var announce func()
			announce = func() {
				for _, site := range w.sites {
					if d := site[0]; phases[d] > 0 {
						d.judge.Announce()
						d.do(d.Tick)
					}
				}
				w.After(time.Second, announce)
			}
			announce()
			w.drops = func(from, to *device, _ Send) bool { return (from.site == hub.site) != (to.site == hub.site) }
			w.pass(time.Minute)
			for range 4 {
				tried := map[*device]bool{}
				w.count(Promise-time.Second, func(from, to *device, _ Send) bool {
					tried[from] = tried[from] || to == hub
					return false
				})
				if idle := lists.Filter(w.sites[20], func(d *device) bool { return !tried[d] }); len(idle) > 0 {
					t.Fatalf("%d devices of the site did not try the hub in time", len(idle))
				}
			}
		})
	}
}
