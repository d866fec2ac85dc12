//go:build !js

package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"qmesh/internal/base/wire"
)

// ErrBusy means that another process has the database open.
var ErrBusy = errors.New("in use by another process")

// bucket names the one bbolt bucket, and so the version of the file's layout.
var bucket = []byte("qmesh/1")

// retryPause separates attempts to write to a disk that refused, as a full one does.
const retryPause = 500 * time.Millisecond

// The file doubles when it is full, by up to maxGrowth at a time.
const maxGrowth = 1 << 20

// A DB is a Reader on disk. Nothing waits for a sync, so a
// slow or full disk never holds up a removal.
type DB struct {
	dir    string
	name   string
	bolt   *bbolt.DB
	synced func(seq uint64, err error)
	wake   chan struct{}
	stop   chan struct{}
	done   chan error

	// These belong to the goroutine that commits. Tests replace the first three.
	writeFile func(string, []byte, fs.FileMode) error
	file      file
	update    func(func(*bbolt.Tx) error) error
	doubted   *metaPage
	pageSize  int
	mapped    int64
	fresh     nextStamp
	opened    tally    // of the records that Open found
	readOnly  *os.File // the file, until it can be opened for writing
	lock      *os.File // what holds the lock after that

	worn bool // the disk took no write when the file was opened

	restamp, disown atomic.Bool
	damage          atomic.Pointer[error]
	attempt         attempt
	committed       atomic.Int64 // the newest transaction

	// readers is held shared during each read of bolt, and guards snapshot.
	readers  sync.RWMutex
	snapshot *bbolt.Tx

	mu               sync.Mutex
	syncing, pending Batch // not durable yet, older and newer
	seq              uint64
}

// Open opens or creates a database, waiting up to patience for another process
// to close it. After each attempt to sync it calls synced, from its own
// goroutine: with nil, every batch up to seq is durable; with an error, it tries again.
func Open(name string, patience time.Duration, synced func(seq uint64, err error)) (*DB, error) {
	info, err := os.Stat(name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = create(name)
	case err == nil && info.Size() == 0: // bbolt would take it for a new database
		err = fmt.Errorf("%w: the file is empty", wire.ErrDamaged)
	}
	db := &DB{dir: filepath.Dir(name), name: name, synced: synced, writeFile: os.WriteFile, wake: make(chan struct{}, 1), stop: make(chan struct{}), done: make(chan error, 1)}
	if err == nil {
		db.mapped = mapBytes(name)
		err = guard(func() error { return db.open(name, patience) })
	}
	if err != nil {
		if db.bolt != nil {
			_ = db.bolt.Close() // nothing was written
		}
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	go db.run()
	return db, nil
}

// create gives the file its name only once it is whole. A command and a daemon
// may both find it missing, and the later must not replace what the earlier has open.
func create(name string) error {
	err := publish(name, bytes.NewReader(nil), func(temp, name string) error {
		bolt, err := bbolt.Open(temp, 0o600, nil)
		if err != nil {
			return err
		}
		makeBucket := func(tx *bbolt.Tx) error {
			_, err := tx.CreateBucketIfNotExists(bucket)
			return err
		}
		// Once for each meta page.
		if err = errors.Join(bolt.Update(makeBucket), bolt.Update(makeBucket), bolt.Close()); err != nil {
			return err
		}
		return claim(temp, name)
	})
	if errors.Is(err, fs.ErrExist) {
		return SyncDir(filepath.Dir(name))
	}
	return err
}

func (db *DB) open(name string, patience time.Duration) (err error) {
	db.bolt, err = bbolt.Open(name, 0o600, &bbolt.Options{Timeout: max(patience, 1), InitialMmapSize: int(db.mapped), OpenFile: db.openFile})
	if heldByAnother(err) {
		return ErrBusy
	} else if _, system := errors.AsType[*fs.PathError](err); system {
		return err
	} else if _, system := errors.AsType[syscall.Errno](err); system {
		return fmt.Errorf("the system would not lock it, or map %d GiB of address space for it (see `ulimit -v`): %w", db.mapped>>30, err)
	} else if errors.Is(err, bolterrors.ErrTimeout) {
		return ErrBusy
	} else if err != nil {
		return fmt.Errorf("%w: %w", wire.ErrDamaged, err)
	}
	db.update, db.pageSize = db.bolt.Update, db.bolt.Info().PageSize
	err = db.bolt.View(func(tx *bbolt.Tx) error {
		if info, err := os.Stat(name); err != nil || info.Size() < tx.Size() {
			return errors.Join(err, fmt.Errorf("%w: the file is cut short", wire.ErrDamaged))
		}
		if tx.Bucket(bucket) != nil {
			db.committed.Store(int64(tx.ID()))
			return errors.Join(db.verify(tx), db.doubt(tx.ID()))
		}
		if other, _ := tx.Cursor().First(); laterLayout(tx, other) {
			return fmt.Errorf("%w: it has layout %q", wire.ErrNeedsUpgrade, other)
		}
		return fmt.Errorf("%w: it holds no qmesh data", wire.ErrDamaged)
	})
	if err == nil {
		// What is read here counts as saved, yet the last process may have left it in
		// the page cache only. A disk that refuses must not stop removals, so the
		// first commit tries again, and reports it.
		db.worn = Worn(db.resolve())
		_ = db.Release() // it only spares memory
	}
	return err
}

// laterLayout tells a later release's bucket from this one's with a spoiled name, which still has its tally.
func laterLayout(tx *bbolt.Tx, name []byte) bool {
	b := tx.Bucket(name)
	if _, err := strconv.Atoi(strings.TrimPrefix(string(name), "qmesh/")); b == nil || err != nil {
		return false
	}
	_, ours := readTally(b, tx.ID())
	return !ours
}

// guard names the damage on which bbolt panics or touches an unmapped page.
func guard(f func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("%w: %v", wire.ErrDamaged, p)
		}
	}()
	return f()
}

