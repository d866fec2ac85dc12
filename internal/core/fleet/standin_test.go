package fleet

import (
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

func TestTwoLaptopsSpeakForTheirSiteOnlyWhileTheyAreThere(t *testing.T) {
	t.Parallel()
	w := settled(t, 7)
	gateway, first, second := w.gateways[6], w.laptops[12], w.laptops[13]
	for _, name := range []string{"pc", "archive"} {
		key := wire.KeyFromSeed(wire.Digest("test/1", name)).Public()
		w.apply(roster.Change{Add: []roster.Member{{Key: key, Tunnel: wire.TunnelKey(key), Name: name, Networks: []string{gateway.site}}}})
	}
	first.off, first.around.Nearby = false, []wire.Key{gateway.key, second.key}
	w.run(promise)
	gateway.off, first.around.Sources, first.around.Nearby = true, w.hubs[:1], []wire.Key{second.key}
	w.run(2 * promise)
	w.want(w.gateways, gateway, Degraded)
	first.around.Departures++ // both are taken home
	w.run(promise)
	w.want(w.gateways, gateway, Dark, "site-dark site6")
}
