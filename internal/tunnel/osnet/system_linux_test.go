package osnet

import (
	"maps"
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// In any other order, the daemon's packets to a covered endpoint are lost for a moment.
func TestTheWayOutIsAddedBeforeTheRouteThatCoversIt(t *testing.T) {
	subnet := netip.MustParsePrefix("10.0.0.0/24")
	plan := Plan{Address: netip.MustParseAddr("100.96.0.2"), Routes: []netip.Prefix{subnet}}
	uplink := netlink.Route{Table: unix.RT_TABLE_MAIN, Type: unix.RTN_UNICAST, LinkIndex: 2, Gw: net.IPv4(10, 1, 0, 1)}
	var links []int
	for _, route := range slices.SortedFunc(maps.Values(wantedRoutes(plan, 7, []netlink.Route{uplink})), addedBefore) {
		if prefixOf(route.Dst) == subnet {
			links = append(links, route.LinkIndex)
		}
	}
	if want := []int{2, 7, 0}; !slices.Equal(links, want) {
		t.Errorf("routes are added on links %v, want the uplink, the tunnel and the backstop: %v", links, want)
	}
}
