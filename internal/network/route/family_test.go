package route_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"qmesh/internal/network/route"
	"qmesh/internal/proof/sim/simnet"
)

// The simulated network has no IPv6, so the test carries the packets. It loses the broadcasts that go by IPv4.
func TestANeighbourWithOnlyIPv6KeepsHearingOneWithBoth(t *testing.T) {
	w := newWorld(t, 0, []simnet.Uplink{easy}, []spec{{voucher: true}, {}})
	both, only := route.New(w.devices[0].cfg, 0), route.New(w.devices[1].cfg, 0)
	both.SetPrefixes(0, []netip.Prefix{netip.MustParsePrefix("192.168.1.1/24"), netip.MustParsePrefix("2001:db8::1/64")})
	only.SetPrefixes(0, []netip.Prefix{netip.MustParsePrefix("2001:db8::2/64")})
	hops := map[*route.Node]route.Hop{both: {Addr: netip.MustParseAddrPort("[fe80::1%eth0]:41820")}, only: {Addr: netip.MustParseAddrPort("[fe80::2%eth0]:41820")}}
	for now := time.Second; now < 10*time.Minute; now += time.Second {
		for _, ends := range [][2]*route.Node{{only, both}, {both, only}} {
			from, to := ends[0], ends[1]
			from.Tick(now)
			out := from.Flush()
			for _, s := range out.Sends {
				if s.Hop == hops[to] {
					to.Receive(now, hops[from], s.Packet)
				}
			}
			for _, beacon := range out.Broadcasts {
				if from == only {
					to.Receive(now, hops[from], beacon)
				}
			}
		}
		if now > 10*time.Second && !slices.Contains(only.Surroundings().Nearby, w.devices[0].key) {
			t.Fatal("it had forgotten its neighbour at", now)
		}
	}
}
