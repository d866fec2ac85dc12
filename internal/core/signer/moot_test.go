package signer_test

import (
	"testing"

	"qmesh/internal/core/roster"
)

func TestAChangeThatHasComeToTakeADevicesLastNetworkStillWaits(t *testing.T) {
	w := newWorld(t, 5, 0)
	guest := w.add("guest")
	guest.Add[0].Networks = []string{"east", "west"}
	w.land(guest, 1, 2, 3)
	leaving := func(network string) roster.Change {
		return roster.Change{Edit: []roster.MemberEdit{{Key: guest.Add[0].Key, Leave: []string{network}}}}
	}
	desk := w.mesh.Clone()
	id := w.propose(5, desk, leaving("east"))
	w.land(leaving("west"), 1, 2, 3)
	if w.sync(desk); !w.listed(id) {
		t.Fatal("it is hidden, and the device stays in that network")
	}
}
