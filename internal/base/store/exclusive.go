//go:build !js

package store

import (
	"errors"
	"os"
	"time"
)

// OpenLock opens an empty file to lock, which it makes if need be. Whoever can read such a file can hold its lock
// for ever, so it is left private to the owner of another file, even if it was not.
func OpenLock(name, like string) (*os.File, error) {
	lock, err := os.OpenFile(name, os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	opened, _ := lock.Stat()
	if named, err := os.Lstat(name); err == nil && os.SameFile(named, opened) { // root must not follow another user's link
		ShareOwner(like, name)
		_ = lock.Chmod(0o600) // FAT has no modes
	}
	return lock, nil
}

// Exclusively runs f while it holds the lock on a file from OpenLock. It waits for another holder.
func Exclusively(name, like string, patience time.Duration, f func() error) error {
	lock, err := OpenLock(name, like)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := awaitLock(lock, patience); err != nil {
		return err
	}
	defer unlock(lock)
	return f()
}

func awaitLock(f *os.File, patience time.Duration) error {
	err := tryLock(f)
	for ; errors.Is(err, ErrBusy) && patience > 0; patience -= lockPause {
		time.Sleep(lockPause)
		err = tryLock(f)
	}
	return err
}
