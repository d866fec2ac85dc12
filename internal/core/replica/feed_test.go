package replica_test

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/lease"
)

// giveUpOn tells a device of its sources, and that another peer has fallen silent. The link to that one stands.
func (d *device) giveUpOn(silent *device, around lease.Surroundings, sources ...*device) {
	for _, source := range sources {
		around.Sources = append(around.Sources, source.key)
	}
	around.Silent = []wire.Key{silent.key}
	around.Nearby = slices.SortedFunc(slices.Values(around.Nearby), wire.Key.Compare)
	d.Survey(d.time(), around)
	d.drain()
}

func TestASiteStopsFollowingAGatewayThatIsSilent(t *testing.T) {
	s := newTieredSite(t)
	s.hub.take(records(s.org.Append(s.org.Add(newcomer("first")))))
	s.await("the gateway passes an entry on", 10*hop, s.lower.atHead)

	s.gateway.Replica = nil
	nearby := []wire.Key{s.border.key, s.upper.key, s.lower.key}
	s.border.giveUpOn(s.gateway, lease.Surroundings{Nearby: nearby}, s.hub)
	s.upper.giveUpOn(s.gateway, lease.Surroundings{Nearby: nearby, Inner: true}, s.border)
	s.run(100*time.Millisecond, nil)
	s.hub.take(records(s.org.Append(s.org.Add(newcomer("second")))))
	s.await("the border passes the next on", 10*hop, every((*device).atHead, s.border, s.upper, s.lower))
}
