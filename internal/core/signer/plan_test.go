package signer_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/secret"
	"qmesh/internal/core/signer"
)

func TestOneCommandEachForAQueue(t *testing.T) {
	w := newWorld(t, 9, 0)
	for i := range 30 {
		w.propose(1, w.mesh, w.add(fmt.Sprint("d", i)))
	}
	w.approve(w.mesh, "", 2, 3, 4)
	w.expect("-d0")
	w.approve(w.mesh, "", 5)
	w.expect("d0", "d29")
	if got := w.mesh.Head().Header.Slot; got != (chain.Slot{Step: 30}) {
		t.Fatalf("a queue needs no opener, and the head is at %v", got)
	}
}

// burst has admin1 remove devices one by one, and four others approve each in any order.
func burst(tb testing.TB, removals int) *world {
	w := newWorld(tb, 9, 0)
	type approval struct {
		admin int
		id    string
	}
	var approvals []approval
	for i := range removals {
		id := w.propose(1, w.mesh, w.remove(fmt.Sprint("stolen", i)))
		for admin := 2; admin <= 5; admin++ {
			approvals = append(approvals, approval{admin, id})
		}
	}
	for _, i := range rand.New(w.rand).Perm(len(approvals)) {
		w.approve(w.mesh, approvals[i].id, approvals[i].admin)
	}
	return w
}

func TestABurstOfRemovalsOpensNoTerm(t *testing.T) {
	if w := burst(t, 20); w.mesh.Head().Header.Slot != (chain.Slot{Step: 20}) {
		t.Fatal(w)
	}
}

func BenchmarkBurstOf100(b *testing.B) {
	for b.Loop() {
		burst(b, 100)
	}
}

func TestLoserOfARaceLandsAfterwards(t *testing.T) {
	w := inFormat(t, 3)
	ids := w.split([]int{1, 2, 3, 4, 5}, []int{6, 7, 8, 9})
	w.expect("d0", "-d1")
	if item := w.item(ids[1]); item.Stage != signer.Displaced || len(item.Earlier) != 4 {
		t.Fatalf("%+v", item)
	}
	for admin := 6; admin <= 9; admin++ { // as agents do, with no new approval
		w.must(w.finish(w.begin(admin, w.mesh), w.mesh, signer.Options{}))
	}
	w.must(w.finish(w.begin(1, w.mesh), w.mesh, signer.Options{}))
	w.expect("-d1")
	w.approve(w.mesh, ids[1], 1)
	w.expect("d1")
}

func TestAnyFiveAdminsEndASplit(t *testing.T) {
	for _, groups := range [][][]int{{{1, 2, 3}, {4, 5, 6}, {7, 8, 9}}, {{1, 2, 3, 4}, {5, 6, 7, 8}}} {
		for _, five := range [][]int{{1, 2, 3, 4, 5}, {8, 1, 7, 2, 5}} {
			w := newWorld(t, 9, 0)
			ids := w.split(groups...)
			if next := w.item(ids[0]).Next; next != "qmesh approve --all" {
				t.Fatalf("next is %q", next)
			}
			w.approve(w.mesh, "", five...)
			w.expect("d0", "d1")
		}
	}
}

func TestRemovalBitesInTheMiddleOfASplit(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.split([]int{1, 2, 3, 4}, []int{5, 6, 7, 8})
	phone := w.org.Key("clinic-1-device-1")
	var first string
	for _, admin := range []int{1, 5, 2, 6, 3} {
		if w.mesh.Barred(phone) {
			t.Fatal("barred below the quorum")
		}
		id, _ := w.tryPropose(admin, w.mesh, signer.Proposal{Change: w.remove("clinic-1-device-1")})
		if first == "" {
			first = id
		} else if id != first {
			t.Fatalf("one removal has the ids %s and %s", first, id)
		}
	}
	if !w.mesh.Barred(phone) {
		t.Fatal("not barred at the fifth approval")
	}
	w.approve(w.mesh, "", 4, 7, 8, 1, 5)
	w.expect("d0", "d1", "-clinic-1-device-1")
}

