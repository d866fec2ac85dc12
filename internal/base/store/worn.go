//go:build !js

package store

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// A worn card turns read-only, or fails each write. What it holds is then the state from before that moment,
// and the device may have barred keys since. So a database that is found on such a disk opens as a Copy.

// Worn reports whether a write failed in a way that making room cannot mend.
func Worn(err error) bool { return errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EIO) }

// openFile settles for reading if the disk is read-only. bbolt still locks such a file against other processes.
func (db *DB) openFile(name string, flag int, mode fs.FileMode) (*os.File, error) {
	f, err := db.openNewest(name, flag&^os.O_CREATE, mode)
	if errors.Is(err, syscall.EROFS) {
		f, err = os.Open(name)
		db.readOnly = f
	}
	db.file = f
	return f, err
}

// regainWriting comes before each write. It fails for as long as the disk is read-only.
func (db *DB) regainWriting() (err error) {
	if db.readOnly == nil {
		return nil
	}
	if db.lock, err = reopenForWriting(db.readOnly); err == nil {
		db.readOnly = nil
	}
	return err
}

func (db *DB) closeFile() error {
	err := db.bolt.Close()
	if db.lock != nil {
		err = errors.Join(err, db.lock.Close())
	}
	return err
}
