package signer_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// dismiss is what rejecting a report on a device does.
func (w *world) dismiss(admin int, device string) {
	s := w.begin(admin, w.mesh)
	if item, signed := s.FalseAlarm(w.org.Key(device)); signed {
		s.Reject(item)
	} else {
		s.Spare(w.org.Key(device))
	}
	_ = w.finish(s, w.mesh, signer.Options{})
}

func (w *world) removeAll(devices ...string) (c roster.Change) {
	for _, device := range devices {
		c.Remove = append(c.Remove, w.org.Key(device))
	}
	slices.SortFunc(c.Remove, wire.Key.Compare)
	return c
}

func TestApprovingAllRemovesNoDeviceThatItsAdminHasSpared(t *testing.T) {
	const other = "clinic-1-device-2"
	changes := map[string]func(*world) roster.Change{
		"a wider removal": func(w *world) roster.Change { return w.removeAll(laptop, other) },
		"a replacement":   func(w *world) roster.Change { return w.replace(laptop, "new") },
	}
	// Each has admin1 say no, and four others sign the change.
	stories := map[string]func(*world, roster.Change) string{
		"its report, after signing": func(w *world, c roster.Change) string {
			id := w.propose(1, w.mesh, c)
			w.approve(w.mesh, id, 2, 3, 4)
			w.dismiss(1, laptop)
			w.approve(w.mesh, id, 5)
			return id
		},
		"its report, before any signature has come": func(w *world, c roster.Change) string {
			site := w.mesh.Clone()
			id := w.propose(2, site, c)
			w.approve(site, id, 3, 4, 5)
			w.dismiss(1, laptop)
			w.sync(site)
			return id
		},
		"its removal": func(w *world, c roster.Change) string {
			w.reject(w.propose(2, w.mesh, w.remove(laptop)), 1)
			id := w.propose(2, w.mesh, c)
			w.approve(w.mesh, id, 3, 4, 5)
			return id
		},
	}
	for what, change := range changes {
		for rejected, story := range stories {
			t.Run(what+", having rejected "+rejected, func(t *testing.T) {
				w := newWorld(t, 9, 0)
				id := story(w, change(w))
				if w.routine(1); w.mesh.Barred(w.org.Key(laptop)) {
					t.Fatal("it is cut off")
				}
				if e, _ := w.leftOut(1, id); !strings.Contains(e.Why, "you have rejected") {
					t.Errorf("the admin is told %q", e.Why)
				}
				if w.decide(1, id, true); !w.mesh.Barred(w.org.Key(laptop)) {
					t.Error("approving it by its id does not cut it off")
				}
			})
		}
	}
}

func TestARejectedPairIsNotAskedForAgainByThoseWhoCutOneOff(t *testing.T) {
	w := newWorld(t, 9, 0)
	pair := w.propose(2, w.mesh, w.removeAll(laptop, "clinic-1-device-2"))
	if _, err := w.mesh.Add(chain.Bundle{Orders: []chain.Order{w.org.Order([]wire.Key{w.org.Key(laptop)}, w.org.Admins[2:7]...)}}); err != nil {
		t.Fatal(err)
	}
	w.reject(pair, 1)
	if e, left := w.leftOut(1, pair); !left || e.Open {
		t.Errorf("left out is %t, and wanting a decision is %t", left, e.Open)
	}
}

func TestATheftKeepsItsOwnReasonAfterAFalseAlarm(t *testing.T) {
	// admin1 raises the alarm, and admins 2 to 6 reject it. The first of each five proposes the theft.
	for _, five := range [][]int{{2, 8, 9, 3, 4}, {2, 3, 4, 5, 6}, {7, 2, 3, 1, 8}, {1, 2, 3, 4, 5}, {2, 1, 7, 8, 9}} {
		for entries := range 2 {
			t.Run(fmt.Sprint(five, entries), func(t *testing.T) {
				w := newWorld(t, 9, 0)
				alarm, theft := w.remove(laptop), w.remove(laptop)
				alarm.Reason, theft.Reason = "mislaid", "stolen"
				w.reject(w.propose(1, w.mesh, alarm), 2, 3, 4, 5, 6)
				for range entries {
					w.land(w.tag("clinic-2-device-1", "a"), 1, 2, 3, 4, 5)
				}
				id := w.propose(five[0], w.mesh, theft)
				for _, admin := range five[1:] {
					if reason := w.item(id).Change().Reason; reason != "stolen" {
						t.Fatalf("admin%d is shown %q\n%s", admin, reason, w)
					}
					w.decide(admin, id, true)
				}
				w.expect("-" + laptop)
				if logged := w.mesh.Head().Changes; len(logged) != 1 || logged[0].Reason != "stolen" {
					t.Errorf("the log has %+v", logged)
				}
			})
		}
	}
}

