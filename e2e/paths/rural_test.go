package paths

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// wantRoute waits until `qmesh ping` names a route.
func wantRoute(l *labtest.Lab, from, to, route string) {
	l.Wait(fmt.Sprintf("%s reaches %s by %q", from, to, route), 40*time.Second, func() bool {
		return strings.Contains(l.Try(from, "ping", to, "--count", "1", "--json").Stdout, `"`+route)
	})
}

// wantTransfers runs a hash-checked flow until some transfers have ended, none of which may fail.
// It calls during once the first has.
func wantTransfers(t *testing.T, l *labtest.Lab, flow scenario.Flow, count int, during func()) {
	t.Helper()
	ended := func() (all []*record.Transfer) {
		for _, e := range l.Events(flow.From) {
			if e.Kind == record.Transferred && e.Transfer.Bytes == flow.Size {
				all = append(all, e.Transfer)
			}
		}
		return all
	}
	flow.Kind, flow.Every = scenario.Bulk, time.Millisecond
	defer l.Send(flow)()
	l.Wait("the first transfer", 90*time.Second, func() bool { return len(ended()) > 0 })
	during()
	before := len(ended())
	l.Wait("the other transfers", 90*time.Second, func() bool { return len(ended()) >= before+count-1 })
	for _, transfer := range ended() {
		if transfer.Error != "" || transfer.Got != transfer.Want {
			t.Errorf("a transfer failed: %+v", transfer)
		}
	}
}

// measured returns the checker's figures for the time that f takes, and ends the run.
func measured(t *testing.T, l *labtest.Lab, f func(), expected ...check.Promise) check.Window {
	t.Helper()
	l.Do(scenario.Step{Do: scenario.Sample, Label: "measured"})
	f()
	l.Do(scenario.Step{Do: scenario.Sample, Label: "after"})
	windows := l.Finish(expected...).Windows
	return windows[slices.IndexFunc(windows, func(w check.Window) bool { return w.Label == "measured" })]
}

func TestAClinicWithNoUplinkFindsItselfAfterAPowerCut(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 48h, sites: [{name: town, count: 3, devices: 2}, {name: clinic, devices: 5, uplink: {nat: hard}}]}`)
	l.Remove("town3-1") // so that there is a chain to come back to
	l.Settle()
	l.Fault(scenario.Partition, "clinic")
	l.Fault(scenario.Stop, "clinic")
	l.Fault(scenario.Move, "clinic")
	l.Fault(scenario.Start, "clinic")
	for _, to := range l.Select("clinic", "!clinic-1") {
		wantRoute(l, "clinic-1", to, "lan ")
		rig.WantTunnel(t, l, to, "clinic-1")
	}
	l.Finish(check.OneChain, check.Resume, check.Integrity)
}

func TestImagesOnOneLANNeverCrossTheUplink(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 48h, sites: [{name: town, count: 3, devices: 2}, {name: clinic, devices: 3, uplink: {nat: easy}}]}`)
	const size = 20 << 20
	w := measured(t, l, func() {
		wantTransfers(t, l, scenario.Flow{From: "clinic-1", To: []string{"clinic-2"}, Size: size}, 1, func() {})
	}, check.Integrity)
	if uplink := w.UplinkDaily * w.Length.Hours() / 24; uplink > size/100 {
		t.Errorf("%.0f bytes crossed the uplink", uplink)
	}
}

