package chain_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

var always = chain.Slot{Term: 1 << 30}

func words(o *chaintest.Org, w chain.Withdrawal, admins ...wire.Signer) (b chain.Bundle) {
	for _, admin := range admins {
		b.Withdrawals = append(b.Withdrawals, o.Withdrawal(admin, w))
	}
	return b
}

func no(o *chaintest.Org, device string, admins ...wire.Signer) chain.Bundle {
	return words(o, chain.Withdrawal{Serial: 1, Keys: keys(o, device), Through: always}, admins...)
}

func TestAWithdrawalOutlastsEveryReplay(t *testing.T) {
	o := newOrg()
	d := newDevice(t, o, laptop)
	four := orders(o.Order(keys(o, phone), o.Admins[:4]...))
	votes := records(o.Vote(chaintest.Child(o.Head, o.Remove(phone)).Entry, o.Admins[:4]...))
	d.take(four)
	d.take(no(o, phone, o.Admins[:4]...))
	d.refuse(four, chain.ErrWithdrawn)
	dated := words(o, chain.Withdrawal{Keys: keys(o, phone), Renews: true}, o.Admins[0])
	dated.Orders = four.Orders
	if _, err := d.Add(dated); !errors.Is(err, chain.ErrWithdrawn) {
		t.Errorf("withdrawn signatures that came with a date gave %v", err)
	}
	d.take(votes)
	d.take(o.VoteAndOrder(d.Nodes()[0], o.Admins[8]))
	if d.restart(); d.Barred(o.Key(phone)) || len(d.Nodes()[0].Backers()) != 1 {
		t.Fatalf("barred %v", d.BarredKeys())
	}
	// Nothing that it passes on is a quorum, even to a device that has heard no withdrawal.
	naive, passed := newDevice(t, o, gateway), d.Pending()
	passed.Withdrawals = nil
	if len(passed.Records[0].Votes) > 4 || len(passed.Orders[0].Sigs) > 1 || len(naive.take(orders(passed.Orders...)).Barred) > 0 {
		t.Fatalf("it passes on %+v", passed)
	}

	o.Fill(chain.Recent+1, 0)
	d.take(o.Checkpoint())
	d.restart()
	d.refuse(four, chain.ErrWithdrawn)

	d.take(words(o, chain.Withdrawal{Serial: 2, Keys: keys(o, phone), Renews: true}, o.Admins[:4]...))
	d.refuse(no(o, phone, o.Admins[:4]...), wire.ErrReplayed)
	if news := d.take(four); len(news.Barred) != 1 || len(news.TooLate) > 0 {
		t.Errorf("after approving again: %+v", news)
	}
}

func TestACompleteOrderStandsAndIsReported(t *testing.T) {
	chaintest.InBothFormats(t, func(t *testing.T, format uint64) {
		o := orgIn(format)
		split := obeyed(o.Order(keys(o, phone, tablet), o.Admins[:2]...), o.Order(keys(o, phone), o.Admins[2:5]...))
		entry := chaintest.Child(o.Head, o.Remove(phone))
		for what, complete := range map[string]chain.Bundle{
			"an order": obeyed(o.Order(keys(o, phone), o.Admins[:5]...)), "two orders": split,
			"an entry": records(o.Vote(entry.Entry, o.Admins[:5]...)), "a sealed entry": records(o.Sealed(entry)),
		} {
			withdrawn := no(o, phone, o.Admins...)
			for _, arrivals := range [][]chain.Bundle{{withdrawn, complete}, {complete, withdrawn}} {
				d, told := newDevice(t, o, laptop), false
				for _, b := range arrivals {
					told = len(d.take(b).TooLate) > 0 || told
				}
				d.restart()
				tool, err := chain.Load(d.Snapshot(), nil)
				if err != nil || !told || !tool.Barred(o.Key(phone)) || len(tool.TooLate()) != 1 || d.Barred(o.Key(tablet)) {
					t.Errorf("%s: told %t, barred %v, %v", what, told, d.BarredKeys(), err)
				}
			}
		}
	})
}

