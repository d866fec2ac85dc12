package shaper

import (
	"testing"
	"time"
)

func TestBusyTunnelsShareOneBudgetOfProbes(t *testing.T) {
	const settles, lasts = 2 * time.Second, 4 * time.Second
	var crowd Crowd
	now := time.Hour
	for _, c := range []struct{ tunnels, least, most int }{{1, 50, 50}, {200, 400, 600}, {8, 400, 400}, {1000, 1900, 2100}} {
		meters, probes := make([]Meter, c.tunnels), make([]int, c.tunnels)
		for began := now; now < began+settles+lasts; {
			for i := range meters {
				if now += probeGap / time.Duration(c.tunnels); crowd.Admits(now, &meters[i]) && now > began+settles {
					probes[i]++
				}
			}
		}
		for _, sent := range probes {
			if all := sent * c.tunnels / int(lasts/time.Second); all < c.least || all > c.most {
				t.Fatalf("one of %d tunnels sent %d probes in %v", c.tunnels, sent, lasts)
			}
		}
	}
}
