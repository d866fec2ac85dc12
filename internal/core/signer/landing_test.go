package signer_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/core/signer/safety"
)

var landings = flag.String("landings", "0:200", "the seeds `FROM:TO` that TestAnApprovedChangeLands runs")

// mostCommands is how many commands each admin who is present may have to run.
const mostCommands = 3

// Honest admins propose, cross, approve, reject, withdraw and stay away. Then their devices meet, and a quorum
// or more of them take turns at what the tool prints, until every change that a quorum approved has landed.
func TestAnApprovedChangeLands(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	var from, to uint64
	if _, err := fmt.Sscanf(*landings, "%d:%d", &from, &to); err != nil {
		t.Fatalf("-landings wants FROM:TO: %v", err)
	}
	var mu sync.Mutex
	took := map[int]int{}
	for first := from; first < to; first += 50 {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			t.Parallel()
			for seed := first; seed < min(first+50, to); seed++ {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					q := newQuarrel(t, seed)
					q.history()
					commands := q.finale()
					mu.Lock()
					defer mu.Unlock()
					took[commands]++
				})
			}
		})
	}
	t.Cleanup(func() {
		for _, commands := range slices.Sorted(maps.Keys(took)) {
			t.Logf("%d histories needed %d commands from each admin", took[commands], commands)
		}
	})
}

// withApprovals returns a world whose log has them.
func withApprovals(t testing.TB, admins, k int) *world {
	w := newWorld(t, admins, k)
	w.org = chaintest.New(chaintest.Spec{Admins: admins, K: k, Format: roster.MergeFormat, Devices: chaintest.Clinics(4, 4), Cheap: true})
	w.mesh = w.org.Ledger()
	return w
}

// A wish is a change, with what the people behind the keys have said of it.
type wish struct {
	done               func() bool
	yes, ever          map[int]bool
	shown              int // the count that the mesh last showed
	withdrawn, removal bool
	// These count commands from the start, or are 0.
	proposed, saved, landed int
	behind                  []*wish // in a saved chain
}

// count returns how many admins last gave an answer.
func (w *wish) count(answer bool) int {
	return len(lists.Filter(slices.Collect(maps.Values(w.yes)), func(yes bool) bool { return yes == answer }))
}

type quarrel struct {
	*world
	rng    *rand.Rand
	n, k   int
	wishes map[string]*wish
	clock  int
}

func newQuarrel(t *testing.T, seed uint64) *quarrel {
	size := [][2]int{{9, 5}, {5, 3}, {9, 5}, {3, 2}, {5, 4}}[seed%5]
	return &quarrel{world: withApprovals(t, size[0], size[1]), rng: rand.New(rand.NewPCG(seed, 9)), n: size[0], k: size[1], wishes: map[string]*wish{}}
}

func (q *quarrel) history() {
	desks := []*chain.Ledger{q.mesh}
	if q.rng.IntN(3) > 0 { // a third of the runs have one desk, and so no crossing
		desks = append(desks, q.mesh, q.mesh.Clone(), q.mesh.Clone())
	}
	active := q.rng.Perm(q.n)[:q.k+q.rng.IntN(q.n-q.k+1)]
	for left := q.n + q.rng.IntN(4*q.n); left > 0 || len(q.due()) == 0 && left > -2*q.n; left-- { // most end with something to land
		admin, at := 1+active[q.rng.IntN(len(active))], desks[q.rng.IntN(len(desks))]
		if q.rng.IntN(3) == 0 {
			q.sync(at)
		}
		s := q.begin(admin, at)
		q.act(s, admin)
		_ = q.finish(s, at, signer.Options{})
		q.observe(at)
	}
	q.sync(desks...)
	q.observe(q.mesh)
}

func (q *quarrel) act(s *signer.Session, admin int) {
	var open, mine []signer.Item
	for _, item := range s.Survey().Waiting {
		if w := q.wishes[item.ID]; w != nil && item.Stage != signer.Saved {
			if yes, answered := w.yes[admin]; !answered {
				open = append(open, item)
			} else if yes {
				mine = append(mine, item)
			}
		}
	}
	switch choice := q.rng.IntN(20); {
	case choice < 3 || len(open)+len(mine) == 0:
		q.wishFor(s, admin)
	case choice < 6 && len(open) > 0:
		q.say(s, admin, open[q.rng.IntN(len(open))], false)
	case choice < 8 && len(mine) > 0:
		q.say(s, admin, mine[q.rng.IntN(len(mine))], choice == 7)
	case choice < 14 && len(open) > 0:
		q.say(s, admin, open[q.rng.IntN(len(open))], true)
	default:
		for _, item := range open {
			q.say(s, admin, item, true)
		}
	}
}

func (q *quarrel) wishFor(s *signer.Session, admin int) {
	i := len(q.wishes)
	name := fmt.Sprint("d", i)
	c, w := q.add(name), &wish{done: func() bool { return q.has(name) }, yes: map[int]bool{}, ever: map[int]bool{}, proposed: q.clock + 1}
	if i < 12 && q.rng.IntN(4) == 0 {
		c = q.remove(fmt.Sprintf("clinic-%d-device-%d", 1+i/3, 1+i%3))
		w.removal, w.done = true, func() bool { return safety.Removed(q.mesh.Roster(), c.Remove...) }
	}
	item, err := s.Prepare(signer.Proposal{Change: c})
	q.must(err)
	q.wishes[item.ID] = w
	q.say(s, admin, item, true)
}

