package signer_test

import (
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestARemovalThatAQuorumRejectedNoLongerWaits(t *testing.T) {
	w := newWorld(t, 9, 5)
	id := w.propose(1, w.mesh, w.remove("clinic-1-device-1"))
	if keys := signer.Count(w.mesh).Removing; len(keys) != 1 {
		t.Fatalf("%v wait", keys)
	}
	w.reject(id, 2, 3, 4, 5, 6)
	if keys := signer.Count(w.mesh).Removing; len(keys) != 0 {
		t.Errorf("%v still wait", keys)
	}
}

func TestASwitchOfFormatIsNoTheft(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(1, 3), Format: 1})
	old, l := []wire.Key{org.Key("a WireGuard key of long ago")}, org.Ledger()
	_, err := l.Add(chain.Bundle{
		Records: []chain.Record{org.Vote(chaintest.Child(org.Head, org.Change(roster.Change{Format: 2, Remove: old})).Entry, org.Admins[0])},
		Orders:  []chain.Order{org.Order(old, org.Admins[0])},
	})
	if b := signer.Count(l); err != nil || len(b.Removing) != 0 || b.Items != 1 {
		t.Errorf("%v wait among %d changes: %v", b.Removing, b.Items, err)
	}
}

// A daemon counts for each status, and hears no entry meanwhile. Allocations stand in for time.
func TestCountingALongOrderIsLessWorkThanASurvey(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(1, 3)})
	keys, l := make([]wire.Key, 2000), org.Ledger()
	for i := range keys {
		keys[i] = wire.Key{1, byte(i >> 8), byte(i)}
	}
	if _, err := l.Add(chain.Bundle{Orders: []chain.Order{org.Order(keys, org.Admins[0])}}); err != nil {
		t.Fatal(err)
	}
	var b signer.Backlog
	count, survey := testing.AllocsPerRun(3, func() { b = signer.Count(l) }), testing.AllocsPerRun(3, func() { signer.Survey(l) })
	if b.Items != 1 || !slices.Equal(b.Removing, keys) || count >= survey {
		t.Errorf("%d items remove %d keys; a count allocates %v times, and a survey %v", b.Items, len(b.Removing), count, survey)
	}
}

func TestAnOldSeatingNamesNoLaterSuccessor(t *testing.T) {
	w := newWorld(t, 9, 5)
	w.land(w.succeed(9, "carol"), 1, 2, 3, 4, 5)
	judges := &roster.Authority{Incoming: []roster.Admin{w.org.Admin("bob")}}
	deeds, _, err := signer.Recount(&chaintest.Child(w.org.Head, roster.Change{Seat: true}).Entry, judges, w.mesh.Roster())
	w.must(err)
	if text := deeds[0].Lines[0].Text; !strings.Contains(text, "bob") || strings.Contains(text, "carol") {
		t.Error(text)
	}
}
