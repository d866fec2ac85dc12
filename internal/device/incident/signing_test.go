package incident

import (
	"fmt"
	"testing"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

// signedTwice has two admins vote for a removal behind an edit at seconds 100 and 200, and log it by itself at second 900.
// With outrun, the order comes ahead of its last vote.
func signedTwice(t *testing.T, outrun bool) (org *chaintest.Org, first, second Evidence) {
	org = chaintest.New(chaintest.Spec{Seed: 1, Format: 3, Admins: 3, Devices: chaintest.Clinics(2, 3)})
	l, key, disk := org.Ledger(), org.Key(stolen), new(store.Memory)
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	take := func(at int64, b chain.Bundle) {
		news, err := l.Add(b)
		must(err)
		notes, err := account.Note(disk, l, news, time.Unix(at, 0))
		must(err)
		disk.Write(notes)
	}
	vote := func(at int64, n *chain.Node, admin int) {
		v, err := chain.SignVote(org.Scope, org.Admins[admin], n.Header, []wire.Hash{chain.TimeMark(at)})
		must(err)
		take(at, chain.Bundle{Records: []chain.Record{{Entry: n.Entry, Votes: []chain.Vote{v}}}})
	}
	evidence := func() (e Evidence) {
		var err error
		e = gather(t, org, l, others...)
		e.Decision, err = account.ReadDecision(disk, key)
		must(err)
		return e
	}
	removal := org.Remove(stolen)
	edit := chaintest.Child(org.Head, org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: org.Key(gatherer), Tag: []string{"x"}}}}))
	behind, alone := chaintest.Child(edit, removal), chaintest.Child(org.Head, removal)
	vote(50, edit, 2)
	if vote(100, behind, 0); outrun {
		take(200, chain.Bundle{Orders: []chain.Order{org.Order([]wire.Key{key}, org.Admins[:2]...)}})
	}
	vote(200, behind, 1)
	first = evidence()
	vote(900, alone, 0)
	vote(900, alone, 1)
	take(901, chain.Bundle{Records: []chain.Record{org.Sealed(alone)}})
	return org, first, evidence()
}

func signedAt(a *Account) string {
	var times []int64
	for _, s := range a.Signers {
		times = append(times, max(s.Time.Unix(), 0))
	}
	return fmt.Sprint(times)
}

func TestSignaturesKeepTheirTimesWhenTheEntryIsSignedAgain(t *testing.T) {
	for _, outrun := range []bool{false, true} {
		org, first, second := signedTwice(t, outrun)
		old, _, err := examine(t, org, first, gatherer)
		if err != nil || signedAt(old) != "[100 200]" {
			t.Fatalf("%+v, %v", old, err)
		}
		if a, _, err := examine(t, org, second, gatherer); err != nil || a.Entry == 0 || signedAt(a) != "[100 200]" || !a.Supersedes(old) {
			t.Errorf("%+v, %v", a, err)
		}
		second.Decision.Signing = nil // as an earlier release noted it
		if a, _, err := examine(t, org, second, gatherer); err != nil || signedAt(a) != "[0 0]" || a.Supersedes(old) {
			t.Errorf("with no votes noted: %+v, %v", a, err)
		}
	}
}

func TestARecordOfTheSecondVersionKeepsItsWords(t *testing.T) {
	org, _, e := signedTwice(t, false)
	e.Version, e.Gatherer, e.Decision.Signing = 2, org.Key(gatherer), nil
	e.Sig, _ = org.Signer(gatherer).Sign(e.message(org.Scope))
	if a, err := Examine(wire.Encode(e), org.Scope.Log); err != nil || signedAt(a) != "[900 900]" {
		t.Errorf("%+v, %v", a, err)
	}
}

func TestAGathererCannotMoveASignaturesTime(t *testing.T) {
	for name, forge := range map[string]func(*chaintest.Org, *account.Ballot){
		"a time":   func(_ *chaintest.Org, b *account.Ballot) { b.Vote.Denied = []wire.Hash{chain.TimeMark(1)} },
		"an entry": func(_ *chaintest.Org, b *account.Ballot) { b.Header.Position++ },
		"a vote on another device": func(org *chaintest.Org, b *account.Ballot) {
			b.Header = chaintest.Child(org.Head, org.Remove(others[1])).Header
			b.Vote, _ = chain.SignVote(org.Scope, org.Admins[0], b.Header, []wire.Hash{chain.TimeMark(1)})
		},
	} {
		org, _, e := signedTwice(t, false)
		forge(org, &e.Decision.Signing.Ballots[0])
		if _, _, err := examine(t, org, e, gatherer); err == nil {
			t.Errorf("it invented %s", name)
		}
	}
}

func TestARecordThatTellsLessOfTheDecisionReplacesNoOther(t *testing.T) {
	org := theft()
	whole := func() *Account {
		a, _, _ := examine(t, org, decided(t, org), gatherer)
		a.Withdrew, a.TooLate = []string{"admin1"}, []string{"admin1"}
		return a
	}
	for name, lose := range map[string]func(*Account){
		"a signer":     func(a *Account) { a.Signers = a.Signers[1:] },
		"a rejection":  func(a *Account) { a.Rejected = nil },
		"a withdrawal": func(a *Account) { a.Withdrew = []string{"admin2"} },
		"a lost race":  func(a *Account) { a.TooLate = nil },
		"the reason":   func(a *Account) { a.Reason = "" },
		"the entry":    func(a *Account) { a.Entry = 0 },
		"a suspension": func(a *Account) { a.Suspensions[0].From++ },
	} {
		a := whole()
		if lose(a); a.Supersedes(whole()) || !whole().Supersedes(whole()) {
			t.Errorf("it may lose %s", name)
		}
	}
}
