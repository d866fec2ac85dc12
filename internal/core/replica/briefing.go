package replica

import (
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
)

// A lease shows that its holder has heard of every removal, but a grant names no suspension. So under quarantine,
// a device that starts or wakes also keeps its tunnels shut until it holds all that its sources do.

// longestBriefing is as long as the device waits for its lease.
const longestBriefing = 5 * time.Second

type briefing struct {
	since time.Duration
	over  bool
}

// stepBriefing returns when it should next be called. renewing says that the lease still keeps the tunnels shut.
func (r *Replica) stepBriefing(renewing bool) time.Duration {
	b, end := &r.briefing, r.briefing.since+longestBriefing
	switch {
	case b.over:
	case !r.awaitsBriefing():
		b.over = !renewing // the renewal may bring the entry that starts a quarantine
	case r.now.Boot >= end || r.levelWithSources() && !renewing:
		b.over = true
	default:
		return min(end, r.now.Boot+turn/2)
	}
	return Never
}

func (r *Replica) awaitsBriefing() bool {
	return !r.briefing.over && r.ledger.Roster().Quarantine().On()
}

// levelWithSources asks the sources, and reports whether enough of them hold nothing more. Of M, one is honest.
func (r *Replica) levelWithSources() bool {
	a, sources := r.ledger.Roster().Authority(), r.v.surroundings().Sources
	if len(sources) == 0 {
		return len(a.Vouchers) == 1 && a.IsVoucher(r.self)
	}
	level := r.level(sources, r.briefing.since)
	enough := func(of []wire.Key) bool { return len(lists.Among(of, level)) >= min(len(of), a.M()) }
	return enough(sources) && enough(lists.Filter(sources, a.IsVoucher))
}

// mayBrief is false while this device could only pass its own ignorance on, as when a whole site starts at once.
// Vouchers are each other's sources, so they do not wait for each other.
func (r *Replica) mayBrief(peer wire.Key) bool {
	return !r.awaitsBriefing() || r.ledger.Roster().Authority().IsVoucher(peer) || slices.Contains(r.v.surroundings().Sources, peer)
}

// unbriefedItem is named by such a device in its direct answers. Nobody holds it, so nobody is level with that device.
var unbriefedItem = itemOf('u', wire.Hash{}, wire.Hash{})

func (r *Replica) fillBriefing(v *view.View) {
	if r.awaitsBriefing() {
		v.Syncing, v.LeaseEnd = true, 0
	}
}
