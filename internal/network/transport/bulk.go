package transport

import (
	"context"
	"crypto/rand"
	"net"
	"sync/atomic"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/timing"
)

// A proxy holds what the link beyond it cannot carry, and nothing overtakes that on the same connection. So a stream
// through a proxy keeps only orders, checks and leases, and gives the rest to a bulk connection. The routes never see that one.
//
//	on the stream:           dialler: offer    listener: offer
//	on the bulk connection:  dialler: join     listener: join
//	on the stream:                             listener: leave, once that connection has ended
//
// Each of those frames bears a token that names one bulk connection. While it has none, the stream carries everything,
// as it always does to release 66a9f5b0. journal/proxies.md has the designs that lost.

// A token is a secret between a stream's two ends.
type token [16]byte

const (
	// While an end uses one of the two connections, it writes on the other at least every keepOpenEvery.
	keepOpenEvery = timing.StreamIdle / 3
	// A bulk connection is dialled again after firstRedial, and ever later while that fails.
	firstRedial, lastRedial = 250 * time.Millisecond, 30 * time.Second
)

func isProxied(conn net.Conn) bool {
	c, dialled := conn.(interface{ Proxied() bool })
	return dialled && c.Proxied()
}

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

// keepBulk is the dialler's part. It keeps a bulk connection open for as long as the stream lasts.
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
	m.workers.Go(func() {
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
	})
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
func (all *streams) answerTokens(s *stream) {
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
			all.join(s, t)
		}
	}
}

func (all *streams) join(bulk *stream, t token) {
	owner := all.offered.get(t)
	if owner == nil || !all.offered.CompareAndDelete(t, owner) {
		bulk.end()
		return
	}
	bulk.owner.Store(owner)
	bulk.say(packet.FirstJoin, t)
	owner.adopt(bulk)
	context.AfterFunc(bulk.ctx, func() { owner.say(packet.FirstLeave, t) }) // the proxy would first pass on all that it holds
}
