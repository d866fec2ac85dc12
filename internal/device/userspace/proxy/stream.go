// Package proxy joins connections on this machine's network to connections in the mesh.
package proxy

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// MaxConnections bounds what one listener or Relay carries at once for one caller.
	MaxConnections = 4096
	dialTimeout    = 30 * time.Second
	acceptPause    = 100 * time.Millisecond
)

// A Dialer opens the far side of a flow.
type Dialer func(ctx context.Context) (net.Conn, error)

func (d Dialer) within(ctx context.Context) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return d(ctx)
}

// Streams carries each connection to l until ctx ends and l is closed.
func Streams(ctx context.Context, l net.Listener, dial Dialer, log *slog.Logger) {
	AcceptAll(ctx, l, func(near net.Conn) {
		far, err := dial.within(ctx)
		if err != nil {
			log.Warn("cannot carry a connection", "port", l.Addr(), "error", err)
			abort(near)
			return
		}
		splice(ctx, near, far)
	})
}

// A Relay carries flows to hosts behind this device.
type Relay struct {
	datagrams flowTable
	streams   callers
}

// Carry carries one flow, which it accepts only if it can open the far side.
func (r *Relay) Carry(ctx context.Context, proto string, accept func() (net.Conn, error), dial Dialer) {
	far, err := dial.within(ctx)
	if err != nil {
		return
	}
	defer far.Close()
	near, err := accept()
	if err != nil {
		return
	}
	if proto == "udp" {
		r.datagrams.splice(ctx, near, far)
	} else {
		r.streams.serve(near, func() { splice(ctx, near, far) })
	}
}

// Service is Streams for a port that accepts each connection only if it can open the far side. It refuses more than a listener carries.
func Service(ctx context.Context, dial Dialer, log *slog.Logger) func(accept func() (net.Conn, error)) {
	var relay Relay
	slots := make(chan struct{}, MaxConnections+2*spare)
	return func(accept func() (net.Conn, error)) {
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		default:
			return
		}
		relay.Carry(ctx, "tcp", accept, func(ctx context.Context) (net.Conn, error) {
			far, err := dial(ctx)
			if err != nil {
				log.Warn("cannot carry a connection", "error", err)
			}
			return far, err
		})
	}
}

// AcceptAll handles each connection to l, and closes it, until ctx ends and l is closed.
func AcceptAll(ctx context.Context, l net.Listener, handle func(net.Conn)) {
	var running sync.WaitGroup
	defer running.Wait()
	var turns callers
	slots := make(chan struct{}, MaxConnections+2*spare)
	for {
		c, err := l.Accept()
		if err != nil {
			if ctx.Err() != nil || errors.Is(err, net.ErrClosed) {
				return
			}
			time.Sleep(acceptPause) // out of descriptors, most likely
			continue
		}
		slots <- struct{}{}
		running.Go(func() {
			defer func() { <-slots }()
			defer c.Close()
			defer context.AfterFunc(ctx, func() { abort(c) })()
			turns.serve(c, func() { handle(c) })
		})
	}
}

// splice copies both ways. It passes on a clean end as a half-close, and a
// failure as a reset, so that a transfer cut short never looks complete.
func splice(ctx context.Context, a, b net.Conn) {
	var failed atomic.Bool
	fail := func() {
		failed.Store(true)
		abort(a)
		abort(b)
	}
	defer context.AfterFunc(ctx, fail)()
	for _, c := range []net.Conn{a, b} {
		if meshed, ok := c.(interface{ Evicted() context.Context }); ok {
			defer context.AfterFunc(meshed.Evicted(), fail)()
		}
	}
	var copying sync.WaitGroup
	near, far := &side{Conn: a}, &side{Conn: b}
	for _, way := range [][2]*side{{near, far}, {far, near}} {
		copying.Go(func() {
			if way[0].copyFrom(way[1]) != nil {
				fail()
			}
		})
	}
	if copying.Wait(); !failed.Load() {
		finish(a)
		finish(b)
	}
}

// A side is one of two connections that are spliced.
type side struct {
	net.Conn
	// shut is set once nothing more will be written to it.
	shut atomic.Bool
}

// streamBuffers are shared, because a connection that waits out its end in gVisor keeps hold of the last that it was given.
var streamBuffers = sync.Pool{New: func() any { return new([32 << 10]byte) }}

// copyFrom passes on all that another side sends, and then its clean end.
func (s *side) copyFrom(from *side) error {
	buf := streamBuffers.Get().(*[32 << 10]byte)
	defer streamBuffers.Put(buf)
	if _, err := io.CopyBuffer(s, from, buf[:]); err != nil {
		return err
	}
	if !reallyEnded(from.Conn) && !from.shut.Load() { // a socket that both sides have shut shows nothing
		return syscall.ECONNRESET
	}
	s.shut.Store(true)
	if half, ok := s.Conn.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite() // the other direction meets the same failure
	}
	return nil
}
