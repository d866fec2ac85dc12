package adminkey

import (
	"errors"
	"fmt"
	"time"

	"github.com/rogpeppe/go-internal/lockedfile"

	"qmesh/internal/base/store"
)

// lockPatience allows for another command that waits for a token to be touched.
var readPatience, lockPatience = store.HungAfter, 30 * time.Second

// ErrLocked means that the record's lock was not to be had in time.
var ErrLocked = errors.New("another command with this key holds its lock, or the disk does not answer")

// within gives up on a call that takes too long, with the error late. Discard gets what the call returns after that.
func within[T any](patience time.Duration, late error, call func() (T, error), discard func(T)) (T, error) {
	var value T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-time.After(patience):
		go func() {
			if <-done == nil {
				discard(value)
			}
		}()
		return *new(T), late
	}
}

// readInTime is for a read from a disk or a share that may hang.
func readInTime[T any](what string, read func() (T, error)) (T, error) {
	return within(readPatience, fmt.Errorf("reading %s: %w", what, store.ErrHung), read, func(T) {})
}

// lock keeps other processes from a key's record.
func lock(keyFile string) (unlock func(), err error) {
	name := RecordPath(keyFile) + ".lock"
	made := func() (none struct{}, _ error) {
		file, err := store.OpenLock(name, keyFile)
		if err != nil {
			return none, err
		}
		return none, file.Close()
	}
	if _, err := within(readPatience, fmt.Errorf("opening %s: %w", name, store.ErrHung), made, func(struct{}) {}); err != nil {
		return nil, err
	}
	return within(lockPatience, ErrLocked, lockedfile.MutexAt(name).Lock, func(unlock func()) { unlock() })
}
