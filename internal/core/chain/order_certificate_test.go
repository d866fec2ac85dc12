package chain_test

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

func orgIn(format uint64) *chaintest.Org {
	return chaintest.New(chaintest.Spec{Admins: 9, Format: format, Devices: chaintest.Clinics(4, 3)})
}

func certificate(o ...chain.Order) chain.Bundle {
	return chain.Bundle{Removals: []chain.RemovalCertificate{o}}
}

// obeyed returns orders as a device passes them on once it has obeyed them, in either format.
func obeyed(o ...chain.Order) chain.Bundle {
	if o[0].Named() {
		return certificate(o...)
	}
	return orders(o...)
}

func (d *device) change(o *chaintest.Org, c roster.Change) {
	d.t.Helper()
	d.take(records(o.Append(o.Change(c))))
}

func (d *device) expectBarred(want bool, keys ...wire.Key) {
	d.t.Helper()
	d.restart()
	for _, key := range keys {
		if d.Barred(key) != want {
			d.t.Fatalf("%s is barred: %v", d.Roster().Label(key), !want)
		}
	}
}

func TestABadCertificateIsRefusedByTheLedgerAndTheFastPath(t *testing.T) {
	o := orgIn(4)
	d, victim := newDevice(t, o, laptop), keys(o, phone)
	state := func(admin int, st chain.Statement) chain.Order {
		st.Keys, st.Under, st.Time = victim, d.Judges().Present(), 1e9
		return must(st.Sign(o.Scope, o.Admins[admin]))
	}
	altered := func(alter func(*chain.Signature)) chain.Order {
		fifth := state(4, chain.Statement{Reason: "stolen"})
		alter(&fifth.Sigs[0])
		return fifth
	}
	for name, c := range map[string]struct {
		fifth chain.Order
		want  wire.Refusal
	}{
		"an admin twice":             {state(0, chain.Statement{}), wire.ErrDuplicateSigner},
		"a stranger":                 {o.Order(victim, o.Signer("stranger")), wire.ErrUnderSigned},
		"a signature of format 3":    {must(chain.SignOrder(o.Scope, o.Admins[4], victim)), chain.ErrRetired},
		"one who heard a withdrawal": {state(4, chain.Statement{Heard: chain.Heard{{Admin: o.Admins[0].Public(), Serial: 1}}}), wire.ErrUnderSigned},
		"a bad signature":            {altered(func(s *chain.Signature) { s.Sig[0]++; s.Reason = nil }), wire.ErrForged},
		"another time":               {altered(func(s *chain.Signature) { s.Time++ }), wire.ErrForged},
		"another reason":             {altered(func(s *chain.Signature) { s.Reason.Text = "sold" }), wire.ErrForged},
		"another authority":          {altered(func(s *chain.Signature) { s.Under = new(*s.Under); s.Under.Position++ }), wire.ErrForged},
	} {
		t.Run(name, func(t *testing.T) {
			d.t = t
			b := certificate(o.Order(victim, o.Admins[:4]...), c.fifth)
			d.refuse(b, c.want)
			if barred, _, err := d.FastJudge().Bars(o.Scope, b, d.Barred); len(barred) > 0 || wire.Reason(err) != c.want {
				t.Errorf("the fast path bars %d keys, with %v", len(barred), err)
			}
		})
	}
}

func TestACertificateRemovesOnlyWhatAllItsSignersNamed(t *testing.T) {
	o := orgIn(4)
	d, other := newDevice(t, o, laptop), newDevice(t, o, gateway)
	news := d.take(orders(o.Order(keys(o, phone, tablet), o.Admins[:4]...), o.Order(keys(o, phone), o.Admins[4])))
	slices.Reverse(news.Urgent.Removals[0]) // the longer list first
	other.take(news.Urgent)
	other.expectBarred(true, o.Key(phone))
	other.expectBarred(false, o.Key(tablet))
	other.take(orders(o.Order(keys(o, tablet), o.Admins[8])))
	other.expectBarred(true, o.Key(tablet))
}

func TestAnEntryThatWasPassedByCannotHideWhatItRemoves(t *testing.T) {
	o := orgIn(4)
	d, hidden := newDevice(t, o, laptop), chaintest.Child(o.Head, o.Remove(phone)).Entry
	hidden.Header.Removes = wire.Hash{}
	d.change(o, addition(o, "one"))
	d.refuse(records(o.Vote(hidden, o.Admins[8])), chain.ErrInvalid)
}

