package signer_test

import (
	"errors"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestAnApprovalIsNotSignedAgainOnceItWouldCompleteARemoval(t *testing.T) {
	chaintest.InBothFormats(t, func(t *testing.T, format uint64) {
		w := newWorldIn(t, format, 5, 4)
		phone, away := []wire.Key{w.org.Key("clinic-1-device-1")}, w.mesh.Clone()
		id := w.propose(1, away, roster.Change{Quorum: new(3)})
		w.approve(w.mesh, w.propose(2, w.mesh, w.add("d")), 3, 4, 5)
		_, err := w.mesh.Add(chain.Bundle{Orders: []chain.Order{w.org.Order(phone, w.key(3), w.key(4), w.key(5))}})
		w.must(err)
		if held := w.finish(w.begin(1, w.mesh), w.mesh, signer.Options{}); !errors.Is(held, signer.ErrUnforeseen) || len(w.mesh.Nodes()) > 0 {
			t.Fatalf("held back by %v\n%s", held, w)
		}
		w.approve(w.mesh, id, 1, 2, 3, 4)
		if format == 4 { // somebody must sign under the lower quorum
			w.propose(3, w.mesh, roster.Change{Remove: phone})
		}
		if !w.mesh.Barred(phone[0]) {
			t.Error("once shown, the change did not complete the removal")
		}
	})
}

// Passing over a removal takes five admins who never signed it, so five of whom one did must decide it.
func TestARetirementBesideAWaitingRemovalLandsOnceThatIsDecided(t *testing.T) {
	for name, decide := range map[string]func(w *world, removal string){
		"rejected by its signer": func(w *world, removal string) { w.reject(removal, 3) },
		"approved":               func(w *world, _ string) { w.persist(1, 2, 3, 4, 5) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 9, 0)
			removal := w.propose(3, w.mesh, w.remove("clinic-1-device-1"))
			id := w.propose(1, w.mesh, roster.Change{DropAdmins: []wire.Key{w.key(9).Public()}})
			retired := func() bool {
				for i := range 15 {
					_ = w.tryApprove(1+i%5, w.mesh, id)
				}
				return !w.mesh.Roster().Authority().IsAdmin(w.key(9).Public())
			}
			if retired() {
				t.Fatal("it passed a removal that may be saved elsewhere")
			}
			if decide(w, removal); !retired() {
				t.Fatalf("the retirement still waits\n%s", w)
			}
		})
	}
}
