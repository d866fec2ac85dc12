//go:build !js

package store

import (
	"math"
	"runtime"

	"go.etcd.io/bbolt"
)

// bbolt begins and ends no read while it writes a meta page, so a disk that hangs
// there would stop whoever reads, and with them a removal. Reads therefore share one
// transaction for as long as a commit lasts. It lacks only the batch in that commit.

// mapBytes is the address space that the file is given, which costs no memory. bbolt
// cannot enlarge the map during a read. Windows would make the file that long.
func mapBytes() int {
	if runtime.GOOS == "windows" {
		return 0
	}
	return min(16<<30, math.MaxInt/8)
}

// fitsMap reports whether a commit is sure to fit the map, even if it copies every page and fills each by half.
func fitsMap(tx *bbolt.Tx, batch Batch) bool {
	const header = 32 // of a record in its page, and its checksum
	size := tx.Size()
	for key, value := range batch {
		size += int64(len(key) + len(value) + header)
	}
	return 8*size < int64(mapBytes())
}

// holdSnapshot begins the shared transaction, once the reads under way have ended.
func (db *DB) holdSnapshot() (err error) {
	db.readers.Lock()
	defer db.readers.Unlock()
	db.snapshot, err = db.bolt.Begin(false)
	return err
}

func (db *DB) dropSnapshot() {
	db.readers.Lock()
	defer db.readers.Unlock()
	if db.snapshot != nil {
		_ = db.snapshot.Rollback() // it fails only if it is closed already
		db.snapshot = nil
	}
}

func (db *DB) view(f func(*bbolt.Bucket) error) error {
	db.readers.RLock()
	defer db.readers.RUnlock()
	return db.spoil(guard(func() error {
		if db.snapshot != nil {
			return f(db.snapshot.Bucket(bucket))
		}
		return db.bolt.View(func(tx *bbolt.Tx) error { return f(tx.Bucket(bucket)) })
	}))
}
