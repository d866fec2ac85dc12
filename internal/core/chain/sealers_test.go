package chain_test

import (
	"errors"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

func manyVouchers(format uint64, m int) *chaintest.Org {
	return chaintest.New(chaintest.Spec{Admins: 3, M: m, Format: format, Devices: chaintest.Clinics(200, 2), Cheap: true})
}

func TestTheBoundOnSealersComesWithFormat3(t *testing.T) {
	t.Parallel()
	o := manyVouchers(2, 0)
	d := emptyDevice(t, o, laptop, chain.Pin{})
	d.take(o.Checkpoint())
	for i, c := range []roster.Change{{Suffix: "before"}, {Format: 3}, {Suffix: "after"}} {
		if got, want := len(o.Append(o.Change(c)).Seal.Sigs), []int{104, 104, 79}[i]; got != want {
			t.Errorf("seal %d has %d signatures, not %d", i, got, want)
		}
	}
	if d.take(o.Checkpoint()); d.Head().Hash != o.Head.Hash || o.Ledger().Head().Hash != o.Head.Hash {
		t.Error("a device did not follow the switch")
	}
}

func TestTheBoundOnSealersLowersNeitherMNorF(t *testing.T) {
	t.Parallel()
	for _, m := range []int{0, 1, 46, 47, 60, 151, 200} {
		all, some := manyVouchers(2, m).Head.Roster.Authority(), manyVouchers(3, m).Head.Mandate().Authority
		if some.M() != all.M() || some.F() != all.F() || 2*some.Q()-len(some.Vouchers) <= some.F() || some.Q() > len(some.Vouchers) {
			t.Errorf("M = %d: %d sealers have M = %d, f = %d and Q = %d", m, len(some.Vouchers), some.M(), some.F(), some.Q())
		}
	}
}

func TestOnlyAChangeOfSealersIsAnAuthorityEntry(t *testing.T) {
	t.Parallel()
	o := manyVouchers(3, 0)
	keys := o.Head.Roster.Authority().Vouchers
	if r := o.Append(o.Change(roster.Change{Remove: keys[199:]})); r.Entry.Header.IsAuthority() {
		t.Error("removing a voucher that is no sealer took an authority entry")
	}
	if r := o.Append(o.Change(roster.Change{Remove: keys[:1]})); !r.Entry.Header.IsAuthority() {
		t.Error("removing a sealer took no authority entry")
	}
	if !slices.Equal(o.Head.Vouchers().Keys, keys[1:151]) {
		t.Error("the next voucher did not take the seat")
	}
	if _, problems := o.Head.Roster.Apply(roster.Change{Seats: 1}); !errors.Is(errors.Join(problems...), roster.ErrInvalid) {
		t.Errorf("a change of the bound: %v", problems)
	}
}

func TestOtherVouchersMakeUpNoSeal(t *testing.T) {
	t.Parallel()
	o := manyVouchers(3, 0)
	l, n := o.Ledger(), chaintest.Child(o.Head, o.Change(roster.Change{Suffix: "next"}))
	r, set := o.Sealed(n), n.Sealers()
	sigs, keys := map[wire.Key]wire.Sig{}, o.Head.Roster.Authority().Vouchers
	for _, key := range keys[len(set.Keys)-set.Q+1:] { // all the others, and one sealer too few
		sigs[key], _ = chaintest.CheapSigner(key).Sign(r.Seal.Ballot.Message(o.Scope, chain.Commit))
	}
	for _, among := range [][]wire.Key{keys, set.Keys, keys[len(keys)-len(set.Keys):]} {
		set.Keys = among
		seal := set.Certify(chain.Commit, r.Seal.Ballot, sigs)
		r.Seal = &seal
		if _, err := l.Add(chain.Bundle{Log: o.Scope.Log, Records: []chain.Record{r}}); err == nil || l.Head().Hash == n.Hash {
			t.Fatalf("a seal by them gave: %v", err)
		}
	}
}
