package policy_test

import (
	"testing"

	"qmesh/internal/core/policy"
)

// This is expected to fail: it passes while the bug shows. Format 4 then holds what it would after a deliberate release.
func TestKnownIssueAnOvertakenHandoverReleasesItsSubnetInFormat4(t *testing.T) {
	org, handover := overtakenHandover(4, "taken")
	if org.Append(handover); len(policy.NewLayout(org.Head.Roster, org.Key("clinic-1-device-1")).Claims) != 1 {
		t.Error("the bug is gone")
	}
}
