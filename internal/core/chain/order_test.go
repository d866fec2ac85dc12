package chain_test

import (
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

func TestOrderFitsADatagramAndIsVerifiedOnce(t *testing.T) {
	chaintest.InBothFormats(t, func(t *testing.T, format uint64) {
		o := orgIn(format)
		batches := 0
		o.Scope.Scheme = func(claims []wire.Claim) bool { batches++; return wire.Scope{}.Verify(claims...) }
		d := newDevice(t, o, laptop)
		b := obeyed(o.Order(keys(o, phone), o.Admins[:5]...))
		news := d.take(b)
		d.refuse(b, wire.ErrReplayed)
		if size := len(news.Urgent.Encode()); size > map[uint64]int{3: 700, 4: 800}[format] || batches != 1 || len(news.Barred) != 1 {
			t.Errorf("%d bytes, %d verifications, barred %v", size, batches, news.Barred)
		}
	})
}

func TestRacingSignaturesAddUpForEachKey(t *testing.T) {
	o := newOrg()
	d := newDevice(t, o, laptop)
	d.take(orders(o.Order(keys(o, phone, tablet), o.Admins[:2]...), o.Order(keys(o, phone), o.Admins[1:4]...)))
	if d.restart(); d.Barred(o.Key(phone)) {
		t.Fatal("five signatures by four admins barred a key")
	}
	news := d.take(o.VoteAndOrder(chaintest.Child(o.Head, o.Remove(phone)), o.Admins[8]))
	other := newDevice(t, o, gateway)
	other.take(news.Urgent)
	for _, d := range []*device{d, other} {
		if d.restart(); !d.Barred(o.Key(phone)) || d.Barred(o.Key(tablet)) {
			t.Errorf("barred %v", d.BarredKeys())
		}
	}
}

func TestHandoverInFormat1(t *testing.T) {
	o := chaintest.New(chaintest.Spec{Admins: 9, Format: 1, Devices: chaintest.Clinics(4, 3)})
	holder := newDevice(t, o, laptop)
	named, omitted := o.Order(keys(o, phone), o.Admins[:5]...), o.Order(keys(o, tablet), o.Admins[:5]...)
	holder.take(orders(omitted))
	swap := o.Change(roster.Change{DropAdmins: keys(o, "admin1"), AddAdmins: []roster.Admin{o.Admin("admin10")}})
	r := o.Accept(o.Head.Extend(chain.Header{Slot: chain.Slot{Step: 1}}, chain.Body{Changes: []roster.Change{swap}, Handover: named.Keys}))
	holder.take(records(r))
	if got := holder.Removals(); len(got) != 1 || !got[0].Outdated || !holder.Barred(o.Key(tablet)) || len(holder.Unlogged()) > 0 {
		t.Errorf("an outdated order should stay in force where it is held: %+v", got)
	}

	d := newDevice(t, o, gateway) // the quorum is now six
	d.take(orders(named, omitted))
	if !d.Barred(o.Key(phone)) || d.Barred(o.Key(tablet)) {
		t.Fatalf("barred %v, want only the key that the handover names", d.BarredKeys())
	}
	d.refuse(orders(o.Order(keys(o, laptop), o.Admins[0])), chain.ErrNotAdmin)
	if d.take(orders(o.Order(keys(o, tablet), o.Admins[5], o.Signer("admin10")))); !d.Barred(o.Key(tablet)) {
		t.Error("current admins could not complete the outdated order")
	}
}

func TestLowerQuorumCompletesAnOrder(t *testing.T) {
	o := chaintest.New(chaintest.Spec{Format: 3, Admins: 9, K: 7, Devices: chaintest.Clinics(2, 2)})
	d := newDevice(t, o, laptop)
	d.take(orders(o.Order(keys(o, phone), o.Admins[:5]...)))
	if news := d.take(records(o.Append(o.Change(roster.Change{Quorum: new(5)})))); len(news.Urgent.Orders) != 1 {
		t.Errorf("barred %v", news.Barred)
	}
}

func TestOrderQuotaNeverBlocksACompleteOrder(t *testing.T) {
	o := cheapOrg()
	d := newDevice(t, o, laptop)
	for i := range chain.MaxOrders {
		d.take(orders(o.Order([]wire.Key{{1, byte(i), byte(i >> 8)}}, o.Admins[0])))
	}
	d.refuse(orders(o.Order(keys(o, phone), o.Admins[0])), chain.ErrQuota)
	if d.take(orders(o.Order(keys(o, phone), o.Admins[:5]...))); !d.Barred(o.Key(phone)) {
		t.Error("the quota held up a complete order")
	}
}

// BenchmarkOrder times what each device does on the path of a removal, at 9,800 members.
func BenchmarkOrder(b *testing.B) {
	o := chaintest.New(chaintest.Spec{Admins: 9, Devices: chaintest.Clinics(140, 70)})
	l, order := o.Ledger(), orders(o.Order(keys(o, phone), o.Admins[:5]...))
	b.Run("new", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			fresh := l.Clone()
			fresh.Writes()
			b.StartTimer()
			if news, _ := fresh.Add(order); len(news.Barred) != 1 {
				b.Fatal("not barred")
			}
		}
	})
	b.Run("repeat", func(b *testing.B) {
		for b.Loop() {
			_, _ = l.Add(order)
		}
	})
}
