package signer_test

import (
	"fmt"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestALaterProposalOfARemovalTakesTheSavedOnesPlace(t *testing.T) {
	for name, others := range map[string][]string{"the same": nil, "a wider one": {"clinic-3-device-1"}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 9, 0)
			dark, successor := w.mesh.Clone(), w.add("successor")
			successor.Add[0].Name = texted
			removal, addition := w.propose(5, dark, w.remove(texted)), w.propose(5, dark, successor)
			early := dark.Clone()
			w.approve(dark, removal, 1, 2, 3, 4)
			w.approve(dark, addition, 1, 2, 3, 4)
			keys := []wire.Key{w.org.Key(texted)}
			for _, other := range others {
				keys = append(keys, w.org.Key(other))
			}
			w.approve(w.mesh, w.propose(6, w.mesh, roster.Change{Remove: keys}), 7, 8, 9)
			pull(w.mesh, early)
			w.routine(6, 7, 8, 9, 5)
			w.sync(dark)
			w.routine(1, 2, 3, 4, 5, 6, 7, 8, 9)
			if m, ok := w.mesh.Roster().ByName(texted); !ok || m.Key != successor.Add[0].Key {
				t.Fatalf("the addition did not follow the removal, and lost its name\n%s", w)
			}
		})
	}
}

func TestProposalsOfOneRemovalInTheSameMillisecondKeepTheSavedOrder(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.tick = 0
	dark, successor := w.mesh.Clone(), w.add("successor")
	successor.Add[0].Name = texted
	removal, addition := w.propose(5, dark, w.remove(texted)), w.propose(5, dark, successor)
	early := dark.Clone()
	w.approve(dark, removal, 1, 2, 3, 4)
	w.approve(dark, addition, 1, 2, 3, 4)
	w.approve(w.mesh, w.propose(6, w.mesh, w.add("other")), 7, 8)
	w.approve(w.mesh, w.propose(6, w.mesh, w.remove(texted)), 7, 8, 9)
	pull(w.mesh, early)
	w.routine(6, 7, 8, 9, 5)
	w.sync(dark)
	w.routine(1, 2, 3, 4, 5, 6, 7, 8, 9)
	if m, ok := w.mesh.Roster().ByName(texted); !ok || m.Key != successor.Add[0].Key {
		t.Fatalf("the addition did not follow the removal, and lost its name\n%s", w)
	}
}

func TestARemovalThatIsRejectedTooLateKeepsItsPlace(t *testing.T) {
	w := newWorld(t, 1, 0)
	dark, successor := w.mesh.Clone(), w.add("successor")
	successor.Add[0].Name = texted
	w.propose(1, dark, w.remove(texted))
	w.propose(1, dark, successor)
	s := w.begin(1, dark)
	s.Reject(signer.Survey(dark).Waiting[0])
	_ = w.finish(s, dark, signer.Options{})
	w.propose(1, w.mesh, w.add("other"))
	w.routine(1)
	if m, ok := w.mesh.Roster().ByName(texted); !ok || m.Key != successor.Add[0].Key {
		t.Fatalf("the addition did not follow the removal, and lost its name\n%s", w)
	}
}

func TestRemovalsThatOverlapASavedOneKeepItsPlace(t *testing.T) {
	const a, b, c = texted, "clinic-3-device-1", "clinic-3-device-2"
	for _, saved := range [][]string{{a}, {a, b}} {
		for _, later := range [][][]string{{{a}}, {{a, b}}, {{a, b, c}}, {{a}, {b}}, {{a}, {a, b}}, {{a, b}, {a}}, {{a, c}, {a, b}}} {
			for _, fifthSigns := range []bool{false, true} {
				t.Run(fmt.Sprint(saved, later, fifthSigns), func(t *testing.T) {
					w := newWorld(t, 9, 0)
					removeAll := func(names []string) (c roster.Change) {
						for _, name := range names {
							c.Remove = append(c.Remove, w.org.Key(name))
						}
						return c
					}
					dark, successor := w.mesh.Clone(), w.add("successor")
					successor.Add[0].Name = a
					removal, addition := w.propose(5, dark, removeAll(saved)), w.propose(5, dark, successor)
					early := dark.Clone()
					w.approve(dark, removal, 1, 2, 3, 4)
					w.approve(dark, addition, 1, 2, 3, 4)
					var ids []string
					for i, names := range later {
						ids = append(ids, w.propose(6, w.mesh, removeAll(names)))
						w.approve(w.mesh, ids[i], 7, 8, 9)
					}
					pull(w.mesh, early)
					for i := 0; fifthSigns && i < len(ids); i++ {
						_ = w.tryApprove(5, w.mesh, ids[i])
					}
					w.routine(6, 7, 8, 9, 5)
					w.sync(dark)
					w.routine(1, 2, 3, 4, 5, 6, 7, 8, 9)
					if m, ok := w.mesh.Roster().ByName(a); !ok || m.Key != successor.Add[0].Key {
						t.Fatalf("the addition did not follow the removal, and lost its name\n%s", w)
					}
				})
			}
		}
	}
}
