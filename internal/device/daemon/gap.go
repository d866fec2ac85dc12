package daemon

import (
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/replica"
)

// Entries can be replayed only forwards. So a voucher that cannot fill a gap in its history keeps a checkpoint from after the gap, the base.
// baseFloorKey holds the first position that was held after the gap at that time.
const baseKey, baseFloorKey = "history/base", "history/floor"

// gapPatience is how long a voucher gives the others to fill a gap.
const gapPatience = time.Minute

func (d *Daemon) watchForAGap() {
	ticker := time.NewTicker(gapPatience)
	defer ticker.Stop()
	for floor := uint64(0); ; {
		select {
		case <-d.done:
			return
		case <-ticker.C:
		}
		if v := d.View(); v.IsVoucher(v.Self) {
			floor = d.keepBase(floor)
		}
	}
}

// keepBase stores a base if the gap is where it was at the last call, and returns where it is.
func (d *Daemon) keepBase(earlier uint64) (floor uint64) {
	stored, _ := d.db.Get(baseFloorKey) // one that cannot be read is made again
	based, _ := wire.Decode[uint64](stored)
	var base chain.Bundle
	d.step(func(r *replica.Replica, _ clock.Time) {
		if floor = r.Ledger().Floor(); floor == earlier && floor > based {
			base = chain.Bundle{Checkpoint: r.Ledger().Export(false).Checkpoint}
		}
	})
	if base.Checkpoint != nil {
		d.db.Keep(store.Batch{baseKey: base.Encode(), baseFloorKey: wire.Encode(floor)})
	} else if floor == 0 && stored != nil {
		d.db.Keep(store.Batch{baseKey: nil, baseFloorKey: nil})
	}
	return floor
}

// resumed reads the entries from the base on, beside the replica.
func (d *Daemon) resumed() ([]byte, error) {
	stored, _ := d.db.Get(baseKey) // one that cannot be read is as good as none
	base, err := chain.DecodeBundle(stored)
	if err != nil || base.Checkpoint == nil || base.Checkpoint.Head == nil {
		return nil, fmt.Errorf("%w: this device has kept no checkpoint from after the gap", replica.ErrPartial)
	}
	b, archive, err := d.headAndArchive()
	if err != nil {
		return nil, err
	}
	head := b.Checkpoint.Head.Entry.Header.Position
	b.Past = slices.DeleteFunc(slices.Collect(recordsFrom(archive, base.Checkpoint.Head.Entry.Header.Position)),
		func(r chain.Record) bool { return r.Entry.Header.Position >= head })
	return wire.Encode([2][]byte{stored, b.Encode()}), archive.Err()
}
