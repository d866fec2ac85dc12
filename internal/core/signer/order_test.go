package signer_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/core/signer/safety"
)

// logged returns the accepted changes, in order.
func (w *world) logged() (changes []roster.Change) {
	for position := range w.mesh.Head().Header.Position {
		record, _ := w.mesh.Record(position + 1)
		body, err := record.Entry.Open()
		w.must(err)
		changes = append(changes, body.Changes...)
	}
	return changes
}

func (w *world) expectAdded(names ...string) {
	w.Helper()
	var got []string
	for _, c := range w.logged() {
		for _, m := range c.Add {
			got = append(got, m.Name)
		}
	}
	if !slices.Equal(got, names) {
		w.Fatalf("the log adds %v, want %v\n%s", got, names, w)
	}
}

// Admins 1 and 2 of three save a change at a laptop that is offline. Admin3 proposes another afterwards.
func TestAChangeSavedOutOfSightLandsFirst(t *testing.T) {
	for name, c := range map[string]struct {
		helper int
		tick   int64
	}{
		"by the clock, if no signer knows":    {helper: 1, tick: 1},
		"whatever the clocks, if one of them": {helper: 2, tick: -1},
	} {
		for trial := range 16 { // the entries' hashes differ
			t.Run(fmt.Sprint(name, "/", trial), func(t *testing.T) {
				w := newWorld(t, 3, 0)
				w.tick = c.tick
				laptop, older, newer := w.mesh.Clone(), fmt.Sprint("older", trial), fmt.Sprint("newer", trial)
				w.approve(laptop, w.propose(1, laptop, w.add(older)), 2)
				w.propose(3, w.mesh, w.add(newer))
				w.approve(w.mesh, "", c.helper, 3)
				w.sync(laptop)
				w.expectAdded(older, newer)
			})
		}
	}
}

// x is saved, and so is an opener that guessed y came first. Then a chain is saved with y after x,
// and one of its signers meets a quorum that knows only of the opener.
func TestASavedChainOutranksASavedGuess(t *testing.T) {
	w := newWorld(t, 3, 0)
	w.stalled = true
	o, genesis, x, y := w.org, w.mesh.Head(), w.add("x"), w.add("y")
	site := w.mesh.Clone()
	first := genesis.Extend(chain.Header{Slot: chain.Slot{Step: 1}}, chain.Body{Changes: []roster.Change{x}})
	guess := genesis.Extend(chain.Header{Slot: chain.Slot{Term: 1}, Lists: []wire.Hash{first.Hash}}, chain.Body{Changes: []roster.Change{y, x}})
	_, err := site.Add(chain.Bundle{Records: []chain.Record{o.Vote(first.Entry, w.key(1), w.key(2)), o.Vote(guess.Entry, w.key(3))}})
	w.must(err)
	w.approve(site, "", 2)
	_, err = w.mesh.Add(chain.Bundle{Records: []chain.Record{o.Vote(guess.Entry, w.key(1), w.key(3))}})
	w.must(err)
	w.begin(2, w.mesh)
	order, err := w.begin(2, w.mesh).Ledger.CarryOrder([]chain.Entry{first.Entry, guess.Entry})
	if w.must(err); !slices.Equal(order, []wire.Hash{x.ID(), y.ID()}) {
		t.Fatalf("x is %s, and the order is %v", x.ID(), order)
	}
}

// Admin2 has seen a chain saved, and signed only its middle entry. It then sits at a desk that holds none of it.
func TestAnAdminBringsAllThatItSawSaved(t *testing.T) {
	w := newWorld(t, 3, 0)
	site := w.mesh.Clone()
	w.approve(site, w.propose(1, site, w.add("a")), 3)
	w.approve(site, w.propose(2, site, w.add("b")), 3)
	w.approve(site, w.propose(1, site, w.add("c")), 3)
	w.propose(2, site, w.add("d"))
	w.approve(w.mesh, "", 2)
	if w.expectAdded("a", "b", "c"); w.mesh.Head().Header.Slot.Term > 0 {
		t.Fatal(w)
	}
}

// Y has a quorum behind x, which has none. A device that has accepted x's rival never hears of x.
func TestAnEntryIsNotSavedWithoutItsParent(t *testing.T) {
	w := newWorld(t, 5, 0)
	site := w.mesh.Clone()
	w.propose(1, site, w.add("x"))
	w.approve(site, w.propose(2, site, w.add("y")), 1, 3)
	rival := w.mesh.Head().Extend(chain.Header{Slot: chain.Slot{Step: 1}}, chain.Body{Changes: []roster.Change{w.add("rival")}})
	_, err := w.mesh.Add(chain.Bundle{Records: []chain.Record{w.org.Vote(rival.Entry, w.key(3), w.key(4), w.key(5))}})
	w.must(err)
	w.seal()
	news, err := w.mesh.Add(chain.Bundle{Records: []chain.Record{site.Nodes()[1].Record()}})
	if w.must(err); len(news.Saved) > 0 {
		t.Fatal(w)
	}
	w.persist(3, 4, 5)
	w.expect("rival", "y")
}

