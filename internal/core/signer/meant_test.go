package signer_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// These are ordinary sequences among nine honest admins, after which the membership must be what they meant.

const laptop = "clinic-1-device-1"

func (w *world) replace(old, name string) roster.Change {
	c := w.add(name)
	c.Remove, c.Replaces = []wire.Key{w.org.Key(old)}, w.org.Key(old)
	return c
}

func (w *world) tag(device, tag string) roster.Change {
	return roster.Change{Edit: []roster.MemberEdit{{Key: w.org.Key(device), Tag: []string{tag}}}}
}

func (w *world) tagged(device, tag string) bool {
	m, ok := w.mesh.Roster().ByName(device)
	return ok && slices.Contains(m.Tags, tag)
}

func (w *world) succeed(old int, name string) roster.Change {
	return roster.Change{DropAdmins: []wire.Key{w.key(old).Public()}, AddAdmins: []roster.Admin{w.org.Admin(name)}}
}

// land has five admins sign a change, and no other, until it is accepted.
func (w *world) land(c roster.Change, five ...int) {
	w.Helper()
	id := w.propose(five[0], w.mesh, c)
	for range 3 {
		for _, admin := range slices.Concat(five[1:], five[:1]) {
			if w.listed(id) {
				w.decide(admin, id, true)
			}
		}
	}
	if w.listed(id) {
		w.Fatalf("%s does not land\n%s", id, w)
	}
}

// routine has some admins approve all that waits, three times round.
func (w *world) routine(admins ...int) {
	for range 3 {
		for _, admin := range admins {
			_ = w.tryApprove(admin, w.mesh, "")
		}
	}
}

func (w *world) listed(id string) bool {
	return slices.ContainsFunc(signer.Survey(w.mesh).Waiting, func(item signer.Item) bool { return item.ID == id })
}

func (w *world) leftOut(admin int, id string) (signer.Exception, bool) {
	_, exceptions := w.begin(admin, w.mesh).Routine()
	i := slices.IndexFunc(exceptions, func(e signer.Exception) bool { return e.ID == id })
	if i < 0 {
		return signer.Exception{}, false
	}
	return exceptions[i], true
}

func (w *world) quarantine(devices ...string) {
	c := roster.Change{Quarantine: &roster.Quarantine{Signatures: 1, Tags: []string{"mobile"}, Most: 3}}
	for _, device := range devices {
		c.Edit = append(c.Edit, w.tag(device, "mobile").Edit...)
	}
	w.land(c, 1, 2, 3, 4, 5)
}

func TestARejectedReplacementIsPassedOnceItsDeviceIsRemoved(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.vouches = true
	wrong := w.propose(1, w.mesh, w.replace(laptop, "wrong"))
	w.approve(w.mesh, wrong, 2, 3, 4)
	w.reject(wrong, 1)
	w.approve(w.mesh, wrong, 5)
	w.reject(wrong, 2, 3, 4, 5)
	for _, admin := range []int{6, 7, 8, 9, 1} {
		_, _ = w.tryPropose(admin, w.mesh, signer.Proposal{Change: w.remove(laptop)})
	}
	_, _ = w.tryPropose(6, w.mesh, signer.Proposal{Change: w.add("later")})
	w.routine(1, 2, 3, 4, 5, 6, 7, 8, 9)
	w.expect("-"+laptop, "-wrong", "later")
}

func TestACompleteOrderDecidesNoReplacement(t *testing.T) {
	w := newWorld(t, 9, 0)
	removal, wrong := w.propose(1, w.mesh, w.remove(laptop)), w.propose(6, w.mesh, w.replace(laptop, "wrong"))
	w.approve(w.mesh, removal, 2, 3, 4, 5)
	if item := w.item(wrong); !item.Order.Complete || item.Settled() {
		t.Fatalf("one admin has signed the replacement: %+v", item)
	}
	w.decide(6, wrong, false)
	w.routine(1, 2, 3, 4, 5)
	w.expect("-"+laptop, "-wrong")
}

