package desk

import (
	"testing"

	"qmesh/internal/core/roster"
)

func TestASearchFindsAnOwnersDevices(t *testing.T) {
	org := newRoom(t).org
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: org.Key("clinic-1-device-2"), Owner: new("José Lee")}}}))
	if got := find(org.Ledger(), "jose"); got.Total != 1 || got.Devices[0].Owner != "José Lee" {
		t.Errorf("it finds %+v", got)
	}
}