func TestNATsArePunchedOrRelayedAndAThiefIsCutOffBehindThem(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 30s, traffic: [{kind: probes}], sites: [
		{name: town, devices: 1, networks: [flat]},
		{name: easy, count: 2, devices: 2, no_gateway: true, networks: [flat], uplink: {delay: 20ms, nat: easy, nat_timeout: 20s}},
		{name: hard, count: 2, devices: 3, no_gateway: true, networks: [flat], uplink: {delay: 20ms, nat: hard, nat_timeout: 20s}}]}`)
	wantRoute(l, "easy1-1", "easy2-1", "direct ")
	wantRoute(l, "hard1-1", "hard2-1", "relayed by ")
	time.Sleep(35 * time.Second) // idle mappings close, and every lease is renewed through NAT
	wantRoute(l, "hard1-2", "hard2-2", "relayed by ")
	wantRoute(l, "easy2-1", "easy1-1", "direct ")

	l.Fault(scenario.Steal, "hard2-3")
	l.Wait("the thief's packets arrive", 30*time.Second, func() bool { _, heard := l.Probes("hard2-3", "hard1-1"); return heard > 0 })
	time.Sleep(scenario.StolenFor)
	l.Remove("hard2-3")
	l.Settle()
	rig.WantNoTunnel(t, l, "hard2-3", "hard1-1")
	l.Finish(check.CutOff, check.MembersOnly)
}

func TestALaptopWithNoUDPStillHearsOfRemovalsAndRenews(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 20s, sites: [{name: town, count: 2, devices: 4, networks: [flat]},
		{name: clinic, devices: 3, networks: [flat], uplink: {nat: hard}},
		{name: hotel, devices: 1, no_gateway: true, networks: [flat], uplink: {delay: 20ms, nat: hard, tcp_only: true}}]}`)
	wantRoute(l, "hotel-1", "town1-gateway", "tcp ")
	wantRoute(l, "clinic-1", "hotel-1", "relayed by ")
	l.Fault(scenario.Steal, "town2-3")
	time.Sleep(scenario.StolenFor)
	l.Remove("town2-3")
	l.Settle()
	time.Sleep(25 * time.Second)
	if s := l.Status("hotel-1"); !rig.LeaseValid(s) {
		t.Errorf("the lease is %s", s.Lease)
	}
	l.Do(scenario.Step{Do: scenario.SetUplink, On: scenario.Selector{"hotel"}, Uplink: &scenario.Uplink{NAT: scenario.HardNAT}})
	wantRoute(l, "hotel-1", "town1-gateway", "direct ")
	l.Finish(check.CutOff)
}

func TestAFileAndACheckpointCrossASmallMTU(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 48h, history: {entries: 300, authority: 3}, devices: [{on: hotspot-1, behind: 200, off: true}],
		sites: [{name: town, count: 3, devices: 4, networks: [flat]},
			{name: hotspot, devices: 1, no_gateway: true, networks: [flat], uplink: {nat: hard, mtu: 1100}}]}`)
	l.Fault(scenario.Start, "hotspot-1")
	l.Settle()
	rig.WantTunnel(t, l, "hotspot-1", "town1-1")
	wantTransfers(t, l, scenario.Flow{From: "hotspot-1", To: []string{"town1-1"}, Size: 50_000_000}, 1, func() {})
	l.Remove("town3-3")
	l.Settle()
	l.Finish(check.Integrity, check.CutOff)
}

func TestTransfersSurviveChangesOfAddress(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 48h, sites: [{name: town, count: 3, devices: 2, networks: [flat]},
		{name: clinic, devices: 3, networks: [flat], uplink: {delay: 10ms, nat: hard}},
		{name: mobile, devices: 1, no_gateway: true, networks: [flat], uplink: {delay: 20ms, kbit: 20000, nat: hard}}]}`)
	peers := []string{"town1-1", "clinic-1"} // direct, and relayed
	for _, peer := range peers {
		rig.WantTunnel(t, l, peer, "mobile-1")
		defer l.Send(scenario.Flow{Kind: scenario.Probes, From: peer, To: []string{"mobile-1"}, Every: 20 * time.Millisecond})()
	}
	wantTransfers(t, l, scenario.Flow{From: "mobile-1", To: peers, Size: 2 << 20}, 3, func() {
		for range 3 {
			l.Fault(scenario.Move, "mobile-1")
			time.Sleep(4 * time.Second)
		}
	})
	for _, peer := range peers {
		var last *record.Span
		for _, e := range l.Events("mobile-1") {
			if e.Kind != record.Heard || e.Peer != peer {
				continue
			}
			if last != nil && e.Span.FirstSent.Sub(last.LastSent) >= 3*time.Second {
				t.Errorf("nothing came from %s for %v", peer, e.Span.FirstSent.Sub(last.LastSent))
			}
			last = e.Span
		}
		if last == nil {
			t.Errorf("nothing came from %s", peer)
		}
	}
	l.Finish(check.Integrity)
}

func TestAGatewayReconnectsWhateverItsClockSays(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 48h, sites: [{name: town, count: 4, devices: 2, networks: [flat]},
		{name: clinic, devices: 2, networks: [flat], uplink: {nat: hard}}]}`)
	for _, year := range []int{2099, 1970, 0} {
		l.Fault(scenario.Kill, "clinic-gateway")
		l.Do(scenario.Step{Do: scenario.Clock, On: scenario.Selector{"clinic-gateway"}, Year: year})
		l.Fault(scenario.Move, "clinic-gateway") // so that its new record must replace the old
		l.Fault(scenario.Start, "clinic-gateway")
		rig.WantTunnel(t, l, "town1-1", "clinic-gateway")
		rig.WantTunnel(t, l, "clinic-gateway", "clinic-1")
	}
	l.Finish(check.Resume)
}

func TestIPv6AloneCarriesTheMesh(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 48h, sites: [{name: town, count: 3, devices: 2, networks: [flat], uplink: {family: ipv6}},
		{name: clinic, count: 2, devices: 3, networks: [flat], uplink: {family: ipv6, nat: hard, delay: 10ms}}]}`)
	wantRoute(l, "clinic1-1", "clinic1-2", "lan [2001:")
	wantRoute(l, "clinic1-1", "clinic2-2", "direct [2001:")
	l.Remove("clinic2-2")
	l.Settle()
	l.Finish(check.CutOff)
}