func TestRejectingAReplacementLeavesASeparateRemoval(t *testing.T) {
	for name, rejecters := range map[string][]int{"its proposer": {1}, "a quorum": {2, 3, 4, 5, 6}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 9, 0)
			w.quarantine(laptop)
			removal, wrong := w.propose(1, w.mesh, w.remove(laptop)), w.propose(1, w.mesh, w.replace(laptop, "wrong"))
			if cleared := w.item(wrong).Clears(); cleared != nil {
				t.Errorf("it would dismiss the reports on %v", cleared)
			}
			w.reject(wrong, rejecters...)
			if !w.listed(removal) || len(w.mesh.Suspended()) != 1 {
				t.Fatalf("the removal waits: %t, and %d devices are suspended", w.listed(removal), len(w.mesh.Suspended()))
			}
			w.routine(2, 3, 4, 5, 6)
			w.expect("-"+laptop, "-wrong")
		})
	}
}

func TestASecondTheftIsShownAfterAFalseAlarm(t *testing.T) {
	for name, entries := range map[string]int{"at once": 0, "later": 2} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 9, 0)
			alarm, theft := w.remove(laptop), w.remove(laptop)
			alarm.Reason, theft.Reason = "mislaid", "stolen"
			id := w.propose(1, w.mesh, alarm)
			for round := range 2 {
				if w.reject(id, 2, 3, 4, 5, 6); w.listed(id) {
					t.Fatalf("a quorum has rejected it %d times, and it waits", round+1)
				}
				for i := range entries {
					w.land(w.tag("clinic-2-device-1", string(rune('a'+i+2*round))), 1, 2, 3, 4, 5)
				}
				if w.listed(id) {
					t.Fatal("nobody has asked again, and it waits")
				}
				if w.propose(1, w.mesh, theft); !w.listed(id) || w.item(id).Change().Reason != "stolen" {
					t.Fatalf("the new theft is listed: %t, as %q", w.listed(id), w.item(id).Summary)
				}
			}
			if e, _ := w.leftOut(2, id); !e.Open {
				t.Error("one who rejected the false alarm is not asked to decide again")
			}
			w.routine(7, 8, 9)
			w.decide(2, id, true)
			if !w.mesh.Barred(w.org.Key(laptop)) {
				t.Error("five admins have signed, and it is not cut off")
			}
		})
	}
}

func TestRejectingTwoRemovalsReleasesEachFromItsOwnSigner(t *testing.T) {
	const phone = "clinic-1-device-2"
	w := newWorld(t, 9, 0)
	w.quarantine(laptop, phone)
	one, other := w.propose(1, w.mesh, w.remove(laptop)), w.propose(2, w.mesh, w.remove(phone))
	for admin := 3; admin <= 7; admin++ {
		s := w.begin(admin, w.mesh)
		s.Reject(w.item(one))
		s.Reject(w.item(other))
		_ = w.finish(s, w.mesh, signer.Options{})
	}
	if w.propose(1, w.mesh, w.remove(phone)); !slices.Equal(w.mesh.Suspended(), []wire.Key{w.org.Key(phone)}) {
		t.Errorf("nobody has rejected admin1's signature against the phone, and these are suspended: %v", w.mesh.Suspended())
	}
}

func TestARejectionOutlastsARetirement(t *testing.T) {
	for name, c := range map[string]struct{ signers, rejecters []int }{
		"by its signers": {[]int{9}, []int{1, 9}},
		"by a quorum":    {nil, []int{5, 6, 7, 8, 9}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 9, 0)
			for _, unwanted := range []roster.Change{w.remove(laptop), w.replace("clinic-1-device-2", "wrong")} {
				id := w.propose(1, w.mesh, unwanted)
				w.approve(w.mesh, id, c.signers...)
				w.reject(id, c.rejecters...)
			}
			w.land(w.succeed(9, "admin10"), 2, 3, 4, 5, 6)
			w.routine(2, 3, 4, 5, 6)
			w.routine(1, 2, 3, 4, 10, 5, 6)
			w.expect(laptop, "clinic-1-device-2", "-wrong")
		})
	}
}

