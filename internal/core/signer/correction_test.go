package signer_test

import (
	"fmt"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// saveAtASite has four admins approve some changes, and a fifth save them at a site that is cut off.
func (w *world) saveAtASite(changes ...roster.Change) (site *chain.Ledger, ids []string) {
	for _, c := range changes {
		ids = append(ids, w.propose(1, w.mesh, c))
	}
	w.approve(w.mesh, "", 2, 3, 4)
	site = w.mesh.Clone()
	w.approve(site, "", 5)
	return site, ids
}

// passAndReturn has the four reject a change and go on without it. Then the site returns, and all that waits lands.
func (w *world) passAndReturn(site *chain.Ledger, rejected string, adminsChange bool) {
	w.Helper()
	w.reject(rejected, 1, 2, 3, 4)
	w.propose(1, w.mesh, w.add("later"))
	w.persist(1, 2, 3, 4, 6)
	if adminsChange {
		w.land(roster.Change{DropAdmins: []wire.Key{w.key(9).Public()}}, 1, 2, 3, 4, 6)
		w.land(w.add("last"), 1, 2, 3, 4, 6)
	}
	w.returns(site)
}

func TestACorrectionOutlastsAnEditThatIsOwedUnderANewID(t *testing.T) {
	for _, c := range []struct{ lateAddition, adminsChange bool }{{true, false}, {true, true}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w := newWorld(t, 9, 0)
			w.vouches = true
			add := w.add("locum")
			add.Add[0].Tags = []string{"staff"}
			key := add.Add[0].Key
			changes := []roster.Change{add, {Edit: []roster.MemberEdit{{Key: key, Untag: []string{"staff"}, Tag: []string{"guest"}}}}}
			if !c.lateAddition {
				w.land(add, 1, 2, 3, 4, 5)
				changes = changes[1:]
			}
			site, ids := w.saveAtASite(changes...)
			w.propose(5, site, roster.Change{Edit: []roster.MemberEdit{{Key: key, Tag: []string{"staff"}}}})
			if w.passAndReturn(site, ids[0], c.adminsChange); !w.tagged("locum", "guest") {
				t.Fatal("the edit is lost")
			}
			if !w.tagged("locum", "staff") {
				t.Error("the edit has beaten its correction")
			}
		})
	}
}

// The first move is in the log as not done when the second is proposed. Of two concurrent moves, the lower key would win.
func TestAMoveOutlastsAnEarlierOneThatIsOwed(t *testing.T) {
	for _, gateway := range []string{"clinic-2-gateway", "clinic-3-gateway", "clinic-4-gateway"} {
		w := newWorld(t, 9, 0)
		add, phone := w.add("a-gateway"), w.add("phone")
		key, last := roster.PhoneKey(phone.Add[0].Tunnel), w.org.Key(gateway)
		phone.Add[0].Via, phone.Add[0].Key = w.org.Key("clinic-1-gateway"), key
		w.land(phone, 1, 2, 3, 4, 5)
		site := w.saveOutOfSight(add, roster.Change{Edit: []roster.MemberEdit{{Key: key, Via: add.Add[0].Key}}})
		w.propose(1, w.mesh, roster.Change{Edit: []roster.MemberEdit{{Key: key, Via: last}}})
		w.returns(site)
		if m, _ := w.mesh.Roster().Member(key); m.Via != last {
			t.Errorf("the phone is behind %s, and not %s", w.mesh.Roster().Name(m.Via), gateway)
		}
	}
}