func TestRejectedChangeIsPassedOver(t *testing.T) {
	w := newWorld(t, 9, 0)
	bad, good := w.propose(1, w.mesh, w.add("bad")), w.propose(1, w.mesh, w.add("good"))
	w.reject(bad, 2, 3, 4, 5, 6)
	w.approve(w.mesh, "", 2, 3, 4, 5)
	w.expect("-good")
	w.approve(w.mesh, good, 6)
	w.expect("good", "-bad")
}

func TestAQuorumsRejectionGetsPastWhatTooFewCanDeny(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.vouches = true
	ids := w.split([]int{1, 2, 3, 4}, []int{5, 6, 7, 8})
	w.reject(ids[1], 1, 2, 3, 4)
	w.approve(w.mesh, ids[0], 5, 1, 2, 3, 4)
	w.expect("-d0") // four can deny d1, and the ninth key is lost
	w.reject(ids[1], 5)
	w.approve(w.mesh, "", 1, 2, 3, 4)
	w.expect("d0", "-d1")
}

func TestOneRemovalInTwoRivalEntries(t *testing.T) {
	w := newWorld(t, 9, 0)
	away := w.mesh.Clone()
	w.approve(w.mesh, w.propose(1, w.mesh, w.remove("clinic-1-device-1")), 2, 3, 4)
	w.approve(away, w.propose(5, away, w.remove("clinic-1-device-1")), 6, 7, 8)
	w.sync(away)
	w.approve(w.mesh, "", 1, 2, 5, 6, 7)
	w.expect("-clinic-1-device-1")
}

// Admins 5 and 6 want both changes, and must still lend their votes to the
// three who rejected one, or neither change has a quorum.
func TestWantingAChangeDoesNotBlockThoseWhoRejectIt(t *testing.T) {
	w := newWorld(t, 9, 0)
	disputed, good := w.propose(1, w.mesh, w.add("disputed")), w.propose(1, w.mesh, w.add("good"))
	w.reject(disputed, 2, 3, 4)
	w.approve(w.mesh, good, 2, 3, 4)
	w.approve(w.mesh, "", 5, 6)
	w.expect("good", "-disputed")
}

// doubleSign has admin5 complete two quorums with a copy of its key.
func doubleSign(w *world) {
	left, right := w.mesh.Clone(), w.mesh.Clone()
	w.approve(left, w.propose(1, left, w.add("left")), 2, 3, 4, 5)
	w.records[5] = nil
	w.approve(right, w.propose(6, right, w.add("right")), 7, 8, 9, 5)
	w.sync(left)
	w.sync(right)
	if sit := signer.Survey(w.mesh); !slices.Equal(sit.Convicted, []string{"admin5"}) {
		w.Fatalf("%+v", sit)
	}
}

func TestThawKeepsBothRivals(t *testing.T) {
	for _, stalled := range []bool{false, true} {
		w := newWorld(t, 9, 0)
		w.stalled = stalled
		doubleSign(w)
		w.stalled = false
		if _, held := w.tryPropose(9, w.mesh, signer.Proposal{Change: w.add("later")}); !errors.Is(held, signer.ErrFrozen) {
			t.Fatalf("signed in a freeze: %v", held)
		}
		id := w.propose(1, w.mesh, roster.Change{DropAdmins: []wire.Key{w.key(5).Public()}})
		w.approve(w.mesh, id, 2, 6, 7, 8)
		if w.expect("left", "right"); w.mesh.Roster().Authority().IsAdmin(w.key(5).Public()) {
			t.Fatal("admin5 stayed")
		}
	}
}

