package replica_test

import (
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
)

func TestAnExportHidesARejectedSwitchFromEarlierReleasesOnly(t *testing.T) {
	m := newMeshIn(t, 5, 1, 2)
	g, admin := m.start(gateway(1)), m.org.Admins[0]
	entry := chaintest.Child(m.org.Head, m.org.Change(roster.Change{Format: 6}))
	g.voteInTurn(entry, g.time().Wall, admin)
	holds := func(b chain.Bundle) bool {
		return slices.ContainsFunc(b.Records, func(r chain.Record) bool { return r.Entry.Header.Format == 6 })
	}
	check := func(rejected bool) {
		for _, what := range []replica.What{replica.Everything, replica.History} {
			file, _ := g.Export(g.time(), what)
			prefix := len(chain.Bundle{}.Encode()) - len(wire.Encode(chain.Bundle{}))
			earlier, err := wire.Decode[chain.Bundle](file[prefix:])
			if ours, _ := chain.DecodeBundle(file); err != nil || holds(earlier) == rejected || !holds(ours) {
				t.Errorf("%s, rejected %t: an earlier release sees it: %t, and this one: %t (%v)", what, rejected, holds(earlier), holds(ours), err)
			}
		}
	}
	check(false)
	word, _ := chain.SignWithdrawal(m.org.Scope, admin, chain.Withdrawal{Serial: 1, Changes: entry.IDs, Through: entry.Header.Slot})
	g.take(chain.Bundle{Withdrawals: []chain.Withdrawal{word}})
	check(true)
}
