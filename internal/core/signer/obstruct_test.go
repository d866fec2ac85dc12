package signer_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

var obstructions = flag.Uint64("obstructions", 100, "how many seeds TestOneAdminCannotStopTheLog tries")

// obstruct has admin1 draft a few entries of any kind, near and far, and sign them with its puppets.
func (w *world) obstruct(rng *rand.Rand) {
	o := w.org
	keys, add := w.puppets(14)
	var colleagues []wire.Key
	for _, admin := range o.Admins[1:] {
		colleagues = append(colleagues, admin.Public())
	}
	nodes, term := []*chain.Node{o.Head}, uint64(0)
	for range 1 + rng.IntN(6) {
		parent := nodes[len(nodes)-1]
		if rng.IntN(5) == 0 {
			parent = nodes[rng.IntN(len(nodes))]
		}
		var body chain.Body
		switch rng.IntN(7) {
		case 0, 1:
			body.Changes = []roster.Change{o.Change(add)}
		case 2:
			body.Changes = []roster.Change{o.Change(roster.Change{Quorum: new(12)})}
		case 3:
			body.Changes = []roster.Change{o.Change(roster.Change{DropAdmins: colleagues[:1+rng.IntN(8)]})}
		case 4:
			body.Changes = []roster.Change{o.Change(roster.Change{AddVouchers: []wire.Key{o.Key("clinic-2-device-1")}})}
		}
		h, shape := chain.Header{Slot: parent.Header.Slot}, rng.IntN(6)
		if h.Slot.Step++; shape >= 2 {
			term += []uint64{1, 1, 1, 997, 999, 5000}[rng.IntN(6)]
			h = chain.Header{Slot: chain.Slot{Term: term}, Reseat: shape >= 3, Recall: shape == 5}
			for _, n := range nodes[1:] {
				h.Lists = append(h.Lists, n.Hash)
			}
			slices.SortFunc(h.Lists, wire.Hash.Compare)
		}
		if h.Recall {
			body = chain.Body{}
		}
		n := parent.Extend(h, body)
		if parent.Header.Motion() && !parent.Header.Recall && shape == 0 {
			n = parent.Confirmation()
		}
		voters := slices.Clone(keys)
		if rng.IntN(3) == 0 {
			voters = voters[:1]
		}
		voters = slices.DeleteFunc(voters, func(key wire.Signer) bool { return !n.Judges().IsAdmin(key.Public()) })
		if _, err := w.mesh.Add(chain.Bundle{Records: []chain.Record{o.Vote(n.Entry, voters...)}}); err == nil {
			nodes = append(nodes, n)
		}
	}
}

// With odd seeds the vouchers are gone, and the others want a reseat.
func TestOneAdminCannotStopTheLog(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	seeds := []uint64{2887, 2977, 12327} // each of which once did
	for seed := range *obstructions {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, honest := newWorld(t, 9, 0), []int{2, 3, 4, 5, 6, 7, 8, 9}
			w.stalled = seed%2 == 1
			if w.obstruct(rand.New(rand.NewPCG(seed, 1))); w.mesh.Frozen() {
				t.Skip("it signed twice, which is for a thaw")
			}
			for _, item := range signer.Survey(w.mesh).Waiting {
				for _, admin := range honest {
					if s := w.begin(admin, w.mesh); seed%4 != 2 {
						s.Reject(item)
						_ = w.finish(s, w.mesh, signer.Options{})
					}
				}
			}
			var id string
			if w.stalled {
				id, _ = w.tryReseat(2, w.mesh, "clinic-1-device-1")
			} else {
				id, _ = w.tryPropose(2, w.mesh, signer.Proposal{Change: w.add("d")})
			}
			for turn := 0; turn < 5*len(honest) && w.mesh.Head().Header.Position == 0; turn++ {
				_ = w.tryApprove(honest[turn%len(honest)], w.mesh, id)
			}
			if w.expectReseated(w.stalled); w.has("d") == w.stalled || len(w.mesh.Roster().Authority().Admins) != 9 {
				t.Fatal(w)
			}
		})
	}
}
