package replica_test

import (
	"testing"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
)

// These tests are expected to fail: each passes while its known bug shows. Once one
// is fixed, turn its test round and delete its line from the README's known issues.

func TestKnownBugAPowerCutBeforeTheSyncForgetsARemoval(t *testing.T) {
	m := newMesh(t, 3, 3)
	_, laptops := m.clinics(3, 3)
	d, stolen := laptops[0], laptops[1]
	m.isolate(d, stolen)
	d.take(m.order(stolen.name))
	if !d.view.IsBarred(stolen.key) {
		t.Fatal("the order was not obeyed")
	}
	d.crash()
	if d.boot(); d.view.IsBarred(stolen.key) {
		t.Error("the bug is gone: the bar outlived the power cut")
	}
}

func TestKnownBugAVoucherRestoredFromWhenItWasAloneRenewsItself(t *testing.T) {
	m := newMesh(t, 1, 3)
	gateways, laptops := m.clinics(1, 3)
	g := gateways[0]
	backup := g.disk.Backup()
	g.propose(m.org.Change(roster.Change{AddVouchers: []wire.Key{laptops[0].key, laptops[1].key}}))
	m.await("there are three vouchers", time.Minute, every((*device).atHead, m.devices...))
	g.crash()
	m.isolate(g)
	g.disk, g.restored = backup, true
	g.disk.Write(store.Batch{replica.LeaseKey: nil})
	g.boot()
	if !m.run(time.Minute, g.leased) {
		t.Error("the bug is gone: it has no lease")
	}
}

func TestKnownBugALargeEntryNeverComesWithoutALink(t *testing.T) {
	m := newMesh(t, 2, 2)
	d := m.start(laptop(1, 1))
	m.inventory()
	m.clinics(2, 1)
	if m.run(time.Minute, d.atHead) {
		t.Error("the bug is gone: it caught up")
	}
}
