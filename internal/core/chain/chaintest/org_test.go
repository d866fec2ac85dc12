package chaintest_test

import (
	"bytes"
	"testing"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
)

func TestHistoryVerifiesAndRepeats(t *testing.T) {
	build := func() *chaintest.Org {
		o := chaintest.New(chaintest.Spec{Seed: 1, Admins: 9, Devices: chaintest.Clinics(4, 3)})
		o.Fill(150, 5)
		return o
	}
	o := build()
	if !bytes.Equal(o.History().Encode(), build().History().Encode()) {
		t.Fatal("one seed gave two histories")
	}
	authority := 0
	head, err := chain.VerifyHistory(o.Ledger().Export(true), nil, func(n *chain.Node) {
		if n.Header.IsAuthority() {
			authority++
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	if a := head.Roster.Authority(); head.Hash != o.Head.Hash || authority != 6 || len(a.Admins) != 9 || a.K != 5 {
		t.Errorf("head %v with %d authority entries and a quorum of %d of %d", head.Ref(), authority, a.K, len(a.Admins))
	}
}

func BenchmarkBuildMoraine(b *testing.B) {
	for b.Loop() {
		chaintest.New(chaintest.Spec{Admins: 9, Devices: chaintest.Clinics(140, 70)}).Fill(25000, 20)
	}
}
