package onlink

import (
	"net/netip"
	"testing"

	"qmesh/internal/chain/chaintest"
	"qmesh/internal/roster"
	"qmesh/internal/view"
	"qmesh/internal/wire"
)

func TestAGatewayAnswersNoDeviceThatIsCutOff(t *testing.T) {
	subnet := netip.MustParsePrefix("192.168.7.0/24")
	devices := chaintest.Clinics(1, 2)
	gateway, laptop := devices[0].Member(0), devices[1].Member(0)
	gateway.Routes = []netip.Prefix{subnet}
	r, _ := roster.Empty().Apply(roster.Change{
		Add: []roster.Member{gateway, laptop}, AddVouchers: []wire.Key{gateway.Key},
		AddAdmins: []roster.Admin{{Key: chaintest.Key(0, "admin1").Public(), Name: "admin1"}},
	})
	addr := func(key wire.Key) netip.Addr {
		m, _ := r.Member(key)
		return m.Addr
	}
	q, out := question{Asker: addr(laptop.Key), Gateway: addr(gateway.Key), Hosts: subnet}, map[wire.Key]struct{}{laptop.Key: {}}
	for name, v := range map[string]*view.View{"member": {}, "barred": {Barred: out}, "suspended": {Suspended: out}} {
		v.Self, v.Roster = gateway.Key, r
		if _, answered := q.concerns(v); answered != (name == "member") {
			t.Errorf("%s: answered is %t", name, answered)
		}
	}
}
