package signer_test

import (
	"fmt"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// Two saved changes wait for an opener, because the vouchers sealed a rival. Admin1 signs them the other way round.
func TestOneAdminCannotReorderSavedChanges(t *testing.T) {
	opener := func(parent *chain.Node, term uint64, reseat bool, changes ...roster.Change) *chain.Node {
		return parent.Extend(chain.Header{Slot: chain.Slot{Term: term}, Reseat: reseat}, chain.Body{Changes: changes})
	}
	type forgery = func(head *chain.Node, x, y roster.Change) []*chain.Node
	for name, forge := range map[string]forgery{
		"in a later chain": func(head *chain.Node, x, y roster.Change) []*chain.Node {
			return []*chain.Node{opener(head, 3, false, y), chaintest.Child(opener(head, 3, false, y), x)}
		},
		"in an earlier entry": func(head *chain.Node, x, y roster.Change) []*chain.Node {
			return []*chain.Node{opener(head, 1, false, y, x)}
		},
		"in a motion": func(head *chain.Node, x, y roster.Change) []*chain.Node {
			return []*chain.Node{opener(head, 3, false, y), opener(opener(head, 3, false, y), 4, true, x)}
		},
	} {
		for _, together := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/saved in one entry: ", together), func(t *testing.T) {
				w := newWorld(t, 9, 0)
				o, site := w.org, w.mesh.Clone()
				w.approve(w.mesh, w.propose(2, w.mesh, w.add("sealed")), 3, 4, 5, 6)
				head, x, y := w.mesh.Head(), w.add("x"), w.add("y")
				h, body := chain.Header{Slot: chain.Slot{Term: 2}, Lists: []wire.Hash{head.Hash}}, chain.Body{Changes: []roster.Change{head.Changes[0], x}}
				saved := []*chain.Node{site.Head().Extend(h, body)}
				if saved = append(saved, chaintest.Child(saved[0], y)); together {
					saved = []*chain.Node{site.Head().Extend(h, chain.Body{Changes: append(body.Changes, y)})}
				}
				var records []chain.Record
				for _, n := range saved {
					records = append(records, o.Vote(n.Entry, w.key(5), w.key(6), w.key(7), w.key(8), w.key(9)))
				}
				for _, n := range forge(head, x, y) {
					records = append(records, o.Vote(n.Entry, w.key(1)))
				}
				_, err := w.mesh.Add(chain.Bundle{Records: records})
				w.must(err)
				w.persist(2, 3, 4, 5, 6)
				w.expect("x", "y")
				if ids := w.mesh.Head().IDs; !slices.Equal(ids, []wire.Hash{x.ID(), y.ID()}) {
					t.Errorf("x is %s, and the order is %v", x.ID(), ids)
				}
			})
		}
	}
}

// An opener has room to drop only so many changes, and admin1 proposes more.
func TestOneAdminCannotCrowdOutAnOpener(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	for _, entries := range []int{1, 4} {
		t.Run(fmt.Sprint(entries), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 9, 0)
			ids := w.split([]int{2, 3}, []int{4, 5})
			for n, i := w.mesh.Head(), 0; i < entries; i++ {
				junk := make([]roster.Change, chain.MaxListed/entries+1)
				for j := range junk {
					junk[j].Suffix = fmt.Sprint("junk-", i, "-", j)
				}
				n = chaintest.Child(n, junk...)
				_, err := w.mesh.Add(chain.Bundle{Records: []chain.Record{w.org.Vote(n.Entry, w.key(1))}})
				w.must(err)
			}
			items := []signer.Item{w.item(ids[0]), w.item(ids[1])}
			for admin := 2; admin <= 6; admin++ {
				s := w.begin(admin, w.mesh)
				w.must(s.Approve(items...))
				w.must(w.finish(s, w.mesh, signer.Options{}))
			}
			w.expect("d0", "d1")
		})
	}
}