// One removal is saved at two desks that cannot seal, under two ids.
func TestARemovalSavedTwiceLandsOnce(t *testing.T) {
	w := newWorld(t, 3, 0)
	o, genesis := w.org, w.mesh.Head()
	remove := func(nonce byte) chain.Body {
		c := w.remove("clinic-1-device-1")
		c.Nonce[0] = nonce
		return chain.Body{Changes: []roster.Change{c}}
	}
	first := genesis.Extend(chain.Header{Slot: chain.Slot{Step: 1}}, remove(1))
	second := genesis.Extend(chain.Header{Slot: chain.Slot{Term: 1}, Lists: []wire.Hash{first.Hash}}, remove(2))
	for _, r := range []chain.Record{o.Vote(first.Entry, w.key(1), w.key(2)), o.Vote(second.Entry, w.key(2), w.key(3))} {
		_, err := w.mesh.Add(chain.Bundle{Records: []chain.Record{r}})
		w.must(err)
		w.seal()
	}
	w.propose(1, w.mesh, w.add("d"))
	w.persist(1, 2, 3)
	removals := slices.DeleteFunc(w.logged(), func(c roster.Change) bool { return len(c.Remove) == 0 })
	if w.expect("d", "-clinic-1-device-1"); len(removals) != 1 || len(signer.Survey(w.mesh).Waiting) > 0 {
		t.Fatalf("%d removals\n%s", len(removals), w)
	}
}

// Admin1's change loses its slot, and is then saved at a laptop. Admin1 hears nothing of that, and proposes it
// again in an opener that carries a newer change. The next opener follows that one's order.
func TestAnOldApprovalGoesAheadOfANewerCarriedChange(t *testing.T) {
	w := newWorld(t, 9, 0)
	laptop := w.mesh.Clone()
	older := w.propose(1, laptop, w.add("older"))
	w.approve(w.mesh, w.propose(2, w.mesh, w.add("winner")), 3, 4, 5, 6)
	pull(laptop, w.mesh)
	w.approve(laptop, older, 2, 3, 4, 5, 6)
	if !slices.ContainsFunc(laptop.Nodes(), func(n *chain.Node) bool { return n.Saved }) {
		t.Fatal("the laptop has not saved the older change")
	}
	w.propose(7, w.mesh, w.add("newer"))
	w.approve(w.mesh, "", 1)
	w.persist(2, 1, 7, 8, 9)
	w.expectAdded("winner", "older", "newer")
}

// An opener lists an entry with x, and has y ahead of it.
func TestOnlyAnOlderChangeGoesAheadOfACarriedOne(t *testing.T) {
	for name, c := range map[string]struct {
		made        int64 // x was made at 2
		saved, want bool
	}{
		"older":                  {made: 1, want: true},
		"as old":                 {made: 2},
		"newer":                  {made: 3},
		"undated":                {},
		"older than a saved one": {made: 1, saved: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, 0)
			w.stalled = true
			x, y := w.add("x"), w.add("y")
			x.Made, y.Made = 2, c.made
			first, voters := w.mesh.Head().Extend(chain.Header{Slot: chain.Slot{Step: 1}}, chain.Body{Changes: []roster.Change{x}}), []wire.Signer{w.key(2)}
			if c.saved {
				voters = append(voters, w.key(3))
			}
			_, err := w.mesh.Add(chain.Bundle{Records: []chain.Record{w.org.Vote(first.Entry, voters...)}})
			w.must(err)
			p := chain.Proposal{Parent: w.mesh.Head().Hash, Term: 1, Lists: []chain.Entry{first.Entry}, Changes: []roster.Change{y}}
			for _, fresh := range [][]wire.Hash{nil, {y.ID()}} {
				p.Fresh = fresh
				e, err := w.mesh.Draft(p)
				w.must(err)
				body, err := e.Open()
				if w.must(err); (body.Changes[0].ID() == y.ID()) != (c.want && fresh == nil) {
					t.Errorf("with %d fresh, the draft starts with %s", len(fresh), body.Changes[0].Add[0].Name)
				}
			}
			p.Omit, p.Changes = first.IDs, []roster.Change{y, x}
			e, err := w.mesh.Draft(p)
			w.must(err)
			record := &safety.Record{Approved: []safety.Approval{{Change: x}, {Change: y}}}
			if err := safety.Open(w.key(1), record, w.mesh).Check(e); c.want && err != nil || !c.want && !errors.Is(err, safety.ErrOutOfOrder) {
				t.Errorf("the rules say: %v", err)
			}
		})
	}
}

