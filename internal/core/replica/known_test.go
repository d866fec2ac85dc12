package replica_test

import (
	"testing"
	"time"

	"qmesh/internal/core/chain/chaintest"
)

// This is expected to fail: it passes while the bug shows. All that can be asked is just as it would be if the lost entry had never been made.
func TestKnownIssueALossIsUnseenIfTheVoteRecordsAreAsOld(t *testing.T) {
	m := newMesh(t, 1, 2)
	gateways, laptops := m.clinics(1, 2)
	g, backup := gateways[0], gateways[0].disk.Backup()
	lost, rival := chaintest.Child(m.org.Head, m.org.Add(newcomer("lost"))), m.opener()
	g.voteInTurn(lost, g.time().Wall, m.org.Admins[:5]...)
	m.await("the laptop accepts it", time.Minute, func() bool { return laptops[0].view.Head == lost.Hash })
	laptops[0].crash()
	g.restore(backup)
	for _, admin := range m.org.Admins {
		_, _ = g.Forgot(g.time(), admin.Public())
	}
	g.voteInTurn(rival, g.time().Wall, m.org.Admins[:5]...)
	if !m.run(time.Minute, func() bool { return g.view.Head == rival.Hash }) {
		t.Error("the bug is gone: it seals no rival")
	}
}

// This is expected to fail too. The others answer just as they would if the laptop that is off knew of no removal.
func TestKnownIssueAStolenVoucherAndAStaleDeviceProveARestoredOne(t *testing.T) {
	m := newMesh(t, 2, 2)
	gateways, laptops := m.clinics(2, 2)
	g, stolen, knows, stale := gateways[0], gateways[1], laptops[0], laptops[1]
	backup := g.disk.Backup()
	m.isolate(g, knows)
	g.take(m.order(stolen.name))
	m.await("the laptop bars it", time.Minute, func() bool { return knows.view.IsBarred(stolen.key) })
	knows.crash()
	g.restore(backup)
	m.isolate(g, stolen, stale)
	if m.link(g, stolen, stale); !m.run(time.Minute, g.leased) || g.view.IsBarred(stolen.key) {
		t.Error("the bug is gone: it does not serve the thief")
	}
}
