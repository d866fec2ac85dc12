package transport

import (
	"context"
	"crypto/rand"
	"sync/atomic"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/timing"
)

// A proxy, a web server or the sender's kernel holds what a link cannot carry, and nothing overtakes that on the same connection. So
// a stream that has once been busy keeps only orders, checks and leases, and gives the rest to a bulk connection. The routes never see that one.
//
//	on the stream:           dialler: offer    listener: offer
//	on the bulk connection:  dialler: join     listener: join
//	on the stream:                             listener: leave, once that connection has ended
//
// Each of those frames bears a token that names one bulk connection. While it has none, the stream carries everything,
// within a small window. journal/proxies.md has the designs that lost.

// A token is a secret between a stream's two ends.
type token [16]byte

const (
	// While an end uses one of the two connections, it writes on the other at least every keepOpenEvery.
	keepOpenEvery = timing.StreamIdle / 3
	// A bulk connection is dialled again after firstRedial, and ever later while that fails.
	firstRedial, lastRedial = 250 * time.Millisecond, 30 * time.Second
	// A stream is busy once it has carried busyBytes within busyWithin. Checks and leases never make that many.
	busyBytes, busyWithin = leastWindow, 10 * time.Second
)

// A watch waits for a stream to become busy. Most never do, and so cost a hub one handshake and one connection.
type watch struct {
	since time.Time
	bytes int
	// onBusy may be nil. It is called once, and must not block.
	onBusy func()
}

func (w *watch) note(now time.Time, bytes int) {
	if w.onBusy == nil {
		return
	}
	if now.Sub(w.since) > busyWithin {
		w.since, w.bytes = now, 0
	}
	if w.bytes += bytes; w.bytes >= busyBytes {
		w.onBusy()
		w.onBusy = nil
	}
}

func (s *stream) isBulk() bool { return s.owner.Load() != nil }

// route sends packets of one lane by the connection that is meant for them.
func (s *stream) route(packets [][]byte) {
	bulk := s.bulk.Load()
	if bulk == nil {
		s.send(packets)
		return
	}
	switch lane, open := packet.LaneOf(packets[0]), bulk.ctx.Err() == nil; {
	case open && lane > packet.LeaseLane:
		bulk.send(packets)
		s.keepOpen()
	case lane != packet.DataLane:
		s.send(packets)
		bulk.keepOpen()
	}
}

// keepOpen sends a frame that ends nothing, since no connection has that token.
func (s *stream) keepOpen() {
	s.mu.Lock()
	idle := time.Since(s.wrote) >= keepOpenEvery
	s.mu.Unlock()
	if idle {
		s.say(packet.FirstLeave, token{})
	}
}

// say sends a frame with a token, in place of any of its kind that has yet to be written.
func (s *stream) say(kind byte, t token) {
	s.mu.Lock()
	s.said[kind-packet.FirstOffer] = append([]byte{0, ownFrameSize, kind}, t[:]...)
	s.mu.Unlock()
	signal(s.ready)
}

// adopt has a bulk connection take its lanes. Once that has ended, tunnels' data is
// dropped for as long as it should take to dial another, or it would clog the stream too.
func (s *stream) adopt(bulk *stream) {
	if old := s.bulk.Swap(bulk); old != nil {
		old.end()
	}
	stop := context.AfterFunc(s.ctx, bulk.end)
	context.AfterFunc(bulk.ctx, func() {
		stop()
		time.AfterFunc(timing.Dial, func() { s.bulk.CompareAndSwap(bulk, nil) })
	})
}

// origin is the hop that the routes know a connection's packets by.
func (s *stream) origin() route.Hop {
	if owner := s.owner.Load(); owner != nil {
		return owner.hop
	}
	return s.hop
}

// An offer is the dialler's side of one bulk connection.
type offer struct {
	token token
	// taken is signalled once the listener has echoed the token, and leave ends the connection.
	taken chan struct{}
	leave context.CancelFunc
}

// keepBulk is the dialler's part. From when the stream is busy, it keeps a bulk connection open for as long as the stream lasts.
func (m *Mux) keepBulk(s *stream, d route.Dial) {
	var latest atomic.Pointer[offer]
	s.onToken = func(kind byte, t token) {
		switch o := latest.Load(); {
		case o == nil || o.token != t:
		case kind == packet.FirstOffer:
			signal(o.taken)
		default:
			o.leave()
		}
	}
	d.Within = timing.Dial
	keep := func() {
		for pause := firstRedial; s.ctx.Err() == nil; pause = min(2*pause, lastRedial) {
			ctx, leave := context.WithCancel(s.ctx)
			o := &offer{taken: make(chan struct{}, 1), leave: leave}
			rand.Read(o.token[:])
			latest.Store(o)
			if m.serveOffer(ctx, s, d, o) {
				pause = firstRedial
			}
			leave()
			_ = wait.For(s.ctx, pause) // the loop sees why it ended early
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.watch.onBusy = func() { m.workers.Go(keep) }
}

// serveOffer runs one bulk connection to its end, and reports whether the listener took it.
func (m *Mux) serveOffer(ctx context.Context, s *stream, d route.Dial, o *offer) (joined bool) {
	s.say(packet.FirstOffer, o.token)
	select {
	case <-o.taken:
	case <-ctx.Done():
		return false
	}
	conn, err := m.handshake(ctx, d)
	if err != nil {
		return false
	}
	m.serve(ctx, conn, d.Addr, func(bulk *stream) {
		bulk.owner.Store(s)
		bulk.onToken = func(byte, token) {
			bulk.onToken, joined = nil, true
			s.adopt(bulk)
		}
		bulk.openWindow()
		bulk.say(packet.FirstJoin, o.token)
	})
	return joined
}

// answerTokens is the listener's part. A stream has one offer open at most, and each is joined once.
// A bulk connection gives up its place, since each stream has only one. So a connection that has made an offer may not join.
func (all *streams) answerTokens(s *stream, p *place) {
	var offered atomic.Pointer[token]
	replace := func(t *token) {
		if old := offered.Swap(t); old != nil {
			all.offered.CompareAndDelete(*old, s)
		}
	}
	context.AfterFunc(s.ctx, func() { replace(nil) })
	s.onToken = func(kind byte, t token) {
		switch kind {
		case packet.FirstOffer:
			all.offered.Store(t, s)
			if replace(&t); s.ctx.Err() != nil {
				replace(nil)
			}
			s.say(kind, t)
		case packet.FirstJoin:
			s.onToken = nil
			if offered.Load() == nil && all.join(s, t) {
				all.accepted.free(p)
			} else {
				s.end()
			}
		}
	}
}

func (all *streams) join(bulk *stream, t token) bool {
	owner := all.offered.get(t)
	if owner == nil || !all.offered.CompareAndDelete(t, owner) {
		return false
	}
	bulk.owner.Store(owner)
	bulk.say(packet.FirstJoin, t)
	owner.adopt(bulk)
	context.AfterFunc(bulk.ctx, func() { owner.say(packet.FirstLeave, t) }) // a proxy would first pass on all that it holds
	return true
}
