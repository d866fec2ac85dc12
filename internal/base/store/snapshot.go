//go:build !js

package store

import (
	"math"
	"os"
	"runtime"

	"go.etcd.io/bbolt"
)

// bbolt begins and ends no read while it writes a meta page, so a disk that hangs
// there would stop whoever reads, and with them a removal. Reads therefore share one
// transaction for as long as a commit lasts. It lacks only the batch in that commit.

// mapShare is how many times its own size a database needs of its map.
const mapShare = 8

// mapBytes is the address space that a file is given, which costs no memory: room to grow by 2 GiB
// in one run, since bbolt cannot enlarge the map during a read. Windows would make the file that long.
func mapBytes(name string) int64 {
	if runtime.GOOS == "windows" {
		return 0
	}
	room := int64(2 << 30)
	if info, err := os.Stat(name); err == nil {
		room += info.Size()
	}
	return min(mapShare*room, math.MaxInt/8)
}

// fitsMap reports whether a commit is sure to fit the map, even if it copies every page and fills each by half.
func (db *DB) fitsMap(size int64, batch Batch) bool {
	return mapShare*(size+batch.bytes()) < db.mapped
}

// bytes is the room that a batch's records take.
func (b Batch) bytes() (size int64) {
	const header = 32 // of a record in its page, and its checksum
	for key, value := range b {
		size += int64(len(key) + len(value) + header)
	}
	return size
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
