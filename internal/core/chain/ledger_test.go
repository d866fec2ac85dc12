package chain_test

import (
	"fmt"
	"slices"
	"testing"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

func TestAnEntrysLife(t *testing.T) {
	o := newOrg()
	d := newDevice(t, o, laptop)
	first := chaintest.Child(o.Head, addition(o, "new"))
	queued := chaintest.Child(first, o.Remove(phone))

	d.take(records(o.Vote(first.Entry, o.Admins[:4]...), o.Vote(queued.Entry, o.Admins[:4]...)))
	d.restart()
	if n := d.Node(first.Hash); n.Saved || len(n.Votes) != 4 || d.Barred(o.Key(phone)) {
		t.Fatal("four votes had an effect")
	}
	news := d.take(chain.Bundle{Votes: o.Vote(queued.Entry, o.Admins[4]).Votes})
	if len(news.Saved) > 0 || !d.Barred(o.Key(phone)) || len(news.Urgent.Removals) != 1 {
		t.Fatalf("five votes on a removal whose parent waits should bar, and save nothing: %+v", news)
	}
	news = d.take(chain.Bundle{Votes: o.Vote(first.Entry, o.Admins[8]).Votes})
	if len(news.Saved) != 2 || d.has("new") {
		t.Fatalf("saved %d entries, want 2 and no new member yet", len(news.Saved))
	}
	d.restart()
	d.seal(o, queued.Entry)
	d.restart()
	if !d.has("new") || d.has(phone) || !d.Pending().Empty() || len(d.BarredKeys()) > 0 {
		t.Errorf("after the seal: %+v", d.Pending())
	}
}

func TestRefusalsChangeNothing(t *testing.T) {
	o := newOrg()
	stale := o.Checkpoint()
	past := o.Append(addition(o, "earlier"))
	other := chaintest.New(chaintest.Spec{Admins: 9, Devices: chaintest.Clinics(2, 2)})
	n := chaintest.Child(o.Head, o.Remove(phone))
	sealed := func(edit func(*chain.Record)) chain.Bundle {
		r := o.Sealed(n)
		edit(&r)
		return records(r)
	}
	resigned := func(edit func(*chain.Header)) chain.Bundle {
		e := n.Entry
		edit(&e.Header)
		return records(o.Vote(e, o.Admins[:4]...))
	}
	order := func(edit func(*chain.Order)) chain.Bundle {
		order := o.Order(keys(o, phone), o.Admins[:5]...)
		edit(&order)
		return orders(order)
	}
	for name, c := range map[string]struct {
		bundle chain.Bundle
		want   wire.Refusal
	}{
		"no votes":              {records(chain.Record{Entry: n.Entry}), wire.ErrUnderSigned},
		"sealed on four votes":  {sealed(func(r *chain.Record) { r.Votes = r.Votes[:4] }), wire.ErrUnderSigned},
		"one admin twice":       {sealed(func(r *chain.Record) { r.Votes[4] = r.Votes[0] }), wire.ErrDuplicateSigner},
		"bad vote":              {sealed(func(r *chain.Record) { r.Votes[2].Sig[5]++ }), wire.ErrForged},
		"bad order in a vote":   {sealed(func(r *chain.Record) { r.Votes[2].Order[5]++ }), wire.ErrForged},
		"vote without an order": {sealed(func(r *chain.Record) { r.Votes[2].Order = nil }), wire.ErrMalformed},
		"swapped body":          {sealed(func(r *chain.Record) { r.Entry.Body = past.Entry.Body }), wire.ErrForged},
		"bad seal":              {sealed(func(r *chain.Record) { r.Seal.Sigs[1][5]++ }), wire.ErrForged},
		"another entry's seal":  {sealed(func(r *chain.Record) { r.Seal = past.Seal }), wire.ErrForged},
		"a lock as a seal":      {sealed(func(r *chain.Record) { r.Seal = o.Certify(chain.Echo, n) }), wire.ErrUnderSigned},
		"echoes as commits":     {sealed(func(r *chain.Record) { r.Seal.Sigs = o.Certify(chain.Echo, n).Sigs }), wire.ErrForged},
		"short seal":            {sealed(func(r *chain.Record) { r.Seal.Signers, r.Seal.Sigs = []byte{3}, r.Seal.Sigs[:2] }), wire.ErrUnderSigned},
		"phantom voucher":       {sealed(func(r *chain.Record) { r.Seal.Signers = []byte{0x83} }), wire.ErrMalformed},
		"a device's vote":       {records(o.Vote(n.Entry, o.Signer(laptop))), chain.ErrNotAdmin},
		"false membership":      {resigned(func(h *chain.Header) { h.Members[0]++ }), chain.ErrInvalid},
		"false history":         {resigned(func(h *chain.Header) { h.History[0]++ }), chain.ErrInvalid},
		"false authority":       {resigned(func(h *chain.Header) { h.Authority.Hash[0]++ }), chain.ErrInvalid},
		"hidden removal":        {resigned(func(h *chain.Header) { h.Removes = wire.Hash{} }), chain.ErrInvalid},
		"skipped step":          {resigned(func(h *chain.Header) { h.Slot.Step++ }), chain.ErrInvalid},
		"newer format":          {resigned(func(h *chain.Header) { h.Format = roster.MaxFormat + 1 }), wire.ErrNeedsUpgrade},
		"unknown parent":        {records(o.Sealed(chaintest.Child(n))), chain.ErrMissing},
		"seal alone":            {chain.Bundle{Seals: []chain.Certificate{*o.Certify(chain.Commit, n)}}, chain.ErrMissing},
		"replayed entry":        {records(past), wire.ErrReplayed},
		"replayed genesis":      {records(o.Records[0]), wire.ErrReplayed},
		"older checkpoint":      {stale, wire.ErrOlder},
		"another log's bundle":  {other.History(), wire.ErrForeign},
		"another log's genesis": {records(other.Records[0]), wire.ErrForeign},
		"another log's order":   {orders(other.Order(keys(o, phone), other.Admins...)), wire.ErrForged},
		"order for another key": {order(func(r *chain.Order) { r.Keys = keys(o, tablet) }), wire.ErrForged},
		"order by one admin":    {order(func(r *chain.Order) { r.Sigs = slices.Repeat(r.Sigs[:1], 5) }), wire.ErrDuplicateSigner},
		"order by a device":     {orders(o.Order(keys(o, phone), o.Signer(laptop))), chain.ErrNotAdmin},
		"oversized entry": {
			records(o.Vote(chaintest.Child(o.Head, roster.Change{Suffix: string(make([]byte, chain.MaxBody))}).Entry, o.Admins[0])),
			wire.ErrOversized,
		},
	} {
		t.Run(name, func(t *testing.T) { newDevice(t, o, laptop).refuse(c.bundle, c.want) })
	}
	newDevice(t, o, laptop).take(sealed(func(*chain.Record) {}))
}

func TestDecodeBundleNamesDamage(t *testing.T) {
	data := newOrg().History().Encode()
	for _, cut := range []int{0, 2, 7, 8, len(data) - 1} {
		if _, err := chain.DecodeBundle(data[:cut]); wire.Reason(err) != wire.ErrTruncated {
			t.Errorf("cut at %d: %v", cut, err)
		}
	}
	for want, prefix := range map[wire.Refusal]string{
		wire.ErrMalformed: "PK", wire.ErrNeedsUpgrade: "QMB\x02", wire.ErrOversized: "QMB\x01\xff",
	} {
		if _, err := chain.DecodeBundle(append([]byte(prefix), data[len(prefix):]...)); wire.Reason(err) != want {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestOtherSignersNameTheSameEntry(t *testing.T) {
	o := newOrg()
	d, e := newDevice(t, o, laptop), chaintest.Child(o.Head, addition(o, "new")).Entry
	backwards := o.Vote(e, o.Admins[4:]...)
	slices.Reverse(backwards.Votes)
	d.take(records(o.Vote(e, o.Admins[:5]...), backwards))
	if nodes := d.Nodes(); len(nodes) != 1 || len(nodes[0].Votes) != 9 || d.Frozen() {
		t.Errorf("%d entries, frozen %v", len(nodes), d.Frozen())
	}
}

func TestUnreadableEntryStopsTheLogAndNotOrders(t *testing.T) {
	o := newOrg()
	d, e := newDevice(t, o, laptop), chaintest.Child(o.Head).Entry
	e.Header.Format = roster.MaxFormat + 1
	if d.refuse(records(o.Vote(e, o.Admins[:4]...)), wire.ErrNeedsUpgrade); d.NeedsUpgrade() != 0 {
		t.Error("a minority made the device ask for an upgrade")
	}
	if d.refuse(records(o.Vote(e, o.Admins[:5]...)), wire.ErrNeedsUpgrade); d.NeedsUpgrade() != 1 {
		t.Error("the device does not ask for an upgrade")
	}
	if d.take(orders(o.Order(keys(o, phone), o.Admins[:5]...))); !d.Barred(o.Key(phone)) {
		t.Error("the order was not obeyed")
	}
}

func TestCandidateQuota(t *testing.T) {
	o := cheapOrg()
	d, tip := newDevice(t, o, laptop), o.Head
	for range chain.MaxCandidates {
		tip = chaintest.Child(tip)
		d.take(records(o.Vote(tip.Entry, o.Admins[0])))
	}
	d.refuse(records(o.Vote(chaintest.Child(tip).Entry, o.Admins[0])), chain.ErrQuota)
	d.take(records(o.Vote(chaintest.Child(o.Head, addition(o, "new")).Entry, o.Admins[1])))
	if d.take(orders(o.Order(keys(o, phone), o.Admins[:5]...))); !d.Barred(o.Key(phone)) {
		t.Error("a full queue held up a removal")
	}
	for term := range uint64(200) {
		d.take(records(o.Vote(d.draft(chain.Proposal{Term: term + 1}), o.Admins[0])))
	}
	if n := len(d.Nodes()); n > chain.MaxCandidates+100 {
		t.Errorf("one admin's openers grew the ledger to %d entries", n)
	}
}

func TestOpenNamesDamage(t *testing.T) {
	o := newOrg()
	o.Append(addition(o, "new"))
	for _, prefix := range []string{"ch", "cp", "cr", "ca"} {
		for _, value := range [][]byte{nil, {1, 2, 3}} {
			d := newDevice(t, o, laptop)
			damage := store.Batch{}
			for pair, err := range d.disk.Scan(prefix) {
				if err != nil {
					t.Fatal(err)
				}
				damage[pair.Key] = value
			}
			d.disk.Write(damage)
			if _, err := chain.Open(d.config); wire.Reason(err) != wire.ErrDamaged {
				t.Errorf("%s set to %v: %v", prefix, value, err)
			}
		}
	}
}

func TestCloneIsIndependent(t *testing.T) {
	o := newOrg()
	l, n := o.Ledger(), chaintest.Child(o.Head, o.Remove(phone))
	if _, err := l.Add(records(o.Vote(n.Entry, o.Admins[0]))); err != nil {
		t.Fatal(err)
	}
	before, clone := wire.Encode(l.Export(true)), l.Clone()
	if _, err := clone.Add(records(o.Sealed(n))); err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(before, wire.Encode(l.Export(true))) || l.Barred(o.Key(phone)) || !clone.Barred(o.Key(phone)) {
		t.Error("the clone's news reached the original")
	}
}

func TestAForgedLockIsRefused(t *testing.T) {
	o := newOrg()
	lock := o.Certify(chain.Echo, chaintest.Child(o.Head, addition(o, "new")))
	lock.Sigs[0][40]++
	newDevice(t, o, gateway).refuse(chain.Bundle{Locks: []chain.Certificate{*lock}}, wire.ErrForged)
}

func TestASealCountsOnlyUnderTheSetThatItNames(t *testing.T) {
	o := newOrg()
	n := chaintest.Child(o.Head, addition(o, "new"))
	set, r := n.Sealers(), o.Sealed(n)
	ballot, sigs := r.Seal.Ballot, map[wire.Key]wire.Sig{}
	ballot.Set[0]++
	for site := range 4 {
		voucher := o.Signer(fmt.Sprintf("clinic-%d-gateway", site+1))
		sigs[voucher.Public()] = must(voucher.Sign(ballot.Message(o.Scope, chain.Commit)))
	}
	if err := set.Verify(o.Scope, set.Certify(chain.Commit, ballot, sigs)); wire.Reason(err) != wire.ErrForged {
		t.Errorf("got %v", err)
	}
}

func TestAVoteMustNameTheEntryThatItComesWith(t *testing.T) {
	o := newOrg()
	r := o.Sealed(chaintest.Child(o.Head, addition(o, "new")))
	r.Votes[0].Entry[0]++
	newDevice(t, o, laptop).refuse(records(r), wire.ErrForged)
}
