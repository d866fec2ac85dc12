package account

import (
	"testing"

	"qmesh/internal/core/chain"
)

// Other admins may have decided the removal that these three log, and nothing in such an order tells.
func TestAnOrderOfFormat3NamesNoDeciders(t *testing.T) {
	d := newDeviceIn(t, 3)
	d.sign(d.Admins[2:]...)
	if r := d.logged(); !r.SignersUnknown || r.CutOff.Unix() != d.now {
		t.Errorf("%+v", r)
	}
}

func TestApprovalsNameTheDecidersInFormat3ThoughTheVotesCameFirst(t *testing.T) {
	d := newDeviceIn(t, 3)
	d.sign(d.Admins[2:]...)
	barred, approved := d.now, chain.Order{Keys: d.keys}
	for _, admin := range d.Admins[:3] {
		o, err := chain.Statement{Keys: d.keys, Under: d.ledger.Judges().Present(), Time: 100}.Sign(d.Scope, admin)
		d.must(err)
		approved = approved.With(o.Sigs)
	}
	d.take(chain.Bundle{Removals: []chain.RemovalCertificate{{approved}}})
	r := d.logged()
	if d.want(r, "signed [admin1 admin2 admin3] withdrew [] late [] rejected []"); r.CutOff.Unix() != barred {
		t.Errorf("it was cut off at %d, not %v", barred, r.CutOff)
	}
}
