package receipt

import (
	"net/netip"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

func TestASiteWhoseStandbyHasSignedIsHeard(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Devices: chaintest.Clinics(1, 3)})
	gateway, standby, lan := org.Key("clinic-1-gateway"), org.Key("clinic-1-device-1"), []netip.Prefix{netip.MustParsePrefix("192.168.1.0/24")}
	pairing := &roster.Pairing{Gateway: gateway, Shared: []netip.Addr{lan[0].Addr().Next()}}
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: gateway, AddRoutes: lan}}}))
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: standby, AddRoutes: lan, Standby: pairing}}}))
	r := Facts{Roster: org.Head.Roster, Barred: org.Ledger().Barred}.Report(map[wire.Key]Signed{standby: {Key: standby}})
	if len(r.Unheard) > 0 || len(r.Missing) != 2 {
		t.Errorf("%v are unheard, and %v missing", r.Unheard, r.Missing)
	}
}