func TestAForgedQuorumRevivesNoSignature(t *testing.T) {
	o := newOrg()
	d := newDevice(t, o, laptop)
	d.take(no(o, phone, o.Admins[0]))
	d.take(orders(o.Order(keys(o, phone), o.Admins[1:5]...)))
	padded := o.Order(keys(o, phone), o.Admins[0], o.Admins[5], o.Admins[6], o.Admins[7], o.Admins[8])
	for i := 1; i < 5; i++ {
		padded.Sigs[i].Sig[0]++
	}
	d.refuse(orders(padded), wire.ErrForged)
	forged := no(o, phone, o.Admins[1])
	forged.Withdrawals[0].Serial++
	d.refuse(forged, wire.ErrForged)
	d.refuse(no(o, phone, o.Signer("stranger")), chain.ErrNotAdmin)
}

func TestAWithdrawnVoteSavesNothing(t *testing.T) {
	o := newOrg()
	d, away := newDevice(t, o, laptop), newDevice(t, o, gateway)
	first := chaintest.Child(o.Head, addition(o, "one"))
	second := chaintest.Child(first, addition(o, "two"))
	d.take(records(o.Vote(first.Entry, o.Admins[:4]...), o.Vote(second.Entry, o.Admins[:4]...)))
	away.take(d.Pending())
	d.take(words(o, chain.Withdrawal{Serial: 1, Changes: slices.Concat(first.IDs, second.IDs), Through: always}, o.Admins[0]))
	fifth := records(o.Vote(first.Entry, o.Admins[8]), o.Vote(second.Entry, o.Admins[8]))
	if news := d.take(fifth); len(news.Saved) > 0 {
		t.Fatal("a withdrawn vote saved an entry")
	}
	if d.restart(); len(d.take(records(o.Vote(first.Entry, o.Admins[7]))).Saved) != 1 {
		t.Fatal("five votes that stand should save the first entry, and not the one behind it")
	}
	away.take(fifth)
	if news := d.take(away.Pending()); len(news.Saved) != 1 || len(news.TooLate) != 1 || news.TooLate[0].Change != second.IDs[0] {
		t.Errorf("what was saved where the withdrawal had not been heard gave %+v", news)
	}
}

// A queued entry's quorum may be in any file, so no device undoes it.
func TestAQuorumOutlastsAWithdrawalWhileItWaitsForItsParent(t *testing.T) {
	o := newOrg()
	d := newDevice(t, o, laptop)
	first := chaintest.Child(o.Head, addition(o, "one"))
	second := chaintest.Child(first, addition(o, "two"))
	d.take(records(o.Vote(first.Entry, o.Admins[:4]...), o.Vote(second.Entry, o.Admins[:5]...)))
	if news := d.take(words(o, chain.Withdrawal{Serial: 1, Changes: second.IDs, Through: always}, o.Admins[0])); len(news.TooLate) != 1 {
		t.Errorf("nobody is told: %+v", news)
	}
	if d.restart(); len(d.take(records(o.Vote(first.Entry, o.Admins[8]))).Saved) != 2 {
		t.Error("the entry lost its quorum")
	}
}

// An admin who rejects a change may still vote to carry it and undo it.
func TestAVoteAfterAWithdrawalCounts(t *testing.T) {
	o := newOrg()
	d, n := newDevice(t, o, laptop), chaintest.Child(o.Head, addition(o, "one"))
	d.take(words(o, chain.Withdrawal{Serial: 1, Changes: n.IDs, Through: o.Head.Header.Slot}, o.Admins...))
	d.take(records(o.Vote(n.Entry, o.Admins[:4]...)))
	if len(d.take(records(o.Vote(n.Entry, o.Admins[4]))).Saved) != 1 {
		t.Error("it was not saved")
	}
}