func TestPardonNeedsEachOwnersApproval(t *testing.T) {
	w := newWorld(t, 9, 0)
	doubleSign(w)
	s := w.begin(1, w.mesh)
	pardon, err := s.PreparePardon(w.key(5).Public())
	w.must(err)
	w.must(s.Approve(pardon))
	w.must(w.finish(s, w.mesh, signer.Options{}))
	if held := w.finish(w.begin(2, w.mesh), w.mesh, signer.Options{}); !errors.Is(held, signer.ErrFrozen) || len(w.item(pardon.ID).Signed) != 1 {
		t.Fatalf("an agent signed a pardon: %v", held)
	}
	w.approve(w.mesh, pardon.ID, 2, 3, 6, 7)
	w.expect("left", "right")
	w.approve(w.mesh, w.propose(5, w.mesh, w.add("after")), 1, 2, 3, 4)
	w.expect("after")
}

func TestRestoredRecordAdoptsItsVotes(t *testing.T) {
	w := newWorld(t, 9, 0)
	ids := w.split([]int{1, 2}, []int{3, 4})
	w.records[2] = nil
	if s := w.begin(2, w.mesh); s.Adopted != 1 {
		t.Fatalf("adopted %d votes", s.Adopted)
	}
	w.approve(w.mesh, ids[1], 2)
	w.approve(w.mesh, "", 1, 2, 3, 4, 5)
	w.expect("d0", "d1")
}

func TestSignaturesThatNeverLeftAreSentAgain(t *testing.T) {
	w := newWorld(t, 9, 0)
	id := w.propose(1, w.mesh.Clone(), w.remove("clinic-1-device-1"))
	w.must(w.finish(w.begin(1, w.mesh), w.mesh, signer.Options{}))
	if item := w.item(id); len(item.Signed) != 1 || len(item.Order.Signed) != 1 || len(w.mesh.Nodes()) != 1 {
		t.Fatalf("%+v", item)
	}
}

func TestAnApprovalThatLandedUnseenStaysLanded(t *testing.T) {
	for _, later := range []int{3, 200, 2000} {
		w := newWorld(t, 3, 0)
		tag := roster.Change{Edit: []roster.MemberEdit{{Key: w.org.Key("clinic-1-device-1"), Tag: []string{"x"}}}}
		w.propose(1, w.mesh, tag)
		w.org.Accept(w.mesh.Nodes()[0])
		w.org.Fill(later, 0)
		snapshot, err := chain.Load(w.org.Ledger().Snapshot(), w.mesh.Scope().Scheme)
		w.must(err)
		s := w.begin(1, snapshot)
		if r, err := s.Sign(signer.Options{}); err != nil || !r.Bundle.Empty() || len(s.Survey().Waiting) > 0 {
			t.Fatalf("%d entries later it is offered again: %v", later, err)
		}
	}
}

func TestAChangeMadeFurtherAheadWaitsForTheDevice(t *testing.T) {
	w := newWorld(t, 3, 0)
	w.propose(1, w.mesh, w.add("a"))
	w.propose(1, w.mesh, w.add("b"))
	w.propose(1, w.mesh, w.add("c"))
	stale := w.mesh.Clone()
	w.approve(w.mesh, "", 2)
	w.propose(1, w.mesh, w.add("d"))
	if held := w.tryApprove(1, stale, ""); !errors.Is(held, signer.ErrBehind) {
		t.Fatal(held)
	}
}

func TestStaleDeviceGetsTheOrderAndNoVote(t *testing.T) {
	w := newWorld(t, 9, 0)
	stale := w.mesh.Clone()
	w.approve(w.mesh, w.propose(1, w.mesh, w.add("d")), 2, 3, 4, 5)
	w.begin(1, w.mesh)
	_, held := w.tryPropose(1, stale, signer.Proposal{Change: w.remove("clinic-1-device-1")})
	if !errors.Is(held, signer.ErrBehind) || len(stale.Nodes()) != 0 || len(stale.Orders()) != 1 {
		t.Fatalf("held: %v", held)
	}
	w.sync(stale)
	w.approve(w.mesh, "", 2, 3, 4, 5, 1)
	w.expect("-clinic-1-device-1")
}

