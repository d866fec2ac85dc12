package chain_test

import (
	"errors"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
)

func TestAVoteSignsItsTime(t *testing.T) {
	const when = 1_800_000_000
	for format, want := range map[uint64]error{1: wire.ErrMalformed, 2: nil} {
		org := chaintest.New(chaintest.Spec{Admins: 3, Format: format, Devices: chaintest.Clinics(1, 3)})
		e := chaintest.Child(org.Head, org.Remove("clinic-1-device-1")).Entry
		v, err := chain.SignVote(org.Scope, org.Admins[0], e.Header, []wire.Hash{chain.TimeMark(when)})
		add := func() error {
			_, err := org.Ledger().Add(chain.Bundle{Records: []chain.Record{{Entry: e, Votes: []chain.Vote{v}}}})
			return err
		}
		if err != nil || !errors.Is(add(), want) || v.Time().Unix() != when {
			t.Errorf("format %d: %v, at %v", format, errors.Join(err, add()), v.Time())
		}
		if v.Denied = []wire.Hash{chain.TimeMark(when + 1)}; add() == nil {
			t.Errorf("format %d: a vote with an altered time is taken", format)
		}
	}
}
