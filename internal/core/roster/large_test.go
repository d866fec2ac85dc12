package roster_test

import (
	"fmt"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

func strangers(from, n int) (keys []wire.Key) {
	for i := range n {
		keys = append(keys, wire.Key(wire.Digest("stranger", from+i)))
	}
	return keys
}

func TestALargeRemovalIsWorkedOutOnce(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: chaintest.Clinics(1, 3)})
	r, keys := org.Head.Roster, strangers(0, 3000)
	first, problems := r.Apply(roster.Change{Remove: append(keys, keys[0])})
	clear(problems)
	// An agent reads the log again, and so has another copy of the roster and of the change.
	again, problems := new(*r).Apply(roster.Change{Remove: append(slices.Clone(keys), keys[0])})
	if again != first || len(problems) != 1 || wire.Reason(problems[0]) != roster.ErrRemoved {
		t.Errorf("the outcome is shared: %v, with the problems %v", again == first, problems)
	}

	laptop := org.Key("clinic-1-device-1")
	other, _ := r.Apply(roster.Change{Remove: []wire.Key{laptop}})
	if next, _ := other.Apply(roster.Change{Remove: append(keys, keys[0])}); next.Has(laptop) || !first.Has(laptop) {
		t.Error("it is shared with another roster")
	}
	if next, _ := r.Apply(roster.Change{Remove: append(keys, laptop)}); next.Has(laptop) {
		t.Error("it is shared with another change")
	}
}

func TestManyQuestionsAboutTheRemovedGetTheAnswersThatOneDoes(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: chaintest.Clinics(1, 100)})
	keys := strangers(0, roster.Remembered+3000) // so that the first are only fingerprints
	for i := 1; i < 80; i++ {
		keys = append(keys, org.Key(fmt.Sprint("clinic-1-device-", i)))
	}
	r, _ := org.Head.Roster.Apply(roster.Change{Remove: keys})
	removed := r.RemovedTest()
	for _, key := range slices.Concat(strangers(len(keys), 3000), keys, slices.Collect(r.Keys())) {
		if _, want := r.Removed(key); removed(key) != want {
			t.Fatalf("%s: removed is %v", key.Short(), !want)
		}
	}
	for i := 1; i < 100; i++ {
		name := fmt.Sprint("clinic-1-device-", i)
		var want []roster.Removed
		if i < 80 {
			want = append(want, roster.Removed{Key: org.Key(name), Name: name})
		}
		if named, like := r.RemovedNamed(name), r.RemovedLike(org.Key(name)); !slices.Equal(named, want) || !slices.Equal(like, want) {
			t.Errorf("%s: by name %v, and by key %v", name, named, like)
		}
	}
	if allocations := testing.AllocsPerRun(10, func() { r.RemovedNamed("1") }); allocations > 0 {
		t.Errorf("a further question walks them all, with %v allocations", allocations)
	}
}
