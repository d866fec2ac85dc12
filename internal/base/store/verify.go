//go:build !js

package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"go.etcd.io/bbolt"

	"qmesh/internal/base/wire"
)

// A record's checksum cannot show that the record has vanished, as it does when a page's
// count is spoiled. So each commit also keeps the sum of all the checksums, in the bucket's
// sequence number, which earlier releases leave alone. Beside the sum is the transaction
// that wrote it, since it means nothing once such a release has written another.
type tally uint32

func tallyOf(stored []byte) tally {
	if len(stored) < crc32.Size {
		return 0
	}
	return tally(binary.BigEndian.Uint32(stored[len(stored)-crc32.Size:]))
}

// readTally returns the sum as of a transaction, if that one kept it.
func readTally(b *bbolt.Bucket, id int) (sum tally, kept bool) {
	return tally(b.Sequence()), uint32(b.Sequence()>>32) == uint32(id)
}

func (sum tally) write(b *bbolt.Bucket) error {
	return b.SetSequence(uint64(b.Tx().ID())<<32 | uint64(sum))
}

// verify reads every record and every page, so that damage stops the start and is never taken for absence.
func (db *DB) verify(tx *bbolt.Tx) error {
	b := tx.Bucket(bucket)
	if err := db.verifyPages(tx); err != nil { // first, since a cursor would follow a loop for ever
		return err
	}
	var last []byte
	walk := b.Cursor()
	for key, stored := walk.First(); key != nil; key, stored = walk.Next() {
		if _, err := unpack(key, stored); err != nil {
			return err
		}
		if b.Get(key) == nil || bytes.Compare(last, key) >= 0 {
			return fmt.Errorf("%w: record %.80q is out of place", wire.ErrDamaged, key)
		}
		last, db.opened = key, db.opened+tallyOf(stored)
	}
	if sum, kept := readTally(b, tx.ID()); kept && sum != db.opened {
		return fmt.Errorf("%w: records are missing", wire.ErrDamaged)
	}
	return nil
}

// spoil notes damage that shows while the database is open. No commit follows: it might
// give the damage a good checksum, and the file will not open again, so it saves nothing.
func (db *DB) spoil(err error) error {
	if errors.Is(err, wire.ErrDamaged) && db.damage.CompareAndSwap(nil, &err) {
		db.Sync() // which reports it
	}
	return err
}
