package route_test

import (
	"fmt"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/timing"
	"qmesh/internal/proof/sim/simnet"
)

// enlarge adds enough absent members to make a large mesh.
func (w *world) enlarge() {
	var c roster.Change
	for i := range timing.LargeMesh {
		name := fmt.Sprint("absent", i)
		key := wire.Key(wire.Digest("test/1", name))
		c.Add = append(c.Add, roster.Member{Key: key, Tunnel: wire.TunnelKey(key), Name: name, Networks: []string{"site0"}})
	}
	w.members, _ = w.members.Apply(c)
	for _, d := range w.devices {
		d.cfg.View().Roster = w.members
	}
}

func TestInALargeMeshOnlyGatewaysAndThoseWithNoUDPDialALateHubAtOnce(t *testing.T) {
	t.Parallel()
	noUDP := easy
	noUDP.NoUDP = true
	w := newWorld(t, 0, []simnet.Uplink{public, easy, easy, noUDP}, []spec{{0, true}, {site: 1}, {2, true}, {site: 3}})
	hub, laptop, gateway, walled := w.devices[0], w.devices[1], w.devices[2], w.devices[3]
	w.enlarge()
	began := w.Now()
	if w.link(walled, hub); w.Now()-began > timing.HeadStart {
		t.Errorf("a laptop with no UDP took %v to link", w.Now()-began)
	}
	w.link(laptop, hub)
	w.link(gateway, hub)

	hub.deaf = func(route.Hop, packet.Packet) bool { return true }
	w.wait(5 * time.Second / 2)
	hub.deaf = nil
	if w.wait(5 * time.Second); laptop.dials > 0 || gateway.dials == 0 {
		t.Errorf("a late hub drew %d dials from a laptop and %d from a gateway, want only the gateway's", laptop.dials, gateway.dials)
	}

	laptop.host.Site().Set(noUDP)
	if w.wait(timing.HeadStart + 5*time.Second/2); laptop.routeTo(hub).Kind != route.TCP {
		t.Errorf("with its UDP blocked, the laptop's route is %+v", laptop.routeTo(hub))
	}
}

func TestADeviceThatSearchesForItsSiteGivesUDPNoHeadStart(t *testing.T) {
	t.Parallel()
	noUDP := easy
	noUDP.NoUDP = true
	w := newWorld(t, 0, []simnet.Uplink{public, easy}, []spec{{0, true}, {site: 1}})
	hub, laptop := w.devices[0], w.devices[1]
	w.enlarge()
	w.link(laptop, hub)
	laptop.host.Site().Set(noUDP)
	laptop.SetLinks(w.Now(), route.Links{Enlisted: true})
	laptop.Knock(w.Now(), hub.key, packet.Urgent, []byte("check"))
	if laptop.flush(); laptop.dials == 0 {
		t.Error("its knock waits")
	}
}