func TestARejectionOutlastsARestore(t *testing.T) {
	for name, lost := range map[string]bool{"an old record": false, "none": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 9, 0)
			w.begin(1, w.mesh)
			backup := w.records[1].Clone()
			for _, c := range []roster.Change{w.remove(laptop), w.add("wrong")} {
				id := w.propose(2, w.mesh, c)
				w.approve(w.mesh, id, 1, 3, 4)
				w.reject(id, 1)
				w.approve(w.mesh, id, 5)
			}
			if w.records[1] = backup; lost {
				delete(w.records, 1)
			}
			w.routine(1)
			if covered, _ := w.begin(1, w.mesh).Routine(); len(covered) > 0 || w.mesh.Barred(w.org.Key(laptop)) {
				t.Errorf("approving all covers %d rejected changes, and has cut the laptop off: %t", len(covered), w.mesh.Barred(w.org.Key(laptop)))
			}
		})
	}
}

// The device drops admin1's vote, which would make up a quorum. Only the withdrawal then tells of it.
func TestARecoveredAdminDeniesNoVoteThatItTookBack(t *testing.T) {
	w := newWorld(t, 9, 0)
	id := w.propose(2, w.mesh, w.add("wrong"))
	site := w.mesh.Clone()
	w.approve(w.mesh, id, 1, 3, 4)
	old := w.mesh.Clone()
	w.reject(id, 1)
	w.approve(site, id, 5)
	pull(w.mesh, site)
	delete(w.records, 1)
	other := w.propose(6, w.mesh, w.add("other"))
	for _, admin := range slices.Repeat([]int{7, 8, 9, 1, 6}, 3) {
		w.decide(admin, other, true)
	}
	pull(w.mesh, old)
	w.expect("-wrong")
}

func TestApprovingAllLeavesOutAConvictsOrder(t *testing.T) {
	w := newWorld(t, 9, 0)
	site := w.mesh.Clone()
	w.propose(9, w.mesh, w.add("one"))
	delete(w.records, 9)
	w.propose(9, site, w.add("other"))
	w.sync(site)
	_, _ = w.tryPropose(9, w.mesh, signer.Proposal{Change: w.remove(laptop)})
	w.propose(1, w.mesh, roster.Change{DropAdmins: []wire.Key{w.key(9).Public()}})
	w.routine(2, 3, 4, 5, 6)
	w.expect(laptop)
}

func TestAChangeThatWasSavedOutOfSightOutlastsItsRejection(t *testing.T) {
	for name, retires := range map[string]bool{"among the same admins": false, "after a retirement": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 9, 0)
			w.vouches = true
			id := w.propose(1, w.mesh, w.add("saved"))
			w.approve(w.mesh, id, 2, 3, 4)
			site := w.mesh.Clone()
			w.approve(site, id, 5)
			w.reject(id, 1, 2, 3, 4)
			w.land(w.add("later"), 6, 1, 2, 3, 4)
			if w.has("saved") {
				t.Fatal("the log has not left it out")
			}
			if retires {
				w.land(roster.Change{DropAdmins: []wire.Key{w.key(9).Public()}}, 1, 2, 3, 4, 6)
			}
			pull(site, w.mesh)
			w.sync(site)
			w.routine(1, 2, 3, 4, 6)
			w.expect("saved", "later")
			if left := signer.Survey(w.mesh).Waiting; len(left)+len(w.mesh.Stranded()) > 0 {
				t.Errorf("it has landed, and is still owed: %+v", left)
			}
		})
	}
}

// The tool reads a snapshot, in which only the old history shows that the entry was saved.
func TestAChangeThatWasSavedOutOfSightLongAgoIsOwed(t *testing.T) {
	w := newWorld(t, 3, 0)
	w.vouches = true
	w.land(w.add("first"), 1, 2)
	id := w.propose(1, w.mesh, w.add("saved"))
	site := w.mesh.Clone()
	w.approve(site, id, 2)
	w.reject(id, 1)
	for i := range 70 {
		w.land(w.add(fmt.Sprint("d", i)), 1, 3)
	}
	w.sync(site)
	read, err := chain.Load(w.mesh.Snapshot(), w.mesh.Scope().Scheme)
	w.must(err)
	if waiting := signer.Survey(read).Waiting; len(waiting) != 1 || len(read.Stranded()) != 1 {
		t.Errorf("%d entries are stranded, and these wait: %+v", len(read.Stranded()), waiting)
	}
}

