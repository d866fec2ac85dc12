package policy_test

import (
	"net/netip"
	"testing"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
)

// This is expected to fail: it passes while the bug shows. Format 4 then holds what it would after a deliberate release.
func TestKnownIssueAnOvertakenHandoverReleasesItsSubnetInFormat4(t *testing.T) {
	org, handover := overtakenHandover(4, "taken")
	if org.Append(handover); len(policy.NewLayout(org.Head.Roster, org.Key("clinic-1-device-1")).Claims) != 1 {
		t.Error("the bug is gone")
	}
}

// This is expected to fail too. Format 1 holds what it would after a release, and a new route at another clinic.
func TestKnownIssueALaptopThatWasOffLosesASubnetThatMovedInFormat1(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Format: 1, Devices: chaintest.Clinics(2, 4)})
	old, heir, routes := org.Key("clinic-1-device-3"), org.Key("clinic-1-device-2"), []netip.Prefix{netip.MustParsePrefix("192.168.7.0/24")}
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: old, AddRoutes: routes}}}))
	var off laptop
	before := off.look(t, org)
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: old, DropRoutes: routes}, {Key: heir, AddRoutes: routes}}}))
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: heir, Leave: []string{"clinic-1"}, Join: []string{"clinic-2"}}}}))
	if len(off.look(t, org).Claims) == len(before.Claims) {
		t.Error("the bug is gone")
	}
}

// This is expected to fail too. The log does not say whether the gateway joined its second network before it gave the subnet up.
func TestKnownIssueALaptopThatWasOffLosesASubnetThatMovedToASecondNetwork(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: chaintest.Clinics(3, 4)})
	old, heir, routes := org.Key("clinic-1-device-3"), org.Key("clinic-3-device-2"), []netip.Prefix{netip.MustParsePrefix("192.168.7.0/24")}
	edit := func(edits ...roster.MemberEdit) {
		org.Append(org.Change(roster.Change{Seen: org.Head.Roster.Revision(), Edit: edits}))
	}
	edit(roster.MemberEdit{Key: old, AddRoutes: routes})
	var off laptop
	before := off.look(t, org)
	edit(roster.MemberEdit{Key: old, Leave: []string{"clinic-1"}, Join: []string{"clinic-2", "clinic-3"}})
	edit(roster.MemberEdit{Key: old, DropRoutes: routes}, roster.MemberEdit{Key: heir, AddRoutes: routes})
	if len(off.look(t, org).Claims) == len(before.Claims) {
		t.Error("the bug is gone")
	}
}
