package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/challenge"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestAReseatProvesAVoucherOnlyWithEnoughSoundAnswers(t *testing.T) {
	o := chaintest.New(chaintest.Spec{Admins: 5, Devices: chaintest.Clinics(1, 2), Cheap: true})
	l, records := o.Ledger(), make([]signer.Record, 4)
	for turn := range 3 * len(records) {
		i := turn % len(records)
		s := signer.Admin{Key: o.Admins[i], Record: &records[i], Rand: rand.NewChaCha8([32]byte{}), Now: time.Unix(1e9, 0)}.Begin(l)
		items := s.Survey().Waiting
		if turn == 0 {
			item, _ := s.Prepare(signer.Proposal{Change: s.Reseating([]wire.Key{o.Key("clinic-1-gateway")}), Reseat: true})
			items = append(items, item)
		}
		_ = s.Approve(items...) // any failure leaves no reseat, which is checked below
		result, _ := s.Sign(signer.Options{})
		_, _ = l.Add(result.Bundle)
	}
	for recovered, want := range []bool{true, true, false} {
		var answers []*challenge.Answer
		for i, admin := range o.Admins[:len(records)] {
			answers = append(answers, &challenge.Answer{Admin: admin.Public(), Testimony: challenge.Testimony{Recovered: i < recovered}})
		}
		if got := newDoubts(l, answers).vouchedFor() != nil; got != want {
			t.Errorf("with %d recovered keys, proven is %t", recovered, got)
		}
	}
}

func TestAnEntryThatTheLogHasPassedIsNotInDoubt(t *testing.T) {
	o := chaintest.New(chaintest.Spec{Admins: 3, Devices: chaintest.Clinics(1, 2), Cheap: true})
	l := o.Ledger()
	passed := chaintest.Child(o.Head, o.Change(roster.Change{Suffix: "typo.internal"}))
	accepted := o.Head.Extend(chain.Header{Slot: chain.Slot{Term: 1}}, chain.Body{Changes: []roster.Change{o.Change(roster.Change{Lease: time.Hour})}})
	record := o.Vote(accepted.Entry, o.Admins[1:]...)
	record.Seal = o.Certify(chain.Commit, accepted)
	for _, r := range []chain.Record{o.Vote(passed.Entry, o.Admins[0]), record} {
		if _, err := l.Add(chain.Bundle{Records: []chain.Record{r}}); err != nil || l.Node(passed.Hash) == nil {
			t.Fatalf("the passed entry is not held: %v", err)
		}
	}
	forgetful := func(admin wire.Signer) *challenge.Answer {
		return &challenge.Answer{Admin: admin.Public(), Testimony: challenge.Testimony{Recovered: true}}
	}
	if d := newDoubts(l, lists.Map(o.Admins, forgetful)); !d.quorate() || len(d.held) > 0 {
		t.Error("a rival of an accepted entry may have been sealed")
	}
}
