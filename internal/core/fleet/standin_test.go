package fleet

import (
	"testing"
	"time"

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

func TestALaptopAtHomeDoesNotEndTheAlarmOfAVoucherThatWasOff(t *testing.T) {
	t.Parallel()
	w := settled(t, 4)
	gone, first, second := w.gateways[3], w.laptops[6], w.laptops[7]
	first.off, first.around.Sources, first.around.Nearby = false, w.hubs[:1], []wire.Key{second.key}
	gone.off = true
	w.apply(roster.Change{Remove: []wire.Key{gone.key}})
	for _, g := range w.gateways {
		w.restart(g)
	}
	w.run(2 * promise)
	first.around.Nearby = nil // it has gone home, and the site is dark
	w.run(2 * promise)
	for range 3 {
		w.want(w.gateways, gone, Dark, "site-dark site3")
		for _, g := range w.gateways[:3] {
			m, _ := g.Remember()
			alarms := g.Alarms()
			w.restart(g)
			g.Inherit(alarms...)
			g.Recall(w.now, w.viewOf(g), m, time.Hour)
		}
		w.run(2 * promise)
	}
}
