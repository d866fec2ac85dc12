package access_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"qmesh/internal/core/access"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

func (w *world) ask(target string, at time.Time) access.Answer {
	w.t.Helper()
	a, err := access.During(w.evidence(true), access.Question{Target: target}, at, at)
	w.need(err)
	return a
}

func doubts(a access.Answer, cause string) bool {
	return slices.ContainsFunc(a.Doubts, func(d access.Doubt) bool { return d.Cause == cause })
}

func (w *world) moveLaptop() {
	w.log(w.proposed(roster.Change{Edit: []roster.MemberEdit{{Key: w.org.Key("laptop"), Leave: []string{"clinic-b"}, Join: []string{"hq"}}}}))
}

func TestAFullNameFindsADeviceInTheNetworkThatItHadThen(t *testing.T) {
	w := newWorld(t, 1, roster.LatestFormat)
	before := w.now.Add(time.Minute)
	w.now = w.now.Add(time.Hour)
	w.moveLaptop()
	after := w.now.Add(2 * lease)
	w.now = after.Add(time.Hour)
	for target, at := range map[string]time.Time{"laptop.hq": before, "laptop.clinic-b": after} {
		if got, want := w.ask(target, at), w.ask("laptop", at); len(got.Devices) != len(want.Devices) || len(want.Devices) == 0 || doubts(got, "absent") {
			t.Errorf("%s has %d callers and the doubts %v, and laptop has %d", target, len(got.Devices), got.Doubts, len(want.Devices))
		}
	}
}

func TestALateQuorumDoesNotHideWhoHadAccess(t *testing.T) {
	w := newWorld(t, 1, roster.LatestFormat)
	w.now = w.now.Add(time.Hour)
	w.voterSkew = 5 * time.Hour // the second vote at hand was cast long after another had decided it
	w.moveLaptop()
	w.voterSkew = 0
	at := w.now.Add(time.Minute)
	w.now = w.now.Add(6 * time.Hour)
	a, err := access.During(w.evidence(false), access.Question{Target: "records"}, at, at)
	if w.need(err); !slices.ContainsFunc(a.Devices, func(d *access.Device) bool { return d.Name == "laptop" }) {
		t.Errorf("the laptop is not listed: %+v", a)
	}
}

func TestAHistoryWithAGapAnswersOnlyForTimesBeforeIt(t *testing.T) {
	w := newWorld(t, 1, roster.LatestFormat)
	before := w.now.Add(time.Minute)
	for _, suffix := range []string{"one.internal", "two.internal", "three.internal"} {
		w.now = w.now.Add(time.Hour)
		w.log(w.proposed(roster.Change{Suffix: suffix}))
	}
	e, q := w.evidence(true), access.Question{Target: "laptop"}
	e.History.Entries = e.History.Entries[:2]
	if a, err := access.During(e, q, before, before); err != nil || len(a.Devices) != len(w.ask("laptop", before).Devices) || !doubts(a, "gap") {
		t.Errorf("before the gap: %+v: %v", a, err)
	}
	if _, err := access.During(e, q, w.now, w.now); !errors.Is(err, access.ErrPastAGap) {
		t.Errorf("after the gap: %v", err)
	}
}

func TestALateQuorumJustBeforeAGapHidesNobody(t *testing.T) {
	w := newWorld(t, 1, roster.LatestFormat)
	w.now = w.now.Add(time.Hour)
	at := w.now.Add(time.Minute)
	c := w.proposed(roster.Change{Suffix: "one.internal"})
	w.now = w.now.Add(5 * time.Hour) // when the votes at hand were cast
	w.log(c)
	w.now = w.now.Add(time.Hour)
	w.moveLaptop()
	e := w.evidence(true)
	e.History.Entries = e.History.Entries[:len(e.History.Entries)-1]
	if _, err := access.During(e, access.Question{Target: "laptop"}, at, at); !errors.Is(err, access.ErrPastAGap) {
		t.Errorf("the gap may have begun by then: %v", err)
	}
}

func TestAHistoryThatResumesAfterAGapAnswersAsTheWholeOneDoes(t *testing.T) {
	w := newWorld(t, 1, roster.LatestFormat)
	w.now = w.now.Add(time.Hour)
	w.log(w.proposed(roster.Change{Suffix: "one.internal"}))
	base, resumedAt := w.ledger.Export(false).Checkpoint, w.now
	w.now = w.now.Add(3 * lease)
	w.moveLaptop()
	w.now = w.now.Add(3 * lease)
	w.log(w.proposed(roster.Change{Suffix: "two.internal"}))
	b, e := w.ledger.Export(true), w.evidence(true)
	b.Past = b.Past[base.Head.Entry.Header.Position:]
	var err error
	e.History, err = chain.OpenResumed(base, b, w.org.Scope.Scheme)
	w.need(err)
	for at := resumedAt.Add(lease / 4); at.Before(w.now); at = at.Add(lease / 2) {
		a, err := access.During(e, access.Question{Target: "records"}, at, at)
		if inDoubt := at.Sub(resumedAt) < lease; inDoubt != errors.Is(err, access.ErrPastAGap) || !inDoubt && !reflect.DeepEqual(a.Devices, w.ask("records", at).Devices) {
			t.Errorf("%v after the gap: %+v, %v", at.Sub(resumedAt), a, err)
		}
	}
}

// A voucher that is cut off cannot tell that from a quiet log.
func TestAVoucherSaysThatItKnowsNothingAfterItsLastEntry(t *testing.T) {
	w := newWorld(t, 1, roster.LatestFormat)
	before := w.now.Add(time.Minute)
	w.now = w.now.Add(time.Hour)
	w.moveLaptop()
	w.now = w.now.Add(time.Hour)
	if !doubts(w.ask("records", w.now.Add(-time.Minute)), "history-ends") || doubts(w.ask("records", before), "history-ends") {
		t.Error("the end of the history must be named for a time after its last entry, and for no other")
	}
}
