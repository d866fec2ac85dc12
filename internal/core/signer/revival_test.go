package signer_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// The log has cancelled or left out the device's addition, and holds the edit that was behind it as not done.
func TestADeviceThatIsAddedLateGetsTheEditsThatMissedIt(t *testing.T) {
	for name, addition := range map[string]func(*world) roster.Change{
		"an addition":   func(w *world) roster.Change { return w.add("locum") },
		"a replacement": func(w *world) roster.Change { return w.replace(laptop, "locum") },
	} {
		for _, adminsChange := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", ", adminsChange), func(t *testing.T) {
				w := newWorld(t, 9, 0)
				w.vouches = true
				add := addition(w)
				ids := []string{w.propose(1, w.mesh, add), w.propose(1, w.mesh, roster.Change{Edit: []roster.MemberEdit{{Key: add.Add[0].Key, Tag: []string{"guest"}}}})}
				for _, id := range ids {
					w.approve(w.mesh, id, 2, 3, 4)
				}
				site := w.mesh.Clone()
				for _, id := range ids {
					w.approve(site, id, 5)
				}
				w.reject(ids[0], 1, 2, 3, 4)
				w.propose(1, w.mesh, w.add("later"))
				if w.persist(1, 2, 3, 4, 6); w.listed(ids[1]) || w.has("locum") {
					t.Fatalf("the log has not moved on\n%s", w)
				}
				if adminsChange {
					w.land(roster.Change{DropAdmins: []wire.Key{w.key(9).Public()}}, 1, 2, 3, 4, 6)
					w.land(w.add("last"), 1, 2, 3, 4, 6)
				}
				pull(site, w.mesh)
				w.sync(site)
				tool, err := chain.Load(w.mesh.Snapshot(), w.org.Scope.Scheme)
				w.must(err)
				offered := signer.Survey(tool).Waiting
				for _, item := range offered {
					if adminsChange && !item.Ordered() {
						w.approve(w.mesh, item.ID, 5, 6, 7, 8, 1)
					}
				}
				w.persist(5, 6, 7, 8, 1)
				if w.expect("locum"); !w.tagged("locum", "guest") {
					t.Errorf("the edit is lost, after these were offered: %+v", offered)
				}
				if left := signer.Survey(w.mesh).Waiting; len(left)+len(w.mesh.Stranded()) > 0 {
					t.Errorf("both have landed, and this is still owed: %+v", left)
				}
			})
		}
	}
}

// saveOutOfSight has a fifth admin save an addition at a site, and the other four reject it. Admins 1 and 6 to 9 land a change that was queued behind it.
func (w *world) saveOutOfSight(addition, behind roster.Change) (site *chain.Ledger) {
	w.Helper()
	w.vouches = true
	id := w.propose(1, w.mesh, addition)
	w.approve(w.mesh, id, 2, 3, 4)
	site = w.mesh.Clone()
	w.approve(site, id, 5)
	queued := w.propose(1, w.mesh, behind)
	w.reject(id, 1, 2, 3, 4)
	for range 3 {
		for _, admin := range []int{1, 6, 7, 8, 9} {
			if w.listed(queued) {
				w.decide(admin, queued, true)
			}
		}
	}
	if w.listed(queued) || w.has(addition.Add[0].Name) {
		w.Fatalf("the log has not moved on\n%s", w)
	}
	return site
}

// returns brings a site back, and has the admins sign all that is owed.
func (w *world) returns(site *chain.Ledger) {
	w.Helper()
	pull(site, w.mesh)
	w.sync(site)
	w.persist(5, 6, 7, 8, 1)
	if left := signer.Survey(w.mesh).Waiting; len(left)+len(w.mesh.Stranded()) > 0 {
		w.Errorf("this is still owed: %+v", left)
	}
}

func TestALateAdditionRepeatsNoEditOfAnotherDevice(t *testing.T) {
	w := newWorld(t, 9, 0)
	add, pc := w.add("locum"), w.org.Key(laptop)
	tag := func(keys ...wire.Key) (c roster.Change) {
		for _, key := range keys {
			c.Edit = append(c.Edit, roster.MemberEdit{Key: key, Untag: []string{"staff"}, Tag: []string{"guest"}})
		}
		return c
	}
	site := w.saveOutOfSight(add, tag(pc, add.Add[0].Key))
	w.land(roster.Change{Edit: []roster.MemberEdit{{Key: pc, Untag: []string{"guest"}, Tag: []string{"staff"}}}}, 1, 6, 7, 8, 9)
	if w.returns(site); !w.tagged("locum", "guest") || !w.tagged(laptop, "staff") {
		t.Errorf("the locum lacks the old edit, or the laptop has lost the new one\n%s", w)
	}
}

func TestALateAdditionRepeatsNoRemovalAndNoGroupSecret(t *testing.T) {
	w := newWorld(t, 9, 0)
	add := w.add("gateway")
	phone := w.replace(laptop, "phone")
	phone.Add[0].Via, phone.Add[0].Key = add.Add[0].Key, roster.PhoneKey(phone.Add[0].Tunnel)
	site := w.saveOutOfSight(add, phone)
	rotations := w.mesh.Roster().Rotations()
	if w.returns(site); !w.has("phone") || !reflect.DeepEqual(w.mesh.Roster().Rotations(), rotations) {
		t.Errorf("the phone is lost, or its secret is back\n%s", w)
	}
}

