package device

import (
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"qmesh/internal/proof/lab/record"
)

// A recorder keeps a device's events and log lines in memory for a while, and
// gathers probes into runs. So recording makes no system call at the moments
// that the lab measures.
type recorder struct {
	device  string
	journal *record.Journal
	// hold is the longest that anything waits to be written.
	hold time.Duration

	writing sync.Mutex // keeps flushes in order

	mu      sync.Mutex
	due     bool // a flush is scheduled
	hurried bool
	events  []record.Event
	open    map[spanKey]*record.Event
	log     []byte
}

type spanKey struct {
	kind record.Kind
	peer string
	flow uint32
}

// update changes what is held, and sees to it that it gets written.
func (r *recorder) update(change func()) {
	r.mu.Lock()
	change()
	if !r.due {
		r.due = true
		time.AfterFunc(r.hold/2+rand.N(r.hold/2), r.flush)
	}
	hurried := r.hurried
	r.mu.Unlock()
	if hurried {
		r.flush()
	}
}

func (r *recorder) add(e record.Event) {
	e.Device = r.device
	r.update(func() { r.events = append(r.events, e) })
}

// Write takes the daemon's log.
func (r *recorder) Write(line []byte) (int, error) {
	r.update(func() { r.log = append(r.log, line...) })
	return len(line), nil
}

// holdUp is how much longer than the one before a probe must have taken, to count as held up.
const holdUp = 200 * time.Millisecond

// probe counts one probe. If it was sent late or held up it starts a new run, because the
// checker takes the probes of a run to be evenly spaced.
func (r *recorder) probe(kind record.Kind, peer string, p probe, at record.Time) {
	r.update(func() {
		key := spanKey{kind, peer, p.flow}
		e := r.open[key]
		heldUp := e != nil && at.Sub(e.At)-p.sent.Sub(e.Span.LastSent) > holdUp
		if e != nil && (p.late || heldUp || p.seq != e.Span.Last+1) {
			r.events, e = append(r.events, *e), nil
		}
		if e == nil {
			e = &record.Event{At: at, Kind: kind, Device: r.device, Peer: peer, Span: &record.Span{Flow: p.flow, First: p.seq, FirstSent: p.sent}}
			if r.open == nil {
				r.open = map[spanKey]*record.Event{}
			}
			r.open[key] = e
		}
		if kind == record.Heard {
			e.Span.Lasted += at.Sub(e.At)
		}
		e.At, e.Span.Last, e.Span.LastSent = at, p.seq, p.sent
	})
}

// hurry writes everything at once from now on, for a process that is about to be killed.
func (r *recorder) hurry() {
	r.update(func() { r.hurried = true })
}

func (r *recorder) flush() {
	r.writing.Lock()
	defer r.writing.Unlock()
	r.mu.Lock()
	events, open, log := r.events, r.open, r.log
	r.events, r.open, r.log, r.due = nil, nil, nil, false
	r.mu.Unlock()

	for _, e := range open {
		events = append(events, *e)
	}
	if len(events) > 0 {
		r.journal.Add(events...)
	}
	if len(log) > 0 {
		_, _ = os.Stderr.Write(log) // no verdict depends on it
	}
}