func TestTheFirstSignatureAgainstAVoucherAsksTheOthers(t *testing.T) {
	const gateway = "clinic-1-gateway"
	w := newWorld(t, 9, 0)
	asks := func(item signer.Item) bool { return !w.begin(2, w.mesh).FirstAgainst(item).Empty() }
	sketch := func(device string) signer.Item { return w.begin(2, w.mesh).Sketch(w.remove(device)) }
	if !asks(sketch(gateway)) || asks(sketch(laptop)) {
		t.Error("a gateway's new removal must ask, and a laptop's must not")
	}
	id := w.propose(1, w.mesh, w.remove(gateway))
	if asks(w.item(id)) {
		t.Error("joining a removal that waits asks")
	}
	if w.reject(id, 1); !asks(w.item(id)) {
		t.Error("reviving a removal that was given up does not ask")
	}
}

func TestARemovalOfTwoInAFreezeAdvisesIDsThatOthersFind(t *testing.T) {
	const other = "clinic-1-device-2"
	w := newWorld(t, 9, 0)
	w.reject(w.propose(1, w.mesh, w.remove(laptop)), 1)
	w.doubleSign(9)
	id, _ := w.tryPropose(2, w.mesh, signer.Proposal{Change: w.removeAll(laptop, other)})
	waiting := w.begin(2, w.mesh).Survey().Waiting
	next := waiting[slices.IndexFunc(waiting, func(item signer.Item) bool { return item.ID == id })].Next
	for admin := 3; admin <= 6; admin++ {
		for _, id := range strings.Fields(next)[2:] {
			if !w.decide(admin, id, true) {
				t.Fatalf("admin%d cannot run %q", admin, next)
			}
		}
	}
	if barred := w.mesh.BarredKeys(); len(barred) != 2 {
		t.Errorf("%d of 2 are cut off", len(barred))
	}
}

func TestARemovalThatAWithdrawnSignatureCompletedIsLateOnceLogged(t *testing.T) {
	w := newWorld(t, 9, 0)
	id := w.propose(1, w.mesh, w.remove(laptop))
	site := w.mesh.Clone()
	w.reject(id, 1)
	w.approve(site, id, 2, 3, 4, 5)
	w.sync(site)
	if w.expect("-" + laptop); len(w.mesh.TooLate()) != 1 {
		t.Error("nobody is told")
	}
}

func TestLoggingARemovalThatOneHasRejectedMakesNothingLate(t *testing.T) {
	for _, signedFirst := range []bool{false, true} {
		w := newWorld(t, 9, 0)
		ahead := w.propose(8, w.mesh, w.tag("clinic-2-device-1", "new"))
		id := w.propose(2, w.mesh, w.remove(laptop))
		if signedFirst {
			w.approve(w.mesh, id, 1)
		}
		w.reject(id, 1)
		w.approve(w.mesh, id, 3, 4, 5, 6)
		w.reject(ahead, 8)
		w.land(w.tag("clinic-2-device-1", "other"), 1, 2, 3, 4, 5)
		w.routine(1, 2, 3, 4, 5)
		w.expect("-" + laptop)
		if late := w.mesh.TooLate(); late != nil {
			t.Errorf("five willing admins completed it, and it is called too late: %v", signer.Survey(w.mesh).Notes)
		}
	}
}

func TestHelpingToLogARemovalAfterDismissingItsReportWithdrawsNothing(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.dismiss(1, laptop)
	if _, err := w.mesh.Add(chain.Bundle{Orders: []chain.Order{w.org.Order(w.remove(laptop).Remove, w.org.Admins[4:]...)}}); err != nil {
		t.Fatal(err)
	}
	w.routine(1, 2, 3, 4, 5)
	if w.expect("-" + laptop); len(w.mesh.Withdrawals()) > 0 {
		t.Errorf("admin1 has signed a withdrawal: %v", signer.Survey(w.mesh).Notes)
	}
}
