package wg

import (
	"encoding/binary"
	"sync"
	"time"
)

// Stamps dates the calls to stock phones. A phone ignores a call that is dated no later than the last one under
// the same key, whichever machine or run of a daemon sent that. So these rise whatever the clocks say.
type Stamps struct {
	raised func()

	mu      sync.Mutex
	last    Stamp
	ceiling int64
	// ahead is how many seconds the era adds to every time.
	ahead int64
}

const (
	// headroom is how many seconds a new ceiling is ahead, so that not every call has to be saved.
	headroom = 5
	// eraLength is longer, in seconds, than any clock is wrong by.
	eraLength = 1 << 34
	// unixEpoch is in the seconds of TAI64.
	unixEpoch = 0x400000000000000a
)

// NewStamps takes the Ceiling of the last run. It calls raised, which must not block, when there is another to save.
func NewStamps(ceiling int64, raised func()) *Stamps {
	return &Stamps{raised: raised, ceiling: ceiling, last: stampAt(time.Unix(ceiling, 0))}
}

func stampAt(t time.Time) Stamp {
	return Stamp(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(t.Unix()+unixEpoch)), uint32(t.Nanosecond())))
}

// SetEra dates the calls from now on after those of every earlier era, such as a dead gateway's whose clock was fast.
func (s *Stamps) SetEra(era uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ahead = int64(era) * eraLength
}

func (s *Stamps) inEra(t time.Time) time.Time {
	return time.Unix(t.Unix()+s.ahead, int64(t.Nanosecond()))
}

// Next returns a stamp for one call.
func (s *Stamps) Next() Stamp {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pass(s.inEra(time.Now().Truncate(time.Millisecond)))
	// A phone compares every bit, so the smallest step will do, and many calls leave the stamps no further ahead.
	next := time.Unix(int64(binary.BigEndian.Uint64(s.last[:]))-unixEpoch, int64(binary.BigEndian.Uint32(s.last[8:]))).Add(time.Microsecond)
	s.last = stampAt(next)
	if next.Unix() >= s.ceiling {
		s.raise(next.Unix() + headroom)
	}
	return s.last
}

// Ceiling returns a time, in Unix seconds, that is later than every stamp so far.
func (s *Stamps) Ceiling() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ceiling
}

// Raise takes the Ceiling of another machine that has the same keys.
func (s *Stamps) Raise(ceiling int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if ceiling > s.ceiling {
		s.pass(time.Unix(ceiling, 0))
		s.raise(ceiling)
	}
}

func (s *Stamps) raise(ceiling int64) {
	s.ceiling = ceiling
	s.raised()
}

// Pass makes the stamps of this run later than those that a clock gives at t.
func (s *Stamps) Pass(t time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pass(s.inEra(t.Truncate(time.Microsecond)))
}

func (s *Stamps) pass(t time.Time) {
	if stamp := stampAt(t); stamp.After(s.last) {
		s.last = stamp
	}
}
