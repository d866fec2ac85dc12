package wallet

import (
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

func TestASeatingIsOwedAVoteAndHasNoApprovalToTakeBack(t *testing.T) {
	o := newOffice(t)
	o.org.Append(o.org.Change(roster.Change{DropAdmins: []wire.Key{o.org.Key("admin5")}, AddAdmins: []roster.Admin{o.org.Admin("admin6")}}))
	o.ledger = o.org.Ledger()
	table := func(admin int) (*Table, Card) {
		table, err := Lay(o.ledger, o.org.Admins[admin].Public(), o.records[admin], nil)
		o.must(err)
		return table, table.Cards[slices.IndexFunc(table.Cards, func(c Card) bool { return c.Title == "Finish the change of admins" })]
	}
	if table, _ := table(0); !table.Owes {
		t.Error("an open page would not vote for it")
	}
	for admin := range 2 {
		o.tap(admin, &Tap{Votes: true})
	}
	queued := o.propose(0, roster.Change{Add: []roster.Member{chaintest.Device{Name: "new", Networks: []string{"clinic-1"}}.Member(1)}})
	o.tap(1, o.card(1, queued).Approve)
	for admin := range 2 {
		if _, card := table(admin); card.Reject != nil || card.Approve != nil {
			t.Errorf("admin %d has voted for it, and sees %+v", admin, card)
		}
	}
}
