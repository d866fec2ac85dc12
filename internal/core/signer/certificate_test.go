package signer_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/paste"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// texts returns one message for each signature against the texted device.
func (w *world) texts(from *chain.Ledger) (messages [][]string) {
	key := w.org.Key(texted)
	for _, o := range from.Signed(key) {
		for i := range o.Sigs {
			one := chain.Bundle{Orders: []chain.Order{{Keys: o.Keys, Sigs: o.Sigs[i : i+1]}}}
			messages = append(messages, paste.Tokens(strings.Join(signer.Text(from, key, one), "\n")))
		}
	}
	return messages
}

func (w *world) expectBarredAt(at *chain.Ledger, want bool) {
	w.Helper()
	if removal, _ := at.Removal(w.org.Key(texted)); at.Barred(removal.Key) != want {
		w.Fatalf("barred is %v, with %d signers", !want, len(removal.Signers))
	}
}

func TestAdminsWhoKnowOfARiseAreHeldToItAtASiteThatMissedIt(t *testing.T) {
	for _, format := range []uint64{3, 4} {
		w := inFormat(t, format)
		clinic := w.mesh.Clone()
		if format == 3 {
			w.land(roster.Change{Format: 4}, 1, 2, 3, 4, 5)
		}
		w.raiseToSeven()
		w.routine(1, 2, 3, 4, 5, 6, 7)
		w.signAgainst(clinic, 1, 2, 3, 4, 5, 6)
		w.expectBarredAt(clinic, false)
		if order := signer.Survey(clinic).Waiting[0].Order; order.Needs != 7 {
			t.Errorf("the clinic shows %+v", order)
		}
		w.signAgainst(clinic, 7)
		w.expectBarredAt(clinic, true)
		pull(w.mesh, clinic)
		w.expectBarredAt(w.mesh, true)
	}
}

func TestOnlyTodaysQuorumRemovesAfterARiseByAnyRoute(t *testing.T) {
	w := inFormat(t, 4)
	w.raiseToSeven()
	w.expectQuorumOf(7)
}

func TestApprovalsFromBeforeAChangeOfAdminsTakeOneMoreCommandAndKeepTheirTimes(t *testing.T) {
	w := inFormat(t, 4)
	w.tick = 60_000
	w.raiseToSeven()
	clinic, key := w.mesh.Clone(), w.org.Key(texted)
	id := w.propose(9, w.mesh, roster.Change{Quorum: new(5)})
	w.approve(w.mesh, id, 1, 2, 3, 4, 5)
	w.signAgainst(clinic, 1, 2, 3, 4, 5)
	w.approve(w.mesh, id, 6)
	w.sync(clinic)
	w.expectBarredAt(w.mesh, false)
	signed := account.Now(w.mesh, key).Signers
	if item := signer.Survey(w.mesh).Waiting[0]; !strings.Contains(strings.Join(item.Notes, " "), "before the admins changed") {
		t.Errorf("five of five wait unexplained: %q", item.Notes)
	}
	w.signAgainst(w.mesh, 3)
	w.expectBarredAt(w.mesh, true)
	if deciders := account.Now(w.mesh, key).Signers; !slices.Equal(deciders, signed) || deciders[0].Time.IsZero() {
		t.Errorf("the deciders are %v, and had signed as %v", deciders, signed)
	}
}

func TestEachApprovalFitsOneTextAndTheyAddUpAtASiteThatMissedTheSwitch(t *testing.T) {
	w := inFormat(t, 3)
	clinic := w.mesh.Clone()
	w.land(roster.Change{Format: 4}, 1, 2, 3, 4, 5)
	w.signAgainst(w.mesh, 1, 2, 3, 4, 5)
	for i, message := range w.texts(w.mesh) {
		if len(message) != 1 || len(message[0]) > 160 {
			t.Errorf("one signature takes %q", message)
		}
		if barred, err := w.read(clinic, message); err != nil || barred != (i == 4) {
			t.Fatalf("after %d texts: barred %v, %v", i+1, barred, err)
		}
	}
	w.expectBarredAt(clinic, true)
}

func TestASiteThatMissedANewAdminIsToldWhatElseToImport(t *testing.T) {
	w := inFormat(t, 4)
	clinic := w.mesh.Clone()
	w.land(roster.Change{AddAdmins: []roster.Admin{w.org.Admin("admin10")}}, 1, 2, 3, 4, 5)
	w.land(roster.Change{Close: true}, 1, 2, 3, 4, 5, 6)
	w.signAgainst(w.mesh, 1, 2, 3, 4, 5, 10)
	if _, err := w.read(clinic, w.texts(w.mesh)[0]); !errors.Is(err, chain.ErrMissing) || !strings.Contains(err.Error(), signer.AdminsPrefix) {
		t.Errorf("one line alone: %v", err)
	}
	if barred, err := w.read(clinic, w.text(w.mesh)); !barred {
		t.Fatalf("the whole text: %v", err)
	}
}

