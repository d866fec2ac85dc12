package route

import (
	"net/netip"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/lan"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/probe"
)

func TestACallerIsANeighbourOnlyIfItSeesThisDeviceOnTheLAN(t *testing.T) {
	onLink := Hop{Addr: netip.MustParseAddrPort("192.168.1.1:5000")}
	for seen, want := range map[string]Kind{"192.168.1.10:1": LAN, "198.51.100.2:41820": Direct} {
		n := pairNode(t, nil)
		n.SetPrefixes(0, []netip.Prefix{netip.MustParsePrefix("192.168.1.10/24")})
		hail := lan.New(otherKey, wire.Hash{}, n.ev.Rand).Beacon(lan.AskAddress, 0)
		n.Receive(0, onLink, hail)
		answer := probe.Probe{Answer: n.prober.Fresh(n.peers.Get(otherKey), onLink), Seen: netip.MustParseAddrPort(seen)}
		n.Receive(0, onLink, packet.Packet{Type: packet.Message, From: otherKey, Channel: packet.Probes, Body: wire.Encode(answer)})
		n.Receive(0, onLink, hail)
		local, near := n.Flush().Snapshots[0].Way.Local, len(n.Surroundings().Nearby) > 0
		if kind := n.Route(otherKey).Kind; kind != want || local != (want == LAN) || near != (want == LAN) {
			t.Errorf("seen at %s, the route is %s, local %v, and the peer near %v", seen, kind, local, near)
		}
	}
}
