package overlay

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/timing"
)

func TestTheReplicaKnowsThatAGatewayIsSilentEvenOnceItHasLeftTheLAN(t *testing.T) {
	t.Parallel()
	w := settled(t, 4, 1, 1, 1, 1, 6)
	gateway, d := w.sites[4][0], w.sites[4][1]
	gateway.off = true
	for !d.peers.Get(gateway.key).Silent() {
		w.pass(rtt)
	}
	around := w.around(d, firstN(4))
	around.Nearby = lists.Without(around.Nearby, []wire.Key{gateway.key})
	d.do(func(now time.Duration) { d.Survey(now, around) })
	w.pass(timing.Round)
	if silent := d.told.ForReplica(around, w.roster).Silent; !d.links[gateway.key] || !slices.Contains(silent, gateway.key) {
		t.Errorf("its link stands: %v, and the replica is told of %d silent peers", d.links[gateway.key], len(silent))
	}
}
