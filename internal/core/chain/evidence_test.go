package chain_test

import (
	"fmt"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

func wantConvicted(t *testing.T, d *device, want chain.Offence, admin wire.Signer) {
	t.Helper()
	d.restart()
	proofs := d.Proofs()
	if len(proofs) != 1 || proofs[0].Admin != admin.Public() || proofs[0].Offence() != want {
		t.Fatalf("%d proofs, want one that %s %s", len(proofs), admin.Public().Short(), want)
	}
	if err := proofs[0].Verify(wire.Scope{Log: d.Scope().Log}); err != nil {
		t.Fatal(err)
	}
}

func TestDoubleSignerFreezesAndThawKeepsBothChanges(t *testing.T) {
	o := newOrg()
	d, cheat := newDevice(t, o, laptop), o.Admins[4]
	left, right := chaintest.Child(o.Head, addition(o, "left")), chaintest.Child(o.Head, addition(o, "right"))
	d.take(records(o.Vote(left.Entry, o.Admins[:5]...)))
	d.seal(o, left.Entry)
	news := d.take(records(o.Vote(right.Entry, o.Admins[4:]...)))
	wantConvicted(t, d, chain.SameSlot, cheat)
	if len(news.Urgent.Proofs) != 1 || len(d.Stranded()) != 1 {
		t.Fatalf("%d urgent proofs, %d stranded entries", len(news.Urgent.Proofs), len(d.Stranded()))
	}

	ordinary := chaintest.Child(d.Head(), addition(o, "later"))
	d.take(records(o.Vote(ordinary.Entry, o.Admins[:5]...)))
	thaw := d.draft(chain.Proposal{Term: 1, Lists: []chain.Entry{right.Entry, ordinary.Entry}, Proofs: d.Proofs()})
	d.take(records(o.Vote(thaw, o.Admins[:5]...)))
	if d.Node(thaw.Header.Hash()).Saved || d.MayEcho(d.Node(ordinary.Hash)) {
		t.Fatal("the convicted admin's vote counted, or an ordinary entry may be echoed")
	}
	if d.take(records(o.Vote(thaw, o.Admins[5]))); !d.MayEcho(d.Node(thaw.Header.Hash())) {
		t.Fatal("the thaw may not be echoed")
	}
	d.seal(o, thaw)
	if d.restart(); d.Frozen() || !d.has("left") || !d.has("right") || !d.Pending().Empty() {
		t.Fatalf("after the thaw: frozen %v, pending %+v", d.Frozen(), d.Pending())
	}
	d.refuse(news.Urgent, wire.ErrOlder)

	for _, name := range []string{"again", "and-again"} {
		d.take(records(o.Vote(chaintest.Child(d.Head(), addition(o, name)).Entry, cheat)))
	}
	wantConvicted(t, d, chain.SameSlot, cheat) // the pardon covers only the past
}

// Otherwise the admins' tools, which weigh all the votes afresh, see a freeze that no device does.
func TestAPardonUncoversALaterOffence(t *testing.T) {
	o := newOrg()
	d, cheat := newDevice(t, o, laptop), o.Admins[8]
	left, right := chaintest.Child(o.Head, addition(o, "left")), chaintest.Child(o.Head, addition(o, "right"))
	d.take(records(o.Vote(left.Entry, cheat), o.Vote(right.Entry, cheat)))
	lists := []chain.Entry{left.Entry, right.Entry}
	thaw := d.draft(chain.Proposal{Term: 1, Lists: lists, Proofs: d.Proofs()})
	d.take(records(o.Vote(thaw, o.Admins[:5]...)))
	for _, name := range []string{"again", "and-again"} {
		d.take(records(o.Vote(d.draft(chain.Proposal{Term: 2, Lists: lists, Changes: []roster.Change{addition(o, name)}}), cheat)))
	}
	news := d.take(chain.Bundle{Seals: []chain.Certificate{*o.Certify(chain.Commit, d.Node(thaw.Header.Hash()))}})
	wantConvicted(t, d, chain.SameSlot, cheat)
	if len(news.Urgent.Proofs) != 1 || news.Urgent.Proofs[0].B.Header.Slot.Term != 2 {
		t.Errorf("it passes on %d proofs, want the later one", len(news.Urgent.Proofs))
	}
}

func TestOpenerEvidence(t *testing.T) {
	o := newOrg()
	admin, earlier := o.Admins[0], chaintest.Child(o.Head, addition(o, "new"))
	for want, p := range map[chain.Offence]chain.Proposal{
		"":             {Term: 1, Lists: []chain.Entry{earlier.Entry}},
		chain.Unlisted: {Term: 1},
		chain.Denied:   {Term: 1, Lists: []chain.Entry{earlier.Entry}, Drops: earlier.IDs},
	} {
		for _, openerFirst := range []bool{false, true} {
			d := newDevice(t, o, laptop)
			opener := d.draft(p)
			both := []chain.Record{o.Vote(earlier.Entry, admin), o.Vote(opener, admin)}
			if openerFirst {
				slices.Reverse(both)
			}
			d.take(records(both...))
			d.take(records(o.Vote(d.draft(chain.Proposal{Parent: opener.Header.Hash()}), admin)))
			if want != "" {
				wantConvicted(t, d, want, admin)
			} else if d.Frozen() {
				t.Error("an honest opener and its child convicted their voter")
			}
		}
	}
}

func TestDesertionAndRetiredAdmins(t *testing.T) {
	o := orgIn(3)
	d, genesis := newDevice(t, o, laptop), o.Head
	swap := o.Append(o.Change(roster.Change{DropAdmins: keys(o, "admin1"), AddAdmins: []roster.Admin{o.Admin("admin10")}}))
	child := chaintest.Child(o.Head, addition(o, "new"))
	d.take(records(swap, o.Vote(child.Entry, o.Admins[1:7]...)))
	d.seal(o, child.Entry)

	lists := []wire.Hash{swap.Entry.Header.Hash(), child.Hash}
	slices.SortFunc(lists, wire.Hash.Compare)
	rival := genesis.Extend(chain.Header{Slot: chain.Slot{Term: 1}, Lists: lists}, chain.Body{Changes: []roster.Change{{Remove: keys(o, phone)}}})
	d.refuse(records(o.Vote(rival.Entry, o.Admins[0])), chain.ErrRetired)
	d.take(records(o.Vote(rival.Entry, o.Admins[0], o.Admins[7], o.Admins[8], o.Admins[6])))
	wantConvicted(t, d, chain.Deserted, o.Admins[6])
	d.take(records(o.Vote(rival.Entry, o.Admins[5])))
	if n := d.Node(rival.Hash); !n.Void || n.Saved || d.Barred(o.Key(phone)) {
		t.Error("a quorum of the old admins still counts")
	}
}

func TestLateVoteOnAnAcceptedEntryIsEvidence(t *testing.T) {
	o := newOrg()
	d := newDevice(t, o, laptop)
	won, lost := chaintest.Child(o.Head, addition(o, "won")), chaintest.Child(o.Head, addition(o, "lost"))
	d.take(records(o.Vote(won.Entry, o.Admins[:5]...), o.Vote(lost.Entry, o.Admins[8])))
	d.seal(o, won.Entry)
	forged := o.Vote(won.Entry, o.Admins[8]).Votes
	forged[0].Sig[1]++
	d.refuse(chain.Bundle{Votes: forged}, wire.ErrReplayed)
	d.take(chain.Bundle{Votes: o.Vote(won.Entry, o.Admins[8]).Votes})
	wantConvicted(t, d, chain.SameSlot, o.Admins[8])
}

func TestForgedProofFreezesNothing(t *testing.T) {
	o := newOrg()
	witness, first := newDevice(t, o, gateway), chaintest.Child(o.Head, addition(o, "a"))
	next := o.Vote(chaintest.Child(first).Entry, o.Admins[0])
	witness.take(records(o.Vote(first.Entry, o.Admins[0]), o.Vote(chaintest.Child(o.Head).Entry, o.Admins[0])))
	for name, forge := range map[string]func(*chain.Proof){
		"another admin":    func(p *chain.Proof) { p.Admin = o.Admins[1].Public() },
		"one vote twice":   func(p *chain.Proof) { p.B = p.A },
		"compatible votes": func(p *chain.Proof) { p.B = chain.Testimony{Header: next.Entry.Header, Sig: next.Votes[0].Sig} },
		"altered slot": func(p *chain.Proof) {
			p.B = chain.Testimony{Header: next.Entry.Header, Sig: next.Votes[0].Sig}
			p.B.Header.Slot = p.A.Header.Slot
		},
	} {
		t.Run(name, func(t *testing.T) {
			proofs := witness.Proofs()
			forge(&proofs[0])
			newDevice(t, o, laptop).refuse(chain.Bundle{Proofs: proofs}, wire.ErrForged)
			thaw := o.Head.Extend(chain.Header{Slot: chain.Slot{Term: 1}}, chain.Body{Proofs: proofs})
			newDevice(t, o, laptop).refuse(records(o.Vote(thaw.Entry, o.Admins[2])), wire.ErrForged)
		})
	}
}

func TestDropNeedsDenials(t *testing.T) {
	o := newOrg()
	d, unwanted := newDevice(t, o, laptop), chaintest.Child(o.Head, addition(o, "unwanted"))
	opener := d.draft(chain.Proposal{Term: 1, Lists: []chain.Entry{unwanted.Entry}, Drops: unwanted.IDs})
	silent, err := chain.SignVote(o.Scope, o.Admins[0], opener.Header, nil)
	if err != nil {
		t.Fatal(err)
	}
	r := o.Vote(opener, o.Admins[1:5]...)
	r.Votes = append(r.Votes, silent)
	d.take(records(o.Vote(unwanted.Entry, o.Admins[0]), r))
	if n := d.Node(opener.Header.Hash()); n.Saved || n.Shortfall(unwanted.IDs[0]) != 1 {
		t.Fatal("five votes with four denials saved the opener")
	}
	d.take(records(o.Vote(opener, o.Admins[5])))
	if d.seal(o, opener); d.has("unwanted") || d.Frozen() {
		t.Error("the dropped change landed")
	}
	// It is kept for a while, so that admins can still name it, but as an entry that cannot be accepted.
	if left := d.Nodes(); len(left) != 1 || left[0].Roster != nil || left[0].Saved {
		t.Errorf("the dropped change still waits, or is forgotten: %v", left)
	}
	for i := range chain.Recent {
		later := d.draft(chain.Proposal{Changes: []roster.Change{addition(o, fmt.Sprint("later", i))}})
		d.take(records(o.Vote(later, o.Admins[:5]...)))
		d.seal(o, later)
	}
	if len(d.Nodes()) > 0 {
		t.Error("the dropped change is never forgotten")
	}
}

// A change that lost slot 0.1 and was saved in 0.3 must not jump ahead of 0.2.
func TestOpenerKeepsTheSavedOrder(t *testing.T) {
	o := newOrg()
	d := newDevice(t, o, laptop)
	x1, x2, x3 := addition(o, "x1"), addition(o, "x2"), addition(o, "x3")
	e1, loser := chaintest.Child(o.Head, x1), chaintest.Child(o.Head, x2)
	e3 := chaintest.Child(e1, x3)
	e4 := chaintest.Child(e3, x2)
	d.take(records(o.Vote(e1.Entry, o.Admins[:5]...)))
	body, err := new(d.draft(chain.Proposal{Parent: e1.Hash, Term: 1, Lists: []chain.Entry{e4.Entry, loser.Entry, e3.Entry, e1.Entry}})).Open()
	if err != nil || len(body.Changes) != 2 || body.Changes[0].ID() != x3.ID() || body.Changes[1].ID() != x2.ID() {
		t.Errorf("carried %+v, %v", body.Changes, err)
	}
}

// The saved chain has x1 and then x2. A stray entry holds x1 again, on a later parent.
func TestOpenerKeepsAChainsOrderAgainstAStrayHolder(t *testing.T) {
	o := newOrg()
	x1, x2 := addition(o, "x1"), addition(o, "x2")
	first := chaintest.Child(o.Head, x1)
	opener := o.Head.Extend(chain.Header{Slot: chain.Slot{Term: 1}}, chain.Body{})
	order, err := o.Ledger().CarryOrder([]chain.Entry{first.Entry, chaintest.Child(first, x2).Entry, opener.Entry, chaintest.Child(opener, x1).Entry})
	if err != nil || !slices.Equal(order, []wire.Hash{x1.ID(), x2.ID()}) {
		t.Errorf("x1 is %s, and the order is %v, %v", x1.ID(), order, err)
	}
}

func TestOpenerKeepsAChainsOrderAgainstAMotion(t *testing.T) {
	o := newOrg()
	x1, x2 := addition(o, "x1"), addition(o, "x2")
	first := chaintest.Child(o.Head, x1)
	rival := o.Head.Extend(chain.Header{Slot: chain.Slot{Term: 1}}, chain.Body{Changes: []roster.Change{x2}})
	motion := rival.Extend(chain.Header{Slot: chain.Slot{Term: 2}, Reseat: true}, chain.Body{Changes: []roster.Change{x1}})
	order, err := o.Ledger().CarryOrder([]chain.Entry{first.Entry, chaintest.Child(first, x2).Entry, rival.Entry, motion.Entry})
	if err != nil || !slices.Equal(order, []wire.Hash{x1.ID(), x2.ID()}) {
		t.Errorf("x1 is %s, and the order is %v, %v", x1.ID(), order, err)
	}
}

// Neither entry is known to be saved, but only the ordinary one can be.
func TestOpenerKeepsAnEntrysOrderAgainstAMotion(t *testing.T) {
	o := newOrg()
	x1, x2 := addition(o, "x1"), addition(o, "x2")
	both := o.Head.Extend(chain.Header{Slot: chain.Slot{Term: 2}}, chain.Body{Changes: []roster.Change{x1, x2}})
	motion := o.Head.Extend(chain.Header{Slot: chain.Slot{Term: 1}, Reseat: true}, chain.Body{Changes: []roster.Change{x2, x1}})
	order, err := o.Ledger().CarryOrder([]chain.Entry{both.Entry, motion.Entry})
	if err != nil || !slices.Equal(order, []wire.Hash{x1.ID(), x2.ID()}) {
		t.Errorf("x1 is %s, and the order is %v, %v", x1.ID(), order, err)
	}
}
