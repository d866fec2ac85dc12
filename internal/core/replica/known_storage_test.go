package replica_test

import (
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// This shows a limit. The gate must not wait for the disk, and a cut before
// the first sync leaves no trace. The daemon tells nobody of such a bar without saying that it is not on the disk.
func TestLimitAPowerCutBeforeTheSyncForgetsARemoval(t *testing.T) {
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
		t.Error("the limit is gone: the bar outlived the power cut")
	}
}

// This is expected to fail: it passes while the bug shows. Nothing that these devices hold tells them from a mesh that has not changed.
func TestKnownBugASoleVoucherAndMostOfItsDevicesAreAllAsOld(t *testing.T) {
	m := newMesh(t, 1, 6)
	gateways, laptops := m.clinics(1, 6)
	g := gateways[0]
	backup := g.disk.Backup()
	m.isolate(laptops[2:]...)
	g.propose(m.org.Change(roster.Change{AddVouchers: []wire.Key{laptops[0].key, laptops[1].key}}))
	m.await("there are three vouchers", time.Minute, every((*device).atHead, g, laptops[0], laptops[1]))
	m.isolate(laptops[:2]...)
	if g.restore(backup); !m.run(time.Minute, g.leased) {
		t.Error("the bug is gone: it has no lease")
	}
}
