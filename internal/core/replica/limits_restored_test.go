package replica_test

import (
	"testing"
	"time"

	"qmesh/internal/core/chain/chaintest"
)

// This is a limit. The others answer just as they would if the laptop that is off knew of no removal.
func TestLimitAStolenVoucherAndAStaleOneProveARestoredOne(t *testing.T) {
	m := newMesh(t, 3, 2)
	gateways, laptops := m.clinics(3, 2)
	g, stolen := gateways[0], gateways[1]
	if g.forgetsATheft(stolen, laptops[0], gateways[2]); !m.run(time.Minute, g.leased) || g.view.IsBarred(stolen.key) {
		t.Error("the limit is gone: it does not serve the thief")
	}
}

// This is a limit too. The recovered record has lost nothing, but could have lost the fifth vote.
func TestLimitOneRecoveryLeavesAWithdrawnEntryInDoubt(t *testing.T) {
	m := newMesh(t, 1, 2)
	g := m.start(gateway(1))
	g.restore(g.disk.Backup())
	withdrawn := chaintest.Child(m.org.Head, m.org.Add(newcomer("typo")))
	if g.passOverAfterARecovery(withdrawn); m.run(time.Minute, g.leased) {
		t.Error("the limit is gone: it has a lease while a laptop is off")
	}
}
