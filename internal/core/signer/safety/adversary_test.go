package safety

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

var games = flag.Int("games", 60, "how many games TestNoReseatIsSavedBesideARival plays for each size")

// A game puts the rules to the test without the planner. The liars draft every
// entry, sign and deny everything, and choose which votes each honest admin sees.
type game struct {
	org     *chaintest.Org
	rng     *rand.Rand
	liars   int
	entries []*chain.Node // the head first
	votes   map[wire.Hash][]chain.Vote
	records []Record
	changes []Approval
}

func (g *game) parent(n *chain.Node) *chain.Node {
	return g.entries[slices.IndexFunc(g.entries, func(p *chain.Node) bool { return p.Hash == n.Header.Parent })]
}

func (g *game) extends(n, ancestor *chain.Node) bool {
	for n.Header.Position > ancestor.Header.Position {
		n = g.parent(n)
	}
	return n == ancestor
}

// view returns a ledger with the entries up to n, and some share of the other votes.
func (g *game) view(n *chain.Node, share float64, lies bool) *chain.Ledger {
	l := g.org.Ledger()
	for _, e := range g.entries[1:] {
		r := chain.Record{Entry: e.Entry}
		for i, v := range g.votes[e.Hash] {
			if g.extends(n, e) || g.rng.Float64() < share && (lies || i >= g.liars) {
				r.Votes = append(r.Votes, v)
			}
		}
		_, _ = l.Add(chain.Bundle{Records: []chain.Record{r}})
	}
	return l
}

func (g *game) draft() *chain.Node {
	parent := g.entries[g.rng.IntN(len(g.entries))]
	p := chain.Proposal{Parent: parent.Hash, Reseat: parent.Header.Motion() || g.rng.IntN(2) == 0}
	if !parent.Header.Motion() {
		c := roster.Change{Networks: []roster.NetworkEdit{{Name: fmt.Sprint("x", len(g.changes))}}}
		if p.Recall = p.Reseat && g.rng.IntN(4) == 0; !p.Recall {
			p.Changes, g.changes = []roster.Change{c}, append(g.changes, Approval{Change: c, Reseat: true})
		}
		if p.Reseat || g.rng.IntN(2) == 0 {
			p.Term = max(uint64(len(g.entries)-g.rng.IntN(3)%len(g.entries)), parent.Header.Slot.Term+1)
		}
	}
	for _, e := range g.entries[1:] {
		if p.Term > e.Header.Slot.Term && !g.extends(parent, e) {
			if p.Lists = append(p.Lists, e.Entry); p.Reseat {
				p.Omit = append(p.Omit, e.IDs...)
			}
		}
		if p.Term > 0 && p.Reseat && g.rng.IntN(4) > 0 {
			p.Drops = append(p.Drops, e.Hash)
		}
	}
	l := g.view(parent, 0, false)
	e, err := l.Draft(p)
	if err != nil || g.votes[e.Header.Hash()] != nil {
		return nil
	}
	body, _ := e.Open()
	n := parent.Extend(e.Header, body)
	for _, liar := range g.org.Admins[:g.liars] {
		v, _ := chain.SignVote(g.org.Scope, liar, e.Header, e.Header.Drops)
		g.votes[n.Hash] = append(g.votes[n.Hash], v)
	}
	g.entries = append(g.entries, n)
	return n
}

// offer has an honest admin sign an entry if the rules allow it.
func (g *game) offer(admin int, n *chain.Node) {
	g.records[admin].Approved = slices.Clone(g.changes)
	view := g.view(n, float64(g.rng.IntN(3))/2, n.Header.Reseat)
	s := Open(g.org.Admins[admin], &g.records[admin], view)
	if s.Vote(n.Entry) == nil {
		g.votes[n.Hash] = append(g.votes[n.Hash], s.Record.Votes[len(s.Record.Votes)-1].Vote)
	}
}

// play reports whether a confirmation gets saved, and whether a rival does too.
func (g *game) play() (reseated, forked bool) {
	for range 10 {
		n := g.entries[g.rng.IntN(len(g.entries))]
		if n == g.org.Head || g.rng.IntN(5) > 0 {
			n = g.draft()
		}
		eager := []float64{0.3, 0.6, 1}[g.rng.IntN(3)]
		for admin := g.liars; n != nil && admin < len(g.org.Admins); admin++ {
			if g.rng.Float64() < eager {
				g.offer(admin, n)
			}
		}
	}
	l := g.view(g.org.Head, 1, true)
	saved := lists.Filter(g.entries[1:], func(n *chain.Node) bool { return l.Node(n.Hash) != nil && l.Node(n.Hash).Saved })
	for _, c := range lists.Filter(saved, func(n *chain.Node) bool { return n.Header.Confirms() }) {
		reseated, forked = true, forked || slices.ContainsFunc(saved, func(n *chain.Node) bool { return !g.extends(n, c) && !g.extends(c, n) })
	}
	return reseated, forked
}

func TestNoReseatIsSavedBesideARival(t *testing.T) {
	for _, c := range []struct {
		admins, liars int
		tolerated     bool
	}{{3, 1, true}, {4, 1, true}, {5, 1, true}, {9, 2, true}, {3, 2, false}, {5, 2, false}} {
		t.Run(fmt.Sprintf("%d liars of %d", c.liars, c.admins), func(t *testing.T) {
			t.Parallel()
			org := chaintest.New(chaintest.Spec{Admins: c.admins, Devices: chaintest.Clinics(1, 1), Cheap: true})
			reseats, forks := 0, 0
			for seed := 0; seed < *games; seed++ {
				g := &game{
					org: org, rng: rand.New(rand.NewPCG(uint64(seed), 0)), liars: c.liars,
					entries: []*chain.Node{org.Head}, votes: map[wire.Hash][]chain.Vote{}, records: make([]Record, c.admins),
				}
				reseated, forked := g.play()
				if forked && c.tolerated {
					t.Fatalf("game %d saves a reseat and a rival", seed)
				} else if forked {
					forks++
				} else if reseated {
					reseats++
				}
			}
			if t.Logf("%d reseats, %d forks", reseats, forks); reseats == 0 || !c.tolerated && forks == 0 {
				t.Error("the games test too little")
			}
		})
	}
}