func (q *quarrel) say(s *signer.Session, admin int, item signer.Item, yes bool) {
	switch w := q.wishes[item.ID]; {
	case yes:
		q.must(s.Approve(item))
		w.yes[admin], w.ever[admin] = true, true
	case !item.Settled(): // the command refuses that
		s.Reject(item)
		w.withdrawn, w.yes[admin] = w.withdrawn || w.yes[admin], false
	}
}

// observe notes what is saved and what has landed, and checks that no count has fallen without a withdrawal.
func (q *quarrel) observe(at *chain.Ledger) {
	q.clock++
	for _, ledger := range []*chain.Ledger{at, q.mesh} {
		for _, n := range ledger.Nodes() {
			for _, w := range lists.Filter(q.savedIn(n), func(w *wish) bool { return w.saved == 0 }) {
				w.saved = q.clock
				for p := ledger.Node(n.Header.Parent); p != nil; p = ledger.Node(p.Header.Parent) {
					w.behind = append(w.behind, q.savedIn(p)...)
				}
			}
		}
	}
	for id, w := range q.wishes {
		if w.landed == 0 && w.done() {
			if w.landed = q.clock; len(w.ever) < q.k {
				q.Fatalf("%s has landed on %d approvals", id, len(w.ever))
			}
		}
	}
	counts := map[string]int{}
	for _, item := range signer.Survey(q.mesh).Waiting {
		counts[item.ID] = min(len(item.Signed), q.k)
	}
	for id, w := range q.wishes {
		if steady := !w.removal && !w.withdrawn && w.landed == 0; steady && w.count(false) < q.k && counts[id] < w.shown {
			q.Fatalf("%s has fallen from %d approvals to %d\n%s", id, w.shown, counts[id], q.world)
		}
		w.shown = counts[id]
	}
	q.expect()
}

func (q *quarrel) savedIn(n *chain.Node) (saved []*wish) {
	for i := range n.Changes {
		if w := q.wishes[signer.ID(&n.Changes[i]).Short()]; w != nil && n.Saved {
			saved = append(saved, w)
		}
	}
	return saved
}

// due returns what has not landed, though it was saved or a quorum stands by it.
func (q *quarrel) due() (ids []string) {
	for _, id := range slices.Sorted(maps.Keys(q.wishes)) {
		w := q.wishes[id]
		if (w.count(true) >= q.k || w.saved > 0) && !w.done() {
			ids = append(ids, id)
		}
	}
	return ids
}

// finale returns the most commands that any admin ran.
func (q *quarrel) finale() int {
	present := q.rng.Perm(q.n)[:q.k+q.rng.IntN(2)*q.rng.IntN(q.n-q.k+1)]
	goals, verdicts, commands := q.due(), map[string]bool{}, 0
	for ; len(lists.Among(goals, q.due())) > 0; commands++ {
		if commands == mostCommands*len(present) {
			q.Fatalf("admins %v (from 0) cannot land %v\n%s", present, lists.Among(goals, q.due()), q.world)
		}
		admin := 1 + present[commands%len(present)]
		s := q.begin(admin, q.mesh)
		s.NeverSaved(signer.Doubted(lists.Filter(s.Survey().Doubts, func(d signer.Doubt) bool { return q.wishes[d.ID].saved == 0 }))...)
		for _, item := range s.Survey().Waiting {
			if slices.Contains(goals, item.ID) {
				q.followAdvice(s, admin, item, present, verdicts)
			}
		}
		_ = q.finish(s, q.mesh, signer.Options{})
		q.observe(q.mesh)
		if *traceLanding {
			q.Logf("after admin%d, verdicts %v, goals %v: %s", admin, verdicts, goals, q.world)
		}
	}
	q.checkOrder()
	return (commands + len(present) - 1) / len(present)
}

var traceLanding = flag.Bool("trace-landing", false, "have TestAnApprovedChangeLands draw the entries after each command of a finale")

// followAdvice goes ahead of each obstacle that the tool says those present can. They agree on the others by the toss of a coin.
func (q *quarrel) followAdvice(s *signer.Session, admin int, item signer.Item, present []int, verdicts map[string]bool) {
	here := func(name string) bool {
		return slices.ContainsFunc(present, func(i int) bool { return name == fmt.Sprint("admin", 1+i) })
	}
	if *traceLanding {
		q.Logf("admin%d reads of %s: signed by %v, behind %+v", admin, item.ID, item.Signed, item.WaitsFor)
	}
	for _, o := range item.WaitsFor {
		if _, agreed := verdicts[o.ID]; !agreed && (o.Denials == 0 || len(lists.Filter(o.Deniers, here)) < o.Denials) {
			verdicts[o.ID] = q.rng.IntN(2) == 0
		}
		if yes, agreed := verdicts[o.ID]; agreed {
			sit := s.Survey()
			known := slices.Concat(sit.Waiting, sit.Abandoned)
			i := slices.IndexFunc(known, func(other signer.Item) bool { return other.ID == o.ID })
			if i < 0 {
				q.Fatalf("the advice names an unknown change: %s\n%s", strings.Join(item.Notes, " "), q.world)
			}
			q.say(s, admin, known[i], yes)
		}
	}
	q.must(s.Approve(item))
}

// checkOrder checks that a saved change lands ahead of those proposed after it, or saved behind it.
func (q *quarrel) checkOrder() {
	for id, x := range q.wishes {
		for other, y := range q.wishes {
			first := x.saved > 0 && (x.saved < y.proposed || slices.Contains(y.behind, x))
			if first && y.landed > 0 && (x.landed == 0 || x.landed > y.landed) {
				q.Fatalf("%s was saved ahead of %s, and lands after it", id, other)
			}
		}
	}
}
