// Package shaper keeps a slow link's queue in the daemon, where a call can pass an upload, and out of the modem, where it cannot.
//
// A tunnel that carries bulk data asks its peer for echoes (meter.go). They show when a queue builds up on the
// way (delay.go), and from that the tunnel learns its path's rate (autorate.go), which outlasts it (recall.go).
// Until then its packets are not touched. Afterwards each flow waits in a queue of its own (queue.go), and the flows take turns at that rate.
//
// The package reads no clock and starts no goroutine. See journal/slow-links.md.
package shaper

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
)

const (
	// maxBacklog is the bytes that may wait in all.
	maxBacklog = 8 << 20
	// headroom keeps a given rate just below the modem's, so that what others put in its queue drains.
	headroom = 0.97
	// mostOwed is the longest that a queue waits to make up for what has gone ahead of it. The link has dropped the rest.
	mostOwed = time.Second
)

// A Shaper holds one device's waiting packets, each with a parcel of type P. Any goroutine may use it.
type Shaper[P any] struct {
	uplink Rate

	mu      sync.Mutex
	pacer   pacer
	backlog int
	dropped int
	lessons lessons
	// backlogged lists the tunnels that hold packets. Those that their own rate allows to send are in round too.
	backlogged []*Tunnel[P]
	round      round[*Tunnel[P]]
}

// A Tunnel is a Shaper's state for one peer. The zero value is ready for use.
type Tunnel[P any] struct {
	Meter
	// limited is set while it has a learnt rate or a backlog.
	limited atomic.Bool

	// The rest is guarded by Shaper.mu.
	turn
	autorate autorate
	queue    queue[P]
	pacer    pacer
}

// New returns a Shaper whose tunnels together send no faster than uplink, unless that is zero.
func New[P any](uplink Rate) *Shaper[P] {
	return &Shaper[P]{uplink: uplink * headroom, lessons: lessons{}}
}

// Limited reports whether the tunnel's packets must go by Enqueue, whatever the uplink's rate. It takes no lock.
func (t *Tunnel[P]) Limited() bool { return t.limited.Load() }

func (t *Tunnel[P]) publish(now time.Duration) {
	t.limited.Store(t.autorate.current(now) > 0 || t.queue.backlog > 0)
}

// Enqueue keeps an IPv4 packet, which it may mark, until Dequeue returns its parcel.
// It reports whether the time to call Dequeue may have come forward.
func (s *Shaper[P]) Enqueue(now time.Duration, t *Tunnel[P], ip []byte, parcel P) (sooner bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if sooner = t.queue.backlog == 0; sooner {
		s.backlogged = append(s.backlogged, t)
	}
	w := waiting[P]{ip, parcel, now}
	t.queue.push(w)
	for s.backlog += w.size(); s.backlog > maxBacklog; {
		s.shed(now)
	}
	return sooner
}

func (s *Shaper[P]) shed(now time.Duration) {
	t := slices.MaxFunc(s.backlogged, func(a, b *Tunnel[P]) int { return a.queue.backlog - b.queue.backlog })
	s.backlog -= t.queue.backlog
	s.dropped += t.queue.shed()
	s.backlog += t.queue.backlog
	s.retire(now)
}

// retire forgets the tunnels that hold nothing.
func (s *Shaper[P]) retire(now time.Duration) {
	s.backlogged = slices.DeleteFunc(s.backlogged, func(t *Tunnel[P]) bool {
		t.publish(now)
		return t.queue.backlog == 0
	})
}

// A Release is what Dequeue has decided.
type Release[P any] struct {
	Parcels []P
	// Dropped counts the packets that were given up since the last call.
	Dropped int
	// Next is when to call again, or pace.Never.
	Next time.Duration
}

// Dequeue returns the packets that may leave now, in room, and no more than fit there.
func (s *Shaper[P]) Dequeue(now time.Duration, room []P) Release[P] {
	s.mu.Lock()
	defer s.mu.Unlock()
	ready := func(t *Tunnel[P]) bool { return t.queue.backlog > 0 && t.pacer.due <= now }
	for _, t := range s.backlogged {
		if ready(t) {
			s.round.activate(t)
		}
	}
	r := Release[P]{Parcels: room[:0], Next: pace.Never}
	for len(r.Parcels) < cap(room) && s.pacer.due <= now {
		t, ok := s.round.next(ready, func(*Tunnel[P]) {})
		if !ok {
			break
		}
		if parcel, send := s.pop(now, t); send {
			r.Parcels = append(r.Parcels, parcel)
		}
	}
	s.retire(now)
	for _, t := range s.backlogged {
		r.Next = min(r.Next, max(t.pacer.due, s.pacer.due))
	}
	r.Dropped, s.dropped = s.dropped, 0
	return r
}

func (s *Shaper[P]) pop(now time.Duration, t *Tunnel[P]) (parcel P, send bool) {
	rate := t.autorate.current(now)
	w, send := t.queue.pop(now, t.autorate.tolerance(now, s.uplink))
	if s.backlog -= w.size(); !send {
		s.dropped++
		return parcel, false
	}
	t.deficit -= w.size()
	s.charge(now, t, rate, w.size())
	return w.parcel, true
}

// Charge counts bytes that have gone ahead of a tunnel's queue, so that what waits there makes up for them.
func (s *Shaper[P]) Charge(now time.Duration, t *Tunnel[P], bytes int) {
	t.sent.Add(uint64(bytes))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.charge(now, t, t.autorate.current(now), bytes)
	t.pacer.due, s.pacer.due = min(t.pacer.due, now+mostOwed), min(s.pacer.due, now+mostOwed)
}

func (s *Shaper[P]) charge(now time.Duration, t *Tunnel[P], rate Rate, bytes int) {
	t.pacer.charge(now, rate.timeFor(bytes))
	s.pacer.charge(now, s.uplink.timeFor(bytes))
}

// Observe takes the answer to one of a tunnel's probes. wall is the time of day.
func (s *Shaper[P]) Observe(now time.Duration, wall time.Time, peer wire.Key, t *Tunnel[P], e Echo) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lessons.observe(now, wall, peer, &t.autorate, e, t.carriesTCP(now))
	t.publish(now)
}

// RoundTrip returns the least that a tunnel's echoes have lately taken, or zero.
func (s *Shaper[P]) RoundTrip(t *Tunnel[P]) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return t.autorate.gauge.rtt
}

// Rate returns the rate that a tunnel has learnt, or zero.
func (s *Shaper[P]) Rate(t *Tunnel[P]) Rate {
	s.mu.Lock()
	defer s.mu.Unlock()
	return t.autorate.rate
}
