package store

import (
	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"
)

// Release unmaps the pages that earlier reads touched. They stay in the kernel's
// cache, and are the first to go when memory is short.
func (db *DB) Release() error {
	return db.view(func(b *bbolt.Bucket) error { // a transaction holds the map in place
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, db.bolt.Info().Data, uintptr(b.Tx().Size()), unix.MADV_DONTNEED); errno != 0 {
			return errno
		}
		return nil
	})
}
