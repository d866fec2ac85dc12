package signer_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer"
)

// expectOneSavedChain checks that no two saved entries are rivals. Only a seal could choose between them, so no reseat would be safe.
func (w *world) expectOneSavedChain() {
	w.Helper()
	saved := lists.Filter(w.mesh.Nodes(), func(n *chain.Node) bool { return n.Saved })
	for i := 1; i < len(saved); i++ {
		if !w.mesh.Extends(saved[i].Ref(), saved[i-1].Ref()) {
			w.Fatalf("two rivals are saved\n%s", w)
		}
	}
}

func TestPassingAChangeOverLeavesAReseatPossible(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.stalled = true
	w.propose(1, w.mesh, w.add("a"))
	w.approve(w.mesh, w.propose(4, w.mesh, w.add("b")), 7, 5, 1, 8, 5)
	for i := range 18 {
		_ = w.tryApprove(1+i%9, w.mesh, "")
		w.expectOneSavedChain()
	}
	w.destroyed = true
	w.reseatTo("clinic-1-gateway")
	w.expect("a", "b")
}

// reseatTo has all nine admins make one device the only voucher.
func (w *world) reseatTo(device string) {
	w.Helper()
	keys := []wire.Key{w.org.Key(device)}
	_, held := w.tryPropose(1, w.mesh, signer.Proposal{Change: w.begin(1, w.mesh).Reseating(keys), Reseat: true})
	w.must(held)
	if w.routine(1, 2, 3, 4, 5, 6, 7, 8, 9); !slices.Equal(w.mesh.Roster().Authority().Vouchers, keys) {
		w.Fatalf("the reseat does not land\n%s", w)
	}
}

func TestAWithdrawnRemovalBlocksNoReseat(t *testing.T) {
	w := newWorld(t, 9, 0)
	alarm := w.propose(1, w.mesh, w.remove(laptop))
	w.approve(w.mesh, alarm, 2, 3)
	w.reject(alarm, 1, 2, 3)
	w.stalled, w.destroyed = true, true
	w.reseatTo("clinic-2-gateway")
	w.expect(laptop)
}

// While the vouchers are down, admins who all sign at one device keep a reseat possible.
func TestOneDeskSavesNoRivals(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 2))
			n := []int{3, 5, 9}[r.IntN(3)]
			w := newWorld(t, n, 0)
			w.stalled = true
			for step := range 5 * n {
				s := w.begin(1+r.IntN(n), w.mesh)
				act(w, r, s, step)
				_ = w.finish(s, w.mesh, signer.Options{})
				w.expectOneSavedChain()
			}
		})
	}
}

// One of three admins has voted for it, and another may be lying, so the old vouchers may have sealed it.
func TestAReseatPassesAWithdrawnChangeOnTheOwnersWord(t *testing.T) {
	w := newWorld(t, 3, 0)
	w.stalled = true
	w.reject(w.propose(1, w.mesh, w.tag(laptop, "oops")), 1)
	keys := []wire.Key{w.org.Key("clinic-2-gateway")}
	_, _ = w.tryPropose(1, w.mesh, signer.Proposal{Change: w.begin(1, w.mesh).Reseating(keys), Reseat: true})
	if w.routine(1, 2, 3); !errors.Is(w.held, signer.ErrTrustsDenials) {
		t.Fatalf("the tool does not ask for the owner's word\n%s", w)
	}
	w.destroyed = true
	if w.routine(1, 2, 3); !slices.Equal(w.mesh.Roster().Authority().Vouchers, keys) || w.tagged(laptop, "oops") {
		t.Errorf("the vouchers are %v\n%s", w.mesh.Roster().Authority().Vouchers, w)
	}
}
