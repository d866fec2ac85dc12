package signer_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/core/signer/safety"
)

func inOldFormats(t *testing.T, test func(w *world)) {
	for format := uint64(1); format < safety.FirstWorkingFormat; format++ {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) { test(inFormat(t, format)) })
	}
}

func (w *world) switchToNewest() {
	w.Helper()
	w.land(roster.Change{Format: roster.LatestFormat}, 1, 2, 3, 4, 5)
}

func TestAnOldLogTakesNothingNewUntilItSwitchesStraightOn(t *testing.T) {
	inOldFormats(t, func(w *world) {
		for _, c := range []roster.Change{w.add("d"), w.tag(laptop, "x"), w.retiring(9), {Quorum: new(6)}, {Format: 4}} {
			if _, err := w.begin(1, w.mesh).Prepare(signer.Proposal{Change: c}); !errors.Is(err, roster.ErrOldFormat) {
				w.Errorf("%+v gives %v", c, err)
			}
		}
		w.switchToNewest()
		item, err := w.begin(1, w.mesh).Prepare(signer.Proposal{Change: w.add("d")})
		w.must(err)
		w.land(item.Change(), 1, 2, 3, 4, 5)
		w.expect("d")
	})
}

func TestAnOldLogRemovesByCertificateAndLogsThat(t *testing.T) {
	inOldFormats(t, func(w *world) {
		key, dark := w.org.Key(texted), w.mesh.Clone()
		w.stalled = true
		w.approve(w.mesh, w.propose(1, w.mesh, w.remove(texted)), 2, 3, 4, 5)
		if held := w.mesh.Certificates(key); len(held) != 1 || !held[0].Deciding() {
			w.Fatalf("it holds %v", held)
		}
		if barred, err := w.read(dark, w.text(w.mesh)); !barred {
			w.Errorf("its text does not bar the device: %v", err)
		}
		w.stalled = false
		w.seal()
		w.expect("-" + texted)
	})
}

func TestSignaturesOfAnEarlierReleaseAddUpWithNewOnesAndOutlastTheSwitch(t *testing.T) {
	inOldFormats(t, func(w *world) {
		for _, name := range []string{texted, "clinic-3-device-2"} {
			_, err := w.mesh.Add(chain.Bundle{Orders: []chain.Order{w.org.Order(w.remove(name).Remove, w.org.Admins[5:]...)}})
			w.must(err)
		}
		if w.signAgainst(w.mesh, 1); !w.mesh.Barred(w.org.Key(texted)) {
			w.Fatal("four old signatures and a new one are no quorum")
		}
		w.approve(w.mesh, w.propose(1, w.mesh, roster.Change{Format: roster.LatestFormat}), 2, 3, 4, 5, 1)
		w.propose(1, w.mesh, w.remove("clinic-3-device-2"))
		if w.mesh.Roster().Format() != roster.LatestFormat || !w.mesh.Barred(w.org.Key("clinic-3-device-2")) {
			w.Errorf("they do not count after the switch\n%s", w)
		}
	})
}

func TestWhatWaitsInAnOldLogLandsUnlessTheLogCouldMisapplyIt(t *testing.T) {
	inOldFormats(t, func(w *world) {
		waiting := w.propose(9, w.mesh, w.add("d"))
		w.must(w.begin(1, w.mesh).Misapplied(w.item(waiting)))
		w.approve(w.mesh, waiting, 1, 2, 3, 4)
		w.expect("d")

		join := roster.Change{Edit: []roster.MemberEdit{{Key: w.org.Key(laptop), Join: []string{"clinic-2"}}}}
		risky := []roster.Change{join, {Panel: new([]wire.Key{w.org.Key("clinic-1-gateway")})}, w.retiring(8)}
		for _, c := range slices.DeleteFunc(risky, func(c roster.Change) bool { return w.mesh.Roster().CheckFormat(&c) != nil }) {
			err := w.begin(1, w.mesh).Misapplied(w.item(w.propose(9, w.mesh, c)))
			if !errors.Is(err, roster.ErrOldFormat) || !strings.Contains(err.Error(), "qmesh set format") {
				w.Errorf("%+v gives %v", c, err)
			}
		}
		w.approve(w.mesh, w.propose(1, w.mesh, roster.Change{Format: roster.LatestFormat}), 2, 3, 4, 5, 1, 2, 3, 4, 5)
		if w.mesh.Roster().Format() != roster.LatestFormat {
			w.Fatalf("the switch does not pass them\n%s", w)
		}
		w.persist(9, 1, 2, 3, 4, 5)
		if m, _ := w.mesh.Roster().ByName(laptop); !m.In("clinic-2") || w.mesh.Roster().Authority().IsAdmin(w.key(8).Public()) {
			w.Errorf("they do not land after the switch\n%s", w)
		}
	})
}

func TestARemovalAtASiteThatMissedARiseStandsInEveryOldLog(t *testing.T) {
	inOldFormats(t, func(w *world) {
		clinic := w.mesh.Clone()
		w.raiseToSeven()
		w.signAgainst(clinic, 5, 6, 7, 8, 9)
		if w.sync(clinic); !w.mesh.Barred(w.org.Key(texted)) {
			w.Error("it stands only there")
		}
	})
}

// Five of the former admins are a quorum of theirs, and only two of those need still serve.
func TestNoQuorumOfMostlyRetiredKeysRemovesInAnOldLog(t *testing.T) {
	w := inFormat(t, 3)
	clinic := w.mesh.Clone()
	w.land(roster.Change{DropAdmins: []wire.Key{w.key(7).Public(), w.key(8).Public(), w.key(9).Public()}}, 1, 2, 3, 4, 5)
	w.signAgainst(clinic, 5, 6, 7, 8, 9)
	key := w.org.Key(texted)
	if w.sync(clinic); w.mesh.Barred(key) || !slices.Contains(clinic.Outdated(), key) {
		t.Errorf("barred: %t, and the clinic reports %v", w.mesh.Barred(key), clinic.Outdated())
	}
}

func TestInFormat4AHelpdeskOnlyRemovesAndCanBeRevoked(t *testing.T) {
	h := newHelpdeskIn(t, 4, 10)
	hired := h.ask(h.hire("new"))
	h.ask(h.remove("laptop"))
	h.serve(1, 2, 3, 4, 5)
	if h.expect("-new", "-laptop"); !errors.Is(h.refusals[hired], roster.ErrOldFormat) {
		t.Errorf("the agents answer %v", h.refusals[hired])
	}
	_, err := h.begin(1, h.mesh).Prepare(signer.Proposal{Change: roster.Change{Revoke: []wire.Key{h.mesh.Roster().Delegations()[0].Key}}})
	h.must(err)
}

// The lost vouchers may have sealed the retirement, so the reseat needs the admins' approval of it.
func TestAReseatInAnOldLogCanAdoptWhatAwaitsTheSwitch(t *testing.T) {
	w := inFormat(t, 4)
	w.stalled = true
	id := w.propose(1, w.mesh, w.retiring(9))
	w.approve(w.mesh, id, 2, 3, 4)
	_, _ = w.tryReseat(5, w.mesh, "clinic-1-device-1")
	w.must(w.begin(5, w.mesh).Misapplied(w.item(id)))
}
