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

var hidings = flag.Uint64("hidings", 12, "how many seeds TestAnAdminWhoHidesWhatItListsIsOutrun tries for each case")

// A hider is admin1. It never signs twice, and shows its entries when that does most harm.
type hider struct {
	*world
	rng     *rand.Rand
	changes []roster.Change
	own     []*chain.Node // by slot
	lures   map[wire.Hash][]*chain.Node
}

// open makes an opener above all others. It lists all but the entries that skip picks.
func (h *hider) open(changes []roster.Change, skip func(*chain.Node) bool) *chain.Node {
	header := chain.Header{Slot: chain.Slot{Term: 1}}
	for _, n := range slices.Concat(h.mesh.Nodes(), h.own) {
		header.Slot.Term = max(header.Slot.Term, n.Header.Slot.Term+1)
		mine := slices.ContainsFunc(h.own, func(o *chain.Node) bool { return o.Hash == n.Hash })
		if (mine || skip == nil || !skip(n)) && !slices.Contains(header.Lists, n.Hash) {
			header.Lists = append(header.Lists, n.Hash)
		}
	}
	slices.SortFunc(header.Lists, wire.Hash.Compare)
	h.own = append(h.own, h.mesh.Head().Extend(header, chain.Body{Changes: changes}))
	return h.own[len(h.own)-1]
}

func (h *hider) show(nodes ...*chain.Node) {
	for _, n := range nodes {
		_, _ = h.mesh.Add(chain.Bundle{Records: []chain.Record{h.org.Vote(n.Entry, h.key(1))}})
	}
}

// lure shows an opener, and keeps back a listed chain that has the changes the other way round.
func (h *hider) lure() {
	x, y := h.changes[0], h.changes[1]
	if order, err := h.mesh.CarryOrder(entriesOf(h.mesh.Nodes())); err == nil && order[0] == y.ID() {
		x, y = y, x
	}
	parent := h.open([]roster.Change{y}, nil)
	child := parent.Extend(chain.Header{Slot: chain.Slot{Term: parent.Header.Slot.Term, Step: 1}}, chain.Body{Changes: []roster.Change{x}})
	h.own = append(h.own, child)
	lure := h.open([]roster.Change{x, y}, nil)
	h.lures[lure.Hash] = []*chain.Node{parent, child}
	h.show(lure)
}

// spoil shows what a lure listed, once one more vote would save it.
func (h *hider) spoil() {
	for _, n := range h.mesh.Nodes() {
		if len(n.Votes) == n.Needs()-1 {
			h.show(h.lures[n.Hash]...)
		}
	}
}

func entriesOf(nodes []*chain.Node) (entries []chain.Entry) {
	for _, n := range nodes {
		entries = append(entries, n.Entry)
	}
	return entries
}

var hidingTricks = map[string]func(h *hider, next int){
	"turns the order round": func(h *hider, _ int) {
		h.spoil()
		h.lure()
	},
	"leaves out the next admin's votes": func(h *hider, next int) {
		h.spoil()
		h.lure()
		h.show(h.open(h.changes, func(n *chain.Node) bool { return n.Voted(h.key(next).Public()) }))
	},
	"shows lower terms late": func(h *hider, _ int) {
		h.spoil()
		if len(h.own) > 0 {
			h.show(h.own[h.rng.IntN(len(h.own))])
		}
		h.open(h.changes, nil)
		h.lure()
	},
	"withdraws at the last moment": func(h *hider, _ int) {
		word := chain.Withdrawal{Serial: uint64(len(h.own) + 1), Changes: []wire.Hash{h.changes[0].ID()}}
		if len(h.own) > 0 {
			word.Through = h.own[len(h.own)-1].Header.Slot
		}
		word, err := chain.SignWithdrawal(h.org.Scope, h.key(1), word)
		h.must(err)
		_, _ = h.mesh.Add(chain.Bundle{Withdrawals: []chain.Withdrawal{word}})
		h.spoil()
		h.lure()
	},
}

// Two changes wait as rivals. Admin1 acts before every command, and the others come in turn or at random.
func TestAnAdminWhoHidesWhatItListsIsOutrun(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	for name, trick := range hidingTricks {
		for honest := 5; honest <= 8; honest++ {
			for seed := range *hidings {
				t.Run(fmt.Sprint(name, "/", honest, "/", seed), func(t *testing.T) {
					t.Parallel()
					h := &hider{world: newWorld(t, 9, 0), rng: rand.New(rand.NewPCG(seed, 4)), lures: map[wire.Hash][]*chain.Node{}}
					for _, id := range h.split([]int{2}, []int{3}) {
						h.changes = append(h.changes, h.item(id).Change())
					}
					commands := 0
					for round := 0; round < 4; round++ {
						for _, admin := range h.rng.Perm(honest) {
							if h.mesh.Head().Header.Position == 0 {
								trick(h, 2+admin)
							}
							if len(signer.Survey(h.mesh).Waiting) > 0 {
								_ = h.tryApprove(2+admin, h.mesh, "")
								commands++
							}
						}
					}
					h.expect("d0", "d1")
					t.Logf("%d commands", commands)
				})
			}
		}
	}
}
