package overlay

import (
	"testing"
	"time"
)

func TestTunnelsCarryLinksOnlyWhileTheHubsAreGone(t *testing.T) {
	w := settled(t, 3, 1, 1, 1, 8, 8, 8)
	laptop, servers := w.plain(3), []*device{w.plain(4), w.plain(5)}
	laptop.keepTunnels(servers...)
	for _, server := range servers {
		server.keepTunnels(laptop)
	}
	for _, c := range []struct {
		gone  bool
		after time.Duration
	}{{false, time.Minute}, {true, Promise}, {true, 5 * time.Minute}, {false, 2 * time.Minute}} {
		for _, site := range w.sites[:3] {
			site[0].off = c.gone
			site[0].do(site[0].Tick)
		}
		w.pass(c.after)
		for _, server := range servers {
			if laptop.links[server.key] != c.gone {
				t.Fatalf("%+v: the link to %s is up: %t", c, server.name, !c.gone)
			}
		}
	}
}
