package replica

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestAReseatByRecoveredKeysProvesNothing(t *testing.T) {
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
	for recovered, want := range []int{1, 1, 0} {
		v := vouching{r: &Replica{ledger: l, restoration: restoration{forgot: lists.Map(o.Admins[:recovered], wire.Signer.Public)}}}
		if got := len(v.endorsing(func(chain.Vote) bool { return true })); got != want {
			t.Errorf("with %d recovered keys, %d entries endorse the log", recovered, got)
		}
	}
	confirmation := *l.Nodes()[slices.IndexFunc(l.Nodes(), func(n *chain.Node) bool { return n.Header.Confirms() })]
	confirmation.Votes = lists.Map(o.Admins[2:], func(admin wire.Signer) chain.Vote { return chain.Vote{Admin: admin.Public()} })
	if (doubts{forgot: lists.Map(o.Admins[:2], wire.Signer.Public)}).rememberedBy(&confirmation) {
		t.Error("sound keys that only confirm make up for recovered keys that agreed")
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
	if v := (vouching{r: &Replica{ledger: l}}); len(v.doubts(noVote).held) > 0 {
		t.Error("a rival of an accepted entry may have been sealed")
	}
}
