package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/lease"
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
	lost            bool          // the database was missing or blank at the start
	file            fs.FileInfo   // the one that was opened
	origin          store.Origin  // at the start
	// misread is set while the replica has missed a read, and forfeit once a vital write has been dropped for that.
	misread, forfeit bool
	stamped          *view.View // the replica's, as of the last Restamp
}

func (d *Daemon) openDisk(patience time.Duration) (err error) {
	name := filepath.Join(d.cfg.Dir, store.DatabaseFile)
	d.disk.syncAt = replica.Never
	if d.db, err = store.Open(name, patience, d.synced); err != nil {
		return err
	}
	d.closers = append(d.closers, d.db)
	d.disk.lost = d.db.Blank() && !d.cfg.fresh                     // the mark is in the first commit, so no crash leaves a file with neither
	store.RemoveLeftovers(filepath.Join(d.cfg.Dir, addressesFile)) // only the holder of the database writes it
	if d.disk.file, err = os.Stat(name); err == nil {
		err = d.checkOrigin(name)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("%s: %w", name, err), d.Close())
	}
	return nil
}

const watchDiskEvery = time.Second

// watchDisk stops a daemon whose database has been deleted, replaced or written over, as by a restore.
// Commands would open the new one, and a removal that was signed there would never reach this gate.
func (d *Daemon) watchDisk() {
	name := filepath.Join(d.cfg.Dir, store.DatabaseFile)
	for {
		select {
		case <-d.done:
			return
		case <-time.After(wait.Coalesced(watchDiskEvery)):
		}
		d.reloadIfMisread()
		now, err := os.Stat(name)
		gone := errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) // as in a new directory of root's
		if gone || d.db.Rewound() || err == nil && !os.SameFile(now, d.disk.file) {
			_ = d.stop(fmt.Errorf("%s was deleted or replaced while the daemon ran; start it again", name)) // Err reports it
		}
	}
}

// checkOrigin takes the lease from a database that is a copy, once, whether a daemon or a command opens it.
func (d *Daemon) checkOrigin(name string) error {
	origin, err := d.db.Origin()
	record, recordErr := d.db.Get(replica.LeaseKey)
	if err := errors.Join(err, recordErr); err != nil {
		return err
	}
	if origin == store.Unstamped && madeSince(record, store.Born(name), d.started.Wall) {
		origin = store.Copy
	}
	if d.disk.origin = origin; origin == store.Copy || d.disk.lost {
		d.db.Write(replica.MarkRestored(), 0)
		d.db.Restamp()
	} else if origin == store.Outrun {
		d.db.Write(replica.MarkOutrun(d.db), 0)
		d.db.Restamp()
	}
	return nil
}

// madeSince reports whether a file was made after the lease in it was written. That tells the copies
// of an earlier release, which made no stamp. A birth after now shows only that the date has fallen back.
func madeSince(record []byte, born, now time.Time) bool {
	const slack = 2 * time.Second // a hardware clock is read in whole seconds
	held, ok := lease.HeldAt(record)
	return ok && born.After(held.Add(slack)) && !born.After(now)
}

const copiedWarning = "the state directory was copied or restored, or its disk has lost writes, as a read-only card or an overlay in memory does, so this device has no lease and no tunnels until it renews; " +
	"if the site has no uplink, follow 'A week without uplink' in the runbooks"

// restamp outdates every copy of the database from before a change in who belongs. It needs mu.
func (d *Daemon) restamp(v *view.View) {
	switch was := d.disk.stamped; {
	case was == nil:
	case was.Position != v.Position || len(was.Barred) != len(v.Barred) || len(was.Suspended) != len(v.Suspended):
		d.db.Restamp()
	case was.Frozen != v.Frozen || d.replica.Saving():
		d.db.Restamp()
	}
	d.disk.stamped = v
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

const damageAdvice = "move that file aside and run 'qmesh up' to fetch the log again"

func diskWarning(err error) string {
	if errors.Is(err, store.ErrUnreadable) {
		return fmt.Sprintf("nothing can be saved until %s can be read again (%v); removals still take effect; check the disk, and if this lasts, replace it", store.DatabaseFile, err)
	}
	if errors.Is(err, wire.ErrDamaged) {
		return fmt.Sprintf("nothing can be saved in %s (%v); removals still take effect; stop the daemon, %s", store.DatabaseFile, err, damageAdvice)
	}
	if store.Worn(err) {
		return fmt.Sprintf("nothing can be saved, because the disk is read-only or failing (%v); removals still take effect, but this device votes on nothing, "+
			"and after each restart it has no tunnels until it has caught up; replace the disk", err)
	}
	if errors.Is(err, store.ErrHung) {
		return fmt.Sprintf("nothing can be saved (%v); removals still take effect; check the disk", err)
	}
	return fmt.Sprintf("nothing can be saved (%v); removals still take effect; free some space or replace the disk", err)
}

// flush waits until everything that the replica has written so far is durable, or the disk fails or hangs.
func (d *Daemon) flush(ctx context.Context) error {
	d.mu.Lock()
	want, disk := d.disk.written, d.disk
	if disk.syncAt != replica.Never || d.cfg.command {
		d.startSync()
	}
	d.mu.Unlock()
	for disk.synced < want {
		select {
		case <-disk.changed:
		case <-time.After(savingPatience):
			if err := d.db.Hung(); err != nil {
				return errors.New(diskWarning(err))
			}
			continue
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

// savingPatience bounds how long a hung disk holds up an admin's tool.
const savingPatience = 2 * time.Second

// finishSaving waits for the entries that have their quorum to reach the disk, unless that is failing.
func (d *Daemon) finishSaving(ctx context.Context) {
	var saving bool
	d.step(func(r *replica.Replica, _ clock.Time) { saving = r.Saving() && d.disk.err == nil })
	if saving {
		ctx, cancel := context.WithTimeout(ctx, savingPatience)
		defer cancel()
		_ = d.flush(ctx) // the replica shows as waiting whatever is still not saved
	}
}

// keepSaving has a saver work until the device stops. What it has not saved by then is logged, and fails no stop.
func (d *Daemon) keepSaving(s *store.Saver, loss string) {
	d.closers = append(d.closers, sideFile{s, d.cfg.Logger, loss})
}

type sideFile struct {
	saver  *store.Saver
	logger *slog.Logger
	loss   string
}

func (f sideFile) Close() error {
	if err := f.saver.Close(); err != nil {
		f.logger.Warn(f.loss, "cause", err)
	}
	return nil
}
