package tunnel

import (
	"maps"
	"net/netip"
	"slices"
	"sort"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/tunnel/osnet"
)

// evict ends the connections of each device that is removed, suspended or expired. The gate has stopped
// their packets already, but they would hold a service's slots, and feed it what they had buffered.
func (t *Tunnel) evict() {
	last := t.cfg.View()
	ends, passed := expiries(last.Roster), 0
	// The kernel's connections outlive a daemon, which may start with a removal that none has acted on.
	unswept := t.host != nil
	for {
		var due <-chan time.Time
		if date, known := last.Date(t.cfg.Clock.Now()); known && passed < len(ends) {
			due = time.After(ends[passed].Time().Sub(date))
		}
		select {
		case <-t.ctx.Done():
			return
		case <-t.shrunk:
		case <-due:
		}
		v, before := t.cfg.View(), passed
		if v.Roster != last.Roster {
			ends = expiries(v.Roster)
		}
		date, _ := v.Date(t.cfg.Clock.Now())
		passed = sort.Search(len(ends), func(i int) bool { return date.Before(ends[i].Time()) })
		same := v.Roster == last.Roster && maps.Equal(v.Barred, last.Barred) && maps.Equal(v.Suspended, last.Suspended)
		now := t.cfg.Clock.Now()
		// Phones could not be told during a lapse, and nobody while the log might be behind.
		renewed := v.Leased(now) && !last.Leased(now) || v.Settled(now) && !last.Settled(now)
		if unswept && v.Settled(now) {
			unswept, renewed = false, true
			t.endRemoved()
		}
		if last = v; same && passed <= before {
			if renewed {
				t.endConnections()
			}
			continue
		}
		if t.user != nil {
			t.endRemoved()
		}
		// A packet that passed the gate just before it closed may complete one more connection.
		if wait.For(t.ctx, tidyAfter) == nil {
			t.endRemoved()
			t.endConnections()
		}
	}
}

// expiries lists, in order, when members' access ends.
func expiries(r *roster.Roster) (ends []roster.Expiry) {
	for m := range r.Members() {
		if m.Expires != 0 {
			ends = append(ends, m.Expires)
		}
	}
	slices.Sort(ends)
	return ends
}

func (t *Tunnel) endRemoved() {
	pass := t.pass()
	if t.user != nil {
		t.user.Evict(func(remote netip.Addr) bool { return pass.Gone(remote) != "" })
	} else if !t.cfg.Userspace {
		// Programs outside the mesh, such as containers, may use this device's address too.
		err := osnet.Evict(t.self(), func(_, remote netip.AddrPort) bool {
			refusal := pass.Gone(remote.Addr())
			return refusal != "" && refusal != policy.ErrNotMember
		})
		if err != nil {
			t.cfg.Logger.Warn("a removed device's connections carry nothing, but stay open until they time out", "cause", err)
		}
		if err := osnet.Guests(t.self(), t.policy.Lent); err != nil {
			t.cfg.Logger.Debug("a removed device's connections to containers stay open until they time out", "cause", err)
		}
	}
}
