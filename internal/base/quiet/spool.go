package quiet

import (
	"io"
	"sync"
	"time"
)

// spoolRoom is how many bytes may wait for a reader that has stopped.
const spoolRoom = 1 << 20

// A Spool is a writer that never waits and never fails, whatever becomes of the one behind it.
// So a log may be written under any lock. Writes that find no room are dropped whole.
type Spool struct {
	next   io.Writer
	onLoss func(writes int)

	mu      sync.Mutex
	waiting []byte
	lost    int
	// idle is nil unless a goroutine is writing, and is closed when that ends.
	idle chan struct{}
}

// NewSpool returns a Spool that writes to next. After a loss it calls onLoss, which may write, once there is room again.
func NewSpool(next io.Writer, onLoss func(writes int)) *Spool {
	return &Spool{next: next, onLoss: onLoss}
}

// Write implements io.Writer.
func (s *Spool) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.waiting) < spoolRoom {
		s.waiting = append(s.waiting, p...)
	} else {
		s.lost++
	}
	if s.idle == nil {
		s.idle = make(chan struct{})
		go s.drain()
	}
	return len(p), nil
}

func (s *Spool) drain() {
	for data, lost := s.take(); len(data) > 0; data, lost = s.take() {
		if lost > 0 {
			s.onLoss(lost)
		}
		_, _ = s.next.Write(data) // a log has nowhere to report its own failure
	}
}

// take empties the Spool. If it was empty, the caller must stop.
func (s *Spool) take() (data []byte, lost int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	data, lost, s.waiting, s.lost = s.waiting, s.lost, nil, 0
	if len(data) == 0 {
		close(s.idle)
		s.idle = nil
	}
	return data, lost
}

// Flush waits until all has been written, or for patience. Call it before the process exits.
func (s *Spool) Flush(patience time.Duration) {
	s.mu.Lock()
	idle := s.idle
	s.mu.Unlock()
	if idle != nil {
		select {
		case <-idle:
		case <-time.After(patience):
		}
	}
}
