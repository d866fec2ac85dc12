package guard

import (
	"net/netip"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/device/host/netplan"
	"qmesh/internal/device/host/netplan/plantest"
)

func TestAnswersFollowAGatewayToItsNewAddress(t *testing.T) {
	r := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: chaintest.Clinics(1, 1)}).Head.Roster
	gateway, _ := r.ByName("clinic-1-gateway")
	n := plantest.LAN("192.168.1.50/24", "192.168.1.1")
	former, present := netip.MustParseAddr("192.168.1.2"), netip.MustParseAddr("192.168.1.3")
	for name, c := range map[string]struct {
		was    netip.Addr
		known  Whereabouts
		want   netip.Addr
		sought bool
	}{
		"it answers there, and its record is old": {former, Whereabouts{Answers: present, Recorded: []netip.Addr{former}, Beaconed: present}, present, false},
		"its route has been idle since":           {present, Whereabouts{Recorded: []netip.Addr{former}, Beaconed: present}, present, false},
		"only a beacon says so":                   {former, Whereabouts{Recorded: []netip.Addr{former}, Beaconed: present}, former, true},
		"its record says so":                      {former, Whereabouts{Recorded: []netip.Addr{present}}, present, false},
	} {
		sought := false
		proofs := findGateways([]netplan.Proof{{Gateway: gateway.Key, Own: n.Networks[0].Own, Via: c.was}}, r, n,
			func(wire.Key) Whereabouts { return c.known }, func(wire.Key) { sought = true })
		if proofs[0].Via != c.want || sought != c.sought {
			t.Errorf("%s: answers go by %v, and it is sought: %v", name, proofs[0].Via, sought)
		}
	}
}
