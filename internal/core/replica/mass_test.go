package replica_test

import (
	"runtime"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
)

// A massRemoval is decided at a desk. Another device has had its entry and four signatures.
type massRemoval struct {
	*mesh
	desk, d  *device
	fastPath *replica.FastPath
	keys     []wire.Key
	order    []byte
	sealed   chain.Record
}

func newMassRemoval(t testing.TB, size int) *massRemoval {
	m := &massRemoval{mesh: newMesh(t, 4, size/2+1)}
	m.desk, m.d = m.start(laptop(1, 1)), m.start(laptop(2, 1))
	m.keys, _ = m.leavers(4, size/2+1)
	entry := chaintest.Child(m.org.Head, m.org.Change(roster.Change{Remove: m.keys}))
	m.desk.take(m.org.VoteAndOrder(entry, m.org.Quorum(entry)...))
	m.order = m.desk.urgent[0].Body
	early := m.org.VoteAndOrder(entry, m.org.Quorum(entry)[:4]...)
	early.Log = m.org.Scope.Log
	if _, err := m.d.Import(m.d.time(), early.Encode()); err != nil {
		t.Fatal(err)
	}
	m.fastPath = m.fastPathOf(m.d)
	m.fastPath.Publish(new(m.d.Drain()))
	m.sealed = m.org.Accept(entry)
	return m
}

func (m *massRemoval) closeGate() replica.Bar {
	bar, _ := m.fastPath.Receive(m.d.time(), m.desk.key, m.order, replica.Hot)
	if len(bar.Keys) != len(m.keys) {
		m.Fatalf("%d keys of %d are barred", len(bar.Keys), len(m.keys))
	}
	return bar
}

// A small device collects its garbage after every few megabytes, and each hop would pay for that.
func TestALongOrderIsPassedOnBeforeItsDevicesAreNamed(t *testing.T) {
	m := newMassRemoval(t, 1200)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	bar := m.closeGate()
	runtime.ReadMemStats(&after)
	if objects := after.Mallocs - before.Mallocs; objects > uint64(len(m.keys))/2 {
		t.Errorf("%d objects were made for %d keys", objects, len(m.keys))
	}
	member, _ := m.d.view.Roster.Member(m.keys[0])
	if events := bar.Events(time.Time{}); len(events) != len(m.keys) || events[0].Device != member.Name {
		t.Errorf("there are %d events, and the first is %+v", len(events), events[0])
	}
}

// BenchmarkMassRemoval gives a device's work for 5,000 keys: until its gate closes, until it has obeyed the order, and for the entry.
func BenchmarkMassRemoval(b *testing.B) {
	var took [3]time.Duration
	for range b.N {
		b.StopTimer()
		m := newMassRemoval(b, 5000)
		runtime.GC()
		b.StartTimer()
		var bar replica.Bar
		for i, part := range []func(){
			func() { bar = m.closeGate() },
			func() {
				bar.Events(time.Time{})
				m.d.Obey(bar)
				m.fastPath.Publish(new(m.d.Drain()))
				m.d.Tick(m.d.time())
			},
			func() { m.d.take(records(m.sealed)); m.run(time.Second, nil) },
		} {
			began := time.Now()
			part()
			took[i] += time.Since(began)
		}
	}
	for i, unit := range []string{"gate-ms", "order-ms", "entry-ms"} {
		b.ReportMetric(took[i].Seconds()*1000/float64(b.N), unit)
	}
}
