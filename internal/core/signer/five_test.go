package signer_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/core/signer/safety"
)

var quorums = flag.Uint64("quorums", 300, "how many seeds TestAnyFiveApprovalsLandAChange tries")

// A printed change is one whose id a command gave to its proposer.
type printed struct {
	id   string
	keys []wire.Key // those that it removes
	done func() bool
}

// Nine admins propose, approve and reject at three desks that are seldom in touch. Then any five approve any id that was printed.
// They decide nothing else, except a change that one of them has signed, which may be saved where they cannot see.
func TestAnyFiveApprovalsLandAChange(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	const patience = 4
	var rounds [patience + 1]atomic.Int64
	for seed := range *quorums {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, rng := newWorld(t, 9, 0), rand.New(rand.NewPCG(seed, 6))
			open := lists.Filter(w.muddle(rng), func(p printed) bool {
				cutOff := len(p.keys) > 0 && lists.Every(p.keys, w.mesh.Barred) // other orders may have done that, under other ids
				return !cutOff && !p.done()
			})
			if len(open) == 0 {
				t.Skip("everything has landed")
			}
			goal, five := open[rng.IntN(len(open))], []int{}
			for _, admin := range rng.Perm(8)[:5] {
				five = append(five, 1+admin)
			}
			w.vouches = true // which is true, since all the desks have met
			round, verdicts := 0, map[string]bool{goal.id: true}
			for ; !goal.done(); round++ {
				if round == patience {
					t.Fatalf("admins %v cannot land %s: %v\n%s", five, goal.id, w.item(goal.id).Notes, w)
				}
				for _, admin := range five {
					if !goal.done() && !w.decide(admin, goal.id, true) {
						t.Fatalf("admin%d does not know %s\n%s", admin, goal.id, w)
					}
				}
				if round > 0 && !goal.done() {
					w.decideObstacles(rng, five, verdicts)
				}
			}
			w.expect()
			rounds[round].Add(1)
		})
	}
	t.Cleanup(func() {
		for i := 1; i <= patience; i++ {
			t.Logf("%d changes needed %d approvals from each admin", rounds[i].Load(), i)
		}
	})
}

// One of the five has signed a wider removal, behind a rival, and so cannot sign where the others did.
// That may be saved out of sight, so the entry waits for its signer's word. The cut-off does not.
func TestACompleteRemovalIsLoggedPastAWiderOne(t *testing.T) {
	w := newWorld(t, 9, 0)
	site, wider := w.mesh.Clone(), w.remove("clinic-1-device-1")
	wider.Remove = append(wider.Remove, w.org.Key("clinic-1-device-2"))
	w.propose(9, site, w.add("rival"))
	inTheWay := w.propose(5, site, wider)
	id := w.propose(1, w.mesh, w.remove("clinic-1-device-1"))
	w.approve(w.mesh, id, 2, 3, 4)
	if w.sync(site); !w.mesh.Barred(wider.Remove[0]) {
		t.Error("five have signed against it, and it is not cut off")
	}
	w.decide(5, inTheWay, false)
	for range 3 {
		for admin := 1; admin <= 5; admin++ {
			w.decide(admin, id, true)
		}
	}
	w.expect("-clinic-1-device-1", "clinic-1-device-2")
}

// Only its proposer is known to have signed a removal that four others have saved out of sight.
func TestALoneRemovalKeepsItsPlace(t *testing.T) {
	w := newWorld(t, 9, 0)
	removal := w.propose(1, w.mesh, w.remove("clinic-1-device-1"))
	site := w.mesh.Clone()
	w.approve(site, removal, 2, 3, 4, 5)
	later := w.propose(6, w.mesh, w.add("later"))
	for _, admin := range slices.Repeat([]int{7, 8, 9, 1, 6}, 3) {
		w.decide(admin, later, true)
	}
	w.expect("-later")
	w.sync(site)
	w.routine(6, 7, 8, 9, 1)
	w.expect("later", "-clinic-1-device-1")
}

