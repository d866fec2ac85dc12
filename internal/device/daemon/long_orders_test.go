package daemon

import (
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/view"
)

func manyKeys(n int) []wire.Key {
	keys := make([]wire.Key, n)
	for i := range keys {
		keys[i] = wire.Key{byte(i >> 8), byte(i), 1}
	}
	return keys
}

func TestATheftReachesTheDiskWhileTheReplicaIsBusyWithALongOrder(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	d, peer, stolen := m.up("clinic-1-gateway"), m.org.Key("clinic-1-device-1"), m.org.Key("clinic-1-device-2")
	defer d.occupy()()
	many := manyKeys(store.KeptBars + 1)
	neighbours{d.Daemon}.ReceiveOrder(peer, urgent(m.org.Removal(many, m.org.Admins...)))
	m.await("the long order is in force", func() bool { return d.View().IsBarred(many[0]) })
	neighbours{d.Daemon}.ReceiveOrder(peer, urgent(m.order(stolen)))
	m.await("the theft is on disk", func() bool {
		_, noted, err := store.OpenBars(filepath.Join(d.cfg.Dir, store.BarsFile), m.org.Scope.Log)
		return err == nil && slices.Contains(noted, stolen)
	})
}

func TestTheReaderTakesATheftWhileALongOrderIsVerified(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	d, err := open(Config{Dir: m.install("clinic-1-gateway")}, diskPatience)
	m.must(err)
	defer d.Close()
	verifying, released := make(chan struct{}), make(chan struct{})
	var first sync.Once
	slow := wire.Scope{Log: m.org.Scope.Log, Scheme: func([]wire.Claim) bool {
		held := false
		if first.Do(func() { held = true }); held {
			close(verifying)
			<-released
		}
		return true
	}}
	d.step(func(r *replica.Replica, _ clock.Time) {
		d.fastPath = replica.NewFastPath(slow, d.publish)
		d.fastPath.Publish(&replica.Effects{View: d.View(), Judge: r.Ledger().FastJudge()})
	})

	peer, stolen, many := m.org.Key("clinic-1-device-1"), m.org.Key("clinic-1-device-2"), manyKeys(2000)
	go func() { // the port's reader
		neighbours{d}.ReceiveOrder(peer, urgent(m.org.Removal(many, m.org.Admins...)))
		<-verifying
		neighbours{d}.ReceiveOrder(peer, urgent(m.order(stolen)))
	}()
	m.await("the thief is barred", func() bool { return d.View().IsBarred(stolen) })
	close(released)
	m.await("the long order is in force", func() bool { return d.View().IsBarred(many[0]) })
}

func TestAWatcherHearsOfTheTheftAfterTheLargestRemoval(t *testing.T) {
	t.Parallel()
	var h hub
	events, cancel := h.subscribe()
	defer cancel()
	for range chain.MaxOrderList {
		h.publish(view.Event{Kind: view.Barred})
		h.publish(view.Event{Kind: view.Saved})
	}
	if h.publish(view.Event{Kind: view.Barred}); !h.watched() || len(events) != 2*chain.MaxOrderList+1 {
		t.Errorf("the stream ended after %d events", len(events))
	}
}