func TestFiveSurvivorsReplaceFour(t *testing.T) {
	w := newWorld(t, 9, 0)
	var c roster.Change
	for i := 6; i <= 9; i++ {
		c.DropAdmins, c.AddAdmins = append(c.DropAdmins, w.key(i).Public()), append(c.AddAdmins, w.org.Admin(fmt.Sprint("admin", i+4)))
	}
	id := w.propose(1, w.mesh, c)
	if details := w.item(id).Details; !slices.Contains(details, "a change then needs 5 of 5 admins") {
		t.Fatal(details)
	}
	w.approve(w.mesh, id, 2, 3, 4, 5)
	for admin := 1; admin <= 5; admin++ { // nobody approves anything more
		w.must(w.finish(w.begin(admin, w.mesh), w.mesh, signer.Options{}))
	}
	if a := w.mesh.Roster().Authority(); a.K != 5 || len(a.Admins) != 9 || len(a.Incoming) > 0 {
		t.Fatalf("%+v", a)
	}
	w.approve(w.mesh, w.propose(10, w.mesh, w.add("d")), 11, 12, 13, 1)
	w.expect("d")
	if _, err := w.begin(6, w.mesh).Sign(signer.Options{}); !errors.Is(err, chain.ErrNotAdmin) {
		t.Fatal(err)
	}
}

func TestNothingFollowsAnUnsealedAdminChange(t *testing.T) {
	w := newWorld(t, 3, 0)
	w.stalled = true
	w.approve(w.mesh, w.propose(1, w.mesh, roster.Change{DropAdmins: []wire.Key{w.key(3).Public()}}), 3)
	if _, held := w.tryPropose(1, w.mesh, signer.Proposal{Change: w.add("d")}); !errors.Is(held, signer.ErrUnsealed) {
		t.Fatal(held)
	}
}

func TestAdminChangeHandsOverARemoval(t *testing.T) {
	w := newWorld(t, 3, 0)
	phone, away := w.org.Key("clinic-1-device-1"), w.mesh.Clone()
	retire := w.propose(1, w.mesh, roster.Change{DropAdmins: []wire.Key{w.key(3).Public()}})
	for _, l := range []*chain.Ledger{w.mesh, away} {
		_, err := l.Add(chain.Bundle{Orders: []chain.Order{w.org.Order([]wire.Key{phone}, w.key(3))}})
		w.must(err)
	}
	w.approve(w.mesh, retire, 3) // refuses that entry, and proposes one that names the removal
	w.approve(w.mesh, retire, 1)
	w.propose(2, away, w.remove("clinic-1-device-1"))
	if w.sync(away); !w.mesh.Barred(phone) || len(w.mesh.Roster().Authority().Admins) != 2 {
		t.Fatalf("%+v", signer.Survey(w.mesh))
	}
}

func TestReseatFollowsWhatFourHaveSigned(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.stalled = true
	w.approve(w.mesh, w.propose(1, w.mesh, w.add("d")), 2, 3, 4)
	w.reseat(1)
	w.approve(w.mesh, "", 2, 3, 4, 5, 6, 7, 1, 2, 3, 4) // only three of them could deny it
	w.expect("d")
}

