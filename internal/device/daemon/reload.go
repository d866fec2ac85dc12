package daemon

import (
	"errors"
	"maps"
	"slices"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/store"
	"qmesh/internal/core/replica"
)

// A replica that has missed a read may have taken a record for absent, so nothing that it writes afterwards is kept.
// It goes on obeying removals, and once the disk answers again, a new one is loaded in its place.

// write hands the database a replica's writes. It needs mu.
func (d *Daemon) write(effects *replica.Effects) {
	if err := d.replica.Ledger().Err(); !d.disk.misread && errors.Is(err, store.ErrUnreadable) {
		d.disk.misread = true
		d.db.Hold(err)
	}
	if len(effects.Writes) == 0 {
		return
	}
	d.disk.written, d.owed.survey = effects.Seq, true
	if d.disk.misread {
		d.disk.forfeit = d.disk.forfeit || effects.Vital
	} else {
		d.db.Write(effects.Writes, effects.Seq)
	}
	if effects.Vital {
		d.db.Outrun()
	}
}

func (d *Daemon) reloadIfMisread() {
	if !d.db.Held() || d.db.Readable() != nil {
		return
	}
	d.step(func(_ *replica.Replica, now clock.Time) {
		if d.disk.forfeit {
			d.db.Keep(replica.MarkRestored())
		}
		cfg := d.replicaConfig
		cfg.Barred, cfg.Seq = slices.Collect(maps.Keys(d.View().Barred)), d.disk.written
		r, err := replica.Open(cfg, now)
		if err != nil { // the disk's warning stands, and the next look tries again
			return
		}
		waiting := d.replica.Ledger().Pending()
		d.replica, d.disk.misread, d.disk.forfeit = r, false, false
		d.db.Write(nil, cfg.Seq)
		d.db.Hold(nil)
		r.Inherit(now, waiting)
		if around := d.around.Load(); around != nil {
			r.Survey(now, *around)
		}
		for _, peer := range d.mesh.Peers() {
			r.LinkUp(now, peer)
		}
	})
}