func TestAnEditThatIsOwedIsCreditedToItsOwnSigners(t *testing.T) {
	w := inFormat(t, 3)
	add := w.add("locum")
	site := w.saveOutOfSight(add, roster.Change{Edit: []roster.MemberEdit{{Key: add.Add[0].Key, Tag: []string{"guest"}}}})
	pull(site, w.mesh)
	owed := signer.Survey(site).Waiting
	if len(owed) != 2 {
		t.Fatalf("it is owed %+v", owed)
	}
	for i, want := range [][]string{{"admin1", "admin2", "admin3", "admin4", "admin5"}, {"admin1", "admin6", "admin7", "admin8", "admin9"}} {
		if got := slices.Sorted(slices.Values(slices.Concat(owed[i].Earlier, owed[i].Against))); !slices.Equal(got, want) {
			t.Errorf("change %d is credited to %v", i, got)
		}
	}
}

func TestAnEditThatIsOwedYieldsToALaterOne(t *testing.T) {
	w := newWorld(t, 9, 0)
	add, phone := w.add("gateway"), w.add("phone")
	key := roster.PhoneKey(phone.Add[0].Tunnel)
	phone.Add[0].Via, phone.Add[0].Key = w.org.Key("clinic-1-gateway"), key
	w.land(phone, 1, 2, 3, 4, 5)
	site := w.saveOutOfSight(add, roster.Change{Edit: []roster.MemberEdit{{Key: key, Via: add.Add[0].Key, Tag: []string{"guest"}}}})
	w.land(roster.Change{Edit: []roster.MemberEdit{{Key: key, Via: w.org.Key("clinic-2-gateway")}}}, 1, 6, 7, 8, 9)
	pull(site, w.mesh)
	if owed := signer.Survey(site).Waiting; len(owed) != 2 || owed[1].Change().Edit[0].Via != (wire.Key{}) {
		t.Errorf("the older move is still owed: %+v", owed)
	}
	w.returns(site)
	if m, _ := w.mesh.Roster().Member(key); m.Via != w.org.Key("clinic-2-gateway") || !w.tagged("phone", "guest") {
		t.Errorf("the phone is %+v", m)
	}
}

func TestADeviceThatIsAddedAfreshOwesNothingToItsLateAddition(t *testing.T) {
	w := newWorld(t, 9, 0)
	add := w.add("locum")
	site := w.saveOutOfSight(add, roster.Change{Edit: []roster.MemberEdit{{Key: add.Add[0].Key, Tag: []string{"guest"}}}})
	w.land(add, 1, 6, 7, 8, 9)
	if w.returns(site); !w.has("locum") || w.tagged("locum", "guest") {
		t.Errorf("the old edit was made behind the new addition\n%s", w)
	}
}

// The admins have changed, so the two parts of the edit are approved, and land, one at a time.
func TestOneEditIsOwedToEachOfTwoLateAdditions(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.vouches = true
	var ids []string
	var edit roster.Change
	for _, add := range []roster.Change{w.add("first"), w.add("second")} {
		ids, edit.Edit = append(ids, w.propose(1, w.mesh, add)), append(edit.Edit, roster.MemberEdit{Key: add.Add[0].Key, Tag: []string{"guest"}})
	}
	ids = append(ids, w.propose(1, w.mesh, edit))
	for _, id := range ids {
		w.approve(w.mesh, id, 2, 3, 4)
	}
	site := w.mesh.Clone()
	for _, id := range ids[:2] {
		w.approve(site, id, 5)
		w.reject(id, 1, 2, 3, 4)
	}
	w.approve(w.mesh, ids[2], 6)
	w.persist(1, 2, 3, 4, 6)
	w.land(roster.Change{DropAdmins: []wire.Key{w.key(9).Public()}}, 1, 2, 3, 4, 6)
	w.land(w.add("last"), 1, 2, 3, 4, 6)
	pull(site, w.mesh)
	w.sync(site)
	for range 4 {
		if waiting := signer.Survey(w.mesh).Waiting; len(waiting) > 0 {
			w.approve(w.mesh, waiting[0].ID, 5, 6, 7, 8, 1)
			w.persist(5, 6, 7, 8, 1)
		}
	}
	if !w.tagged("first", "guest") || !w.tagged("second", "guest") || len(signer.Survey(w.mesh).Waiting) > 0 {
		t.Errorf("one has lost the edit, or it is still owed\n%s", w)
	}
}

func TestAMoveThatIsOwedLeavesAPhonesSuccessorWhereItIs(t *testing.T) {
	w := newWorld(t, 9, 0)
	add, home := w.add("gateway"), w.org.Key("clinic-1-gateway")
	behindHome := func(c roster.Change) roster.Change {
		c.Add[0].Via, c.Add[0].Key = home, roster.PhoneKey(c.Add[0].Tunnel)
		return c
	}
	old, successor := behindHome(w.add("old")), behindHome(w.add("new"))
	w.land(old, 1, 2, 3, 4, 5)
	key := old.Add[0].Key
	site := w.saveOutOfSight(add, roster.Change{Edit: []roster.MemberEdit{{Key: key, Via: add.Add[0].Key, Tag: []string{"guest"}}}})
	replacement := w.replace(laptop, "new")
	replacement.Remove, replacement.Replaces, replacement.Add = []wire.Key{key}, key, successor.Add
	w.land(replacement, 1, 6, 7, 8, 9)
	w.returns(site)
	if m, ok := w.mesh.Roster().ByName("new"); !ok || m.Via != home || !w.tagged("new", "guest") {
		t.Errorf("the successor is %+v", m)
	}
}
