package fence

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"qmesh/internal/core/roster"
	"qmesh/internal/device/host/netplan"
)

func TestAFresherInvitationWidensTheFenceOfADeviceThatWaits(t *testing.T) {
	first, second := netip.MustParsePrefix("10.60.0.0/14"), netip.MustParsePrefix("100.80.0.0/24")
	pools, invitations := []roster.Pool{{Range: first}}, [][]netip.Prefix{{first}, {first, second}, {first, second}, {first}}
	for name, c := range map[string]struct {
		saved       netplan.Fence
		invitations [][]netip.Prefix
		want        []netip.Prefix
	}{
		"before its first start":          {netplan.Fence{}, invitations, []netip.Prefix{first, second}},
		"after it":                        {netplan.Fence{Pools: pools}, invitations, []netip.Prefix{first, second}},
		"a member":                        {netplan.Fence{Address: first.Addr().Next(), Pools: pools}, invitations, []netip.Prefix{first}},
		"invited by an earlier release":   {netplan.Fence{}, [][]netip.Prefix{nil}, []netip.Prefix{NewLogsRange, roster.DefaultRange}},
		"and then told the mesh's ranges": {netplan.Fence{Pools: []roster.Pool{{Range: NewLogsRange}}}, [][]netip.Prefix{nil, {second}}, []netip.Prefix{second}},
	} {
		dir := t.TempDir()
		if err := (State{Version: fenceVersion, Fence: c.saved}).save(dir); err != nil {
			t.Fatal(err)
		}
		for _, ranges := range c.invitations {
			if err := SaveInvited(dir, ranges); err != nil {
				t.Fatal(err)
			}
		}
		daemons := UntilAdmitted(dir, c.saved)
		var got []netip.Prefix
		for _, pool := range daemons.Pools {
			got = append(got, pool.Range)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the daemon guards %v", name, got)
		}
		if c.saved.Empty() { // it may be meant for userspace mode
			daemons = netplan.Fence{}
		}
		if watchs, err := Load(dir); err != nil || !slices.Equal(watchs.Pools, daemons.Pools) {
			t.Errorf("%s: the watch guards %v, %v", name, watchs.Pools, err)
		}
	}
}

func TestAFencesSavedPoolsOutlastTheInvitationsFile(t *testing.T) {
	pools := []roster.Pool{{Range: netip.MustParsePrefix("100.80.0.0/24")}}
	for name, spoil := range map[string]func(file string) error{
		"whole":   func(string) error { return nil },
		"missing": os.Remove,
		"damaged": func(file string) error { return os.Truncate(file, 5) },
	} {
		dir := t.TempDir()
		waiting := State{Version: fenceVersion, Fence: netplan.Fence{Pools: pools}}
		if err := errors.Join(waiting.save(dir), SaveInvited(dir, []netip.Prefix{pools[0].Range}), spoil(filepath.Join(dir, invitedFile))); err != nil {
			t.Fatal(err)
		}
		saved, err := Read(dir)
		if err != nil || !slices.Equal(saved.Fence.Pools, pools) {
			t.Errorf("%s: the saved fence has %v, %v", name, saved.Fence.Pools, err)
		}
		if daemons := UntilAdmitted(dir, saved.Fence); !slices.Equal(daemons.Pools, pools) {
			t.Errorf("%s: the daemon guards %v", name, daemons.Pools)
		}
		if watchs, err := Load(dir); err != nil || !slices.Equal(watchs.Pools, pools) {
			t.Errorf("%s: the watch guards %v, %v", name, watchs.Pools, err)
		}
	}
}
