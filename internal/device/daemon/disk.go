package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/store"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
)

// diskState is how far the database has got with the replica's writes.
type diskState struct {
	written, synced uint64
	syncAt          time.Duration // when to start the next sync
	err             error         // of the last attempt
	changed         chan struct{} // closed and replaced after each attempt
	lost            bool          // the database was missing at the start
	origin          store.Origin  // at the start
	copied          bool          // it was a copy at the start, and no lease has come since
	stamped         *view.View    // the replica's, as of the last Restamp
}

func (d *Daemon) openDisk(patience time.Duration) (err error) {
	name := filepath.Join(d.cfg.Dir, store.DatabaseFile)
	if _, err := os.Stat(name); errors.Is(err, fs.ErrNotExist) {
		d.disk.lost = true
	}
	d.disk.syncAt = replica.Never
	if d.db, err = store.Open(name, patience, d.synced); err != nil {
		return err
	}
	d.closers = append(d.closers, d.db)
	if d.disk.origin, err = d.db.Origin(); err != nil {
		return errors.Join(fmt.Errorf("%s: %w", name, err), d.Close())
	}
	d.disk.copied = d.disk.origin == store.Copy && !d.disk.lost
	if d.disk.copied { // it may have forgotten removals since its lease was granted
		d.db.Write(store.Batch{replica.LeaseKey: nil}, 0)
	}
	return nil
}

const copiedWarning = "the state directory was copied or restored, so this device has no lease until it renews; with no uplink, carry 'qmesh export' out and back"

// restamp outdates every copy of the database from before a change in who belongs. It needs mu.
func (d *Daemon) restamp(v *view.View) {
	if was := d.disk.stamped; was != nil && (was.Position != v.Position || len(was.Barred) != len(v.Barred)) {
		d.db.Restamp()
	}
	d.disk.stamped, d.disk.copied = v, d.disk.copied && v.LeaseEnd == 0
}

// startSync needs mu.
func (d *Daemon) startSync() {
	d.disk.syncAt = replica.Never
	d.db.Sync()
}

func (d *Daemon) synced(seq uint64, err error) {
	d.step(func(r *replica.Replica, now clock.Time) {
		if err == nil {
			d.disk.synced = seq
			r.Synced(now, seq)
		} else if d.disk.err == nil {
			d.report(view.Event{Time: now.Wall, Kind: view.Problem, Detail: diskWarning(err)})
		}
		d.disk.err = err
		close(d.disk.changed)
		d.disk.changed = make(chan struct{})
	})
}

func diskWarning(err error) string {
	return fmt.Sprintf("nothing can be saved (%v); removals still take effect; free some space or replace the disk", err)
}

// flush waits until everything that the replica has written so far is durable.
func (d *Daemon) flush(ctx context.Context) error {
	d.mu.Lock()
	want, disk := d.disk.written, d.disk
	if disk.syncAt != replica.Never {
		d.startSync()
	}
	d.mu.Unlock()
	for disk.synced < want {
		select {
		case <-disk.changed:
		case <-ctx.Done():
			return ctx.Err()
		case <-d.done:
			return api.ErrNotRunning
		}
		d.mu.Lock()
		disk = d.disk
		d.mu.Unlock()
		if disk.err != nil {
			return errors.New(diskWarning(disk.err))
		}
	}
	return nil
}