func TestLastWordsAreTheSameInAnyOrder(t *testing.T) {
	o := cheapOrg()
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		var said []chain.Bundle
		for range 12 {
			some := slices.DeleteFunc(keys(o, phone, tablet, laptop), func(wire.Key) bool { return r.IntN(3) == 0 })
			w := chain.Withdrawal{Serial: r.Uint64N(4), Keys: append(some, wire.Key{byte(r.IntN(2))}), Renews: r.IntN(2) == 0}
			said = append(said, words(o, w, o.Admins[r.IntN(2)]))
		}
		var outcomes []string
		for range 2 {
			d := newDevice(t, o, gateway)
			r.Shuffle(len(said), func(i, j int) { said[i], said[j] = said[j], said[i] })
			for _, b := range said {
				_, _, _ = d.offer(b) // some are older than a word that came first
			}
			d.restart()
			outcomes = append(outcomes, fmt.Sprint(d.Withdrawals()))
		}
		if outcomes[0] != outcomes[1] {
			t.Fatalf("seed %d: %q", seed, outcomes)
		}
	}
}

func TestLimitsOnOrdersAndWithdrawals(t *testing.T) {
	o := cheapOrg()
	d, long := newDevice(t, o, laptop), make([]wire.Key, chain.MaxOrderList+1)
	for i := range long {
		long[i] = wire.Key{byte(i >> 16), byte(i >> 8), byte(i)}
	}
	d.refuse(orders(o.Order(long, o.Admins[:5]...)), wire.ErrOversized)
	d.refuse(words(o, chain.Withdrawal{Keys: long}, o.Admins[0]), wire.ErrOversized)
	for _, key := range long[:chain.MaxOrders] {
		d.take(words(o, chain.Withdrawal{Keys: []wire.Key{key}}, o.Admins[0]))
	}
	d.refuse(no(o, phone, o.Admins[0]), chain.ErrQuota)
	d.take(no(o, phone, o.Admins[1]))
}

// retire accepts an entry that retires an admin, and hands over the phone's removal.
func retire(o *chaintest.Org, d *device, admin string, signed ...chain.Order) {
	change := o.Change(roster.Change{DropAdmins: keys(o, admin)})
	slot := chain.Slot{Step: o.Head.Header.Slot.Step + 1}
	d.take(records(o.Accept(o.Head.Extend(chain.Header{Slot: slot}, chain.Body{Changes: []roster.Change{change}, Handover: keys(o, phone), Signed: signed}))))
}

func TestARetiredAdminCountsOnlyInAnOrderThatItMayHaveCompleted(t *testing.T) {
	o := chaintest.New(chaintest.Spec{Format: 3, Admins: 9, K: 5, Devices: chaintest.Clinics(4, 3)})
	d, own := newDevice(t, o, laptop), o.Order(keys(o, phone), o.Admins[0])
	d.take(orders(own))
	retire(o, d, "admin1", own)
	retire(o, d, "admin2") // who had not signed
	if d.restart(); len(d.Orders()) > 0 {
		t.Errorf("a retired admin's signature still waits: %v", d.Removals())
	}
	d.take(orders(o.Order(keys(o, phone), o.Admins[1:6]...)))
	d.refuse(orders(own), chain.ErrNotAdmin)
	if d.Barred(o.Key(phone)) {
		t.Fatal("a retired admin made up the quorum")
	}
	whole := orders(o.Order(keys(o, phone), o.Admins[0], o.Admins[2], o.Admins[3], o.Admins[4], o.Admins[5]))
	other := newDevice(t, o, gateway)
	other.take(d.take(whole).Urgent)
	if other.restart(); len(other.Unlogged()) != 1 {
		t.Error("an order that was complete before the retirement does not stand")
	}

	forged := o.Order(keys(o, tablet), o.Admins[2])
	forged.Sigs[0].Sig[0]++
	body := chain.Body{Changes: []roster.Change{o.Change(roster.Change{DropAdmins: keys(o, "admin3")})}, Handover: forged.Keys, Signed: []chain.Order{forged}}
	d.refuse(records(o.Vote(o.Head.Extend(chain.Header{Slot: chain.Slot{Step: 3}}, body).Entry, o.Admins[4])), wire.ErrForged)
}