func TestARemovalBehindAProposedSwitchStaysInFormat3(t *testing.T) {
	o := orgIn(3)
	d, proposed := newDevice(t, o, laptop), chaintest.Child(o.Head, o.Change(roster.Change{Format: 4}))
	news := d.take(records(o.Vote(proposed.Entry, o.Admins[0]), o.Vote(chaintest.Child(proposed, o.Remove(phone)).Entry, o.Admins[:5]...)))
	if len(news.Urgent.Orders) != 1 || len(news.Urgent.Removals)+len(d.Export(false).Removals) > 0 {
		t.Fatalf("it passes on %+v", news.Urgent)
	}
}

func TestSignaturesThatShareAMessageAreNoCertificate(t *testing.T) {
	o := orgIn(4)
	d, victim := newDevice(t, o, laptop), keys(o, phone)
	d.take(chain.Bundle{Withdrawals: []chain.Withdrawal{o.Withdrawal(o.Admins[0], chain.Withdrawal{Serial: 1, Keys: victim})}})
	d.take(orders(o.Order(victim, o.Admins[:5]...)))
	d.expectBarred(false, victim...)
	if news := d.take(o.Removal(victim, o.Admins[:5]...)); len(news.TooLate) != 1 {
		t.Errorf("a certificate with a withdrawn signature reports %v", news.TooLate)
	}
	d.expectBarred(true, victim...)
}

func TestAFormerQuorumStandsUntilItIsClosed(t *testing.T) {
	o := orgIn(4)
	d, dark := newDevice(t, o, laptop), newDevice(t, o, gateway)
	early, late := o.Removal(keys(o, phone), o.Admins[:5]...), o.Removal(keys(o, tablet), o.Admins[:5]...)
	dark.take(late)
	for _, admin := range o.Admins[:3] {
		d.change(o, roster.Change{DropAdmins: []wire.Key{admin.Public()}})
	}
	d.take(early)
	d.expectBarred(true, o.Key(phone))

	d.change(o, roster.Change{Close: true})
	d.refuse(late, chain.ErrRetired)
	dark.catchUp(d, 1<<20)
	dark.expectBarred(true, o.Key(tablet))
	if r, _ := dark.Removal(o.Key(tablet)); !r.Outdated {
		t.Fatalf("the site that obeyed shows %+v", r)
	}
	d.take(dark.Pending())
	d.take(orders(o.Order(keys(o, tablet), o.Admins[5:7]...)))
	d.expectBarred(true, o.Key(tablet))
}

func TestFoundersWhomTheAdminsHaveOutgrownRemoveNothing(t *testing.T) {
	for _, founders := range []int{1, 3} {
		o := chaintest.New(chaintest.Spec{Admins: founders, Format: 4, Devices: chaintest.Clinics(2, 3)})
		d, backdated := newDevice(t, o, laptop), o.Removal(keys(o, phone), o.Admins[:founders/2+1]...)
		for n := founders; n < 9; n++ {
			d.change(o, roster.Change{AddAdmins: []roster.Admin{o.Admin(chaintest.AdminName(n))}})
		}
		d.refuse(backdated, chain.ErrRetired)
	}
}

func TestALowerQuorumCompletesNothingUntilSomebodySignsUnderIt(t *testing.T) {
	o := orgIn(4)
	d, victim := newDevice(t, o, laptop), keys(o, phone)
	d.change(o, roster.Change{Quorum: new(7)})
	d.take(orders(o.Order(victim, o.Admins[:6]...)))
	d.change(o, roster.Change{Quorum: new(5)})
	d.expectBarred(false, victim...)
	d.take(orders(o.Order(victim, o.Admins[0])))
	d.expectBarred(true, victim...)
}

func TestVotesMakeACertificateThatGivesWayToTheDeciders(t *testing.T) {
	o := orgIn(4)
	d, other, victim := newDevice(t, o, laptop), newDevice(t, o, gateway), keys(o, phone)
	news := d.take(records(o.Vote(chaintest.Child(o.Head, o.Remove(phone)).Entry, o.Admins[4:]...)))
	other.take(news.Urgent)
	other.expectBarred(true, victim...)
	if other.Certificates(victim...)[0].Deciding() {
		t.Fatal("voters pass for deciders")
	}
	other.take(o.Removal(victim, o.Admins[:5]...))
	other.restart()
	if !other.Certificates(victim...)[0].Deciding() {
		t.Fatal("the deciders' certificate is not kept")
	}
	other.refuse(news.Urgent, wire.ErrReplayed)
	other.change(o, roster.Change{Remove: victim})
	for pair, err := range other.disk.Scan("cx") {
		t.Errorf("%q outlasts the logging of its key (%v)", pair.Key, err)
	}
}

