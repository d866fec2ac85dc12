package replica_test

import (
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
)

func TestAnAcceptedEntryIsNotCalledSavedOnAFullDisk(t *testing.T) {
	m := newMesh(t, 4, 2)
	d := m.start(laptop(1, 1))
	d.full = true
	d.take(records(m.org.Append(m.org.Add(newcomer("new")))))
	if m.run(time.Second, nil); !d.atHead() || d.Saved() != 0 {
		t.Errorf("it is at %d, and has saved up to %d", d.view.Position, d.Saved())
	}
}

func TestABarWhoseOrderWasLostIsReportedWithoutAnotherRestart(t *testing.T) {
	m := newMesh(t, 3, 2)
	g, stolen := m.start(gateway(1)), m.org.Key(laptop(1, 1))
	g.barred = []wire.Key{stolen}
	m.restart(g)
	m.await("it files a report", 30*time.Second, func() bool { return len(g.OpenReports()) == 1 })
	if !slices.Contains(g.Outdated(), stolen) {
		t.Error("status does not name it")
	}
}

func TestADiskThatNeverSyncsKeepsNoOldEntryInMemory(t *testing.T) {
	m := newMesh(t, 4, 2)
	d := m.start(laptop(1, 1))
	d.full = true
	n := chaintest.Child(m.org.Head, m.org.Add(newcomer("new")))
	d.take(records(m.org.Vote(n.Entry, m.org.Quorum(n)...)))
	first := weak.Make(d.Ledger().Node(n.Hash))
	m.org.Accept(n)
	m.org.Fill(300, 0)
	d.take(records(m.org.Records[1:]...))
	m.run(time.Second, nil)
	if runtime.GC(); first.Value() != nil || !d.atHead() {
		t.Errorf("at %d it still holds the first entry, with its roster", d.view.Position)
	}
}
