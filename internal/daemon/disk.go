package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"qmesh/internal/api"
	"qmesh/internal/clock"
	"qmesh/internal/replica"
	"qmesh/internal/store"
	"qmesh/internal/view"
)

// diskState is how far the database has got with the replica's writes.
type diskState struct {
	written, synced uint64
	syncAt          time.Duration // when to start the next sync
	err             error         // of the last attempt
	changed         chan struct{} // closed and replaced after each attempt
	lost            bool          // the database was missing at the start
}

func (d *Daemon) openDisk(patience time.Duration) (err error) {
	name := filepath.Join(d.cfg.Dir, store.DatabaseFile)
	if _, err := os.Stat(name); errors.Is(err, fs.ErrNotExist) {
		d.disk.lost = true
	}
	d.disk.syncAt = replica.Never
	if d.db, err = store.Open(name, patience, d.synced); err == nil {
		d.closers = append(d.closers, d.db)
	}
	return err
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
