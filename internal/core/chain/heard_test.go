package chain_test

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// signsAt returns an admin's signature against a device, and its vote on an entry, made at a ledger.
func signsAt(d *device, admin wire.Signer, key []wire.Key) chain.Bundle {
	return orders(chaintest.Sign(d.Scope(), d.Head(), admin, key, d.HeardOn(admin.Public(), key, nil)...))
}

func votesAt(d *device, admin wire.Signer, n *chain.Node) chain.Bundle {
	v := must(chain.SignVote(d.Scope(), admin, n.Header, nil, d.HeardOn(admin.Public(), n.Removes, n.IDs)...))
	return records(chain.Record{Entry: n.Entry, Votes: []chain.Vote{v}})
}

func TestNoDeviceNeedsToHaveHeardAWithdrawal(t *testing.T) {
	expectNoNeedToHear(t, orgIn(3))
	expectNoNeedToHear(t, orgIn(4))
}

func expectNoNeedToHear(t *testing.T, o *chaintest.Org) {
	desk, victim := newDevice(t, o, gateway), keys(o, phone)
	entry := chaintest.Child(o.Head, o.Remove(phone))
	four, votes := o.Order(victim, o.Admins[:4]...), o.Vote(entry.Entry, o.Admins[:4]...)
	desk.take(no(o, phone, o.Admins[:4]...))
	fifth, vote := signsAt(desk, o.Admins[4], victim), votesAt(desk, o.Admins[4], entry)
	together := chain.Order{Keys: victim, Sigs: slices.Concat(four.Sigs, fifth.Orders[0].Sigs)}
	for what, arrivals := range map[string][]chain.Bundle{
		"the old signatures first": {orders(four), fifth}, "the new one first": {fifth, orders(four)}, "in one order": {orders(together)},
		"as votes": {records(votes), vote}, "as one record": {records(chain.Record{Entry: entry.Entry, Votes: slices.Concat(votes.Votes, vote.Records[0].Votes)})},
	} {
		stale := newDevice(t, o, laptop)
		for _, b := range arrivals {
			stale.take(b)
		}
		if stale.restart(); stale.Barred(victim[0]) {
			t.Errorf("%s: the phone is barred", what)
		}
	}
	if barred, _, err := o.Head.Mandate().Format3().Bars(o.Scope, []chain.Order{together}, desk.Barred); len(barred) > 0 || err != nil {
		t.Errorf("with no ledger: %v, %v", barred, err)
	}
	sealed := o.Sealed(entry)
	sealed.Votes = slices.Concat(votes.Votes, vote.Records[0].Votes)
	newDevice(t, o, laptop).refuse(records(sealed), wire.ErrUnderSigned)

	together.Sigs[4].Heard = nil
	newDevice(t, o, laptop).refuse(orders(together), wire.ErrForged)
}

func TestASignatureGivenAgainCountsBesideOneThatStruckTheFirst(t *testing.T) {
	o := newOrg()
	desk, stale, n := newDevice(t, o, gateway), newDevice(t, o, laptop), chaintest.Child(o.Head, addition(o, "one"))
	victim := keys(o, phone)
	stale.take(chain.Bundle{Records: []chain.Record{o.Vote(n.Entry, o.Admins[:4]...)}, Orders: []chain.Order{o.Order(victim, o.Admins[:4]...)}})
	for serial, signer := range []wire.Signer{o.Admins[4], o.Admins[0]} {
		if stale.Barred(victim[0]) || stale.Node(n.Hash).Saved {
			t.Fatal("a withdrawn signature counted")
		}
		desk.take(words(o, chain.Withdrawal{Serial: uint64(serial + 1), Keys: victim, Changes: n.IDs, Through: always, Renews: serial > 0}, o.Admins[0]))
		stale.take(signsAt(desk, signer, victim))
		stale.take(votesAt(desk, signer, n))
	}
	other := newDevice(t, o, tablet)
	if other.take(stale.Pending()); !other.Barred(victim[0]) || !other.Node(n.Hash).Saved {
		t.Error("the new signatures did not count")
	}
}

func TestAnOrderWithNothingWithdrawnKeepsItsBytes(t *testing.T) {
	o := orgIn(3)
	d, victim, admin := newDevice(t, o, gateway), keys(o, phone), o.Admins[0]
	d.take(no(o, tablet, o.Admins...))
	sig := must(admin.Sign(wire.Message(o.Scope, "order/1", wire.Digest("removal/1", victim))))
	released := wire.Encode([]any{victim, []any{[]any{admin.Public(), sig}}})
	if got := wire.Encode(signsAt(d, admin, victim).Orders[0]); !bytes.Equal(got, released) {
		t.Errorf("got %x, want %x", got, released)
	}
}

func TestALogOfFormat2HoldsNothingThatItsReleaseCannotRead(t *testing.T) {
	o := chaintest.New(chaintest.Spec{Admins: 9, Format: 2, Devices: chaintest.Clinics(4, 3)})
	d, victim, n := newDevice(t, o, gateway), keys(o, phone), chaintest.Child(o.Head, addition(o, "one"))
	d.take(no(o, phone, o.Admins[0]))
	d.take(signsAt(d, o.Admins[1], victim))
	heard := chain.Serial{Admin: o.Admins[0].Public(), Serial: 1}
	vote := must(chain.SignVote(o.Scope, o.Admins[2], n.Header, nil, heard))
	d.refuse(records(chain.Record{Entry: n.Entry, Votes: []chain.Vote{vote}}), wire.ErrMalformed)
}

