package replica

import (
	"time"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/lease"
)

// restoreLasts is how long before a start a restore can still be dated by its files.
// Older ones may have been copied to a spare machine while the original ran on.
const restoreLasts = time.Minute

// restoredAt returns when the run that this one has forgotten was over, on the boot clock.
func (v *vouching) restoredAt() time.Duration {
	if age := v.r.cfg.Untouched; 0 < age && age <= restoreLasts {
		return v.endorsement.started - age
	}
	return v.endorsement.started
}

// signedSince returns the entries that would endorse the log if the restore had ended at some time.
func (v *vouching) signedSince(since time.Duration) []*chain.Node {
	return v.endorsing(func(vote chain.Vote) bool { return v.castHere(vote) || v.castSince(vote, since) })
}

// mustered is endorsed, for the proofs that need the devices' word too.
// One device is never enough, since it may be the stolen one.
func (v *vouching) mustered() (witnesses int, ok bool) {
	e, set, heard := &v.endorsement, v.r.ledger.Head().Vouchers(), len(v.witnesses())
	unwitnessed := heard == 0 && len(set.Keys)-len(v.keeper.Recovering(v.r.now.Boot)) < set.Q
	signedElsewhere := unwitnessed && len(v.signedSince(v.restoredAt())) > 0
	partnered := len(set.Keys) == 2 && heard > 0
	m := v.keeper.Muster(signedElsewhere || partnered)
	if m.Ahead {
		return 1, e.given
	}
	if entries := v.datedBy(m); len(entries) > 0 {
		e.given, e.alone, e.parent = true, true, entries[0].Header.Position-1
		return 0, true
	}
	return 1, e.given || partnered && m.Kept > 1
}

// datedBy returns the entries that endorse the log by the devices' clocks.
// Votes from before the start count only if every device has answered, and most have kept their disks.
func (v *vouching) datedBy(m lease.Muster) []*chain.Node {
	switch {
	case m.Clocks < 2:
		return nil
	case m.Whole && m.Kept > max(m.Restored, 1):
		return v.signedSince(v.restoredAt() + m.Lag)
	}
	return v.signedSince(v.endorsement.started + m.Lag)
}
