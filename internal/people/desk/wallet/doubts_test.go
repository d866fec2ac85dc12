package wallet

import (
	"strings"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestOnlyATapOnItsButtonVouchesForARejectedChange(t *testing.T) {
	o := newOfficeIn(t, roster.LatestFormat)
	typo := o.propose(0, roster.Change{Suffix: "typo.internal"})
	o.tap(0, o.card(0, typo).Reject)
	meant := o.propose(1, roster.Change{Suffix: "meant.internal"})
	o.tap(2, o.card(2, meant).Approve)
	o.tap(0, o.card(0, meant).Approve)
	saved := func() bool { return signer.Survey(o.ledger).Waiting[0].Stage == signer.Saved }

	card := o.card(0, meant)
	if saved() || card.Approve == nil || card.Approve.Label != vouch || card.Routine || !strings.Contains(card.Warnings[0], typo) {
		t.Fatalf("the voter's card is %+v", card)
	}
	if other := o.card(3, meant); other.Approve.NeverSaved != nil || !strings.Contains(strings.Join(other.Status, " "), "admin4, admin5, or admin1 once") {
		t.Errorf("another admin's card is %+v", other)
	}
	plain := *card.Approve
	plain.NeverSaved = nil
	for _, tap := range []Tap{plain, {Votes: true, NeverSaved: card.Approve.NeverSaved}, {Votes: true, Item: plain.Item, Read: plain.Read, NeverSaved: []wire.Hash{plain.Item}}} {
		o.sit(0, func(s *signer.Session) {
			_, err := decide(s, []Tap{tap})
			o.must(err)
		})
		if saved() {
			t.Fatalf("%+v gave the word", tap)
		}
	}
	if o.tap(0, card.Approve); !saved() {
		t.Error("the button does not free the vote")
	}
}
