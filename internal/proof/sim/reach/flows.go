package reach

import (
	"slices"
	"time"
)

// flowLimit is how long a tunnel may be silent before it counts as late. That is a figure, and fails no seed.
const flowLimit = 20 * time.Second

// A flow is a seat's exchange of tunnel packets with its peer, since the last change.
type flow struct {
	// possible is true if the network joins the two ends.
	possible bool
	// answered is when a packet was last answered, or the network changed. longest is the longest silence since the change.
	answered, longest time.Duration
}

// Answered says that one of the device's own tunnel packets has been answered.
func (s *Seat) Answered() {
	s.flow.longest, s.flow.answered = max(s.flow.longest, s.Net.Now()-s.flow.answered), s.Net.Now()
}

// reckonFlows counts each flow's longest silence since the last change, and starts afresh.
func (w *world) reckonFlows() {
	for _, s := range w.seats {
		if s.peer == nil || s.peer == s {
			continue
		}
		// A short silence that has not ended says nothing.
		longest, lasting := s.flow.longest, w.net.Now()-s.flow.answered
		if s.flow.possible && (longest > 0 || lasting > flowLimit) {
			longest = max(longest, lasting)
			flows, target := &w.Flows, 2*time.Second
			if s.bySatellite() || s.peer.bySatellite() {
				flows, target = &w.SatelliteFlows, 3*time.Second
			}
			flows.add(longest, longest <= flowLimit)
			if longest > target+carryEvery {
				w.trace("the flow from %s to %s was silent for %v", s, s.peer, longest.Round(ms))
			}
		}
		s.flow = flow{possible: w.joins(s, s.peer), answered: w.net.Now()}
	}
}

// joins reports whether two devices run, and share a LAN or can both reach one advertised voucher.
func (w *world) joins(a, b *Seat) bool {
	relays := func(hub *Seat) bool {
		reaches := func(s *Seat) bool { return s == hub || s.Host.Ways(hub.Host).Any() }
		return hub.honest() && reaches(a) && reaches(b)
	}
	return a.honest() && b.honest() && (a.Host.Ways(b.Host).LAN || !a.outside && !b.outside && slices.ContainsFunc(w.hubs, relays))
}