// Format 1 keeps every outgoing admin in its handovers.
func TestRetiredAdminsAloneRemoveNothingInFormat1(t *testing.T) {
	o := chaintest.New(chaintest.Spec{Admins: 9, Format: 1, Devices: chaintest.Clinics(4, 3)})
	d := newDevice(t, o, laptop)
	for i := range 5 {
		retire(o, d, chaintest.AdminName(i))
	}
	if news := d.take(orders(o.Order(keys(o, phone), o.Admins[:5]...))); len(news.Barred) > 0 {
		t.Fatal("five retired keys removed a device")
	}
	d.take(records(o.Append(o.Change(roster.Change{Format: 2}))))
	if len(d.Orders()) > 0 {
		t.Error("their signatures outlived the switch")
	}
}

// A renewal revives a held vote, which must not complete a removal before the rest of its bundle is read.
func TestEveryNoInABundleIsReadBeforeAYes(t *testing.T) {
	o := newOrg()
	say := func(admin int, serial uint64, renews bool) chain.Withdrawal {
		return o.Withdrawal(o.Admins[admin], chain.Withdrawal{Serial: serial, Keys: keys(o, phone), Through: always, Renews: renews})
	}
	for who, last := range map[string]chain.Withdrawal{"the same admin": say(0, 3, false), "another": say(8, 1, false)} {
		d := newDevice(t, o, laptop)
		d.take(no(o, phone, o.Admins[0]))
		d.take(records(o.Vote(chaintest.Child(o.Head, o.Remove(phone)).Entry, o.Admins[0])))
		d.take(orders(o.Order(keys(o, phone), o.Admins[5:]...)))
		if d.take(chain.Bundle{Withdrawals: []chain.Withdrawal{say(0, 2, true), last}}); d.Barred(o.Key(phone)) {
			t.Errorf("a withdrawal by %s came too late", who)
		}
	}
}

func TestAFileBringsANewAdminAndItsWithdrawal(t *testing.T) {
	o := newOrg()
	d := newDevice(t, o, laptop)
	b := no(o, phone, o.Signer("newcomer"))
	b.Records = append(b.Records, o.Append(o.Change(roster.Change{AddAdmins: []roster.Admin{o.Admin("newcomer")}})))
	d.take(b)
	d.refuse(orders(o.Order(keys(o, phone), o.Signer("newcomer"))), chain.ErrWithdrawn)
}

// The tool must be able to sign at a device that holds an entry which a fresh ledger would not admit.
func TestAnExportLoadsPastAnEntryThatNoQuotaCovers(t *testing.T) {
	o := newOrg()
	seat := chaintest.Child(o.Head, o.Change(roster.Change{AddAdmins: []roster.Admin{o.Admin("newcomer")}}))
	waiting := chaintest.Child(seat, addition(o, "one"))
	last := chaintest.Child(waiting, addition(o, "two"))
	b := o.Checkpoint()
	b.Records = append(b.Records, o.Vote(seat.Entry, o.Admins...), o.Vote(waiting.Entry, o.Admins[0]), o.Vote(last.Entry, o.Signer("newcomer")))
	if tool, err := chain.Load(b, o.Scope.Scheme); err != nil || len(tool.Nodes()) != 2 {
		t.Fatalf("the entries before it did not load: %v", err)
	}
}

func TestAWithdrawalThatAnEarlierReleaseHidInALockIsRead(t *testing.T) {
	o := orgIn(1)
	d := newDevice(t, o, laptop)
	d.take(chain.Bundle{Locks: []chain.Certificate{{Signers: wire.Encode(no(o, phone, o.Admins[0]).Withdrawals[0])}}})
	if len(d.Withdrawals()) != 1 {
		t.Errorf("it holds %v", d.Withdrawals())
	}
}
