package enrol

import (
	"errors"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
)

// A hub's box has a file of its own, so that no removal's write waits behind a roll-out's.
const shelfFile, recordPrefix = "enrolments", "qmesh-enrolment1"

// A shelf keeps a box in a file. Each record is appended as a line with a checksum, so damage costs only the lines that it touches.
type shelf struct {
	name string
	// writing is held from taking the unsaved records until they are on disk. It is taken before mu.
	writing sync.Mutex
	// appended counts the lines since the file was written whole.
	appended int
	// stale means that the file must be written whole: it is missing, a write has failed, or the box has forgotten something.
	stale atomic.Bool

	// mu is held for whole sweeps, so the port's reader never takes it. It is never held while waiting for the disk.
	mu      sync.Mutex
	box     *box
	unsaved []record
}

// openShelf fails if a file is there and cannot be read, since it must then not be written over.
func openShelf(name string, logged ...Use) (*shelf, error) {
	text, err := store.ReadFile(name)
	if err != nil {
		return nil, err
	}
	store.RemoveLeftovers(name)
	s := &shelf{name: name, box: newBox()}
	s.box.learn(logged)
	s.stale.Store(text == nil)
	for line := range strings.FieldsSeq(string(text)) {
		if r, err := wire.ParseToken[record](recordPrefix, line); err == nil {
			s.box.apply(r)
			s.appended++
		}
	}
	return s, nil
}

// look calls f with the box, which it may change only through add.
func look[T any](s *shelf, f func(*box) T) T {
	s.mu.Lock()
	defer s.mu.Unlock()
	return f(s.box)
}

// add changes the box, unless that would pass a limit. The record is durable after the next save.
func (s *shelf) add(r record) (fits bool) {
	return look(s, func(b *box) bool {
		if r.Issue != nil {
			fits, evicted := b.makeRoom(r.Issue)
			if !fits {
				return false
			} else if evicted {
				s.stale.Store(true)
			}
		}
		if b.apply(r) {
			s.unsaved = append(s.unsaved, r)
		}
		return true
	})
}

func (s *shelf) learn(logged []Use) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.box.learn(logged)
}

func (s *shelf) sweep(date int64, gone func(wire.Key) bool) {
	if look(s, func(b *box) bool { return b.sweep(date, gone) }) {
		s.stale.Store(true)
	}
}

// save returns nil once all that the box held before the call is on disk.
func (s *shelf) save() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	whole := s.stale.Swap(false)
	records := look(s, func(b *box) (due []record) {
		const slack = 1000 // renewals would otherwise grow the file for ever
		due, s.unsaved = s.unsaved, nil
		if whole = whole || s.appended > slack+(slipsPerCode+1)*(len(b.issuers)+len(b.rivalled)); whole {
			return b.records()
		}
		return due
	})
	text := []byte{'\n'} // which ends a line that a crash has cut short
	for _, r := range records {
		text = append(append(text, wire.Token(recordPrefix, r)...), '\n')
	}
	var err error
	switch {
	case whole:
		s.appended, err = 0, store.WriteFile(s.name, text)
	case len(records) > 0:
		s.appended, err = s.appended+len(records), appendTo(s.name, text)
	}
	if err != nil {
		s.stale.Store(true)
	}
	return err
}

func appendTo(name string, text []byte) error {
	f, err := os.OpenFile(name, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = f.Write(text)
	return errors.Join(err, f.Sync(), f.Close())
}
