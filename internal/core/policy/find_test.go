package policy_test

import (
	"testing"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/policy"
)

func TestANameNeverStandsInForAKey(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(1, 3)})
	key := org.Key("clinic-1-device-1")
	org.Append(org.Add(chaintest.Device{Name: key.Short(), Networks: []string{"clinic-1"}}))
	if m, ok := policy.Identify(org.Head.Roster, key.Short()); !ok || m.Key != key {
		t.Errorf("the start of a member's key means %+v", m)
	}
	org.Append(org.Remove("clinic-1-device-1"))
	if m, ok := policy.Identify(org.Head.Roster, key.Short()); ok {
		t.Errorf("the start of a removed key means %+v", m)
	}
}

func TestAWrongEndingFindsNoRemovedNamesake(t *testing.T) {
	const name = "clinic-1-device-1"
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(1, 3)})
	org.Append(org.Remove(name))
	successor := org.Add(chaintest.Device{Name: "new", Networks: []string{"clinic-1"}})
	successor.Add[0].Name = name
	org.Append(successor)
	for text, want := range map[string]int{name: 2, name + ".clinic-1": 2, name + ".qmesh.internal": 0, name + ".clinic-2": 0} {
		if found := policy.Candidates(org.Head.Roster, text); len(found) != want {
			t.Errorf("%s may mean %v", text, found)
		}
	}
}

func TestAWholeKeyIsFoundWithoutAWalk(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(3, 70)})
	member, removed := org.Key("clinic-1-device-1"), org.Key("clinic-1-device-2")
	org.Append(org.Remove("clinic-1-device-2"))
	for _, key := range []string{member.String(), removed.String()} {
		var found []policy.Candidate
		allocations := testing.AllocsPerRun(3, func() { found = policy.Keyed(org.Head.Roster, key) })
		if len(found) != 1 || found[0].Key.String() != key || allocations > 50 {
			t.Errorf("found %v with %v allocations", found, allocations)
		}
	}
}
