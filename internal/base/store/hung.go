//go:build !js

package store

import (
	"errors"
	"sync/atomic"
	"time"
)

// ErrHung means that a write has taken far longer than any working disk needs. It may yet end.
var ErrHung = errors.New("the disk does not answer")

// HungAfter is how long a small write may take. A large one has a second more for each MiB.
const HungAfter = 15 * time.Second

// An attempt times the write that is under way, for other goroutines to see.
type attempt struct{ overdue atomic.Pointer[time.Time] }

func (a *attempt) begin(bytes int64) {
	a.overdue.Store(new(time.Now().Add(HungAfter + time.Duration(bytes>>20)*time.Second)))
}

func (a *attempt) end() { a.overdue.Store(nil) }

func (a *attempt) hung() error {
	if overdue := a.overdue.Load(); overdue != nil && time.Now().After(*overdue) {
		return ErrHung
	}
	return nil
}

// await returns the writer's last word, unless it hangs first.
func (a *attempt) await(done <-chan error) error {
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(time.Second):
			if err := a.hung(); err != nil {
				return err
			}
		}
	}
}

// Hung returns ErrHung while a commit is overdue.
func (db *DB) Hung() error { return db.attempt.hung() }

// Patiently runs a small write, and returns ErrHung if that takes too long. The write then goes on by itself.
func Patiently(write func() error) error {
	var a attempt
	a.begin(0)
	done := make(chan error, 1)
	go func() { done <- write() }()
	return a.await(done)
}