func TestEachKeyOnAMixedListIsJudgedAloneAtASiteThatIsBehind(t *testing.T) {
	w := inFormat(t, 4)
	clinic := w.mesh.Clone()
	w.raiseToSeven()
	w.stalled = true
	w.approve(w.mesh, w.propose(1, w.mesh, w.removeAll(texted, laptop)), 2, 3, 4, 5)
	w.signAgainst(w.mesh, 6, 7)
	if barred, err := w.read(clinic, w.text(w.mesh)); !barred || clinic.Barred(w.org.Key(laptop)) {
		t.Fatalf("the clinic bars %d devices: %v", len(clinic.BarredKeys()), err)
	}
}

func TestACertificateStandsAsTextThoughMostOfItsSignersRetire(t *testing.T) {
	w := inFormat(t, 4)
	clinic := w.mesh.Clone()
	w.signAgainst(clinic, 1, 2, 3, 4, 5)
	for admin := 1; admin <= 3; admin++ {
		_, err := w.mesh.Add(chain.Bundle{Records: []chain.Record{w.org.Append(w.org.Change(roster.Change{DropAdmins: []wire.Key{w.key(admin).Public()}}))}})
		w.must(err)
	}
	if barred, err := w.read(w.mesh, w.text(clinic)); !barred {
		t.Fatal(err)
	}
}

func TestAReasonTravelsWithItsRemovalInAFreeze(t *testing.T) {
	w := inFormat(t, 4)
	w.doubleSign(9)
	c := w.remove(texted)
	c.Reason = "left on a bus"
	id, _ := w.tryPropose(1, w.mesh, signer.Proposal{Change: c})
	if got := w.item(id).Change().Reason; got != c.Reason || !w.mesh.Frozen() {
		t.Fatalf("the other admins read %q", got)
	}
	for admin := 2; admin <= 5; admin++ {
		_ = w.tryApprove(admin, w.mesh, id)
	}
	site := w.org.Ledger()
	_, err := site.Add(chain.Bundle{Removals: w.mesh.Pending().Removals})
	if w.must(err); account.Now(site, c.Remove[0]).Reason != c.Reason || signer.Survey(site).Waiting[0].Change().Reason != c.Reason {
		t.Fatal("the certificate alone does not give the reason")
	}
}

func TestClosingIsOfferedUntilItWaits(t *testing.T) {
	w := inFormat(t, 4)
	offered := func() bool {
		return strings.Contains(strings.Join(signer.Survey(w.mesh).Notes, " "), "qmesh admin close")
	}
	if offered() {
		t.Fatal("it is offered with no former admins")
	}
	if w.raiseToSeven(); !offered() {
		t.Fatal("it is not offered")
	}
	id := w.propose(1, w.mesh, roster.Change{Close: true})
	if offered() || signer.FormerPower(w.mesh) == "" {
		t.Fatal("while it waits, the offer must end and the warning stay")
	}
	if w.routine(2, 3, 4, 5, 6, 7); signer.FormerPower(w.mesh) != "" {
		t.Fatalf("approving all does not land %s", id)
	}
}

func TestOneDevicesReasonIsNotGivenForAnother(t *testing.T) {
	w := inFormat(t, 4)
	c := w.remove(texted)
	for _, device := range []string{texted, laptop} { // either may come first on the list
		c.Reason, c.Remove = "left on a bus", w.remove(device).Remove
		at := w.mesh.Clone()
		delete(w.records, 1)
		w.propose(1, at, c)
		both := w.removeAll(texted, laptop)
		if w.propose(1, at, both); at.Reason(both.Remove[0]) == at.Reason(both.Remove[1]) {
			t.Errorf("both have the reason %q", at.Reason(both.Remove[0]))
		}
	}
}

func BenchmarkFiveAdminsRemove5000Devices(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		w := newWorld(b, 9, 0)
		w.org = chaintest.New(chaintest.Spec{Admins: 9, Devices: chaintest.Clinics(100, 51), Cheap: true})
		w.mesh = w.org.Ledger()
		c := roster.Change{Reason: "ransomware"}
		for m := range w.mesh.Roster().Members() {
			if !w.mesh.Roster().Authority().IsVoucher(m.Key) {
				c.Remove = append(c.Remove, m.Key)
			}
		}
		b.StartTimer()
		if w.approve(w.mesh, w.propose(1, w.mesh, c), 2, 3, 4, 5); w.mesh.Roster().Len() != 100 {
			b.Fatal(w)
		}
	}
}
