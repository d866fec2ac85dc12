package guard

import (
	"net/netip"
	"testing"

	"qmesh/internal/device/host/netplan"
	"qmesh/internal/device/host/netplan/plantest"
)

func TestAProofWatchesARouterOutsideTheSubnet(t *testing.T) {
	n := plantest.LAN("192.168.1.50/24", "192.168.1.1")
	link := n.Networks[0].Link
	n.Links, n.Routers = map[int]netplan.Link{link.Index: link}, nil
	n.Uplinks = []netplan.Uplink{{Link: link, Router: netip.MustParseAddr("192.168.1.254")}}
	proof := netplan.Proof{Hosts: netip.MustParsePrefix("192.168.1.48/28"), Link: link, Own: n.Networks[0].Own, Router: netip.MustParseAddr("192.168.1.1")}
	if kept := keepProofs([]netplan.Proof{proof}, n); kept != nil {
		t.Errorf("it stands behind another router: %+v", kept)
	}
}
