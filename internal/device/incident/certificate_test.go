package incident

import (
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
)

func TestARecordTakesItsTimesFromTheApprovalsAndAGathererCannotMoveThem(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Format: 4, Admins: 3, Devices: chaintest.Clinics(2, 3)})
	l, key := org.Ledger(), org.Key(stolen)
	for i, at := range []uint32{100, 200} {
		order, err := chain.Statement{Keys: []wire.Key{key}, Under: l.Judges().Present(), Time: at}.Sign(org.Scope, org.Admins[i])
		if err == nil {
			_, err = l.Add(chain.Bundle{Orders: []chain.Order{order}})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	decision := account.Decision{}.With(l, key)
	if _, err := l.Add(chain.Bundle{Records: []chain.Record{org.Append(org.Remove(stolen))}}); err != nil {
		t.Fatal(err)
	}
	e := gather(t, org, l, others...)
	e.Decision = decision
	if a, _, err := examine(t, org, e, gatherer); err != nil || a.Entry == 0 || signedAt(a) != "[100 200]" {
		t.Fatalf("%+v, %v", a, err)
	}
	e.Decision.Certificate[0].Sigs[0].Time--
	if _, _, err := examine(t, org, e, gatherer); wire.Reason(err) != wire.ErrForged {
		t.Errorf("with a time moved: %v", err)
	}
}
