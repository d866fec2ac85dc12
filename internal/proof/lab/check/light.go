package check

import (
	"time"
)

// light returns the least one-way delay from origin to each site that the uplinks and NATs allow. Two sites
// that both let nothing in meet at the nearest one that does. Jitter, queues and loss count for nothing.
func (w *world) light(origin *device) map[string]time.Duration {
	nearest := time.Duration(-1)
	for _, d := range w.devices {
		if d.Open && (nearest < 0 || d.Delay < nearest) {
			nearest = d.Delay
		}
	}
	light := map[string]time.Duration{}
	for _, d := range w.own {
		switch direct := origin.Delay + d.Delay; {
		case d.Site == origin.Site:
		case d.Open || origin.Open || nearest < 0:
			light[d.Site] = direct
		default:
			light[d.Site] = direct + 2*nearest
		}
	}
	return light
}
