package tunnel

import (
	"errors"
	"net/netip"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/device/host/fence"
	"qmesh/internal/device/host/guard"
	"qmesh/internal/device/host/netplan"
	"qmesh/internal/device/host/onlink"
	"qmesh/internal/device/host/osnet"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/network/netmon"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/transport"
)

func (t *Tunnel) untilAdmitted(f netplan.Fence) netplan.Fence {
	return fence.UntilAdmitted(t.cfg.Dir, f)
}

func (t *Tunnel) openHost() (err error) {
	var monitor *netmon.Monitor
	locate := func(wire.Key) guard.Whereabouts { return guard.Whereabouts{} }
	offPort := func() map[wire.Key]netip.AddrPort { return map[wire.Key]netip.AddrPort{} }
	if mux, ok := t.cfg.Mux.(*transport.Mux); ok {
		offPort = mux.NeighboursOffPort
		monitor, locate = mux.HostMonitor(), func(key wire.Key) guard.Whereabouts { return whereabouts(mux, key) }
	}
	t.host, err = osnet.Open(t.cfg.Interface, t.cfg.MTU, guard.Config{
		Monitor: monitor, Dir: t.cfg.Dir, Clock: t.cfg.Clock, Fence: t.saved.Fence, UntilAdmitted: t.untilAdmitted,
		Astray: func() bool { return t.seat.Astray() }, Locate: locate, OffPort: offPort,
		Seek: func(gateway wire.Key) { t.prove(gateway, onlink.Answer{}) }, // which answers nothing, but any message finds a route
		View: t.cfg.View, Layout: t.filter.Layout, Port: func() uint16 { return t.port }, Warn: t.warn, LearnedChanged: func() { wait.Signal(t.moved) },
	})
	if err == nil {
		t.stack = t.host
	}
	return err
}

func whereabouts(mux *transport.Mux, key wire.Key) guard.Whereabouts {
	w := guard.Whereabouts{Beaconed: mux.Beaconed(key)}
	switch way := mux.Route(key); way.Kind {
	case route.LAN:
		w.Answers, w.AnswersOn, w.Reached = way.Addr.Addr(), way.Addr.Port(), way.Addr.Addr()
	case route.Direct, route.TCP:
		w.Reached = way.Addr.Addr()
	case route.None, route.Relayed:
	}
	announced, own := mux.AddressesOf(key)
	w.Recorded, w.Endpoints = lists.Map(own, netip.AddrPort.Addr), announced
	if len(own) > 0 {
		w.Port = own[0].Port()
	}
	return w
}

func (t *Tunnel) keepFence() {
	keeper := fence.Keeper{
		Dir: t.cfg.Dir, Saved: t.saved, View: t.cfg.View, Layout: t.filter.Layout, Host: t.host, Ways: t.ways,
		Phones: t.sessions.Endpoints, Stamps: t.stamps.Ceiling, IsHome: t.vouchesFor, Prove: t.prove, Warn: t.warn,
	}
	keeper.Run(t.ctx, t.moved)
}

func (t *Tunnel) prove(to wire.Key, answer onlink.Answer) {
	t.cfg.Mux.Send(to, packet.Handshakes, envelope.Proof{Answer: answer}.Encode())
}

// SignIn is osnet.Interface's.
func (t *Tunnel) SignIn(host netip.Addr, ports []uint16, d time.Duration) (netip.Addr, error) {
	if t.host == nil {
		return host, errors.New("with --userspace the mesh is in nothing's way")
	}
	return t.host.SignIn(host, ports, d)
}

// obstacles is for diag.Config.
func (t *Tunnel) obstacles(address netip.Addr, behind bool) (certain, suspected []string) {
	if t.host != nil {
		return t.host.Obstacles(address)
	}
	if t.ways != nil && behind {
		if _, err := t.ways.To(address); err != nil {
			return []string{err.Error()}, nil
		}
	}
	return nil, nil
}

// kernelSockets is this machine's teardown.Kernel.
type kernelSockets struct{ self func() netip.Addr }

func (k kernelSockets) Abort(over func(local, remote netip.AddrPort) bool) error {
	return osnet.Evict(k.self(), over)
}

func (k kernelSockets) Translated(found func(local, remote netip.AddrPort)) error {
	return osnet.Guests(k.self(), found)
}
