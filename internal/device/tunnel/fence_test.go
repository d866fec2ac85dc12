package tunnel

import (
	"net/netip"
	"slices"
	"testing"

	"qmesh/internal/core/roster"
	"qmesh/internal/device/tunnel/osnet"
)

func TestAFresherInvitationWidensTheFenceOfADeviceThatWaits(t *testing.T) {
	first, second := netip.MustParsePrefix("10.60.0.0/14"), netip.MustParsePrefix("100.80.0.0/24")
	pools, invitations := []roster.Pool{{Range: first}}, [][]netip.Prefix{{first}, {first, second}, {first, second}, {first}}
	for name, c := range map[string]struct {
		saved       osnet.Fence
		invitations [][]netip.Prefix
		want        []netip.Prefix
	}{
		"before its first start":          {osnet.Fence{}, invitations, []netip.Prefix{first, second}},
		"after it":                        {osnet.Fence{Pools: pools}, invitations, []netip.Prefix{first, second}},
		"a member":                        {osnet.Fence{Address: first.Addr().Next(), Pools: pools}, invitations, []netip.Prefix{first}},
		"invited by an earlier release":   {osnet.Fence{}, [][]netip.Prefix{nil}, []netip.Prefix{NewLogsRange, roster.DefaultRange}},
		"and then told the mesh's ranges": {osnet.Fence{Pools: []roster.Pool{{Range: NewLogsRange}}}, [][]netip.Prefix{nil, {second}}, []netip.Prefix{second}},
	} {
		dir := t.TempDir()
		if err := (savedFence{Version: fenceVersion, Fence: c.saved}).save(dir); err != nil {
			t.Fatal(err)
		}
		for _, ranges := range c.invitations {
			if err := SaveInvited(dir, ranges); err != nil {
				t.Fatal(err)
			}
		}
		daemons := untilAdmitted(dir, c.saved)
		var got []netip.Prefix
		for _, pool := range daemons.Pools {
			got = append(got, pool.Range)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the daemon guards %v", name, got)
		}
		if c.saved.Empty() { // it may be meant for userspace mode
			daemons = osnet.Fence{}
		}
		if watchs, err := LoadFence(dir); err != nil || !slices.Equal(watchs.Pools, daemons.Pools) {
			t.Errorf("%s: the watch guards %v, %v", name, watchs.Pools, err)
		}
	}
}