func TestRemovalsCrossTheSwitchBothWays(t *testing.T) {
	o := orgIn(3)
	switched, dark := newDevice(t, o, laptop), newDevice(t, o, gateway)
	const straddling, later = "clinic-4-device-1", "clinic-4-device-2"
	dark.take(o.Removal(keys(o, phone), o.Admins[:5]...))
	file := dark.Pending()
	dark.take(o.Removal(keys(o, tablet), o.Admins[:5]...))
	switched.take(orders(o.Order(keys(o, straddling), o.Admins[1:4]...)))
	switched.change(o, roster.Change{Format: 4})
	switched.change(o, roster.Change{DropAdmins: []wire.Key{o.Admins[0].Public()}})

	switched.take(file)
	dark.take(switched.take(orders(o.Order(keys(o, straddling), o.Admins[4:6]...), o.Order(keys(o, later), o.Admins[1:6]...))).Urgent)
	dark.expectBarred(true, keys(o, straddling, later)...)
	dark.catchUp(switched, 1<<20)
	switched.take(chain.Bundle{Removals: dark.Pending().Removals})
	switched.expectBarred(true, keys(o, phone, tablet, straddling, later)...)
}

func TestACertificateCostsOneQuorumOfSignaturesHoweverManyKeysItRemoves(t *testing.T) {
	o := orgIn(4)
	for count, limit := range map[int]int{1: 850, 5000: 171_000} {
		victims := make([]wire.Key, count)
		for i := range victims {
			victims[i] = wire.Key{1, byte(i >> 8), byte(i)}
		}
		desk := newDevice(t, o, laptop)
		var news chain.News
		for _, admin := range o.Admins[:5] {
			st := chain.Statement{Keys: victims, Under: desk.Judges().Present(), Time: 1.8e9, Reason: "left on a bus"}
			news = desk.take(orders(must(st.Sign(o.Scope, admin))))
		}
		message, checked := news.Urgent.EncodeUrgent(), 0
		b, more, err := chain.ReadOrders(message)
		if err != nil || more || !bytes.Equal(b.EncodeUrgent(), message) {
			t.Fatalf("the quick reader differs: %v", err)
		}
		l := o.Ledger().Under(func(claims []wire.Claim) bool { checked += len(claims); return wire.Scope{}.Verify(claims...) })
		if news = must(l.Add(b)); len(news.Barred) != count || checked != 6 || len(message) > limit {
			t.Errorf("%d keys: %d barred by %d bytes and %d checks", count, len(news.Barred), len(message), checked)
		}
		t.Logf("%d keys take %d bytes", count, len(message))
	}
}

type lendingMemory struct{ *store.Memory }

func (m lendingMemory) Lend(use func(store.Getter) (bool, error)) error {
	for {
		if more, err := use(m.Get); !more || err != nil {
			return err
		}
	}
}

func TestAHistoryKeepsTheCertificatesThatFollowItsEntries(t *testing.T) {
	o := orgIn(4)
	o.Fill(3, 0)
	d := newDevice(t, o, gateway)
	d.take(o.Removal(keys(o, phone), o.Admins[:5]...))
	file, size, _ := d.Archive(lendingMemory{d.disk}).EncodeWithPast(d.Export(false))
	data := must(io.ReadAll(file))
	if !bytes.Equal(data, d.Export(true).Encode()) {
		t.Fatal("the streamed history is not the whole one")
	}
	h := must(chain.ReadHistory(bytes.NewReader(data), size))
	for range h.Count {
		must(wire.Decode[chain.Record](must(h.Next())))
	}
	if len(h.Bundle.Removals) != 1 {
		t.Fatal("the reader loses the certificate")
	}
}

func BenchmarkCertificateAgainst5000(b *testing.B) {
	o, victims := orgIn(4), make([]wire.Key, 5000)
	for i := range victims {
		victims[i] = wire.Key{1, byte(i >> 8), byte(i)}
	}
	message, l := o.Removal(victims, o.Admins[:5]...).EncodeUrgent(), o.Ledger()
	b.Run("fast path", func(b *testing.B) {
		for b.Loop() {
			bundle, _, _ := chain.ReadOrders(message)
			if keys, _, err := l.FastJudge().Bars(o.Scope, bundle, l.Barred); len(keys) != len(victims) {
				b.Fatal(err)
			}
		}
	})
	b.Run("ledger", func(b *testing.B) {
		for b.Loop() {
			must(l.Clone().Add(must(chain.DecodeUrgent(message))))
		}
	})
}
