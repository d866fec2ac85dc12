package cli

import (
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
)

func TestAHistoryThatIsVerifiedCanBeImported(t *testing.T) {
	t.Parallel()
	o := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Devices: chaintest.Clinics(1, 3)})
	o.Fill(4, 2)
	sound, a := o.Ledger().Export(true).Encode(), new(app)
	a.Stderr = io.Discard
	if _, err := a.audit(sound, wire.Hash{}); err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		file, at := slices.Clone(sound), random.IntN(len(sound))
		file[at] ^= 1 << random.IntN(8)
		if _, err := a.audit(file, wire.Hash{}); err != nil {
			continue
		}
		b, err := chain.DecodeBundle(file)
		if err == nil {
			_, err = chain.Load(b, nil)
		}
		if err != nil {
			t.Fatalf("with byte %d spoiled it is verified, and cannot be imported: %v", at, err)
		}
	}
}

func TestDamageInWhatWaitsFailsTheVerification(t *testing.T) {
	t.Parallel()
	o := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(1, 3)})
	o.Fill(2, 0)
	a := new(app)
	a.Stderr = io.Discard
	for name, signer := range map[string]func(chain.Bundle) *wire.Key{
		"a vote":       func(b chain.Bundle) *wire.Key { return &b.Records[len(b.Records)-1].Votes[0].Admin },
		"an approval":  func(b chain.Bundle) *wire.Key { return &b.Tallies[0].Approvals[0].Admin },
		"a withdrawal": func(b chain.Bundle) *wire.Key { return &b.Withdrawals[0].Admin },
	} {
		b, n := o.Ledger().Export(true), chaintest.Child(o.Head, o.Add(chaintest.Device{Name: "new", Networks: []string{"clinic-1"}}))
		tally, _ := chain.SignApproval(o.Scope, o.Admins[0], n.IDs[0], chain.Approval{})
		word, _ := chain.SignWithdrawal(o.Scope, o.Admins[1], chain.Withdrawal{Serial: 1, Changes: n.IDs})
		b.Records, b.Tallies, b.Withdrawals = append(b.Records, o.Vote(n.Entry, o.Admins[0])), []chain.Tally{tally}, []chain.Withdrawal{word}
		if _, err := a.audit(b.Encode(), wire.Hash{}); err != nil {
			t.Fatal(err)
		}
		wrapper := b
		wrapper.Locks = []chain.Certificate{{Ballot: chain.Ballot{Set: wire.Hash{1}}}}
		if _, err := a.audit(wrapper.Encode(), wire.Hash{}); err == nil {
			t.Error("it passes with a spoiled wrapper")
		}
		signer(b)[0] ^= 1
		if _, err := a.audit(b.Encode(), wire.Hash{}); err == nil {
			t.Errorf("it passes with the key of %s spoiled", name)
		}
	}
}
