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
	t.Run("for 12 s in all, or two liars could take 24", func(t *testing.T) { askCongestedHubs(t, 10*time.Second, false) })
	t.Run("unless the first falls silent", func(t *testing.T) { askCongestedHubs(t, 2*time.Second, true) })
}

// askCongestedHubs wants one pull in a while, and one to every hub soon after.
func askCongestedHubs(t *testing.T, while time.Duration, fallSilent bool) {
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
	if m.run(while, behind.atHead); pulls != 1 {
		t.Errorf("it sent %d pulls in %v", pulls, while)
	}
	if fallSilent {
		behind.Survey(behind.time(), lease.Surroundings{Congested: true})
		behind.drain()
	}
	if m.run(5*time.Second, behind.atHead); pulls < len(hubs) {
		t.Errorf("it had sent %d pulls 5 s later", pulls)
	}
}
