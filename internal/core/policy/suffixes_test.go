package policy

import (
	"slices"
	"testing"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

func TestADeviceThatIsAddedLaterKnowsTheSameSuffixesAsOneThatSawThem(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: chaintest.Clinics(1, 2)})
	witness := NewGate()
	check := func(c roster.Change, want ...string) {
		t.Helper()
		org.Append(org.Change(c))
		v := &view.View{Self: org.Key("clinic-1-gateway"), Roster: org.Head.Roster, Position: org.Head.Header.Position}
		if saw, later := witness.Layout(v).Memory.Suffixes, NewGate().Layout(v).Memory.Suffixes; !slices.Equal(saw, want) || !slices.Equal(later, want) {
			t.Fatalf("one knows %v, and the later one %v, in place of %v", saw, later, want)
		}
	}
	all := []string{"z.co-op.example", "xn--a.b", "vpn", "7.example", "e.example", "a.example"}
	for i, suffix := range all {
		check(org.Head.Roster.SuffixChange(suffix), all[max(0, i+1-maxSuffixes):i+1]...)
	}
	check(org.Head.Roster.SuffixChange("vpn"), "xn--a.b", "7.example", "e.example", "a.example", "vpn")
	check(roster.SuffixRelease("e.example"), "z.co-op.example", "xn--a.b", "7.example", "a.example", "vpn")
	check(roster.Change{Networks: []roster.NetworkEdit{{Name: "former-suffix-com"}, {Name: "former-suffix-09-com"}}}, "z.co-op.example", "xn--a.b", "7.example", "a.example", "vpn")
}
