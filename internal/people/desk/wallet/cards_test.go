package wallet

import (
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestAReplacementShowsItsGrantItsOwnCountAndReject(t *testing.T) {
	for _, removers := range []int{2, 3} {
		org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 5, Devices: chaintest.Clinics(1, 3)})
		old, l := org.Key("clinic-1-device-1"), org.Ledger()
		c := org.Remove("clinic-1-device-1")
		c.Add = []roster.Member{chaintest.Device{Name: "new", Networks: []string{"clinic-1"}, Tags: []string{"imaging"}}.Member(1)}
		if _, err := l.Add(chain.Bundle{
			Records: []chain.Record{org.Vote(chaintest.Child(org.Head, c).Entry, org.Admins[0])},
			Orders:  []chain.Order{org.Order([]wire.Key{old}, org.Admins[:removers]...)},
		}); err != nil {
			t.Fatal(err)
		}
		key := Locked{Public: org.Admins[4].Public()}
		table, err := Lay(l, key.Public, key.encodeRecord(&signer.Record{Log: org.Scope.Log}), nil)
		if err != nil {
			t.Fatal(err)
		}
		card := table.Cards[slices.IndexFunc(table.Cards, func(c Card) bool { return strings.HasPrefix(c.Title, "Replace") })]
		if card.Removed || card.Routine || card.Signed != 1 || card.Reject == nil || card.Approve.Label != "Approve" {
			t.Errorf("with %d signatures on the removal: %+v", removers, card)
		}
		if !strings.Contains(strings.Join(card.Lines, "\n"), "imaging") {
			t.Errorf("it does not show the access: %q", card.Lines)
		}
	}
}