func TestWithdrawingAnotherChangeCostsARemovalNoSignature(t *testing.T) {
	w := newWorld(t, 9, 0)
	typo := w.propose(1, w.mesh, w.tag("clinic-2-device-1", "oops"))
	w.approve(w.mesh, typo, 2)
	id := w.propose(1, w.mesh, w.remove(laptop))
	w.approve(w.mesh, id, 2)
	w.reject(typo, 1, 2)
	if w.approve(w.mesh, id, 3, 4, 5); !w.mesh.Barred(w.org.Key(laptop)) {
		t.Errorf("five have signed, and %v count", w.item(id).Order.Signed)
	}
}

func TestARejectedSeatingCanBeHadAfterAll(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.land(w.succeed(9, "admin10"), 1, 2, 3, 4, 5)
	seat := signer.Survey(w.mesh).Waiting[0].ID
	w.approve(w.mesh, seat, 1)
	w.reject(seat, 1, 2, 3, 4, 5)
	w.land(w.add("later"), 1, 2, 3, 4, 5)
	seated := func() bool { return w.mesh.Roster().Authority().IsAdmin(w.key(10).Public()) }
	if w.routine(1, 2, 3, 4, 5, 6, 7, 8); seated() {
		t.Fatal("a quorum rejected the seating, and it has landed unasked")
	}
	if w.approve(w.mesh, signer.Survey(w.mesh).Waiting[0].ID, 1, 2, 3, 4, 5); !seated() {
		t.Errorf("five have approved it by its id\n%s", w)
	}
}

func TestAskingForTheChosenQuorumSeatsASuccessor(t *testing.T) {
	w := newWorld(t, 9, 5)
	w.land(w.succeed(9, "admin10"), 1, 2, 3, 4, 5)
	w.land(roster.Change{Quorum: new(5)}, 1, 2, 3, 4, 5)
	if a := w.mesh.Roster().Authority(); !a.IsAdmin(w.key(10).Public()) || a.WantK != 5 {
		t.Errorf("the admins are %+v", a)
	}
}

func TestANewProposalIsNotTakenForARejectedOne(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.stalled = true
	old := w.propose(1, w.mesh, w.tag(laptop, "x"))
	w.reject(old, 1)
	w.approve(w.mesh, w.propose(2, w.mesh, w.add("other")), 3, 4, 5, 6)
	if w.listed(old) {
		t.Errorf("it is left out, and still waits: %v", w.item(old).Notes)
	}
	id := w.propose(7, w.mesh, w.tag(laptop, "x"))
	w.stalled = false
	w.approve(w.mesh, id, 2, 3, 4, 5)
	if id == old || !w.tagged(laptop, "x") {
		t.Errorf("five admins signed %s, after %s was rejected, and the tag is given: %t", id, old, w.tagged(laptop, "x"))
	}
}

func TestANewProposalIsNotTakenForOneThatIsReversed(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.stalled = true
	untag := roster.Change{Edit: []roster.MemberEdit{{Key: w.org.Key(laptop), Untag: []string{"x"}}}}
	for i, c := range []roster.Change{w.tag(laptop, "x"), untag, w.tag(laptop, "x")} {
		w.approve(w.mesh, w.propose(1+i, w.mesh, c), 4, 5, 6, 7)
	}
	w.stalled = false
	if w.seal(); !w.tagged(laptop, "x") {
		t.Error("the last change was called saved, and did nothing")
	}
}

func TestFiveWhoRejectAChangeGetPastItThoughItsProposerStillWantsIt(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.vouches = true
	id := w.propose(1, w.mesh, w.tag(laptop, "x"))
	w.reject(id, 2, 3, 4, 5, 6)
	w.approve(w.mesh, w.propose(2, w.mesh, w.add("later")), 1, 3, 4, 5)
	if w.expect("later"); w.tagged(laptop, "x") || len(w.mesh.Head().Changes) != 1 {
		t.Errorf("the log has not left it out\n%s", w)
	}
}

func TestARejectedSwitchOfFormatIsPassed(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.vouches = true
	w.org = chaintest.New(chaintest.Spec{Admins: 9, Devices: chaintest.Clinics(4, 4), Cheap: true, Format: 3})
	w.mesh = w.org.Ledger()
	id := w.propose(1, w.mesh, roster.Change{Format: 4})
	w.approve(w.mesh, id, 2, 3, 4)
	w.reject(id, 1, 2, 3, 4)
	w.land(w.add("later"), 1, 2, 3, 4, 5)
	if w.expect("later"); w.mesh.Roster().Format() != 3 {
		t.Error("the log has switched")
	}
}

