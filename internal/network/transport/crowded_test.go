package transport_test

import (
	"sync/atomic"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/proof/lab/wan"
)

// Forty callers turn to TCP at a hub that has time for a fifth of their messages. A site that has nothing but TCP must not notice.
func TestACrowdOnTCPHoldsUpNeitherTunnelsNorASiteThatHasNoUDP(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		blocked := wan.Site{Delay: hop, NAT: wan.Hard, TCPOnly: true}
		specs := []spec{{voucher: true}, {site: 1}, {site: 2}, {site: 2}}
		for range 40 {
			specs = append(specs, spec{site: 3})
		}
		m := newMesh(t, []wan.Site{public, blocked, hard, hard}, specs...)
		hub, walled, servers, crowd := m.devices[0], m.devices[1], m.devices[2:4], m.devices[4:]
		for _, d := range m.devices[1:] {
			m.link(d, hub)
		}
		m.SetSite(3, blocked)
		for _, d := range crowd {
			m.until("the crowd is on TCP", func() bool { return hub.Route(d.key).Kind == route.TCP })
		}
		flows := []*download{m.download(walled, servers[0]), m.download(crowd[0], servers[1])}

		var served atomic.Int64
		hub.Handle(packet.Replica, func(from wire.Key, _ []byte) {
			if time.Sleep(25 * time.Millisecond); from == walled.key {
				served.Add(1)
			}
		})
		for _, d := range append(crowd, walled) {
			m.every(200*time.Millisecond, func() { d.Send(hub.key, packet.Replica, []byte("news")) })
		}
		for _, flow := range flows {
			flow.gap.Store(0)
		}
		defer time.Sleep(time.Second) // virtual time cannot pass while Close waits for a handler that sleeps
		defer hub.Handle(packet.Replica, func(wire.Key, []byte) {})
		time.Sleep(4 * time.Second)
		for i, flow := range flows {
			if gap := time.Duration(max(flow.gap.Load(), time.Now().UnixNano()-flow.last.Load())); gap > 200*time.Millisecond {
				t.Errorf("flow %d was silent for %v", i, gap)
			}
		}
		if served.Load() < 18 {
			t.Errorf("the hub read %d of the site's 20 messages", served.Load())
		}
	})
}
