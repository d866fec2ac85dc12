//go:build !js

package store

import (
	"errors"
	"os"
	"time"
)

// Exclusively runs f while it holds the lock on an empty file, which it makes if need be. It waits for another holder.
func Exclusively(name string, patience time.Duration, f func() error) error {
	lock, err := os.OpenFile(name, os.O_RDONLY|os.O_CREATE, 0o644) // root may make it, and a service then open it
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
