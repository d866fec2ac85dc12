//go:build !js

package store

import (
	"encoding/binary"
	"errors"
	"io"
)

// bbolt commits transaction N by writing page N%2 and syncing it. If that sync fails,
// the page cache holds N while the disk may hold N-1, and Linux does not write the
// page again by itself. bbolt goes by the cache, so its next transaction reuses pages
// that N-1 needs, and a power cut then destroys what was saved. So after a failure,
// nothing else is written until that page has been written again and synced.

// file is the database's, as bbolt opened it.
type file interface {
	io.ReaderAt
	io.WriterAt
	Sync() error
}

// A metaPage is what bbolt takes one of those two pages to hold.
type metaPage struct {
	index int
	data  []byte // nil if it could not be read
}

// doubt notes that transaction id may or may not be on the disk. It copies the
// page at once, since the cache may drop it.
func (db *DB) doubt(id int) error {
	db.doubted = &metaPage{index: id % 2}
	data := make([]byte, db.pageSize)
	_, err := db.file.ReadAt(data, int64(db.doubted.index*db.pageSize))
	if err == nil {
		db.doubted.data = data
	}
	return err
}

// resolve makes the disk agree with bbolt, if that is in doubt.
func (db *DB) resolve() error {
	if db.doubted == nil {
		return nil
	}
	if err := db.regainWriting(); err != nil {
		return err
	}
	if db.doubted.data == nil {
		if err := db.doubt(db.doubted.index); err != nil {
			return err
		}
	}
	// bbolt has also forgotten which pages a read that began before the failure needs.
	db.readers.Lock()
	db.readers.Unlock() //nolint:staticcheck // it only waits for them
	_, err := db.file.WriteAt(db.doubted.data, int64(db.doubted.index*db.pageSize))
	if err == nil {
		err = db.file.Sync()
	}
	if err == nil {
		db.doubted = nil
	}
	return err
}

// mirror copies the meta page of a transaction that is durable over the other. If the newer of the
// two is spoiled, bbolt takes the older in silence, as after a torn write. So both must hold what is saved.
func (db *DB) mirror(id int) error {
	if err := db.doubt(id); err != nil {
		return err
	}
	page := db.doubted
	page.index = 1 - page.index
	binary.NativeEndian.PutUint64(page.data, uint64(page.index)) // its number, which no checksum covers
	return db.resolve()
}

// ErrRewound means that an older copy of the database has been written over the open one.
var ErrRewound = errors.New("a backup was written over the database")

// txidOffset is where a meta page holds its transaction's number.
const txidOffset = 64

// Rewound reports whether the file has gone back past a transaction that this process has read or committed.
func (db *DB) Rewound() bool {
	committed := db.committed.Load() // first, since a commit may be under way
	for index := range 2 {
		var id [8]byte
		if _, err := db.file.ReadAt(id[:], int64(index*db.pageSize+txidOffset)); err != nil || int64(binary.NativeEndian.Uint64(id[:])) >= committed {
			return false
		}
	}
	return true
}
