package signer_test

import (
	"fmt"
	"testing"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer"
)

// regret has admin 1 propose some additions, and then reject the oldest, one command each. A complete removal waits behind them.
func (w *world) regret(proposed, rejected int) {
	var ids []string
	for i := range proposed {
		ids = append(ids, w.propose(1, w.mesh, w.add(fmt.Sprint("d", i))))
	}
	w.approve(w.mesh, w.propose(2, w.mesh, w.remove("clinic-2-device-1")), 3, 4, 5, 6)
	for _, id := range ids[:rejected] {
		w.reject(id, 1)
	}
}

// Each term holds the whole queue, and every later command must read it.
func TestRejectionsPileUpNoTerms(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.vouches = true
	w.regret(40, 20)
	if terms := lists.Filter(w.mesh.Nodes(), func(n *chain.Node) bool { return n.Header.Opener() }); len(terms) > 4 {
		t.Errorf("%d terms wait", len(terms))
	}
	for range 2 {
		w.approve(w.mesh, "", 1, 2, 3, 4, 5)
	}
	w.expect("-clinic-2-device-1", "-d0", "-d19", "d20", "d39")
}

// BenchmarkRemovalBehindRejections times a first signature on a removal while 300 changes wait, of which some are rejected.
func BenchmarkRemovalBehindRejections(b *testing.B) {
	for _, rejected := range []int{0, 100} {
		w := newWorld(b, 9, 0)
		w.regret(300, rejected)
		b.Run(fmt.Sprint(rejected), func(b *testing.B) {
			for b.Loop() {
				delete(w.records, 7)
				s := w.begin(7, w.mesh)
				item, err := s.Prepare(signer.Proposal{Change: w.remove("clinic-1-device-1")})
				w.must(err)
				w.must(s.Approve(item))
				_, err = s.Sign(signer.Options{})
				w.must(err)
			}
		})
	}
}
