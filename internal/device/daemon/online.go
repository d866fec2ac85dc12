package daemon

import (
	"net"
	"net/netip"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/replica"
	"qmesh/internal/device/tunnel"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/links"
	"qmesh/internal/network/transport"
)

// addressesFile is where the path layer remembers other devices' addresses.
const addressesFile = "addresses"

// maxWants is how many hints of a newer group secret may wait for the replica. Each handshake repeats its hint.
const maxWants = 64

// goOnline opens the port, the tunnels, the links and the local socket.
func (d *Daemon) goOnline() error {
	d.bars.Start()
	d.statements = newStatementFiles(d.cfg.Dir, d.scope())
	d.keepSaving(d.statements.saver, statementsUnsaved)
	if d.disk.origin != store.Original {
		d.db.Restamp()
		d.db.Sync()
	}
	d.step((*replica.Replica).Online) // loading may have been slow, and the tunnels must open shut
	if err := d.openNetwork(); err != nil {
		return err
	}
	d.step((*replica.Replica).Online) // so may opening them
	go d.writeLog()
	go d.trimMemory()
	go d.watchPulse(pulseEvery, stallAfter)
	d.serveDirect()
	d.serveNotices()
	d.serveEnrolment()
	if err := d.mesh.Start(); err != nil {
		return err
	}
	if err := d.receiveCommands(); err != nil {
		return err
	}
	d.receiveUsers()
	go d.attend()
	go d.watchFleet()
	go d.watchForAGap()
	go d.canvass.Run(d.done)
	go d.checkIn()
	d.lookout.running.Go(d.lookout.run)
	go d.watchDisk()
	d.tick()
	return nil
}

func (d *Daemon) openNetwork() error {
	mux, err := d.openPort()
	if err != nil {
		return err
	}
	d.closers = append(d.closers, mux)

	cfg := d.cfg.Tunnel
	cfg.Dir, cfg.Restored = d.cfg.Dir, d.View().Restored
	cfg.Key, cfg.Mux, cfg.View, cfg.Clock, cfg.Logger = d.id.TunnelKey(), mux, d.gateView, d.cfg.Clock, d.cfg.Logger
	cfg.Advertised, cfg.Side = len(d.endpoints()) > 0, &d.side
	if cfg.FormerKeys, err = store.LoadFormerKeys(d.cfg.Dir); err != nil {
		d.cfg.Logger.Warn("the phones of a replaced gateway get no answer until former-keys is deleted and restored", "cause", err)
	}
	var wants errgroup.Group
	wants.SetLimit(maxWants)
	cfg.WantSecret = func(peer wire.Key) {
		wants.TryGo(func() error {
			d.step(func(r *replica.Replica, now clock.Time) { r.WantSecret(now, peer) })
			return nil
		})
	}
	tun, err := tunnel.Open(cfg)
	if err != nil {
		return err
	}
	d.closers = append(d.closers, tun)

	d.fleet = d.newFleetWatch()
	d.serveGossip(mux)
	mesh, err := links.New(links.Config{
		Key: d.id.Key(), Log: d.id.Invitation.Log, Port: mux, View: d.View, Packets: tun.Packets,
		Contacts: contactKeys(d.id.Invitation), MostGuests: mostGuests(limitMemory()), Handler: neighbours{d}, Logger: d.cfg.Logger,
	})
	if err != nil {
		return err
	}
	d.closers = append(d.closers, mesh)

	d.mu.Lock()
	defer d.mu.Unlock()
	d.mux, d.tunnel, d.mesh, d.timer = mux, tun, mesh, time.AfterFunc(glance, d.tick)
	return nil
}

func contactKeys(in store.Invitation) []wire.Key {
	return lists.Map(in.Vouchers, func(c store.Contact) wire.Key { return c.Key })
}

func contactHints(in store.Invitation) []directory.Hint {
	return lists.Map(in.Vouchers, func(c store.Contact) directory.Hint { return directory.Hint{Key: c.Key, Addrs: c.Addrs} })
}

func (d *Daemon) endpoints() []string {
	if len(d.cfg.Endpoints) > 0 {
		return d.cfg.Endpoints
	}
	return d.id.Endpoints
}

func (d *Daemon) openPort() (*transport.Mux, error) {
	name := filepath.Join(d.cfg.Dir, addressesFile)
	saved, err := store.ReadFile(name)
	if err != nil { // it is only a cache
		d.cfg.Logger.Warn("cannot recall addresses", "cause", err)
	}
	var latest atomic.Pointer[[]byte]
	saver := store.NewSaver(func() error { return store.WriteFile(name, *latest.Load()) })
	d.keepSaving(saver, "cannot remember addresses")
	listen := d.cfg.Listen
	if listen == (netip.AddrPort{}) {
		listen = defaultListen(d.endpoints())
	}
	return transport.Open(transport.Config{
		Key: d.id.Key(), Log: d.id.Invitation.Log, Listen: listen, Advertise: d.endpoints(), Hints: contactHints(d.id.Invitation),
		View: d.View, Network: d.cfg.Network, Clock: d.cfg.Clock, Logger: d.cfg.Logger, Side: &d.side, SharesTCP: d.cfg.SharesTCP,
		Small: d.cfg.Tunnel.Userspace, NoDSCP: d.cfg.NoDSCP, Saved: saved, Uplink: directory.Kbits(d.cfg.Tunnel.Uplink.Rate / 1000),
		Save: func(data []byte) {
			latest.Store(&data)
			saver.Save()
		},
	})
}

func defaultListen(endpoints []string) netip.AddrPort {
	for _, endpoint := range endpoints {
		if at, err := netip.ParseAddrPort(endpoint); err == nil && at.Addr().IsLoopback() {
			return at
		}
		if _, text, err := net.SplitHostPort(endpoint); err == nil {
			port, _ := strconv.ParseUint(text, 10, 16) // checked when the device was made
			return netip.AddrPortFrom(netip.Addr{}, uint16(port))
		}
	}
	return netip.AddrPortFrom(netip.Addr{}, transport.DefaultPort)
}