func TestALiarSpoilsOnlyItsOwnSignature(t *testing.T) {
	o := cheapOrg()
	d, victim := newDevice(t, o, laptop), keys(o, phone)
	var everyone chain.Heard
	for _, admin := range o.Head.Roster.Authority().Admins {
		everyone = append(everyone, chain.Serial{Admin: admin.Key, Serial: 1})
	}
	for i := range 4 * 50 {
		d.take(orders(must(chain.SignOrder(o.Scope, o.Admins[5+i%4], append(keys(o, phone), wire.Key{byte(i)}), everyone...))))
	}
	for _, admin := range o.Admins[:5] {
		d.take(orders(o.Order(victim, admin)))
	}
	if other := newDevice(t, o, tablet); len(other.take(orders(d.OrdersFor(victim...)...)).Barred) != 1 {
		t.Error("four liars held up five honest admins")
	}
}

func TestConcurringFindsTheMostThatFit(t *testing.T) {
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 0))
		sigs := make([]chain.Signature, 10)
		for i := range sigs {
			sigs[i].Admin = wire.Key{byte(r.IntN(7))}
			for admin := range byte(7) {
				if r.IntN(6) == 0 {
					sigs[i].Heard = append(sigs[i].Heard, chain.Serial{Admin: wire.Key{admin}, Serial: 1 + r.Uint64N(2)})
				}
			}
		}
		most := 0
		for set := range uint(1 << len(sigs)) {
			fits := true
			for i, s := range sigs {
				for j, other := range sigs {
					clash := s.Admin == other.Admin || s.Heard.Of(other.Admin) > other.Heard.Of(other.Admin)
					fits = fits && (i == j || set>>i&(set>>j)&1 == 0 || !clash)
				}
			}
			if fits {
				most = max(most, bits.OnesCount(set))
			}
		}
		if got := len(chain.Concurring(sigs)); got != most {
			t.Fatalf("seed %d: %d fit, and it found %d", seed, most, got)
		}
	}
}

func TestAnEntryThatLowersTheQuorumNamesWithdrawals(t *testing.T) {
	o := chaintest.New(chaintest.Spec{Format: 3, Admins: 9, K: 6, Devices: chaintest.Clinics(4, 3)})
	stale, victim := newDevice(t, o, laptop), keys(o, phone)
	lower := o.Change(roster.Change{Quorum: new(5)})
	e := o.Head.Extend(chain.Header{Slot: chain.Slot{Step: 1}}, chain.Body{Changes: []roster.Change{lower}, Withdrawn: no(o, phone, o.Admins[0]).Withdrawals}).Entry
	body := must(e.Open())
	body.Withdrawn[0].Admin = o.Admins[1].Public()
	stale.refuse(records(o.Vote(o.Head.Extend(e.Header, body).Entry, o.Admins[2])), wire.ErrForged)
	body.Withdrawn = no(o, phone, o.Signer("outsider")).Withdrawals
	stale.refuse(records(o.Vote(o.Head.Extend(e.Header, body).Entry, o.Admins[2])), chain.ErrInvalid)

	stale.take(orders(o.Order(victim, o.Admins[:5]...)))
	stale.take(records(o.Sealed(o.Head.Extend(e.Header, must(e.Open())))))
	if stale.restart(); stale.Roster().Authority().K != 5 || stale.Barred(victim[0]) {
		t.Fatal("a withdrawn signature made up the lower quorum")
	}
	// Six may have been completed before, where the withdrawal had not been heard.
	if keys, _, _ := stale.Format3().Bars(o.Scope, []chain.Order{o.Order(victim, o.Admins[:6]...)}, stale.Barred); len(keys) != 1 {
		t.Error("the earlier quorum's order does not stand")
	}
}

func TestAnOrderStandsIfMostOfItsSignersServeAndSignedInTime(t *testing.T) {
	for _, c := range []struct {
		what           string
		early, retired int // of five signers, the first dated before and the last retire
		stands         bool
	}{
		{"one retires", 4, 1, true}, {"two retire", 3, 2, true}, {"three retire", 2, 3, false},
		{"a serving admin signed afterwards", 3, 1, false}, {"all signed afterwards", 0, 1, false},
	} {
		o := chaintest.New(chaintest.Spec{Format: 3, Admins: 9, K: 5, Devices: chaintest.Clinics(4, 3)})
		dark, d, victim := newDevice(t, o, laptop), newDevice(t, o, gateway), keys(o, phone)
		whole := orders(o.Order(victim, o.Admins[:5]...))
		dark.take(whole)
		dates := words(o, d.Date(victim), o.Admins[:c.early]...)
		for i := range c.retired {
			entry := records(o.Append(o.Change(roster.Change{DropAdmins: keys(o, chaintest.AdminName(4-i))})))
			d.take(entry)
			dark.take(entry)
		}
		dates.Withdrawals = append(dates.Withdrawals, words(o, d.Date(victim), o.Admins[c.early:5-c.retired]...).Withdrawals...)
		// The dark site learns of the retirements before it has the dates.
		dark.restart()
		dark.take(dates)
		dark.restart()
		d.take(dates)
		_, _, _ = d.offer(orders(dark.OrdersFor(victim...)...))
		if d.restart(); d.Barred(victim[0]) != c.stands || len(dark.Unlogged()) != len(d.Unlogged()) {
			t.Errorf("%s: barred %v, and the dark site offers %v", c.what, d.BarredKeys(), dark.Unlogged())
		}
	}
}
