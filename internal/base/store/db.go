//go:build !js

package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"qmesh/internal/base/errno"
	"qmesh/internal/base/wire"
)

var (
	// ErrBusy means that another process has the database open.
	ErrBusy = errors.New("in use by another process")
	// ErrRewound means that an older copy of the database has been written over the open one.
	ErrRewound = errors.New("a backup was written over the database")
)

const (
	// retryPause separates attempts to write to a disk that refused, as a full one does.
	retryPause = 500 * time.Millisecond
	// lockPause separates attempts to lock the file.
	lockPause = 50 * time.Millisecond
)

// A DB is a Reader on disk. Nothing waits for a sync, so a
// slow or full disk never holds up a removal.
type DB struct {
	dir     string
	name    string
	file    diskFile
	journal journal
	synced  func(seq uint64, err error)
	wake    chan struct{}
	stop    chan struct{}
	done    chan error

	// These belong to the goroutine that commits. Tests replace the first.
	writeFile func(string, []byte, fs.FileMode) error
	fresh     nextStamp
	renamable string // the stamp that this process last committed, if renaming leaves it its identity

	worn  bool // the disk took no write when the file was opened
	blank bool

	restamp, disown, outrun atomic.Bool
	damage, held            atomic.Pointer[error]
	unread                  atomic.Pointer[readError] // the last read that failed, until it works
	attempt                 attempt
	committed               atomic.Int64 // the highest turn that the file has held

	mu               sync.Mutex
	syncing, pending Batch // not durable yet, older and newer
	seq              uint64
}

