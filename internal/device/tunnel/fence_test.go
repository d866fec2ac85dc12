package tunnel

import (
	"net/netip"
	"slices"
	"testing"

	"qmesh/internal/core/roster"
	"qmesh/internal/device/tunnel/osnet"
)

func TestAFresherInvitationWidensTheFenceOfADeviceThatWaits(t *testing.T) {
	first, second := netip.MustParsePrefix("10.52.0.0/14"), netip.MustParsePrefix("100.80.0.0/24")
	pools := []roster.Pool{{Range: first}}
	for name, c := range map[string]struct {
		saved savedFence
		want  []netip.Prefix
	}{
		"before its first start": {savedFence{Invited: []netip.Prefix{first}}, []netip.Prefix{first, second}},
		"after it":               {savedFence{Fence: osnet.Fence{Pools: pools}}, []netip.Prefix{first, second}},
		"a member":               {savedFence{Fence: osnet.Fence{Address: first.Addr().Next(), Pools: pools}}, []netip.Prefix{first}},
	} {
		dir := t.TempDir()
		c.saved.Version = fenceVersion
		if err := c.saved.save(dir); err != nil {
			t.Fatal(err)
		}
		for _, ranges := range [][]netip.Prefix{{first, second}, {first, second}, {first}} {
			if err := SaveInvited(dir, ranges); err != nil {
				t.Fatal(err)
			}
		}
		saved, err := loadFence(dir)
		var got []netip.Prefix
		for _, pool := range saved.onTUN().Pools {
			got = append(got, pool.Range)
		}
		if err != nil || !slices.Equal(got, c.want) {
			t.Errorf("%s: %v, %v", name, got, err)
		}
	}
}
