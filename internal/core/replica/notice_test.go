package replica_test

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

func TestAGatewayAmongAThousandCanReadItsNotice(t *testing.T) {
	m := newMesh(t, 3, 4)
	hub, removed := m.start(gateway(1)), m.start(gateway(2))
	keys, _ := m.crowd()
	keys = slices.SortedFunc(slices.Values(append(keys, removed.key)), wire.Key.Compare)
	hub.take(m.org.Removal(keys, m.org.Admins[:5]...))
	notice, err := hub.Notice(removed.key)
	if notice == nil {
		t.Fatal("no notice: ", err)
	}
	if _ = removed.hear(hub.key, notice); !removed.view.IsBarred(removed.key) {
		t.Error("the gateway does not know of its removal")
	}
}

func TestTheLogShowsWhoWasEverAGateway(t *testing.T) {
	m := newMesh(t, 3, 4)
	hub := m.start(gateway(1))
	for name, want := range map[string]bool{gateway(2): true, laptop(2, 1): false} {
		if was, sure := hub.EverGateway(m.org.Key(name)); was != want || !sure {
			t.Errorf("%s was a gateway: %v; sure: %v", name, was, sure)
		}
	}
}

func TestAHubThatPassedARemovalByCheckpointHasItsNotice(t *testing.T) {
	m := newMesh(t, 4, 2)
	hub, removed := m.start(gateway(1)), m.start(gateway(2))
	m.org.Append(m.org.Remove(gateway(2)))
	m.org.Fill(300, 0)
	m.link(hub, m.start(gateway(3)))
	m.await("it has the whole log", time.Minute, func() bool { return hub.atHead() && !hub.Ledger().Wants() })
	for sure := false; !sure; {
		_, sure = hub.EverGateway(removed.key)
	}
	notice, err := hub.Notice(removed.key)
	if notice == nil {
		t.Fatal("no notice: ", err)
	}
	if _ = removed.hear(hub.key, notice); !removed.view.IsBarred(removed.key) {
		t.Error("the gateway does not know of its removal")
	}
}

// The log is too long for one call to read.
func TestAHubThatSawARemovalKnowsAtOnceWhoWasNoGateway(t *testing.T) {
	m := newMesh(t, 4, 4)
	m.org.Fill(300, 0)
	hub := m.start(gateway(1))
	hub.take(records(m.org.Append(m.org.Remove(laptop(2, 2)))))
	hub.take(records(m.org.Append(m.org.Change(roster.Change{Remove: []wire.Key{m.org.Key(laptop(2, 1)), m.org.Key(gateway(2))}}))))
	if was, sure := hub.EverGateway(m.org.Key(laptop(2, 1))); was || !sure {
		t.Errorf("a laptop was a gateway: %v; sure: %v", was, sure)
	}
	for _, name := range []string{gateway(2), laptop(2, 2)} { // it began to follow only after the second
		if was, sure := hub.EverGateway(m.org.Key(name)); !was && sure {
			t.Errorf("it is sure that %s was no gateway", name)
		}
	}
}
