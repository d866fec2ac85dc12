package teardown

import (
	"maps"
	"net/netip"
	"sort"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/core/policy"
)

// evict ends the connections of each device that is removed, suspended or expired. The gate has stopped
// their packets already, but they would hold a service's slots, and feed it what they had buffered.
func (r *Reaper) evict() {
	last := r.cfg.View()
	ends, passed := last.Roster.Expiries(), 0
	// The kernel's connections outlive a daemon, which may start with a removal that none has acted on.
	unswept := r.cfg.Kernel != nil
	var heirs <-chan time.Time
	for {
		var due <-chan time.Time
		if date, known := last.Date(r.cfg.Clock.Now()); known && passed < len(ends) {
			due = time.After(ends[passed].Time().Sub(date))
		}
		select {
		case <-r.ctx.Done():
			return
		case <-r.changed:
		case <-due:
		case <-heirs:
			r.abortRemoved()
			r.ResetEnded()
			continue
		}
		v, before := r.cfg.View(), passed
		if v.Roster != last.Roster {
			ends = v.Roster.Expiries()
		}
		date, _ := v.Date(r.cfg.Clock.Now())
		passed = sort.Search(len(ends), func(i int) bool { return date.Before(ends[i].Time()) })
		same := v.Roster == last.Roster && maps.Equal(v.Barred, last.Barred) && maps.Equal(v.Suspended, last.Suspended)
		now := r.cfg.Clock.Now()
		// Phones could not be told during a lapse, and nobody while the log might be behind.
		renewed := v.Leased(now) && !last.Leased(now) || v.Settled(now) && !last.Settled(now)
		if unswept && v.Settled(now) {
			unswept, renewed = false, true
			r.abortRemoved()
		}
		if last = v; same && passed <= before {
			if renewed {
				r.ResetEnded()
				heirs = r.afterHeirs(heirs)
			}
			continue
		}
		if r.cfg.Userspace != nil {
			r.abortRemoved()
		}
		// A packet that passed the gate just before it closed may complete one more connection.
		if wait.For(r.ctx, settleFor) == nil {
			r.abortRemoved()
			r.ResetEnded()
			heirs = r.afterHeirs(heirs)
		}
	}
}

// afterHeirs returns when to end the connections that wait for a pair's heirs, or with no such pair what it was given.
func (r *Reaper) afterHeirs(earlier <-chan time.Time) <-chan time.Time {
	if pass := r.cfg.Pass(); pass.LosesAPair() {
		return time.After(policy.HeirsWithin)
	}
	return earlier
}

func (r *Reaper) abortRemoved() {
	pass := r.cfg.Pass()
	if r.cfg.Userspace != nil {
		r.cfg.Userspace.Evict(func(remote netip.Addr) bool { return pass.Gone(remote) != "" })
	} else if r.cfg.Kernel != nil {
		// Programs outside the mesh, such as containers, may use this device's address too.
		err := r.cfg.Kernel.Abort(func(_, remote netip.AddrPort) bool {
			refusal := pass.Gone(remote.Addr())
			return refusal != "" && refusal != policy.ErrNotMember
		})
		if err != nil {
			r.cfg.Logger.Warn("a removed device's connections carry nothing, but stay open until they time out", "cause", err)
		}
		if err := r.cfg.Kernel.Translated(r.cfg.Gate.Lent); err != nil {
			r.cfg.Logger.Debug("a removed device's connections to containers stay open until they time out", "cause", err)
		}
	}
}
