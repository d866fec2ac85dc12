package daemon

import (
	"slices"
	"testing"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/view"
)

func TestADarkClinicsOwnGatewayIsNotElsewhere(t *testing.T) {
	for name, c := range map[string]struct {
		// networks are those of gw-a, gw-b, gw-c and the reporter, who is at clinic c.
		networks [4]string
		nearby   []string
	}{
		"a network each":           {[4]string{"a", "b", "c", "c"}, []string{"gw-c"}},
		"just started":             {[4]string{"a", "b", "c", "c"}, nil},
		"one network":              {[4]string{"a", "a", "a", "a"}, []string{"gw-c"}},
		"one network, another LAN": {[4]string{"a", "a", "a", "a"}, nil},
		"a visitor":                {[4]string{"a", "b", "c", "b"}, []string{"gw-c"}},
		"a visitor on guest Wi-Fi": {[4]string{"a", "b", "c", "b"}, nil},
	} {
		var devices []chaintest.Device
		for i, device := range []string{"gw-a", "gw-b", "gw-c", "reporter"} {
			devices = append(devices, chaintest.Device{Name: device, Networks: c.networks[i : i+1], Voucher: i < 3})
		}
		org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: devices})
		w := vicinity{View: &view.View{Self: org.Key("reporter"), Roster: org.Head.Roster}, nearby: lists.Map(c.nearby, org.Key)}.elsewhere()
		inReach := lists.Among(w.keys, []wire.Key{org.Key("gw-c")})
		if len(inReach) >= w.needs || len(w.keys) < w.needs || slices.Contains(w.keys, org.Key("reporter")) {
			t.Errorf("%s: it needs %d of %v", name, w.needs, lists.Map(w.keys, org.Head.Roster.Label))
		}
	}
}