// An admin whose clock is slow takes a tag from a device whose addition still waits.
func TestAnEditStaysBehindTheAdditionOfItsDevice(t *testing.T) {
	w := newWorld(t, 3, 0)
	add := w.add("x")
	add.Add[0].Tags, add.Made = []string{"records"}, 2
	untag := roster.Change{Edit: []roster.MemberEdit{{Key: add.Add[0].Key, Untag: []string{"records"}}}, Made: 1, Seen: w.mesh.Roster().Revision()}
	first := w.mesh.Head().Extend(chain.Header{Slot: chain.Slot{Step: 1}}, chain.Body{Changes: []roster.Change{add}})
	_, err := w.mesh.Add(chain.Bundle{Records: []chain.Record{w.org.Vote(first.Entry, w.key(2))}})
	w.must(err)
	e, err := w.mesh.Draft(chain.Proposal{Parent: w.mesh.Head().Hash, Term: 1, Lists: []chain.Entry{first.Entry}, Changes: []roster.Change{untag}})
	w.must(err)
	record := &safety.Record{Approved: []safety.Approval{{Change: add}, {Change: untag}}}
	w.must(safety.Open(w.key(1), record, w.mesh).Check(e))
	body, err := e.Open()
	w.must(err)
	after, problems := w.mesh.Roster().Apply(body.Changes...)
	if m, ok := after.ByName("x"); !ok || len(m.Tags) > 0 {
		t.Errorf("x is %+v, after %v", m, problems)
	}
}

func TestAVoterThatStillWantsARemovalKeepsItsPlace(t *testing.T) {
	w := withApprovals(t, 5, 0)
	id := w.propose(1, w.mesh, w.remove(laptop))
	dark, other := w.mesh.Clone(), w.mesh.Clone()
	w.approve(dark, id, 2)
	w.approve(other, id, 3)
	if pull(dark, other); !dark.Nodes()[0].Saved {
		t.Fatal("the removal is not saved out of sight")
	}
	w.reject(id, 1, 2)
	later := w.propose(1, w.mesh, w.add("later"))
	for _, admin := range []int{2, 3} {
		_ = w.tryApprove(admin, w.mesh, later)
	}
	w.sync(dark)
	w.approve(w.mesh, "", 1, 2, 3, 4, 5)
	w.expect("later", "-"+laptop)
	if first := w.logged()[0]; !first.OnlyRemoves() {
		t.Errorf("the removal is logged behind a later change\n%s", w)
	}
}

func TestADecidedChangeWhoseHistoryIsLostHoldsUpNoOther(t *testing.T) {
	w := withApprovals(t, 3, 0)
	site := w.mesh.Clone()
	w.propose(3, site, w.remove(laptop))
	id := w.propose(1, w.mesh, w.add("landed"))
	pull(site, w.mesh)
	w.approve(site, id, 3) // in an opener, which outranks the entry that lands it
	w.approve(w.mesh, id, 2)
	w.land(w.add("head"), 1, 2)

	w.loseHistory(site)
	w.approve(w.mesh, w.propose(3, w.mesh, w.add("next")), 1, 2)
	w.approve(w.mesh, "", 1, 2, 3)
	w.expect("landed", "next", "-"+laptop)
}

// loseHistory leaves the mesh with no accepted entry but its head, and with what waits at some sites.
func (w *world) loseHistory(sites ...*chain.Ledger) {
	restored := w.mesh.Export(false)
	restored.Past = nil
	var err error
	w.mesh, err = chain.Load(restored, w.org.Scope.Scheme)
	w.must(err)
	for _, site := range sites {
		_, _ = w.mesh.Add(site.Pending())
	}
}

func TestAnOpenerThatListsTheHeadCrashesNoTool(t *testing.T) {
	w := withApprovals(t, 5, 0)
	w.land(w.add("first"), 1, 2, 3)
	head := w.mesh.Head()
	w.lie(chain.Proposal{Parent: head.Hash, Term: head.Header.Slot.Term + 1, Unheld: []wire.Hash{head.Hash}, Changes: []roster.Change{w.add("next")}})
	w.approve(w.mesh, "", 1, 2, 3, 4)
	w.expect("first", "next")
}

// The proposers' clocks run backwards, so only the saved parent shows which change came first.
func TestAnAdminBringsASavedEntryToADeskThatHasSealedItsRival(t *testing.T) {
	w := newWorld(t, 3, 0)
	w.tick = -1
	dark := w.mesh.Clone()
	w.approve(dark, w.propose(3, dark, w.add("first")), 1)
	w.approve(dark, w.propose(3, dark, w.add("second")), 1)
	w.records[1] = nil
	w.approve(w.mesh, w.propose(2, w.mesh, w.add("rival")), 1)
	for range 2 {
		for _, admin := range []int{3, 2} {
			_ = w.tryApprove(admin, w.mesh, "")
		}
		w.pardon(1, 2, 3)
	}
	w.expectAdded("rival", "first", "second")
	if w.begin(3, w.mesh); len(w.records[3].Witnessed) > 0 {
		t.Errorf("the record keeps %d entries whose changes have landed", len(w.records[3].Witnessed))
	}
}