func TestAReplacementThatNoEntryHoldsIsNotPublished(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.pardonByFour()
	s := w.begin(6, w.mesh)
	item, err := s.Prepare(signer.Proposal{Change: w.replace(laptop, "new")})
	w.must(err)
	w.must(s.Approve(item))
	if held := w.finish(s, w.mesh, signer.Options{}); held == nil || s.Published(item) {
		t.Errorf("the log is frozen, and it counts as published (held by %v)", held)
	}
}

func TestAnEditFollowsItsDeviceWhateverTheClocksSay(t *testing.T) {
	w := newWorld(t, 9, 0)
	site, add := w.mesh.Clone(), w.add("new")
	add.Add[0].Tags = []string{"records"}
	id := w.propose(1, site, add)
	w.now -= 1000
	w.approve(site, id, 2)
	w.propose(2, site, roster.Change{Edit: []roster.MemberEdit{{Key: add.Add[0].Key, Untag: []string{"records"}}}})
	w.now += 1000
	for _, name := range []string{"x", "y", "z"} {
		w.land(w.add(name), 5, 6, 7, 8, 9)
	}
	w.sync(site)
	w.routine(2, 1, 3, 4, 5)
	if w.expect("new"); w.tagged("new", "records") {
		t.Error("the edit went ahead of its device, and was dropped")
	}
}

func TestTwoChangesOfAdminsAreJudgedAsOneEntry(t *testing.T) {
	w := newWorld(t, 9, 0)
	var first, second roster.Change
	for i, c := range []*roster.Change{&first, &first, &first, &second, &second} {
		one := w.succeed(9-i, "admin1"+string(rune('0'+i)))
		c.DropAdmins, c.AddAdmins = append(c.DropAdmins, one.DropAdmins...), append(c.AddAdmins, one.AddAdmins...)
	}
	site := w.mesh.Clone()
	w.propose(1, w.mesh, first)
	for _, admin := range []int{1, 2} {
		if _, err := w.begin(admin, w.mesh).Prepare(signer.Proposal{Change: second}); !errors.Is(err, roster.ErrLockout) {
			t.Errorf("admin%d may propose it: %v", admin, err)
		}
	}
	w.propose(2, site, second)
	w.sync(site)
	if covered, exceptions := w.begin(3, w.mesh).Routine(); len(covered) != 1 || len(exceptions) != 1 {
		t.Errorf("after a race, approving all covers %d and leaves out %d", len(covered), len(exceptions))
	}
	waiting := signer.Survey(w.mesh).Waiting
	if len(signer.Conflicts(w.mesh, waiting, waiting)) != 2 {
		t.Error("no conflict is shown")
	}
}

func TestASecondSuccessorRaisesNoQuorum(t *testing.T) {
	for name, rejects := range map[string]bool{"behind the seating": false, "ahead of it": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 9, 0)
			w.land(w.succeed(9, "admin10"), 1, 2, 3, 4, 5)
			if rejects {
				w.reject(signer.Survey(w.mesh).Waiting[0].ID, 1)
			}
			w.propose(1, w.mesh, w.succeed(8, "admin11"))
			for _, admin := range slices.Repeat([]int{2, 3, 4, 5, 6, 1}, 3) {
				if _ = w.tryApprove(admin, w.mesh, ""); w.mesh.Roster().Authority().K != 5 {
					t.Fatalf("the quorum is %d", w.mesh.Roster().Authority().K)
				}
			}
			if a := w.mesh.Roster().Authority(); !a.IsAdmin(w.key(10).Public()) || !a.IsAdmin(w.key(11).Public()) {
				t.Errorf("the successors are not seated: %+v", a)
			}
		})
	}
}

