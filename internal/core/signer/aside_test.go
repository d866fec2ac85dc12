package signer_test

import (
	"encoding/binary"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestAHugeRemovalThatWaitsIsSetAsideForATheft(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Cheap: true, Devices: chaintest.Clinics(3, 3)})
	huge := org.Remove("clinic-2-device-1")
	for i := range uint32(10_001) {
		var key wire.Key
		binary.BigEndian.PutUint32(key[:], i+1)
		huge.Remove = append(huge.Remove, key)
	}
	l := org.Ledger()
	if _, err := l.Add(org.Queue(huge, org.Change(roster.Change{Suffix: "behind.internal"}))); err != nil {
		t.Fatal(err)
	}
	rest, aside := signer.SetAside(l.Snapshot())
	lean, err := chain.Load(rest, org.Scope.Scheme)
	if err != nil || aside == nil {
		t.Fatalf("set aside: %v, with %v", aside != nil, err)
	}
	r := lean.Roster()
	if waiting := signer.Survey(lean).Waiting; len(waiting) > 0 || r.Root() != l.Roster().Root() {
		t.Errorf("the rest has %d changes waiting, or another roster", len(waiting))
	}
	if !aside.Concerns(org.Admins[0].Public(), r.Authority()) || aside.Concerns(org.Admins[1].Public(), r.Authority()) {
		t.Error("only its proposer needs the whole ledger")
	}
	for device, bears := range map[string]bool{"clinic-1-device-1": false, "clinic-2-device-1": true, "clinic-1-gateway": true} {
		if aside.Bears(r, org.Remove(device)) != bears {
			t.Errorf("it bears on the removal of %s: %v", device, !bears)
		}
	}
}
