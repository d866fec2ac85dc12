package signer_test

import (
	"errors"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestAnApprovalIsNotSignedAgainOnceItWouldCompleteARemoval(t *testing.T) {
	chaintest.InBothFormats(t, func(t *testing.T, format uint64) {
		w := newWorldIn(t, format, 5, 4)
		phone, away := []wire.Key{w.org.Key("clinic-1-device-1")}, w.mesh.Clone()
		id := w.propose(1, away, roster.Change{Quorum: new(3)})
		w.approve(w.mesh, w.propose(2, w.mesh, w.add("d")), 3, 4, 5)
		_, err := w.mesh.Add(chain.Bundle{Orders: []chain.Order{w.org.Order(phone, w.key(3), w.key(4), w.key(5))}})
		w.must(err)
		if held := w.finish(w.begin(1, w.mesh), w.mesh, signer.Options{}); !errors.Is(held, signer.ErrUnforeseen) || len(w.mesh.Nodes()) > 0 {
			t.Fatalf("held back by %v\n%s", held, w)
		}
		w.approve(w.mesh, id, 1, 2, 3, 4)
		if format == 4 { // somebody must sign under the lower quorum
			w.propose(3, w.mesh, roster.Change{Remove: phone})
		}
		if !w.mesh.Barred(phone[0]) {
			t.Error("once shown, the change did not complete the removal")
		}
	})
}

// Passing over a removal takes five admins who never signed it, so five of whom one did must decide it.
func TestARetirementBesideAWaitingRemovalLandsOnceThatIsDecided(t *testing.T) {
	for name, decide := range map[string]func(w *world, removal string){
		"rejected by its signer": func(w *world, removal string) { w.reject(removal, 3) },
		"approved":               func(w *world, _ string) { w.persist(1, 2, 3, 4, 5) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 9, 0)
			removal := w.propose(3, w.mesh, w.remove("clinic-1-device-1"))
			id := w.propose(1, w.mesh, roster.Change{DropAdmins: []wire.Key{w.key(9).Public()}})
			retired := func() bool {
				for i := range 15 {
					_ = w.tryApprove(1+i%5, w.mesh, id)
				}
				return !w.mesh.Roster().Authority().IsAdmin(w.key(9).Public())
			}
			if retired() {
				t.Fatal("it passed a removal that may be saved elsewhere")
			}
			if decide(w, removal); !retired() {
				t.Fatalf("the retirement still waits\n%s", w)
			}
		})
	}
}

// handedOverToADarkClinic retires three of a removal's signers, whose signatures are then held only at a clinic that is cut off.
func handedOverToADarkClinic(t *testing.T) (w *world, clinic *chain.Ledger) {
	w = newWorldIn(t, 3, 9, 0)
	_, err := w.mesh.Add(chain.Bundle{Orders: []chain.Order{w.org.Order(w.remove(laptop).Remove, w.key(7), w.key(8), w.key(9))}})
	w.must(err)
	clinic = w.mesh.Clone()
	retire := roster.Change{DropAdmins: []wire.Key{w.key(7).Public(), w.key(8).Public(), w.key(9).Public()}}
	w.approve(w.mesh, w.propose(1, w.mesh, retire), 2, 3, 4, 5)
	if len(w.mesh.Roster().Authority().Admins) != 6 || len(w.mesh.Orders()) > 0 {
		t.Fatalf("they have not retired\n%s", w)
	}
	return w, clinic
}

// expectObeyed has two admins complete the order at the clinic, which then returns.
func (w *world) expectObeyed(clinic *chain.Ledger) {
	w.Helper()
	thief := w.org.Key(laptop)
	_, err := clinic.Add(chain.Bundle{Orders: []chain.Order{w.org.Order([]wire.Key{thief}, w.key(1), w.key(2))}})
	w.must(err)
	_, _ = w.mesh.Add(chain.Bundle{Orders: clinic.OrdersFor(thief)})
	if !clinic.Barred(thief) || !w.mesh.Barred(thief) {
		w.Fatalf("barred at the clinic: %v, and elsewhere: %v", clinic.Barred(thief), w.mesh.Barred(thief))
	}
}

func TestAHandoverOutlastsLaterChangesOfAdmins(t *testing.T) {
	add := func(w *world, name string) roster.Change {
		return roster.Change{AddAdmins: []roster.Admin{w.org.Admin(name)}}
	}
	for name, later := range map[string]func(*world) []roster.Change{
		"a new admin":  func(w *world) []roster.Change { return []roster.Change{add(w, "admin10")} },
		"two in a row": func(w *world) []roster.Change { return []roster.Change{add(w, "admin10"), add(w, "admin11")} },
		"a quorum":     func(*world) []roster.Change { return []roster.Change{{Quorum: new(6)}} },
		"a retirement": func(w *world) []roster.Change { return []roster.Change{{DropAdmins: []wire.Key{w.key(6).Public()}}} },
	} {
		t.Run(name, func(t *testing.T) {
			w, clinic := handedOverToADarkClinic(t)
			for _, c := range later(w) {
				before := w.mesh.Head().AdminsEntry()
				w.propose(1, w.mesh, c)
				if w.persist(2, 3, 4, 5, 1); w.mesh.Head().AdminsEntry() == before {
					t.Fatalf("the admins have not changed\n%s", w)
				}
			}
			w.expectObeyed(clinic)
		})
	}
}

func TestNoAdminVotesForAnEntryThatDropsAHandover(t *testing.T) {
	w, clinic := handedOverToADarkClinic(t)
	c := roster.Change{Base: w.mesh.Head().Header.Position, Quorum: new(6)}
	asEarlierReleasesDo, err := w.mesh.Draft(chain.Proposal{Parent: w.mesh.Head().Hash, Changes: []roster.Change{c}})
	w.must(err)
	_, err = w.mesh.Add(chain.Bundle{Records: []chain.Record{w.org.Vote(asEarlierReleasesDo, w.key(6))}})
	w.must(err)
	if w.persist(1, 2, 3, 4, 5); w.mesh.Roster().Authority().K != 6 {
		t.Fatalf("the change has not landed\n%s", w)
	}
	w.expectObeyed(clinic)
}