// checksum covers a record, since bbolt checks only its meta pages.
func checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, value)
}

// unpack returns a value where it lies in the memory map.
func unpack(key, stored []byte) ([]byte, error) {
	n := len(stored) - crc32.Size
	if n < 0 || binary.BigEndian.Uint32(stored[n:]) != checksum(key, stored[:n]) {
		return nil, fmt.Errorf("%w: record %q fails its checksum", wire.ErrDamaged, key[:min(len(key), 80)])
	}
	return stored[:n:n], nil
}

// queued finds a key among the writes that are not durable yet.
func (db *DB) queued(key string) (value []byte, ok bool) {
	db.mu.Lock()
	defer db.mu.Unlock()
	if value, ok = db.pending[key]; !ok {
		value, ok = db.syncing[key]
	}
	return value, ok
}

// Get implements Reader.
func (db *DB) Get(key string) (value []byte, err error) {
	if value, ok := db.queued(key); ok {
		return value, nil
	}
	err = db.view(func(b *bbolt.Bucket) (err error) {
		if stored := b.Get([]byte(key)); stored != nil {
			stored, err = unpack([]byte(key), stored)
			value = bytes.Clone(stored)
		}
		return err
	})
	return value, err
}

// Scan implements Reader. It reads every match into memory first.
func (db *DB) Scan(prefix string) iter.Seq2[Pair, error] {
	found, unsynced := Batch{}, Batch{}
	db.mu.Lock()
	db.syncing.within(prefix, unsynced)
	db.pending.within(prefix, unsynced)
	db.mu.Unlock()
	err := db.view(func(b *bbolt.Bucket) (err error) {
		c := b.Cursor()
		for key, stored := c.Seek([]byte(prefix)); err == nil && key != nil && bytes.HasPrefix(key, []byte(prefix)); key, stored = c.Next() {
			stored, err = unpack(key, stored)
			found[string(key)] = bytes.Clone(stored)
		}
		return err
	})
	if err != nil {
		return func(yield func(Pair, error) bool) { yield(Pair{}, err) }
	}
	found.Merge(unsynced)
	return found.pairs
}

// Write queues a batch for the next Sync. Each seq is at least the one before.
func (db *DB) Write(b Batch, seq uint64) {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.pending.Merge(b)
	db.seq = seq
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
			_, err := db.commit()
			if db.readOnly != nil { // whoever needed a write has been told, and reading has worked
				err = nil
			}
			db.done <- errors.Join(err, db.closeFile())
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
	disown := db.disown.Swap(false)
	overdue := db.newStamp()
	db.mu.Lock()
	db.syncing.Merge(db.pending)
	db.pending = nil
	batch, seq := db.syncing, db.seq
	db.mu.Unlock()
	db.attempt.begin(batch.bytes())
	if err := db.save(batch); err != nil {
		if disown {
			db.removeStamps()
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

// save writes a batch as one transaction.
func (db *DB) save(batch Batch) error {
	if damage := db.damage.Load(); damage != nil {
		return *damage
	}
	if len(batch) == 0 {
		return nil
	}
	if db.Rewound() {
		return ErrRewound
	}
	if err := db.resolve(); err != nil {
		return err
	}
	var id int
	err := guard(func() error {
		return db.update(func(tx *bbolt.Tx) error {
			id = tx.ID()
			db.bolt.AllocSize = int(min(tx.Size(), maxGrowth))
			if db.fitsMap(tx.Size(), batch) {
				if err := db.holdSnapshot(); err != nil {
					return err
				}
			}
			return db.put(tx.Bucket(bucket), batch)
		})
	})
	if db.dropSnapshot(); err != nil {
		return errors.Join(db.spoil(err), db.doubt(id))
	}
	db.committed.Store(int64(id))
	return db.mirror(id)
}

// put goes in key order, because bbolt inserts into a sorted slice until it commits.
func (db *DB) put(b *bbolt.Bucket, batch Batch) (err error) {
	sum, kept := readTally(b, b.Tx().ID()-1)
	if !kept {
		sum = db.opened
	}
	for _, name := range slices.Sorted(maps.Keys(batch)) {
		key, value := []byte(name), batch[name]
		if sum -= tallyOf(b.Get(key)); value == nil {
			err = b.Delete(key)
		} else {
			stored := binary.BigEndian.AppendUint32(slices.Clip(value), checksum(key, value))
			sum, err = sum+tallyOf(stored), b.Put(key, stored)
		}
		if err != nil {
			return fmt.Errorf("record %q: %w", name, err)
		}
	}
	return sum.write(b)
}

// Close syncs what is queued, and reports whether that worked.
func (db *DB) Close() error {
	close(db.stop)
	return db.attempt.await(db.done)
}