// Of the four vouchers, three must seal.
func TestRemovalsOfVouchersAreJudgedTogether(t *testing.T) {
	w := newWorld(t, 9, 0)
	site := w.mesh.Clone()
	w.propose(1, w.mesh, w.remove("clinic-1-gateway"))
	second := w.remove("clinic-2-gateway")
	for _, admin := range []int{1, 2} {
		if _, err := w.begin(admin, w.mesh).Prepare(signer.Proposal{Change: second}); !errors.Is(err, roster.ErrLockout) {
			t.Errorf("admin%d may remove a second: %v", admin, err)
		}
	}
	w.propose(2, site, second)
	w.sync(site)
	if covered, exceptions := w.begin(3, w.mesh).Routine(); len(covered) != 1 || len(exceptions) != 1 {
		t.Errorf("after a race, approving all covers %d and leaves out %d", len(covered), len(exceptions))
	}
}

func TestTheSealsCountOnlyVouchersThatAnswer(t *testing.T) {
	w := newWorld(t, 9, 0)
	promote := func(device string) roster.Change { return roster.Change{AddVouchers: []wire.Key{w.org.Key(device)}} }
	check := func(c roster.Change, silent ...string) error {
		s := w.begin(2, w.mesh)
		return s.Seals(c, s.Beside()).Check(func(key wire.Key) bool { return !slices.Contains(silent, w.mesh.Roster().Name(key)) })
	}
	if err := check(w.remove("clinic-1-gateway"), "clinic-2-gateway"); !errors.Is(err, roster.ErrLockout) {
		t.Errorf("removing one while another is down: %v", err)
	}
	w.must(check(w.remove("clinic-1-gateway"), "clinic-1-gateway"))
	off := []string{"clinic-1-device-1", "clinic-2-device-1", "clinic-3-device-1"}
	w.must(check(promote(off[2]), off...))
	w.propose(1, w.mesh, promote(off[0]))
	w.propose(3, w.mesh, promote(off[1]))
	if err := check(promote(off[2]), off...); !errors.Is(err, roster.ErrLockout) {
		t.Errorf("promoting three that are off, one by one: %v", err)
	}
}

func TestAReplacementGivesBackNoSeatUnasked(t *testing.T) {
	const gateway = "clinic-1-gateway"
	w := newWorld(t, 9, 0)
	site, c := w.mesh.Clone(), w.replace(gateway, "new")
	c.AddVouchers = []wire.Key{c.Add[0].Key}
	id := w.propose(2, site, c)
	w.propose(1, w.mesh, roster.Change{DropVouchers: []wire.Key{w.org.Key(gateway)}})
	w.sync(site)
	if e, _ := w.leftOut(3, id); !strings.Contains(e.Why, "gives that seat") {
		t.Errorf("approving all leaves it out: %q", e.Why)
	}
}

func TestThePromptNamesTheRulesThatComeBack(t *testing.T) {
	r := newWorldIn(t, 4, 9, 0).mesh.Roster()
	rule := func(port uint16) []roster.Rule {
		return []roster.Rule{{Proto: 6, Ports: []roster.PortRange{{First: port, Last: port}}}}
	}
	edit := func(e roster.NetworkEdit) roster.Change {
		e.Name = "clinic-1"
		return roster.Change{Seen: r.Revision(), Networks: []roster.NetworkEdit{e}}
	}
	r, _ = r.Apply(edit(roster.NetworkEdit{Allow: rule(445)}))
	late := edit(roster.NetworkEdit{Allow: rule(22)})
	r, _ = r.Apply(edit(roster.NetworkEdit{Open: true}))
	r, _ = r.Apply(edit(roster.NetworkEdit{Allow: rule(443)}))
	if lines, _ := signer.Preview(r, late); !strings.Contains(strings.Join(lines, "\n"), "brings back: any -> any tcp/445") {
		t.Errorf("the prompt says %q", lines)
	}
}

func TestAnAcceptedChangeIsPastRejecting(t *testing.T) {
	w := newWorld(t, 9, 0)
	id := w.propose(1, w.mesh, w.add("new"))
	item := w.item(id)
	if w.begin(6, w.mesh).TookEffect(item) {
		t.Error("one admin has signed it, and it is past rejecting")
	}
	if w.approve(w.mesh, id, 2, 3, 4, 5); !w.begin(6, w.mesh).TookEffect(item) {
		t.Error("it is accepted, and can still be rejected")
	}
}
