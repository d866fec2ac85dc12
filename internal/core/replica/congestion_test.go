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

// A link outlasts its hub by 10 s or more, and only the hub that a device follows pushes entries to it.
func TestADeviceFollowsAHubThatAnswers(t *testing.T) {
	for dead := range 2 {
		m := newMesh(t, 10, 2)
		d, hubs := m.start(laptop(3, 1)), []*device{m.start(gateway(1)), m.start(gateway(2))}
		alive := hubs[1-dead]
		d.Survey(d.time(), lease.Surroundings{Sources: []wire.Key{hubs[0].key, hubs[1].key}})
		m.link(d, hubs...)
		m.link(alive, hubs[dead])
		m.run(time.Second, func() bool { return false })
		m.tamper = func(from, to *device, body []byte) []byte {
			if to == d && (from == hubs[dead] || kindOf(body) == replica.KindDigest) {
				return nil
			}
			return body
		}
		d.Survey(d.time(), lease.Surroundings{Sources: []wire.Key{alive.key}})
		d.drain()
		m.run(time.Second, func() bool { return false })
		m.org.Append(m.org.Add(newcomer("new")))
		hubs[dead].take(records(m.org.Records[len(m.org.Records)-1]))
		m.await("the entry", 3*time.Second, d.atHead)
	}
}
