package signer_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer"
)

var seeds = flag.Uint64("seeds", 400, "how many random histories to try")

// TestRandomHistories has honest admins act at random at cut-off sites. Then
// all but a bare quorum lose their keys, and those left must finish everything.
func TestRandomHistories(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	var rounds [4]atomic.Int64
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rounds[randomHistory(t, seed)].Add(1)
		})
	}
	t.Cleanup(func() {
		for i := range rounds {
			t.Logf("%d histories needed %d commands from each admin", rounds[i].Load(), i)
		}
	})
}

func randomHistory(t *testing.T, seed uint64) (rounds int) {
	r := rand.New(rand.NewPCG(seed, 1))
	n := []int{2, 3, 4, 5, 9}[r.IntN(5)]
	k := min(n, n/2+1+r.IntN(4)/3)
	w := newWorld(t, n, k)
	sites := []*chain.Ledger{w.mesh, w.mesh.Clone(), w.mesh.Clone()}
	saved := savedOrder{after: map[wire.Hash][]wire.Hash{}, precedes: map[[2]wire.Hash]bool{}, rank: map[wire.Hash]int{}}
	removals := map[wire.Hash][]wire.Key{}
	for step := range 10 + r.IntN(12*n) {
		admin, at := 1+r.IntN(n), sites[r.IntN(len(sites))]
		w.stalled = r.IntN(3) > 0
		if r.IntN(4) == 0 {
			w.sync(at)
		}
		s := w.begin(admin, at)
		act(w, r, s, step)
		_ = w.finish(s, at, signer.Options{Again: r.IntN(25) == 0})
		for _, node := range at.Nodes() {
			for _, c := range node.Changes {
				if c.OnlyRemoves() {
					removals[c.ID()] = c.Remove
				}
			}
			if node.Saved {
				saved.note(at, node)
			}
		}
	}
	w.stalled = false
	w.sync(sites...)
	w.vouches = true // which is true, since all the sites have met
	survivors := r.Perm(n)[:k]
	for ; len(signer.Survey(w.mesh).Waiting) > 0; rounds++ {
		if rounds == 3 {
			t.Fatalf("admins %v (from 0) of %d are stuck\n%s", survivors, n, w)
		}
		for _, admin := range survivors {
			s := w.begin(admin+1, w.mesh)
			w.must(s.Approve(s.Survey().Waiting...))
			_ = w.finish(s, w.mesh, signer.Options{})
		}
	}
	w.expect()
	checkLanded(w, saved.after, removals)
	return rounds
}

// A savedOrder is the order that saved entries have given to changes.
type savedOrder struct {
	// after maps each change that was ever saved to those that must land before it.
	after map[wire.Hash][]wire.Hash
	// precedes holds the pairs in the order that was saved first, inside one entry too.
	precedes map[[2]wire.Hash]bool
	// rank numbers the changes as they were first saved. One owes no precedence to another that was saved only later.
	rank map[wire.Hash]int
}

// note takes in a saved entry. It may not turn round a pair that another saved before it.
func (o savedOrder) note(l *chain.Ledger, node *chain.Node) {
	first := func(a, b wire.Hash) bool {
		o.precedes[[2]wire.Hash{a, b}] = !o.precedes[[2]wire.Hash{b, a}]
		return o.precedes[[2]wire.Hash{a, b}]
	}
	for i, id := range node.IDs {
		for _, earlier := range node.IDs[:i] {
			first(earlier, id)
		}
		after, known := o.after[id]
		if !known {
			o.rank[id] = len(o.after)
		}
		for p := l.Node(node.Header.Parent); p != nil; p = l.Node(p.Header.Parent) {
			for _, earlier := range p.IDs {
				if o.rank[earlier] <= o.rank[id] && first(earlier, id) {
					after = append(after, earlier)
				}
			}
		}
		o.after[id] = after
	}
}

func act(w *world, r *rand.Rand, s *signer.Session, step int) {
	waiting := s.Survey().Waiting
	switch choice := r.IntN(10); {
	case choice < 2 || len(waiting) == 0:
		c := w.add(fmt.Sprint("d", step))
		if r.IntN(4) == 0 {
			c = w.remove(fmt.Sprintf("clinic-%d-device-%d", 1+r.IntN(4), 1+r.IntN(3)))
		}
		if item, err := s.Prepare(signer.Proposal{Change: c}); err == nil {
			w.must(s.Approve(item))
		}
	case choice < 3:
		s.Reject(waiting[r.IntN(len(waiting))])
	case choice < 7:
		w.must(s.Approve(waiting[r.IntN(len(waiting))]))
	default:
		w.must(s.Approve(waiting...))
	}
}

// checkLanded checks that each saved change is in the log once, and in its order. A removal
// that admins set aside (A4) is logged from its order, under another id, so its keys must be there.
func checkLanded(w *world, saved map[wire.Hash][]wire.Hash, removals map[wire.Hash][]wire.Key) {
	var log []wire.Hash
	var gone []wire.Key
	for position := range w.mesh.Head().Header.Position + 1 {
		record, _ := w.mesh.Record(position)
		body, err := record.Entry.Open()
		w.must(err)
		for _, c := range body.Changes {
			if slices.Contains(log, c.ID()) {
				w.Fatalf("%s landed twice", c.ID().Short())
			}
			log, gone = append(log, c.ID()), append(gone, c.Remove...)
		}
	}
	relogged := func(id wire.Hash) bool {
		keys := removals[id]
		return !slices.Contains(log, id) && len(keys) > 0 && !slices.ContainsFunc(keys, func(key wire.Key) bool { return !slices.Contains(gone, key) })
	}
	for id, earlier := range saved {
		at := slices.Index(log, id)
		if !relogged(id) && (at < 0 || slices.ContainsFunc(earlier, func(e wire.Hash) bool { return !slices.Contains(log[:at], e) && !relogged(e) })) {
			w.Fatalf("saved change %s was lost or reordered: it is at %d", id.Short(), at)
		}
	}
}
