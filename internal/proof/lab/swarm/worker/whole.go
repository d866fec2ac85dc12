//go:build linux

package main

import (
	"context"
	"log/slog"
	"os"
	"time"

	"qmesh/internal/core/view"
	"qmesh/internal/device/daemon"
	"qmesh/internal/device/tunnel"
	"qmesh/internal/device/tunnel/shaper"
	"qmesh/internal/network/transport"
	"qmesh/internal/proof/lab/wan"
)

// runWhole runs the product's daemon, and posts its counts until the process is killed.
func (w *worker) runWhole() {
	d := &w.Devices[0]
	network, err := wan.Attach(w.Network, d.Index)
	check(err)
	w.follow(func() {})
	time.Sleep(d.Start - w.now())
	running, err := daemon.Start(daemon.Config{
		Dir: w.State, Listen: wan.Listen, Network: network, Clock: boardClock{},
		Tunnel: tunnel.Config{Userspace: true, Uplink: shaper.Uplink{Rate: shaper.Rate(d.Kbit) * shaper.Kbit}},
		Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
		Tamper: daemon.Tamper{View: func(v *view.View) *view.View {
			w.see(d, v)
			return v
		}},
	})
	check(err)
	w.board.Started[d.Index].Mark(w.now())
	w.onceBegun(func(began time.Duration) {
		w.sign(d, began, func(bundle []byte) error {
			_, err := running.Import(context.Background(), bundle)
			return err
		})
	})
	var posted counts // the board also holds those of the device's earlier processes
	for range time.Tick(countEvery) {
		now := countsOf(running.Mux().Counts())
		w.own.Messages.Add(now.messages - posted.messages)
		w.own.Bytes.Add(now.bytes - posted.bytes)
		w.own.Copies.Add(now.copies - posted.copies)
		posted = now
		check(running.Err())
	}
}

// countEvery is seldom enough to cost a hub next to nothing.
const countEvery = 250 * time.Millisecond

type counts struct{ messages, bytes, copies uint64 }

func countsOf(s transport.Stats) counts {
	c := counts{copies: s.Orders}
	for _, t := range []transport.Traffic{s.Control, s.Relayed} {
		c.messages += t.RxPackets + t.TxPackets
		c.bytes += t.RxBytes + t.TxBytes
	}
	return c
}
