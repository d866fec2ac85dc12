package roster_test

import (
	"net/netip"
	"reflect"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

func TestASkimmedChangeKeepsAllThatShowsAGateway(t *testing.T) {
	laptop, router, phone := numbered(1, "site"), numbered(2, "site"), numbered(3, "site")
	router.Routes, phone.Via = []netip.Prefix{netip.MustParsePrefix("10.0.0.0/24")}, router.Key
	kept := roster.Change{
		Remove: []wire.Key{{4}}, Add: []roster.Member{router, phone}, AddVouchers: []wire.Key{{5}},
		Edit: []roster.MemberEdit{{Key: wire.Key{6}, AddRoutes: router.Routes}},
	}
	whole := kept
	whole.Add, whole.Reason, whole.Base = []roster.Member{laptop, router, phone}, "a new clinic", 7
	replacement := roster.Change{Add: []roster.Member{laptop}, Replaces: router.Key}
	for _, c := range [][2]roster.Change{{whole, kept}, {replacement, replacement}, {{Suffix: "example"}, {}}} {
		r := wire.NewReader(wire.Encode(c[0]))
		if got := roster.SkimGateways(r); r.Close() != nil || !reflect.DeepEqual(got, c[1]) {
			t.Errorf("want %+v, and got %+v", c[1], got)
		}
	}
}
