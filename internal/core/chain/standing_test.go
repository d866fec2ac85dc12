package chain_test

import (
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
)

// The file has five voters and is no quorum. The device's newer vote by one of them must not make it one.
func TestAFileIsWholeOnlyByItsOwnVotes(t *testing.T) {
	o := newOrg()
	d, n := newDevice(t, o, laptop), chaintest.Child(o.Head, addition(o, "one"))
	file := o.Vote(n.Entry, o.Admins[:4]...)
	d.take(words(o, chain.Withdrawal{Serial: 1, Changes: n.IDs, Through: always}, o.Admins[0]))
	fifth := votesAt(d, o.Admins[4], n)
	file.Votes = slices.Concat(file.Votes, fifth.Records[0].Votes)
	if len(newDevice(t, o, gateway).take(records(file)).Saved) > 0 {
		t.Fatal("the file is a quorum by itself")
	}

	d.take(words(o, chain.Withdrawal{Serial: 2, Changes: n.IDs, Renews: true}, o.Admins[0]))
	d.take(votesAt(d, o.Admins[0], n))
	d.take(words(o, chain.Withdrawal{Serial: 1, Changes: n.IDs, Through: always}, o.Admins[1]))
	if d.take(records(file)); d.Node(n.Hash).Quorate() {
		t.Fatal("the device made up a quorum with a vote that it knows to be withdrawn")
	}
	if len(d.take(votesAt(d, o.Admins[5], n)).Saved) != 1 {
		t.Error("five votes that stand did not save the entry")
	}
}

func TestNewsHoldsNoVoteThatTheLedgerLetGo(t *testing.T) {
	o := newOrg()
	n := chaintest.Child(o.Head, addition(o, "one"))
	withdrawn, standing := o.Vote(n.Entry, o.Admins[0]), o.Vote(n.Entry, o.Admins[1:5]...)
	three, last := o.Vote(n.Entry, o.Admins[1:4]...), o.Vote(n.Entry, o.Admins[4])
	for what, arrivals := range map[string][]chain.Bundle{
		"with a new entry":    {records(withdrawn, standing)},
		"on a held entry":     {records(three), records(withdrawn, last)},
		"between other votes": {records(three, withdrawn, last)},
	} {
		d, naive := newDevice(t, o, laptop), newDevice(t, o, gateway)
		d.take(words(o, chain.Withdrawal{Serial: 1, Changes: n.IDs, Through: always}, o.Admins[0]))
		for _, b := range arrivals {
			naive.take(d.take(b).Fresh)
		}
		if got := naive.Node(n.Hash); got.Quorate() || len(got.Votes) != 4 || got.Voted(o.Admins[0].Public()) {
			t.Errorf("%s: it passed on %d votes, and holds %d", what, len(got.Votes), len(d.Node(n.Hash).Votes))
		}
	}
}

// A batch that still held the earlier vote could be a quorum where the ledger has none.
func TestNewsSaysThatAVoteWasReplaced(t *testing.T) {
	o := newOrg()
	d, desk, n := newDevice(t, o, laptop), newDevice(t, o, gateway), chaintest.Child(o.Head, addition(o, "one"))
	if d.take(records(o.Vote(n.Entry, o.Admins[0]))); d.take(records(o.Vote(n.Entry, o.Admins[1]))).Uncounted {
		t.Error("one more vote ends a batch")
	}
	desk.take(words(o, chain.Withdrawal{Serial: 2, Changes: n.IDs, Renews: true}, o.Admins[0]))
	if !d.take(votesAt(desk, o.Admins[0], n)).Uncounted {
		t.Error("a vote in place of another does not end a batch")
	}
}

// Four sign against two devices and withdraw. A fifth, who has not heard, completes the removal of one.
func TestWithdrawnSignaturesThatOneKeyNeedsCountAgainstNoOther(t *testing.T) {
	chaintest.InBothFormats(t, func(t *testing.T, format uint64) {
		for _, sixthFirst := range []bool{false, true} {
			o := orgIn(format)
			d := newDevice(t, o, gateway)
			d.take(words(o, chain.Withdrawal{Serial: 1, Keys: keys(o, phone, tablet), Through: always}, o.Admins[:4]...))
			arrivals := []chain.Bundle{
				obeyed(o.Order(keys(o, phone, tablet), o.Admins[:4]...), o.Order(keys(o, phone), o.Admins[4])),
				orders(o.Order(keys(o, tablet), o.Admins[5])),
			}
			if sixthFirst {
				slices.Reverse(arrivals)
			}
			for _, b := range arrivals {
				if news := d.take(b); format == 3 && len(news.Barred) > 0 && sixthFirst && !news.Uncounted {
					t.Error("the order may be passed on in one batch with the sixth signature")
				}
			}
			d.restart()
			other := newDevice(t, o, laptop)
			sent := orders(d.Orders()...)
			if format == 4 { // nothing is kept back, since the withdrawals beside loose signatures count
				sent.Removals, sent.Withdrawals = d.Certificates(o.Key(phone)), d.Withdrawals()
			}
			other.take(sent)
			for _, at := range []*device{d, other} {
				if !slices.Equal(at.BarredKeys(), keys(o, phone)) {
					t.Fatalf("sixth first %v: barred %v, want only the phone", sixthFirst, at.BarredKeys())
				}
			}
			for _, admin := range []wire.Signer{o.Admins[4], o.Admins[6], o.Admins[7], o.Admins[8]} {
				if d.Barred(o.Key(tablet)) {
					t.Fatal("four signatures that stand barred the tablet")
				}
				d.take(orders(o.Order(keys(o, tablet), admin)))
			}
			if !d.Barred(o.Key(tablet)) {
				t.Error("five signatures that stand did not bar the tablet")
			}
		}
	})
}
