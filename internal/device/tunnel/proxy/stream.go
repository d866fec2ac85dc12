// Package proxy joins connections on this machine's network to connections in the mesh.
package proxy

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"
)

const (
	// MaxConnections bounds what one listener carries at once. More wait to be accepted.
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
type Relay struct{ datagrams flowTable }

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
		splice(ctx, near, far)
	}
}

// AcceptAll handles each connection to l, and closes it, until ctx ends and l is closed.
func AcceptAll(ctx context.Context, l net.Listener, handle func(net.Conn)) {
	var running sync.WaitGroup
	defer running.Wait()
	slots := make(chan struct{}, MaxConnections)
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
			handle(c)
		})
	}
}

// splice copies both ways. It passes on a clean end as a half-close, and a
// failure as a reset, so that a transfer cut short never looks complete.
func splice(ctx context.Context, a, b net.Conn) {
	defer a.Close()
	defer b.Close()
	fail := func() {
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
	for _, way := range [][2]net.Conn{{a, b}, {b, a}} {
		copying.Go(func() {
			if _, err := io.Copy(way[0], way[1]); err != nil {
				fail()
			} else if half, ok := way[0].(interface{ CloseWrite() error }); ok {
				_ = half.CloseWrite() // the other direction meets the same failure
			}
		})
	}
	copying.Wait()
}

func abort(c net.Conn) {
	if tcp, ok := c.(interface{ SetLinger(seconds int) error }); ok {
		_ = tcp.SetLinger(0) // it fails only if already closed
	}
	c.Close()
}
