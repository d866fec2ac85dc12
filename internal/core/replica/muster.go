package replica

import (
	"time"

	"qmesh/internal/core/chain"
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
// One device that has kept its disk is never enough, since it may be the stolen one.
func (v *vouching) mustered() (witnesses int, ok bool) {
	e, sealers := &v.endorsement, len(v.r.ledger.Head().Vouchers().Keys)
	signedElsewhere := sealers == 1 && len(v.signedSince(v.restoredAt())) > 0
	partnered := sealers == 2 && len(v.witnesses()) > 0
	m := v.keeper.Muster(signedElsewhere || partnered)
	if signedElsewhere && m.Whole && m.Dated && m.Kept > max(m.Restored, 1) {
		if entries := v.signedSince(v.restoredAt() + m.Lag); len(entries) > 0 {
			e.given, e.alone, e.parent = true, true, entries[0].Header.Position-1
			return 0, true
		}
	}
	return 1, e.given || partnered && m.Kept > 1 && !m.Ahead
}
