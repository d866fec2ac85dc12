package replica_test

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/lease"
	"qmesh/internal/core/replica"
)

func TestCongestedHubsAreAskedOneAtATime(t *testing.T) {
	m := newMesh(t, 4, 1)
	behind := m.start(gateway(4))
	m.org.Fill(2, 0)
	hubs := []*device{m.start(gateway(1)), m.start(gateway(2)), m.start(gateway(3))}
	keys := []wire.Key{hubs[0].key, hubs[1].key, hubs[2].key}
	behind.Survey(behind.time(), lease.Surroundings{Congested: true, Hubs: slices.SortedFunc(slices.Values(keys), wire.Key.Compare)})
	pulls := 0
	m.tamper = func(from, to *device, body []byte) []byte {
		if from == behind && kindOf(body) == replica.KindPull {
			pulls++
		}
		if to == behind && kindOf(body) == replica.KindAnswer {
			return nil
		}
		return body
	}
	m.link(behind, hubs...)
	if m.run(10*time.Second, behind.atHead); pulls != 1 {
		t.Errorf("it sent %d pulls in 10 s", pulls)
	}
	if m.run(5*time.Second, behind.atHead); pulls != 2 {
		t.Errorf("it sent %d pulls in 15 s", pulls)
	}
	m.tamper = nil
	behind.Survey(behind.time(), lease.Surroundings{Congested: true})
	behind.drain()
	m.await("it waits no longer for a hub that is silent", 2*time.Second, behind.atHead)
}
