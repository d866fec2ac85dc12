package incident

import (
	"fmt"
	"testing"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

// signedTwice has two admins vote for a removal behind an edit at seconds 100 and 200, and log it by itself at second 900.
// The decision is as an earlier release noted it.
func signedTwice(t *testing.T) (org *chaintest.Org, first, second Evidence) {
	org = chaintest.New(chaintest.Spec{Seed: 1, Format: 3, Admins: 3, Devices: chaintest.Clinics(2, 3)})
	l := org.Ledger()
	take := func(r chain.Record) {
		if _, err := l.Add(chain.Bundle{Records: []chain.Record{r}}); err != nil {
			t.Fatal(err)
		}
	}
	vote := func(at int64, n *chain.Node, admin int) account.Ballot {
		v, err := chain.SignVote(org.Scope, org.Admins[admin], n.Header, []wire.Hash{chain.TimeMark(at)})
		if err != nil {
			t.Fatal(err)
		}
		take(chain.Record{Entry: n.Entry, Votes: []chain.Vote{v}})
		return account.Ballot{Header: n.Header, Vote: v}
	}
	removal := org.Remove(stolen)
	edit := chaintest.Child(org.Head, org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: org.Key(gatherer), Tag: []string{"x"}}}}))
	behind, alone := chaintest.Child(edit, removal), chaintest.Child(org.Head, removal)
	vote(50, edit, 2)
	signing := account.Signing{Version: 1, Ballots: []account.Ballot{vote(100, behind, 0), vote(200, behind, 1)}}
	decision := account.Decision{Version: 1, Time: 200_000, Orders: l.OrdersFor(org.Key(stolen))}
	disk := new(store.Memory)
	disk.Write(store.Batch{"account/decision/" + org.Key(stolen).String(): wire.Encode(decision), "account/signing/" + org.Key(stolen).String(): wire.Encode(signing)})
	evidence := func() Evidence {
		e := gather(t, org, l, others...)
		var err error
		if e.Decision, err = account.ReadDecision(disk, org.Key(stolen)); err != nil {
			t.Fatal(err)
		}
		return e
	}
	first = evidence()
	vote(900, alone, 0)
	vote(900, alone, 1)
	take(org.Sealed(alone))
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
	org, first, second := signedTwice(t)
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

func TestARecordOfTheSecondVersionKeepsItsWords(t *testing.T) {
	org, _, e := signedTwice(t)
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
		org, _, e := signedTwice(t)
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