// Every clinic is behind hard NAT, gateway included, and imaging fills one's uplink.
func TestADeadOrLyingGatewayKeepsNoRemovalFromItsSite(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 48h, sites: [{name: town, count: 9, devices: 2, networks: [flat]},
		{name: clinic, count: 3, devices: 7, networks: [flat], uplink: {delay: 30ms, kbit: 2000, queue: 500ms, nat: hard, nat_timeout: 20s}},
		{name: thief, devices: 1, no_gateway: true, networks: [flat], uplink: {nat: hard}}]}`)
	l.Fault(scenario.Kill, "clinic1-gateway")
	l.Fault(scenario.Lie, "clinic2-gateway", "town9-gateway")
	defer l.Send(scenario.Flow{Kind: scenario.Bulk, From: "town1-1", To: []string{"clinic2-1"}, Size: 500_000, Every: time.Millisecond})()
	l.Do(scenario.Step{Do: scenario.Steal, On: scenario.Selector{"thief-1"}, Rate: 100})
	for _, victim := range l.Select("clinic*", "!clinic1-gateway") {
		l.Wait("the thief reaches "+victim, 40*time.Second, func() bool { _, heard := l.Probes("thief-1", victim); return heard > 0 })
	}
	l.Remove("thief-1")
	l.WaitStatus("the thief is barred", 30*time.Second, func(s api.Status) bool { return s.Members < len(l.Select("all")) || len(s.Barred) > 0 },
		"clinic*", "!clinic1-gateway", "!clinic2-gateway")
	t.Log(l.Finish(check.CutOff, check.MembersOnly).CutOffs())
}

func TestAnIdleRoamingDeviceStaysWithinItsBudget(t *testing.T) {
	wantIdlePhone(t, labtest.Start(t, `{seed: 1, lease: 48h, sites: [{name: town, count: 8, devices: 3, networks: [flat]},
		{name: phone, devices: 1, no_gateway: true, networks: [flat], uplink: {nat: hard, nat_timeout: 20s}}]}`))
}

func TestAnIdleRoamingDeviceCostsNoMoreAmongAThousandMembers(t *testing.T) {
	wantIdlePhone(t, labtest.Start(t, `{seed: 1, lease: 48h, devices: [{on: away, off: true}], sites: [
		{name: town, count: 4, devices: 2, networks: [flat]}, {name: clinic, count: 10, devices: 1, networks: [flat], uplink: {nat: hard}},
		{name: away, devices: 981, no_gateway: true, networks: [flat]},
		{name: phone, devices: 1, no_gateway: true, networks: [flat], uplink: {nat: hard, nat_timeout: 20s}}]}`))
}

func wantIdlePhone(t *testing.T, l *labtest.Lab) {
	const window, daily = time.Minute, 10_000_000
	rig.WantTunnel(t, l, "phone-1", "town1-1")
	time.Sleep(30 * time.Second)
	w := measured(t, l, func() { time.Sleep(window) })
	if t.Logf("%.1f MB a day", w.LoneDaily/1e6); w.LoneDaily == 0 || w.LoneDaily > daily {
		t.Errorf("want some traffic, and at most %d MB", daily/1_000_000)
	}
}

func TestADeviceThatMovedWhileIdleIsFoundAgain(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 48h, sites: [{name: town, count: 3, devices: 2, networks: [flat]},
		{name: clinic, devices: 2, networks: [flat], uplink: {delay: 20ms, nat: easy, nat_timeout: 20s}},
		{name: phone, devices: 1, no_gateway: true, networks: [flat], uplink: {delay: 20ms, nat: easy, nat_timeout: 20s}}]}`)
	peers := []string{"town1-1", "clinic-1"}
	for _, peer := range peers {
		wantRoute(l, peer, "phone-1", "direct ")
	}
	time.Sleep(45 * time.Second) // the sessions live on, and the phone no longer counts them as in use
	l.Fault(scenario.Move, "phone-1")
	for _, peer := range peers {
		start := time.Now()
		if err := l.Reach(peer, "phone-1", 3*time.Second); err != nil {
			t.Errorf("from %s: %v", peer, err)
		}
		t.Log(peer, "took", time.Since(start))
	}
	l.Finish(check.Integrity)
}
