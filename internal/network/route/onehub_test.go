package route_test

import (
	"testing"
	"time"

	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/proof/sim/simnet"
)

func TestALaptopThatReachesOneHubFindsEveryServer(t *testing.T) {
	const hubs, servers = 5, 8
	var specs []spec
	var uplinks []simnet.Uplink
	for i := range hubs + servers + 1 {
		specs, uplinks = append(specs, spec{i, i < hubs}), append(uplinks, map[bool]simnet.Uplink{true: public, false: hard}[i < hubs])
	}
	eachSeed(t, uplinks, specs, func(_ *testing.T, w *world) {
		only, laptop := w.devices[0], w.devices[hubs+servers]
		for _, hub := range w.devices[:hubs] {
			if w.link(laptop, hub); hub != only {
				w.link(hub, only)
			}
		}
		for _, server := range w.devices[hubs:][:servers] {
			w.link(server, w.devices[1])
		}
		laptop.deaf = func(from route.Hop, _ packet.Packet) bool {
			return from.Addr.Addr() != only.host.Endpoint(simnet.Port).Addr()
		}
		w.wait(time.Minute)
		for _, server := range w.devices[hubs:][:servers] {
			w.once(laptop, server, packet.Handshakes)
		}
	})
}
