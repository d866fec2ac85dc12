package replica_test

import (
	"net/netip"
	"runtime"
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

func TestADeviceThatLostItsRouteBeforeItsRemovalWasAGateway(t *testing.T) {
	m := newMesh(t, 3, 4)
	hub, key := m.start(gateway(1)), m.org.Key(laptop(2, 1))
	routes := []netip.Prefix{netip.MustParsePrefix("192.168.7.0/24")}
	for _, e := range []roster.MemberEdit{{Key: key, AddRoutes: routes}, {Key: key, DropRoutes: routes}} {
		hub.take(records(m.org.Append(m.org.Change(roster.Change{Edit: []roster.MemberEdit{e}}))))
	}
	hub.take(records(m.org.Append(m.org.Remove(laptop(2, 1)))))
	if was, sure := hub.EverGateway(key); !was || !sure {
		t.Errorf("it was a gateway: %v; sure: %v", was, sure)
	}
}

func TestAHubDecodesNoLaptopToLearnWhoWasAGateway(t *testing.T) {
	const laptops = 1000
	m := newMesh(t, 3, laptops/3)
	hub := m.start(gateway(1))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	was, sure := hub.EverGateway(m.org.Key(gateway(2)))
	runtime.ReadMemStats(&after)
	if objects := after.Mallocs - before.Mallocs; !was || !sure || objects > laptops {
		t.Errorf("it was a gateway: %v; sure: %v; that took %d objects", was, sure, objects)
	}
}
