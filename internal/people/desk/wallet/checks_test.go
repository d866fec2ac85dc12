package wallet

import (
	"fmt"
	"slices"
	"testing"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// behindChores returns a ledger in which some changes wait at the end of a queue, and what lays its removals for the second admin.
func behindChores(t testing.TB, org *chaintest.Org, chores int, last ...roster.Change) (*chain.Ledger, func(*chain.Ledger) *Table) {
	l, key := org.Ledger(), Locked{Public: org.Admins[1].Public()}
	if _, err := l.Add(org.Queue(append(org.Chores(chores), last...)...)); err != nil {
		t.Fatal(err)
	}
	return l, func(l *chain.Ledger) *Table {
		table, err := LayRemovals(l, Admin{Key: key.Public, Record: key.encodeRecord(&signer.Record{Log: org.Scope.Log})}, nil)
		if err != nil {
			t.Fatal(err)
		}
		return table
	}
}

func TestALongQueueShowsItsTheftAtOnceAndIsThenCheckedWhole(t *testing.T) {
	const chores = 64
	org := chaintest.Paired(8, 6, chaintest.HomeLAN)
	replacement := org.Add(chaintest.Device{Name: "heir"})
	replacement.Replaces = org.Key("clinic-2-device-5")
	replacement.Remove = []wire.Key{replacement.Replaces}
	l, lay := behindChores(t, org, chores, org.Remove("clinic-1-device-5"), replacement)
	table := lay(l)
	if theft := table.Cards[0]; theft.Unchecked || theft.Approve == nil || theft.Device.Name != "clinic-1-device-5" {
		t.Fatalf("the first card is %+v", theft)
	}
	offered := func() []Card { return lists.Filter(table.Cards, func(c Card) bool { return c.Approve != nil }) }
	if table.Unchecked() != chores+1 || len(offered()) != 1 {
		t.Fatalf("%d cards are unchecked, and %d can be approved", table.Unchecked(), len(offered()))
	}
	checks, err := table.Checks()
	if err != nil {
		t.Fatal(err)
	}
	cards := slices.Collect(checks)
	if !cards[0].Urgent {
		t.Errorf("the replacement is checked after %q", cards[0].Title)
	}
	for _, card := range cards {
		table.Take(card)
	}
	routine := lists.Filter(table.Cards, func(c Card) bool { return c.Routine })
	if table.Unchecked() != 0 || len(offered()) != chores+2 || !slices.ContainsFunc(routine, func(c Card) bool { return c.ID == table.Cards[chores+1].ID }) {
		t.Errorf("%d cards stay unchecked, %d can be approved, and %d together", table.Unchecked(), len(offered()), len(routine))
	}
}

// BenchmarkTable times a desk among 9,800 devices and 140 pairs: from a snapshot to a theft's card, for which the target is 1 s, and then to the first other card.
func BenchmarkTable(b *testing.B) {
	org := chaintest.Paired(140, 70, chaintest.HomeLAN)
	for _, chores := range []int{125, 1000} {
		l, lay := behindChores(b, org, chores, org.Remove("clinic-9-device-9"))
		b.Run(fmt.Sprint(chores, "/theft"), func(b *testing.B) {
			for snapshot := l.Snapshot(); b.Loop(); {
				loaded, err := chain.Load(snapshot, func([]wire.Claim) bool { return true })
				if err != nil || lay(loaded).Cards[0].Approve == nil {
					b.Fatal("no theft is on offer: ", err)
				}
			}
		})
		b.Run(fmt.Sprint(chores, "/next"), func(b *testing.B) {
			for table := lay(l); b.Loop(); {
				checks, err := table.Checks()
				if err != nil {
					b.Fatal(err)
				}
				for range checks {
					break
				}
			}
		})
	}
}
