package cli

import (
	"net/netip"
	"testing"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

func TestBeforeFormat6APairsLastSavedRouteIsNotWithdrawn(t *testing.T) {
	old, next := []netip.Prefix{netip.MustParsePrefix("192.168.1.0/24")}, []netip.Prefix{netip.MustParsePrefix("192.168.2.0/24")}
	for _, format := range []uint64{roster.MergeFormat, roster.SubnetFormat} {
		org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Format: format, Devices: chaintest.Clinics(1, 2)})
		gateway := org.Key("clinic-1-gateway")
		pairing := &roster.Pairing{Gateway: gateway, Shared: []netip.Addr{netip.MustParseAddr("192.168.1.2")}}
		r, _ := org.Head.Roster.Apply(roster.Change{Edit: []roster.MemberEdit{{Key: gateway, AddRoutes: old}, {Key: org.Key("clinic-1-device-1"), AddRoutes: old, Standby: pairing}}})
		drop := roster.MemberEdit{Key: gateway, DropRoutes: old}
		if refused := endsAPairForGood(r, drop); refused != (format < roster.SubnetFormat) {
			t.Errorf("format %d: it is refused: %t", format, refused)
		}
		if r, _ = r.Apply(roster.Change{Edit: []roster.MemberEdit{{Key: gateway, AddRoutes: next}}}); endsAPairForGood(r, drop) {
			t.Errorf("format %d: it is refused once the new route is saved", format)
		}
	}
}
