//go:build !js

package store

import (
	"errors"
	"os"
	"syscall"

	"qmesh/internal/base/errno"
)

// A worn card turns read-only, or fails each write. What it holds is then the state from before that moment,
// and the device may have barred keys since. So a database that is found on such a disk opens as a Copy.

// Worn reports whether a write failed in a way that making room cannot mend.
func Worn(err error) bool { return errno.Is(err, syscall.EROFS, syscall.EIO) }

// A diskFile is a file that may have been opened on a read-only disk. Each write then tries to open it for writing.
type diskFile struct {
	// opened holds the lock, and is read from. writable is the same, or nil until the disk allows it.
	opened, writable *os.File
}

func (f *diskFile) regain() error {
	if f.writable != nil {
		return nil
	}
	writable, err := os.OpenFile(f.opened.Name(), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	was, wasErr := f.opened.Stat()
	is, isErr := writable.Stat()
	if err = errors.Join(wasErr, isErr); err == nil && !os.SameFile(was, is) {
		err = ErrRewound
	}
	if err != nil {
		return errors.Join(err, writable.Close())
	}
	f.writable = writable
	return nil
}

func (f *diskFile) WriteAt(data []byte, at int64) (int, error) {
	if err := f.regain(); err != nil {
		return 0, err
	}
	return f.writable.WriteAt(data, at)
}

func (f *diskFile) Truncate(size int64) error {
	if err := f.regain(); err != nil {
		return err
	}
	return f.writable.Truncate(size)
}

func (f *diskFile) Sync() error {
	if err := f.regain(); err != nil {
		return err
	}
	return syncData(f.writable)
}

func (f *diskFile) DropCache() { dropCache(f.opened) }

func (f *diskFile) Close() (err error) {
	if f.writable != nil && f.writable != f.opened {
		err = f.writable.Close()
	}
	unlock(f.opened)
	return errors.Join(err, f.opened.Close())
}