// muddle plays a random history, and then lets all the desks meet.
func (w *world) muddle(rng *rand.Rand) (ids []printed) {
	desks := []*chain.Ledger{w.mesh, w.mesh, w.mesh.Clone(), w.mesh.Clone()}
	for step := range 3 + rng.IntN(25) {
		at := desks[rng.IntN(len(desks))]
		if rng.IntN(4) == 0 {
			w.sync(at)
		}
		s := w.begin(1+rng.IntN(9), at)
		if s.IsAdmin() != nil {
			continue
		}
		waiting, made := s.Survey().Waiting, signer.Item{}
		c, done := w.someChange(rng, step)
		switch choice := rng.IntN(10); {
		case choice < 3 || len(waiting) == 0:
			if item, err := s.Prepare(signer.Proposal{Change: c}); err == nil {
				w.must(s.Approve(item))
				made = item
			}
		case choice < 5:
			if item := waiting[rng.IntN(len(waiting))]; !item.Settled() {
				s.Reject(item)
			}
		case choice < 9:
			w.must(s.Approve(waiting[rng.IntN(len(waiting))]))
		default:
			w.must(s.Approve(waiting...))
		}
		if held := w.finish(s, at, signer.Options{}); made.ID != "" && (held == nil || s.Published(made)) {
			for _, id := range s.IDs(made) {
				ids = append(ids, w.printed(at, id, c, done))
			}
		}
	}
	w.sync(desks...)
	return ids
}

// printed allows for an id that names only a part of a removal.
func (w *world) printed(at *chain.Ledger, id string, c roster.Change, done func() bool) printed {
	for _, o := range at.Orders() {
		if chain.RemovalID(o.Keys).Short() == id {
			return printed{id, o.Keys, func() bool { return safety.Removed(w.mesh.Roster(), o.Keys...) }}
		}
	}
	return printed{id, c.Remove, done}
}

// someChange returns an addition, a removal of one or two of three devices, or the retirement of admin9, and a test of whether it has landed.
func (w *world) someChange(rng *rand.Rand, step int) (c roster.Change, done func() bool) {
	switch name := fmt.Sprint("d", step); rng.IntN(8) {
	case 0:
		c = roster.Change{Networks: []roster.NetworkEdit{{Name: name}}, DropAdmins: []wire.Key{w.key(9).Public()}}
		return c, func() bool { _, ok := w.mesh.Roster().Network(name); return ok }
	case 1, 2, 3:
		for _, i := range rng.Perm(3)[:1+rng.IntN(2)] {
			c.Remove = append(c.Remove, w.org.Key(fmt.Sprint("clinic-1-device-", 1+i)))
		}
		return c, func() bool { return safety.Removed(w.mesh.Roster(), c.Remove...) }
	default:
		return w.add(name), func() bool { return w.has(name) }
	}
}

// decide is "approve ID" or "reject ID". It reports whether the admin's desk knows the id.
func (w *world) decide(admin int, id string, yes bool) bool {
	s := w.begin(admin, w.mesh)
	sit := s.Survey()
	known := append(sit.Waiting, sit.Abandoned...)
	i := slices.IndexFunc(known, func(item signer.Item) bool { return item.ID == id })
	switch {
	case i < 0:
		return false
	case yes:
		w.must(s.Approve(known[i]))
	case !known[i].Settled():
		s.Reject(known[i])
	}
	_ = w.finish(s, w.mesh, signer.Options{})
	return true
}

// decideObstacles has five admins all approve, or all reject, each change in the way that one of them has signed.
func (w *world) decideObstacles(rng *rand.Rand, five []int, verdicts map[string]bool) {
	var keys []wire.Key
	for _, admin := range five {
		keys = append(keys, w.key(admin).Public())
	}
	view := safety.Read(w.mesh)
	for _, n := range view.Nodes {
		for _, c := range n.Changes {
			signers, id := safety.Voters(n), signer.ID(&c).Short()
			_, decided := verdicts[id]
			if decided || len(lists.Among(signers, keys)) == 0 || !safety.Above(n.Header.Slot, view.Head.Header.Slot) {
				continue
			}
			verdicts[id] = rng.IntN(2) == 0
			for _, admin := range five {
				w.decide(admin, id, verdicts[id])
			}
		}
	}
}

// Its signers cannot know that it is saved, and if they waited for denials, a false alarm could stop the log for good.
func TestARejectedRemovalThatWasSavedHoldsNothingUpAndIsLogged(t *testing.T) {
	w := newWorld(t, 9, 0)
	removal := w.propose(1, w.mesh, w.remove("clinic-1-device-1"))
	site := w.mesh.Clone()
	w.approve(site, removal, 2, 3, 4, 5)
	w.reject(removal, 1)
	later := w.propose(6, w.mesh, w.add("later"))
	for _, admin := range slices.Repeat([]int{7, 8, 9, 1, 6}, 3) {
		w.decide(admin, later, true)
	}
	if !w.has("later") {
		t.Fatal("the later change waits")
	}
	w.sync(site)
	w.routine(6, 7, 8, 9, 1)
	w.expect("-clinic-1-device-1")
}
