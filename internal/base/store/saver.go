//go:build !js

package store

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"sync"
	"time"
)

// A file is unreadable once readTries reads have failed, readPause apart.
const readTries, readPause = 4, 50 * time.Millisecond

// ReadFile returns nil for a file that is absent. After an error the file may still hold something, so the caller must not write over it.
func ReadFile(name string) (data []byte, err error) {
	for try := 1; ; try++ {
		err = whenFree(func() (err error) { data, err = os.ReadFile(name); return err })
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		} else if err == nil || errors.Is(err, fs.ErrPermission) || try == readTries {
			return data, err
		}
		time.Sleep(readPause)
	}
}

// lastSave is how long a Saver's Close waits for the disk.
const lastSave = time.Second

// A Saver keeps a file beside the database up to date. It saves in the background, and tries again until the disk has taken the data.
type Saver struct {
	save    func() error
	closing chan struct{}
	once    sync.Once

	mu  sync.Mutex
	due bool
	// idle is closed when the goroutine that saves ends, and is nil while there is none.
	idle    chan struct{}
	failure error
}

// NewSaver takes a function that makes the present state durable. One call of it runs at a time.
func NewSaver(save func() error) *Saver { return &Saver{save: save, closing: make(chan struct{})} }

// Save says that the state has changed, and returns at once.
func (s *Saver) Save() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed() {
		return
	}
	s.due = true
	if s.idle == nil {
		s.idle = make(chan struct{})
		go s.run()
	}
}

func (s *Saver) closed() bool {
	select {
	case <-s.closing:
		return true
	default:
		return false
	}
}

func (s *Saver) run() {
	for s.takeTurn() {
		last := s.closed()
		err := s.save()
		s.mu.Lock()
		s.failure = err
		s.due = s.due || err != nil && !last
		s.mu.Unlock()
		if err != nil {
			select {
			case <-time.After(retryPause):
			case <-s.closing:
			}
		}
	}
}

func (s *Saver) takeTurn() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.due {
		close(s.idle)
		s.idle = nil
		return false
	}
	s.due = false
	return true
}

// Err returns why the last attempt failed, or nil.
func (s *Saver) Err() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.failure
}

// Flush returns nil once every Save so far is durable, and otherwise gives up after patience. The attempts go on.
func (s *Saver) Flush(patience time.Duration) error {
	s.mu.Lock()
	idle := s.idle
	s.mu.Unlock()
	if idle == nil {
		return s.Err()
	}
	select {
	case <-idle:
		return s.Err()
	case <-time.After(patience):
		return cmp.Or(s.Err(), ErrHung)
	}
}

// Close makes a last attempt if one is due, and waits briefly for it.
func (s *Saver) Close() error {
	s.once.Do(func() { close(s.closing) })
	return s.Flush(lastSave)
}
