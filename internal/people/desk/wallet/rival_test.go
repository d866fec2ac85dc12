package wallet

import (
	"errors"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// frozenOverASavedEntry has admin5 sign twice after a change of the quorum that awaits its seal, which a thaw must therefore rival.
func frozenOverASavedEntry(t *testing.T) *office {
	o := newOffice(t)
	add := func(name string) roster.Change {
		return roster.Change{Add: []roster.Member{chaintest.Device{Name: name, Networks: []string{"clinic-1"}}.Member(1)}}
	}
	here, blank := o.ledger.Clone(), o.records[4]
	o.propose(4, add("one"))
	there := o.ledger
	o.ledger, o.records[4] = here, blank
	id := o.propose(4, roster.Change{Quorum: new(4)})
	o.tap(0, o.card(0, id).Approve)
	o.tap(1, o.card(1, id).Approve)
	_, err := o.ledger.Add(there.Snapshot())
	if o.must(err); !o.ledger.Frozen() {
		t.Fatal("the log is not frozen")
	}
	return o
}

// page signs as a browser does, and hands nothing over.
func (o *office) page(admin int, answering []wire.Key, tap Tap) (Signed, error) {
	w := Wallet{Key: Locked{Public: o.org.Admins[admin].Public()}, Answering: answering, ledger: o.ledger}
	return w.signWith(o.org.Admins[admin], o.records[admin], []Tap{tap})
}

func (o *office) votesIn(signed Signed) int {
	if signed.Bundle == nil {
		return 0
	}
	b, err := chain.DecodeBundle(signed.Bundle)
	o.must(err)
	return len(b.Records) + len(b.Votes)
}

func TestAPageRivalsASavedEntryOnlyWhileTheVouchersAnswer(t *testing.T) {
	o := frozenOverASavedEntry(t)
	for admin := range 3 { // their tools hold the thaw back
		o.sit(admin, func(s *signer.Session) {
			s.CheckVouchers = func(bool) error { return errors.New("silence") }
			item, err := s.PreparePardon(o.org.Admins[4].Public())
			o.must(err)
			o.must(s.Approve(item))
		})
	}
	table, err := Lay(o.ledger, o.org.Admins[0].Public(), o.records[0], nil)
	o.must(err)
	for name, tap := range map[string]Tap{"unattended": {Votes: true}, "another card": *table.Removal(o.org.Key("clinic-1-device-1"), "").Approve} {
		signed, err := o.page(0, nil, tap)
		if o.must(err); !signed.AskVouchers || o.votesIn(signed) > 0 {
			t.Errorf("%s, before asking: %d votes, and asks: %t", name, o.votesIn(signed), signed.AskVouchers)
		}
		signed, err = o.page(0, []wire.Key{}, tap)
		if signed.AskVouchers || o.votesIn(signed) > 0 || errors.Is(err, errRival) != tap.Votes {
			t.Errorf("%s, in silence: %d votes, and %v", name, o.votesIn(signed), err)
		}
		if !tap.Votes && (signed.Bundle == nil || signed.Held == "") {
			t.Errorf("want the removal's order, and word of the vote that is held: %+v", signed)
		}
		signed, err = o.page(0, signer.Choosers(o.ledger), tap)
		if o.must(err); signed.AskVouchers || o.votesIn(signed) == 0 {
			t.Errorf("%s, with the vouchers there: no vote, held by %q", name, signed.Held)
		}
	}
}
