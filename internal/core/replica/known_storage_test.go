package replica_test

import (
	"testing"
	"time"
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

func TestKnownBugALargeEntryNeverComesWithoutALink(t *testing.T) {
	m := newMesh(t, 2, 2)
	d := m.start(laptop(1, 1))
	m.inventory()
	m.clinics(2, 1)
	if m.run(time.Minute, d.atHead) {
		t.Error("the bug is gone: it caught up")
	}
}
