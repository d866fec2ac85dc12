package fleet

import (
	"fmt"
	"net/netip"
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

// withoutGateway returns a world in which one laptop speaks for the site of a gateway that is gone.
func withoutGateway(t *testing.T) (w *world, gone, first *device) {
	w = settled(t, 4)
	gone, first, second := w.gateways[3], w.laptops[6], w.laptops[7]
	first.off, first.around.Sources, first.around.Nearby = false, w.hubs[:1], []wire.Key{second.key}
	gone.off = true
	w.apply(roster.Change{Remove: []wire.Key{gone.key}})
	for _, g := range w.gateways {
		w.restart(g)
	}
	w.run(2 * promise)
	return w, gone, first
}

// reboot restarts a voucher with what it has stored, which is by then of some age.
func (w *world) reboot(d *device, age time.Duration) {
	m, _ := d.Remember()
	alarms, expected := d.Alarms(), d.Expectations()
	w.restart(d)
	d.Inherit(alarms...)
	d.Expect(w.now, w.viewOf(d), expected)
	d.Recall(w.now, w.viewOf(d), m, age)
}

func TestAVoucherThatRebootsMissesThoseWhoStayOff(t *testing.T) {
	t.Parallel()
	w, gone, first := withoutGateway(t)
	first.off = true
	for _, g := range w.gateways[:3] {
		w.reboot(g, time.Second)
	}
	w.run(promise + longestRound)
	w.want(w.gateways, gone, Dark, "site-dark site3")
	w.gateways[1].off, w.gateways[2].off = true, true
	w.reboot(w.gateways[0], time.Second)
	w.run(promise + longestRound)
	w.want(w.gateways, w.gateways[1], Dark, "site-dark site0")
}

func TestALaptopAtHomeDoesNotEndTheAlarmOfAVoucherThatWasOff(t *testing.T) {
	t.Parallel()
	w, gone, first := withoutGateway(t)
	first.around.Nearby = nil // it has gone home, and the site is dark
	w.run(2 * promise)
	for range 3 {
		w.want(w.gateways, gone, Dark, "site-dark site3")
		for _, g := range w.gateways[:3] {
			w.reboot(g, time.Hour)
		}
		w.run(2 * promise)
	}
}

func TestAVoucherThatRebootsStillMissesADeadStandby(t *testing.T) {
	t.Parallel()
	w, gateway, standby := pairedWorld(t)
	standby.off = false
	w.run(3 * time.Minute)
	standby.off = true
	w.run(3 * time.Minute)
	w.reboot(w.gateways[0], time.Second)
	w.run(3 * time.Minute)
	w.want(w.gateways, gateway, Degraded)
}

func TestASiteThatWasDarkIsShownAtOnceAfterALongStop(t *testing.T) {
	t.Parallel()
	w := settled(t, 4)
	g, dark := w.gateways[0], w.gateways[3]
	dark.off = true
	w.run(2 * promise)
	w.want(w.gateways, dark, Dark, "site-dark site3")
	for _, g := range w.gateways[:3] {
		w.reboot(g, time.Hour)
	}
	for range 6 {
		w.run(10 * time.Second)
		if sites, _ := g.Sites(w.now, w.viewOf(g)); sites["site3"].Health != Dark || !sites["site3"].Pressing || sites["site1"].Pressing {
			t.Fatalf("it shows %+v", sites)
		}
	}
	dark.off = false
	w.run(time.Minute)
	w.want(w.gateways[:3], dark, OK, "site-back site3")
}

func TestFiveComputersSpeakForTheirSiteOnlyWhereTheyMetItsGateway(t *testing.T) {
	t.Parallel()
	w := settled(t, 7)
	gateway, first := w.gateways[6], w.laptops[12]
	var others []wire.Key
	for i := range 10 {
		name := fmt.Sprint("pc", i)
		key := wire.KeyFromSeed(wire.Digest("test/1", name)).Public()
		others = append(others, key)
		w.apply(roster.Change{Add: []roster.Member{{Key: key, Tunnel: wire.TunnelKey(key), Name: name, Networks: []string{gateway.site}}}})
	}
	first.off, first.around.Nearby, first.around.Address = false, []wire.Key{gateway.key}, netip.MustParseAddr("192.168.1.20")
	w.run(promise)
	gateway.off, first.around.Sources, first.around.Nearby = true, w.hubs[:1], others[:household] // it does not survive a power cut
	w.reboot(first, time.Second)
	w.run(2 * promise)
	w.want(w.gateways, gateway, Degraded)
	first.around.Address = netip.MustParseAddr("192.168.1.117") // at a course
	w.reboot(first, time.Second)
	w.run(promise)
	w.want(w.gateways, gateway, Dark, "site-dark site6")
}