// Open opens or creates a database, waiting up to patience for another process
// to close it. After each attempt to sync it calls synced, from its own
// goroutine: with nil, every batch up to seq is durable; with an error, it tries again.
func Open(name string, patience time.Duration, synced func(seq uint64, err error)) (*DB, error) {
	db := &DB{dir: filepath.Dir(name), name: name, synced: synced, writeFile: os.WriteFile, wake: make(chan struct{}, 1), stop: make(chan struct{}), done: make(chan error, 1)}
	err := db.openFile()
	if err == nil {
		if err = db.load(patience); err != nil {
			_ = db.file.Close() // nothing was written
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	go db.run()
	return db, nil
}

// openFile settles for reading if the disk is read-only.
func (db *DB) openFile() error {
	_, err := os.Stat(db.name)
	if errors.Is(err, fs.ErrNotExist) {
		err = create(db.name)
	}
	if err != nil {
		return err
	}
	f, err := db.openNewest(db.name, os.O_RDWR, 0)
	switch db.file = (diskFile{f, f}); {
	case heldByAnother(err):
		return ErrBusy
	case errno.Is(err, syscall.EROFS):
		db.file.opened, err = os.Open(db.name)
	}
	return err
}

func (db *DB) load(patience time.Duration) error {
	f, j := db.file.opened, &db.journal
	if err := awaitLock(f, patience); err != nil {
		return err
	}
	info, err := f.Stat()
	if err != nil {
		return err
	}
	*j = journal{reader: f, file: &db.file, size: info.Size(), allowance: leastAppended, newSalt: rand.Int64}
	if err := j.load(); errno.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %w", wire.ErrDamaged, err)
	} else if err != nil {
		return err
	}
	db.blank = j.bolt == 0 && j.header.End == firstFrame
	// A disk that refuses must not stop removals, so the first commit tries again, and reports it.
	db.worn = Worn(j.resolve())
	turn, err := storedTurn(f)
	db.committed.Store(turn)
	return err
}

// Blank reports whether nothing had ever been committed to the file when it was opened.
func (db *DB) Blank() bool { return db.blank }

// Rewound reports whether the file has gone back past a commit that this process has read or made, or holds one that it has not.
func (db *DB) Rewound() bool {
	committed := db.committed.Load() // first, since a commit may be under way
	turn, err := storedTurn(db.file.opened)
	return err == nil && (turn < committed || turn > max(committed, db.journal.attempted.Load()))
}

// spoil notes damage that shows while the database is open. No commit follows,
// since the file will not open again, so it would save nothing. After a failed read, that holds until the read works.
func (db *DB) spoil(err error) error {
	if failed, ok := errors.AsType[*readError](err); ok {
		db.unread.Store(failed)
		db.Sync()
	}
	if isDamage(err) && db.damage.CompareAndSwap(nil, new(err)) {
		db.Sync() // which reports it
	}
	return err
}

// Readable repeats the last read that failed, if any.
func (db *DB) Readable() error {
	failed := db.unread.Load()
	if failed == nil {
		return nil
	}
	if _, err := failed.read(db.journal.reader); errors.Is(err, ErrUnreadable) { // a snapshot may have put other bytes there
		return err
	}
	db.unread.CompareAndSwap(failed, nil)
	return nil
}

// Hold makes commits fail with a cause, until it is called with nil.
func (db *DB) Hold(cause error) {
	if cause == nil {
		db.held.Store(nil)
	} else {
		db.held.Store(&cause)
	}
	db.Sync()
}

// Held reports whether a Hold is in force.
func (db *DB) Held() bool { return db.held.Load() != nil }

// Write queues a batch for the next Sync. Each seq is at least the one before. The caller must not use the batch afterwards.
func (db *DB) Write(b Batch, seq uint64) {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.pending.Absorb(b)
	db.seq = seq
}

// Keep writes a batch that belongs to no sequence of Write's, and starts to make it durable.
func (db *DB) Keep(b Batch) {
	db.mu.Lock()
	db.pending.Merge(b)
	db.mu.Unlock()
	db.Sync()
}

// Sync starts to make the queued batches durable, and returns at once.
func (db *DB) Sync() {
	select {
	case db.wake <- struct{}{}:
	default:
	}
}

func (db *DB) run() {
	var retry <-chan time.Time
	for wake := db.wake; ; {
		select {
		case <-db.stop:
			db.done <- errors.Join(db.lastCommit(), db.file.Close())
			return
		case <-wake:
		case <-retry:
		}
		seq, err := db.commit()
		if wake, retry = db.wake, nil; err != nil {
			wake, retry = nil, time.After(retryPause)
		}
		db.synced(seq, err)
	}
}

// commit makes everything queued durable.
func (db *DB) commit() (uint64, error) {
	db.attempt.begin(0)
	defer db.attempt.end()
	disown, outrun := db.disown.Swap(false), db.outrun.Swap(false)
	overdue := db.newStamp()
	db.mu.Lock()
	db.syncing.Absorb(db.pending)
	db.pending = nil
	batch, seq := db.syncing, db.seq
	db.mu.Unlock()
	db.attempt.begin(db.journal.bytesFor(batch))
	if err := db.save(batch); err != nil {
		if disown {
			db.removeStamps()
		} else if outrun {
			db.setStampsAside()
		}
		return seq, err
	}
	db.mu.Lock()
	db.syncing = nil
	db.mu.Unlock()
	if db.dropOldStamps(); overdue && len(batch) > 0 {
		db.removeStamps() // they would vouch for the state before this one
		db.Sync()
	}
	return seq, nil
}

func (db *DB) save(batch Batch) error {
	if obstacle := cmp.Or(db.damage.Load(), db.held.Load()); obstacle != nil {
		return *obstacle
	}
	if err := db.Readable(); err != nil {
		return err
	}
	if len(batch) == 0 {
		return nil
	}
	if err := db.current(); err != nil {
		return err
	}
	if err := db.journal.save(batch); err != nil {
		return db.spoil(err)
	}
	db.committed.Store(db.journal.header.Turn)
	return nil
}

// current comes before each write.
func (db *DB) current() error {
	if db.Rewound() {
		return ErrRewound
	}
	return nil
}

func (db *DB) lastCommit() error {
	_, err := db.commit()
	if db.file.writable == nil { // whoever needed a write has been told, and reading has worked
		return nil
	}
	return err
}

// Close syncs what is queued, and reports whether that worked.
func (db *DB) Close() error {
	close(db.stop)
	return db.attempt.await(db.done)
}
