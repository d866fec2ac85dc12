package signer_test

import (
	"fmt"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// The log has cancelled or left out the device's addition, and holds the edit that was behind it as not done.
func TestADeviceThatIsAddedLateGetsTheEditsThatMissedIt(t *testing.T) {
	for name, addition := range map[string]func(*world) roster.Change{
		"an addition":   func(w *world) roster.Change { return w.add("locum") },
		"a replacement": func(w *world) roster.Change { return w.replace(laptop, "locum") },
	} {
		for _, adminsChange := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", ", adminsChange), func(t *testing.T) {
				w := newWorld(t, 9, 0)
				add := addition(w)
				ids := []string{w.propose(1, w.mesh, add), w.propose(1, w.mesh, roster.Change{Edit: []roster.MemberEdit{{Key: add.Add[0].Key, Tag: []string{"guest"}}}})}
				for _, id := range ids {
					w.approve(w.mesh, id, 2, 3, 4)
				}
				site := w.mesh.Clone()
				for _, id := range ids {
					w.approve(site, id, 5)
				}
				w.reject(ids[0], 1, 2, 3, 4)
				w.propose(1, w.mesh, w.add("later"))
				if w.persist(1, 2, 3, 4, 6); w.listed(ids[1]) || w.has("locum") {
					t.Fatalf("the log has not moved on\n%s", w)
				}
				if adminsChange {
					w.land(roster.Change{DropAdmins: []wire.Key{w.key(9).Public()}}, 1, 2, 3, 4, 6)
					w.land(w.add("last"), 1, 2, 3, 4, 6)
				}
				pull(site, w.mesh)
				w.sync(site)
				tool, err := chain.Load(w.mesh.Snapshot(), w.org.Scope.Scheme)
				w.must(err)
				offered := signer.Survey(tool).Waiting
				for _, item := range offered {
					if adminsChange && !item.Ordered() {
						w.approve(w.mesh, item.ID, 5, 6, 7, 8, 1)
					}
				}
				w.persist(5, 6, 7, 8, 1)
				if w.expect("locum"); !w.tagged("locum", "guest") {
					t.Errorf("the edit is lost, after these were offered: %+v", offered)
				}
				if left := signer.Survey(w.mesh).Waiting; len(left)+len(w.mesh.Stranded()) > 0 {
					t.Errorf("both have landed, and this is still owed: %+v", left)
				}
			})
		}
	}
}