func TestBadProposalsAreRefused(t *testing.T) {
	w := newWorld(t, 9, 7)
	a := w.mesh.Roster().Authority()
	admins := func(n int) (keys []wire.Key) {
		for i := range n {
			keys = append(keys, a.Admins[i].Key)
		}
		return keys
	}
	var crowd roster.Change
	for i := range roster.MaxAdmins {
		crowd.AddAdmins = append(crowd.AddAdmins, w.org.Admin(fmt.Sprint("extra", i)))
	}
	for name, c := range map[string]struct {
		roster.Change
		want error
	}{
		"no admin":            {roster.Change{DropAdmins: admins(9)}, roster.ErrLockout},
		"fewer admins than k": {roster.Change{DropAdmins: admins(3)}, roster.ErrLockout},
		"minority quorum":     {roster.Change{Quorum: new(4)}, roster.ErrLockout},
		"no voucher":          {roster.Change{DropVouchers: a.Vouchers}, roster.ErrLockout},
		"M above V":           {roster.Change{M: new(5)}, roster.ErrLockout},
		"too few to seal":     {roster.Change{Remove: a.Vouchers[:2]}, roster.ErrLockout},
		"too many admins":     {crowd, roster.ErrLimit},
		"member again":        {w.add("clinic-1-device-1"), roster.ErrTaken},
		"nothing":             {roster.Change{Quorum: new(7)}, signer.ErrNoEffect},
	} {
		if _, err := w.begin(1, w.mesh).Prepare(signer.Proposal{Change: c.Change}); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestRotation(t *testing.T) {
	w := newWorld(t, 1, 0)
	for range 2 {
		w.propose(1, w.mesh, roster.Change{Secret: &secret.Envelope{}})
	}
	if r := w.mesh.Roster().Rotations(); len(r) != 2 || r[0].Envelope.Commitment == r[1].Envelope.Commitment {
		t.Fatalf("%+v", r)
	}
}

func TestARestlessAdminCannotStarveTheOthers(t *testing.T) {
	w := newWorld(t, 9, 0)
	id := w.propose(9, w.mesh, w.add("d"))
	for admin := 1; admin <= 4; admin++ {
		w.must(w.finish(w.begin(9, w.mesh), w.mesh, signer.Options{Again: true}))
		w.approve(w.mesh, id, admin)
	}
	w.expect("d")
}

func TestPace(t *testing.T) {
	var pace signer.Pace
	var proposals []int
	for round := range 20 {
		if !pace.Options(7).FollowOnly {
			proposals = append(proposals, round)
		}
		pace.Note(signer.Result{Proposed: true})
	}
	if !slices.Equal(proposals, []int{1, 4, 9, 18}) || !pace.Options(8).FollowOnly {
		t.Fatal(proposals)
	}
}

func TestShortOrder(t *testing.T) {
	w := newWorld(t, 9, 0)
	phone := []wire.Key{w.org.Key("clinic-1-device-1")}
	for admin := 1; admin <= 5; admin++ {
		text := signer.Short(w.org.Order(phone, w.key(admin)))
		if len(text) > 160 || w.mesh.Barred(phone[0]) {
			t.Fatalf("%d characters, at signature %d", len(text), admin)
		}
		if _, err := signer.ReadText(w.mesh, []string{text[:len(text)-1]}); !errors.Is(err, wire.ErrTruncated) {
			t.Fatal(err)
		}
		r, err := signer.ReadText(w.mesh, []string{text[:70] + "\n" + text[70:]})
		w.must(err)
		_, err = w.mesh.Add(r.Bundles[0])
		w.must(err)
	}
	if items := signer.Survey(w.mesh).Waiting; !w.mesh.Barred(phone[0]) || !strings.Contains(items[0].Summary, "clinic-1-device-1") {
		t.Fatalf("%+v", items)
	}
	if _, err := signer.ReadText(w.mesh, []string{signer.Short(w.org.Order(phone, w.key(10)))}); !errors.Is(err, wire.ErrForged) {
		t.Fatal(err)
	}
	for admin := 5; admin <= 9; admin++ { // a complete order needs no approval
		w.must(w.finish(w.begin(admin, w.mesh), w.mesh, signer.Options{}))
	}
	w.expect("-clinic-1-device-1")
}

func FuzzParseShort(f *testing.F) {
	w := newWorld(f, 3, 0)
	f.Add(signer.Short(w.org.Order([]wire.Key{{1}}, w.key(1))))
	f.Fuzz(func(t *testing.T, text string) {
		r, _ := signer.ReadText(w.mesh, strings.Fields(text))
		for _, b := range r.Bundles {
			if slices.ContainsFunc(b.Orders, func(o chain.Order) bool { return o.Verify(w.mesh.Scope()) != nil }) {
				t.Fatal("took a bad signature")
			}
		}
	})
}