// Admin2 opens a term before it hears that the entries were saved, and so follows admin1's order.
// The others then refuse its opener, and a bare quorum is left.
func TestAnAdminGivesUpAnOpenerThatProvesOutOfOrder(t *testing.T) {
	w := newWorld(t, 9, 0)
	o, site := w.org, w.mesh.Clone()
	w.approve(w.mesh, w.propose(2, w.mesh, w.add("sealed")), 3, 4, 5, 6)
	head, x, y := w.mesh.Head(), w.add("x"), w.add("y")
	saved := site.Head().Extend(chain.Header{Slot: chain.Slot{Term: 2}, Lists: []wire.Hash{head.Hash}}, chain.Body{Changes: []roster.Change{head.Changes[0], x, y}})
	forged := head.Extend(chain.Header{Slot: chain.Slot{Term: 1}}, chain.Body{Changes: []roster.Change{y, x}})
	hear := func(l *chain.Ledger, records ...chain.Record) {
		_, err := l.Add(chain.Bundle{Records: records})
		w.must(err)
	}
	hear(w.mesh, o.Vote(saved.Entry, w.key(7)), o.Vote(forged.Entry, w.key(1)))
	apart := w.mesh.Clone()
	hear(w.mesh, o.Vote(saved.Entry, w.key(5), w.key(6), w.key(8), w.key(9)))
	sign := func(admin int, at *chain.Ledger, options signer.Options) {
		s := w.begin(admin, at)
		w.must(s.Approve(s.Survey().Waiting...))
		w.must(w.finish(s, at, options))
	}
	for _, admin := range []int{3, 4, 5, 6} {
		sign(admin, w.mesh, signer.Options{})
	}
	for _, n := range w.mesh.Nodes() {
		if apart.Node(n.Hash) == nil {
			hear(apart, chain.Record{Entry: n.Entry, Votes: n.Votes})
		}
	}
	sign(2, apart, signer.Options{})
	w.sync(apart)
	w.persist(2, 3, 4, 5, 6)
	w.expect("x", "y")
	if ids := w.mesh.Head().IDs; !slices.Equal(ids, []wire.Hash{x.ID(), y.ID()}) {
		t.Errorf("x is %s, and the order is %v", x.ID(), ids)
	}
}

// Admin 1 saves two entries in one slot, and admin 5 is gone, so a thaw needs all of 2, 3 and 4.
// Admin 3 drafts one before it has heard of the second entry, and the others may not sign that.
func TestAnAdminGivesUpAnOpenerThatOmitsASavedEntry(t *testing.T) {
	w := newWorld(t, 5, 3)
	o, genesis := w.org, w.mesh.Head()
	rival := func(name string) chain.Entry {
		return genesis.Extend(chain.Header{Slot: chain.Slot{Step: genesis.Header.Slot.Step + 1}}, chain.Body{Changes: []roster.Change{w.add(name)}}).Entry
	}
	hear := func(l *chain.Ledger, records ...chain.Record) {
		_, err := l.Add(chain.Bundle{Records: records})
		w.must(err)
	}
	left, right := rival("left"), rival("right")
	hear(w.mesh, o.Vote(left, w.key(1), w.key(3), w.key(5)))
	w.seal()
	hear(w.mesh, o.Vote(right, w.key(1)))
	apart := w.mesh.Clone()
	hear(w.mesh, o.Vote(right, w.key(2), w.key(4)))

	retire := roster.Change{DropAdmins: []wire.Key{w.key(1).Public()}}
	id := w.propose(2, w.mesh, retire)
	w.approve(w.mesh, id, 4)
	for _, n := range w.mesh.Nodes() {
		if len(n.Header.Convicts) > 0 {
			hear(apart, chain.Record{Entry: n.Entry, Votes: n.Votes})
		}
	}
	s := w.begin(3, apart)
	w.must(s.Approve(s.Survey().Waiting...))
	w.must(w.finish(s, apart, signer.Options{Again: true}))
	w.sync(apart)
	w.persist(2, 3, 4)
	w.expect("left", "right")
}
