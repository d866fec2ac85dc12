package signer

import (
	"errors"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
)

func TestABadSignatureIsFoundInAnyBatch(t *testing.T) {
	key := chaintest.Key(1, "admin")
	sig, _ := key.Sign(nil)
	const claims = 3*leastBatch + 1
	for bad := 0; bad <= claims; bad++ {
		refused := 0
		good := CheckAside(func([]wire.Claim) bool { return false }, func(scheme wire.Scheme) {
			for i := range claims {
				claim := wire.Claim{Key: key.Public(), Sig: sig}
				if i == bad {
					claim.Message = []byte("other")
				}
				if !(wire.Scope{Scheme: scheme}).Verify(claim) {
					refused++
				}
			}
		})
		if good != (bad == claims) || good != (refused == 0) {
			t.Fatalf("with claim %d bad: good is %v, and %d were refused", bad, good, refused)
		}
	}
}

func TestADaemonCannotInventASavedChange(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Admins: 3, Devices: chaintest.Clinics(4, 2)})
	org.Fill(10, 2)
	b := org.Ledger().Snapshot()
	b.Records = []chain.Record{org.Vote(chaintest.Child(org.Head, org.Remove("clinic-1-device-1")).Entry, org.Admins...)}
	l, verified, err := Verify(b, nil)
	if err != nil || !l.Nodes()[0].Saved {
		t.Fatal(err)
	}
	if _, err := l.Add(chain.Bundle{Orders: []chain.Order{{Keys: []wire.Key{{1}}, Sigs: []chain.Signature{{Admin: org.Admins[0].Public()}}}}}); !errors.Is(err, wire.ErrForged) {
		t.Fatalf("after loading: %v", err)
	}
	b.Records[0].Votes[1].Sig[0] ^= 1
	for _, remembered := range [][]wire.Hash{nil, verified} {
		if _, kept, err := Verify(b, remembered); !errors.Is(err, wire.ErrForged) || kept != nil {
			t.Fatal(err)
		}
	}
}
