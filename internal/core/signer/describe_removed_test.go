package signer_test

import (
	"slices"
	"testing"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestAnOldRuleReadsTheSameOnceItsDeviceIsRemoved(t *testing.T) {
	const server = "clinic-1-device-1"
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(1, 3)})
	network, _ := org.Head.Roster.Network("clinic-1")
	c := org.Change(roster.Change{Networks: []roster.NetworkEdit{network.Edit([]roster.Rule{{To: roster.Selector{Device: org.Key(server)}}}, true)}})
	org.Append(c)
	before := signer.Describe(org.Head.Roster, &c)
	org.Append(org.Remove(server))
	if after := signer.Describe(org.Head.Roster, &c); !slices.Equal(before, after) {
		t.Errorf("%q has become %q", before, after)
	}
}
