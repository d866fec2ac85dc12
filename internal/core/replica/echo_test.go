package replica_test

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/lease"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
)

// The two hubs cannot reach each other, so only the gateway can tell the second.
func TestAGatewayEchoesNoNewsBetweenHubsButRepairsTheirSplit(t *testing.T) {
	m := newMesh(t, 3, 1)
	first, second, ship := m.start(gateway(1)), m.start(gateway(2)), m.start(gateway(3))
	ship.Survey(ship.time(), lease.Surroundings{Hubs: slices.SortedFunc(slices.Values([]wire.Key{first.key, second.key}), wire.Key.Compare)})
	m.link(ship, first, second)
	m.run(time.Minute, nil)
	echoes := 0
	m.tamper = func(from, to *device, body []byte) []byte {
		if from == ship && to == second && kindOf(body) == replica.KindPush {
			echoes++
		}
		return body
	}
	entry := chaintest.Child(m.org.Head, m.org.Change(roster.Change{Remove: []wire.Key{m.org.Key(gateway(3))}}))
	first.take(m.org.VoteAndOrder(entry, m.org.Quorum(entry)[0]))
	if m.run(time.Second, nil); echoes > 0 {
		t.Errorf("it echoed %d messages", echoes)
	}
	m.await("the second hub's vote", 2*replica.DigestEvery, func() bool { return second.Ledger().Undecided() })
}

func TestAHubThatAnnouncesAnEntryIsNotSentItsOrder(t *testing.T) {
	m := newMesh(t, 3, 2)
	hub, gate, border := m.start(gateway(1)), m.start(gateway(2)), m.start(laptop(2, 1))
	border.Survey(border.time(), lease.Surroundings{Hubs: []wire.Key{hub.key}, Nearby: []wire.Key{gate.key}})
	m.link(border, gate, hub)
	m.link(hub, m.start(gateway(3)))
	m.run(time.Minute, nil)
	border.take(m.order(laptop(3, 1)))
	m.run(time.Second, nil)
	clear(hub.received)
	hub.take(records(m.org.Append(m.org.Remove(laptop(3, 1)))))
	if m.await("the border has the entry", time.Second, border.atHead); hub.received[replica.KindUrgent] > 0 {
		t.Errorf("the hub was sent %v", hub.received)
	}
}
