package lease

import (
	"slices"
	"testing"

	"qmesh/internal/base/wire"
)

// Only the server, which has the highest key and no link to a hub, is on both the gateway's LAN and the other.
func TestALANRenewsThroughAServerThatIsOnTwo(t *testing.T) {
	t.Parallel()
	w := build(t, plan{seed: 1, sites: 7, size: 10, m: 3, length: short})
	gateway := w.gateway(1)
	lan := slices.SortedFunc(slices.Values(w.site(1)[1:]), func(a, b *device) int { return a.key.Compare(b.key) })
	var keys []wire.Key
	for _, d := range lan {
		keys = append(keys, d.key)
	}
	for i, d := range lan {
		d.around = Surroundings{Sources: keys[max(i-3, 0):i], Followers: keys[i+1 : min(i+4, len(keys))], Nearby: keys, Hubs: d.around.Hubs}
	}
	server := lan[len(lan)-1]
	server.bridging, server.around.Nearby = true, gateway.around.Nearby
	server.around.Sources = union([]wire.Key{gateway.key}, server.around.Sources)
	move(1, lan...)
	lapsed := func(d *device) bool { return !d.leased() }
	if w.Until(3*short, func() bool { return slices.ContainsFunc(lan, lapsed) }) {
		t.Errorf("%s has lapsed", lan[slices.IndexFunc(lan, lapsed)].name)
	}
}
