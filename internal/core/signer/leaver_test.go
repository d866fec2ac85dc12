package signer_test

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"qmesh/internal/core/removal"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// crossedLeaver has a desk remove ann's laptop, unaware of a change that gives her "heir". The admins then cast only votes.
func crossedLeaver(t *testing.T, format uint64, gift func(*world) roster.Change) *world {
	w := newWorldIn(t, format, 5, 0)
	w.land(roster.Change{Edit: []roster.MemberEdit{{Key: w.org.Key(laptop), Owner: new("ann")}}}, 1, 2, 3)
	desk, leaver := w.mesh.Clone(), w.remove(laptop)
	leaver.Reason = removal.LeaverReason("ann", "")
	w.land(gift(w), 1, 2, 3)
	for _, admin := range []int{4, 5, 3} {
		_, _ = w.tryPropose(admin, desk, signer.Proposal{Change: leaver}) // admin3 signs only the order there
	}
	pull(desk, w.mesh)
	w.sync(desk)
	for turn := range 10 {
		_ = w.finish(w.begin(1+turn%5, w.mesh), w.mesh, signer.Options{Unattended: true})
	}
	w.expect("heir", "-"+laptop)
	return w
}

func replaced(w *world) roster.Change { return w.replace(laptop, "heir") }

func (w *world) giveAnn(name string) roster.Change {
	c := w.add(name)
	c.Add[0].Owner = "ann"
	return c
}

func TestALeaverLosesADeviceOfWhichNoSignersDeviceHadHeard(t *testing.T) {
	added := func(w *world) roster.Change { return w.giveAnn("heir") }
	for name, c := range map[string]struct {
		format uint64
		gift   func(*world) roster.Change
		first  int
	}{
		"added":                {5, added, 1},
		"added in format 4":    {4, added, 1},
		"replaced":             {5, replaced, 1},
		"replaced in format 4": {4, replaced, 1},
	} {
		t.Run(name, func(t *testing.T) {
			w := crossedLeaver(t, c.format, c.gift)
			w.approve(w.mesh, "", c.first, 2, 3)
			if w.expect("-heir"); len(w.mesh.Nodes())+len(w.begin(5, w.mesh).Record.Approved) > 0 {
				t.Errorf("something is kept for it\n%s", w)
			}
		})
	}
}

func TestADeviceThatALeaverKeepsIsAnErrorThatNamesIt(t *testing.T) {
	w := newWorld(t, 5, 0)
	w.land(roster.Change{Edit: []roster.MemberEdit{{Key: w.org.Key(laptop), Owner: new("ann")}}}, 1, 2, 3)
	desk, leaver := w.mesh.Clone(), w.remove(laptop)
	leaver.Reason = removal.LeaverReason("ann", "")
	w.propose(5, desk, leaver)
	w.land(w.giveAnn("heir"), 1, 2, 3)
	w.sync(desk)
	s := signer.Admin{Key: w.key(1), Record: w.records[1], Rand: iotest.ErrReader(io.EOF)}.Begin(w.mesh)
	if _, err := s.Stragglers(s.Survey().Waiting); err == nil || !strings.Contains(err.Error(), "heir") {
		t.Errorf("with no way to make the removal, the error is %v", err)
	}
}

func TestAQuorumCanLetALeaverKeepADevice(t *testing.T) {
	w := crossedLeaver(t, 5, func(w *world) roster.Change { return w.giveAnn("heir") })
	w.reject(signer.Survey(w.mesh).Waiting[0].ID, 1, 2, 3)
	if w.land(w.giveAnn("later"), 1, 2, 3); len(signer.Survey(w.mesh).Waiting) > 0 {
		t.Errorf("still waiting: %+v", signer.Survey(w.mesh).Waiting)
	}
	w.expect("heir", "later")
}

func TestARejectedLeavingAsksForNoSuccessorsRemoval(t *testing.T) {
	for _, rejecters := range [][]int{{5}, {1, 2, 3}} {
		w := newWorld(t, 5, 0)
		w.land(roster.Change{Edit: []roster.MemberEdit{{Key: w.org.Key(laptop), Owner: new("ann")}}}, 1, 2, 3)
		leaver := w.remove(laptop)
		leaver.Reason = removal.LeaverReason("ann", "")
		w.reject(w.propose(5, w.mesh, leaver), rejecters...)
		if w.land(replaced(w), 1, 2, 3); len(w.begin(5, w.mesh).Survey().Waiting) > 0 {
			t.Errorf("after rejections by %v, this waits: %+v", rejecters, w.begin(5, w.mesh).Survey().Waiting)
		}
	}
}

func TestADeviceThatIsGivenAfterALeavingIsLoggedStays(t *testing.T) {
	handOn := func(w *world) roster.Change {
		return roster.Change{Edit: []roster.MemberEdit{{Key: w.add("spare").Add[0].Key, Owner: new("ann")}}}
	}
	replace := func(w *world) roster.Change {
		c := replaced(w)
		c.Remove, c.Add[0].Owner = nil, "ann"
		return c
	}
	for i, gift := range []func(*world) roster.Change{handOn, replace} {
		w := newWorld(t, 5, 0)
		w.land(roster.Change{Edit: []roster.MemberEdit{{Key: w.org.Key(laptop), Owner: new("ann")}}}, 1, 2, 3)
		w.land(w.add("spare"), 1, 2, 3)
		leaver, c := w.remove(laptop), gift(w)
		leaver.Reason = removal.LeaverReason("ann", "")
		w.land(leaver, 5, 1, 2)
		if w.land(c, 1, 2, 3); len(w.begin(5, w.mesh).Survey().Waiting) > 0 {
			t.Errorf("the removal of gift %d waits", i)
		}
	}
}
