//go:build linux

package main

import (
	"crypto/rand"
	"log/slog"
	"sync/atomic"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/lease"
	"qmesh/internal/core/replica"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/links"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/transport"
	"qmesh/internal/proof/lab/swarm/board"
	"qmesh/internal/proof/lab/swarm/shortcut"
	"qmesh/internal/proof/lab/wan"
)

// A device is a packed one, over all its lives.
type device struct {
	*board.Device
	pack *pack
	disk disk
	// packets stands for the count of its tunnels' packets.
	packets atomic.Uint64
	// addresses is the port's cache, kept only if the device is to restart.
	addresses atomic.Pointer[[]byte]
	life      atomic.Pointer[life]
}

// play schedules the device's steps.
func (d *device) play(began time.Duration) {
	for _, outage := range d.Outages {
		d.pack.at(began+outage.From, func() { d.life.Load().kill() })
		d.pack.at(began+outage.Until, d.start)
	}
	d.pack.sign(d.Device, began, func(bundle []byte) error {
		l, refusal := d.life.Load(), make(chan error)
		l.post(func(now clock.Time) {
			_, err := l.replica.Import(now, bundle)
			refusal <- err
		})
		return <-refusal
	})
}

func (d *device) carried() uint64 {
	if d.Busy && d.pack.board.Began.Time() != 0 {
		d.packets.Add(1)
	}
	return d.packets.Load()
}

// start opens the product's parts as package daemon does.
func (d *device) start() {
	p, key := d.pack, chaintest.Key(d.pack.Seed, d.Name)
	l, now := &life{device: d, syncAt: replica.Never}, boardClock{}.Now()
	l.fastPath = replica.NewFastPath(p.scope, l.publish)
	var err error
	l.replica, err = replica.Open(replica.Config{
		Scope: p.scope, Self: key, Exchange: key.Exchange(), Disk: &d.disk, Shared: p.rosters, Rand: rand.Reader, Machine: boardClock{}.Machine(),
	}, now)
	check(err)
	l.replica.Survey(now, lease.Surroundings{})
	l.replica.Online(now)
	l.record(now)

	var hints []directory.Hint
	var contacts []wire.Key
	for _, c := range d.Invitation.Vouchers {
		hints, contacts = append(hints, directory.Hint{Key: c.Key, Addrs: c.Addrs}), append(contacts, c.Key)
	}
	port := transport.Config{Key: key, Log: p.Log, Listen: wan.Listen, Hints: hints, View: l.view.Load, Network: p.network.Host(d.Index), Clock: boardClock{}}
	if saved := d.addresses.Load(); saved != nil {
		port.Saved = *saved
	}
	if len(d.Outages) > 0 {
		port.Save = func(data []byte) { d.addresses.Store(&data) }
	}
	l.mux, err = transport.Open(port)
	check(err)
	shortcut.Pack(transport.Addr(key.Public()), d.LAN)
	l.mesh, err = links.New(links.Config{
		Key: key, Log: p.Log, Port: l.mux, View: l.view.Load, Contacts: contacts, Packets: d.carried, Handler: l, Logger: discard,
	})
	check(err)
	l.mux.Handle(packet.Replica, l.Receive)
	l.timer = time.AfterFunc(0, func() { l.post(l.tick) })
	check(l.mesh.Start())
	l.events.Serve(l.serve)
	d.life.Store(l)
	p.board.Started[d.Index].Mark(p.now())
}

var discard = slog.New(slog.DiscardHandler)
