package roster_test

import (
	"errors"
	"net/netip"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

func TestAVoidThresholdOverrulesNoOther(t *testing.T) {
	r := apply(t, clinic(t), roster.Change{Format: roster.LatestFormat})
	n, v := len(r.Authority().Admins), len(r.Authority().Vouchers)
	void, good := roster.Change{Seen: r.Revision(), Quorum: new(n + 1), M: new(v + 1)}, roster.Change{Seen: r.Revision(), Quorum: &n, M: &v}
	for _, order := range [][]roster.Change{{void, good}, {good, void}} {
		if after, _ := r.Apply(order...); after.Authority().WantK != n || after.Authority().WantM != v {
			t.Errorf("the quorum is %d, and M is %d", after.Authority().WantK, after.Authority().WantM)
		}
	}
}

func TestNoRangeIsProposedOverAClosedSubnet(t *testing.T) {
	gateway := member("router", "elsewhere")
	gateway.Routes = []netip.Prefix{netip.MustParsePrefix("172.20.0.0/24")}
	r := apply(t, clinic(t), roster.Change{Format: roster.LatestFormat},
		roster.Change{Networks: []roster.NetworkEdit{{Name: "elsewhere"}}, Add: []roster.Member{gateway}}, roster.Change{Remove: []wire.Key{gateway.Key}})
	over := roster.Change{Networks: []roster.NetworkEdit{{Range: netip.MustParsePrefix("172.20.0.0/16")}}}
	if err := r.CheckReopening(over); !errors.Is(err, roster.ErrTaken) {
		t.Errorf("while it is closed: %v", err)
	}
	r = apply(t, r, roster.Change{Edit: []roster.MemberEdit{{Key: gateway.Key, DropRoutes: gateway.Routes}}})
	if err := r.CheckReopening(over); err != nil {
		t.Errorf("once it is released: %v", err)
	}
}

func TestARetirementThatLeavesFewerVouchersThanMIsNotCalledUndone(t *testing.T) {
	hub := member("spare", "elsewhere")
	r := apply(t, clinic(t), roster.Change{Format: roster.LatestFormat},
		roster.Change{Networks: []roster.NetworkEdit{{Name: "elsewhere"}}, Add: []roster.Member{hub}, AddVouchers: []wire.Key{hub.Key}})
	r = apply(t, r, roster.Change{M: new(len(r.Authority().Vouchers))})
	after, problems := r.Apply(roster.Change{DropVouchers: []wire.Key{hub.Key}})
	p, ok := errors.AsType[*roster.Problem](errors.Join(problems...))
	if after.Authority().IsVoucher(hub.Key) || !ok || len(p.Part.DropVouchers) > 0 {
		t.Errorf("the retirement gave %+v", problems)
	}
}
