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

var harassments = flag.Uint64("harassments", 10, "how many seeds TestAnAdminWhoKeepsOpeningTermsIsOutrun tries for each case")

// A trick turns a plain proposal to supersede everything into what admin1 signs.
type trick func(w *world, p *chain.Proposal)

var tricks = []struct {
	name string
	play trick
}{
	{"copies", func(*world, *chain.Proposal) {}},
	{"drops", func(_ *world, p *chain.Proposal) {
		for i := range p.Term {
			p.Drops = append(p.Drops, wire.Digest("nothing", i))
		}
	}},
	{"changes", func(w *world, p *chain.Proposal) {
		p.Changes = []roster.Change{w.add(fmt.Sprint("bait", p.Term))}
	}},
	{"unsignable changes", func(w *world, p *chain.Proposal) {
		p.Changes, p.Lists = []roster.Change{w.add(fmt.Sprint("bait", p.Term))}, slices.DeleteFunc(p.Lists, func(e chain.Entry) bool {
			return !w.mesh.Node(e.Header.Hash()).Voted(w.key(1).Public())
		})
	}},
	{"recalls", func(w *world, p *chain.Proposal) {
		p.Reseat = true
		for _, n := range w.mesh.Nodes() {
			p.Omit = append(p.Omit, n.IDs...)
		}
		motion := w.lie(*p)
		p.Term, p.Recall, p.Drops = p.Term+1, true, []wire.Hash{motion.Header.Hash()}
		for _, n := range w.mesh.Nodes() {
			p.Drops = append(p.Drops, n.Hash)
		}
	}},
	{"poor parents", func(w *world, p *chain.Proposal) {
		step := *p
		for _, n := range w.mesh.Nodes() {
			step.Omit = append(step.Omit, n.IDs...)
		}
		step.Reseat, step.Drops = false, nil
		parent := w.lie(step)
		p.Parent, p.Term = parent.Header.Hash(), p.Term+1
	}},
	{"same parent", func(w *world, p *chain.Proposal) {
		for _, n := range w.mesh.Nodes() {
			if n.Header.Motion() && w.stalled {
				p.Parent = n.Header.Parent
			}
		}
		p.Drops = slices.DeleteFunc(p.Drops, func(drop wire.Hash) bool { return drop == p.Parent })
	}},
	{"names nothing", func(_ *world, p *chain.Proposal) { p.Drops = nil }},
}

func (w *world) lie(p chain.Proposal) chain.Entry {
	e, err := w.mesh.Draft(p)
	w.must(err)
	v, err := chain.SignVote(w.org.Scope, w.key(1), e.Header, nil)
	w.must(err)
	_, err = w.mesh.Add(chain.Bundle{Records: []chain.Record{{Entry: e, Votes: []chain.Vote{v}}}})
	w.must(err)
	return e
}

// harass has admin1 open a term above all others, without signing twice. With the vouchers gone it is a motion.
func (w *world) harass(play trick) {
	p := chain.Proposal{Parent: w.mesh.Head().Hash, Term: w.mesh.Head().Header.Slot.Term + 1, Reseat: w.stalled}
	for _, n := range w.mesh.Nodes() {
		p.Lists, p.Term = append(p.Lists, n.Entry), max(p.Term, n.Header.Slot.Term+1)
		if w.stalled && !n.Header.Motion() {
			p.Drops = append(p.Drops, n.Hash)
		}
		for i, id := range n.IDs {
			if w.stalled && !n.Changes[i].Reseat {
				p.Omit = append(p.Omit, id)
			}
		}
	}
	play(w, &p)
	w.lie(p)
}

// Admin1 acts after every command. The others come in turn, and with odd seeds those who have been keep an agent running.
func TestAnAdminWhoKeepsOpeningTermsIsOutrun(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	for _, c := range []struct {
		name              string
		honest            int
		reseat, all, race bool
	}{
		{name: "5 approve one change", honest: 5}, {name: "8 approve one change", honest: 8},
		{name: "5 approve all", honest: 5, all: true}, {name: "8 approve all", honest: 8, all: true},
		{name: "5 settle a race", honest: 5, all: true, race: true},
		{name: "7 reseat", honest: 7, reseat: true}, {name: "8 reseat", honest: 8, reseat: true},
		{name: "8 reseat past a change", honest: 8, reseat: true, race: true},
	} {
		for seed := range 2*uint64(len(tricks)) + *harassments {
			// The first seeds play one trick each, and the rest mix them.
			only, name := int(seed/2), "mixed"
			if only < len(tricks) {
				name = tricks[only].name
			}
			t.Run(fmt.Sprint(c.name, "/", name, "/", seed), func(t *testing.T) {
				t.Parallel()
				w, rng := newWorld(t, 9, 0), rand.New(rand.NewPCG(seed, 2))
				var id string
				site := w.mesh.Clone()
				if c.race {
					w.propose(4, site, w.add("rival"))
				}
				if w.stalled = c.reseat; c.reseat {
					w.sync(site)
					id = w.reseat(2)
				} else {
					id = w.propose(2, w.mesh, w.add("d"))
				}
				if w.sync(site); c.all {
					id = ""
				}
				done := func() bool { return w.has("d") || len(w.mesh.Roster().Authority().Vouchers) == 1 }
				for turn := 1; turn < 3*c.honest && !done(); turn++ {
					if only < len(tricks) {
						w.harass(tricks[only].play)
					} else {
						w.harass(tricks[rng.IntN(len(tricks))].play)
					}
					for agent := 0; seed%2 == 1 && agent < min(turn, c.honest/2); agent++ {
						_ = w.finish(w.begin(2+agent, w.mesh), w.mesh, signer.Options{FollowOnly: true})
					}
					_ = w.tryApprove(2+turn%c.honest, w.mesh, id)
				}
				if w.expect(); !done() {
					t.Fatal(w)
				}
			})
		}
	}
}

// A bare seven must start again after a waiting change, and admin1 can answer each new motion with its own.
// They then sign at a device that hears no more from it.
func TestAdminsWhoSignApartOutlastARestlessOne(t *testing.T) {
	for _, trick := range tricks {
		t.Run(trick.name, func(t *testing.T) {
			t.Parallel()
			w, honest := bereft(t, 9), []int{2, 3, 4, 5, 6, 7, 8}
			w.propose(4, w.mesh, w.add("waiting"))
			w.reseat(2)
			for turn := 1; turn < 2*len(honest) && w.mesh.Head().Header.Position == 0; turn++ {
				w.harass(trick.play)
				_ = w.tryApprove(honest[turn%len(honest)], w.mesh, "")
			}
			apart := w.mesh.Clone()
			for turn := range 4 * len(honest) {
				if w.mesh.Head().Header.Position == 0 {
					w.harass(trick.play)
				}
				_ = w.tryApprove(honest[turn%len(honest)], apart, "")
			}
			w.sync(apart)
			w.expectReseated(true)
		})
	}
}
