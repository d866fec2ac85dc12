package tunnel

import (
	"qmesh/internal/base/wire"
	"qmesh/internal/device/gateway/roam"
	"qmesh/internal/device/tunnel/ippacket"
	"qmesh/internal/device/tunnel/resolver"
)

// phones are the parts that only stock WireGuard phones use.
type phones struct {
	roaming *roam.Server
	// names answers this gateway's own phones, and visitorNames those that reach it as a hub.
	names, visitorNames *resolver.ForPhones
}

func (t *Tunnel) attachToPhones() {
	p := &t.phones
	p.names = resolver.NewForPhones(t.ctx, t.filter, resolver.Gateway, func(phone wire.Key, buf []byte) { t.sessions.SendUnfiltered(phone, buf) })
	p.visitorNames = resolver.NewForPhones(t.ctx, t.filter, resolver.Hub, func(phone wire.Key, buf []byte) { p.roaming.Answer(phone, buf[ippacket.Headroom:]) })
	p.roaming = roam.New(roam.Config{
		Filter: t.filter, Send: t.cfg.Mux.SendTunnel, Keys: t.sessions.GatewayKeys, HasPhones: t.hasPhones.Load, Sighted: t.sessions.Sighted, Stamps: t.stamps,
		Leads:    func() bool { return t.ctx.Err() == nil && !t.seat.Mute() },
		InTunnel: func(index uint32) bool { return t.sessions.Find(index) != nil },
		Query:    func(phone wire.Key, packet []byte) { p.visitorNames.Take(phone, packet) },
	})
	t.running.Go(func() {
		p.roaming.Run(t.ctx)
		p.names.Close()
		p.visitorNames.Close()
	})
}
