package paths

import (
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

// offSite returns the links that leave a site.
func offSite(l *labtest.Lab, site string) (links []api.Link) {
	for _, device := range l.Select(site) {
		links = append(links, slices.DeleteFunc(l.Status(device).Links, func(link api.Link) bool {
			return strings.HasPrefix(link.Device, site+"-")
		})...)
	}
	return links
}

// A site's idle traffic is its links off site, so this counts them. scenarios/idle-nat.yaml counts the bytes.
func TestASiteBehindNATKeepsSixLinksAndOutlivesTheirFarEnds(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 48h, sites: [{name: town, count: 11, devices: 2},
		{name: clinic, count: 3, devices: 6, uplink: {delay: 20ms, nat: hard, nat_timeout: 20s}}]}`)
	var links []api.Link
	l.Wait("six direct links to different hubs", time.Minute, func() bool {
		links = offSite(l, "clinic1")
		ends := map[string]bool{}
		for _, link := range links {
			if link.Voucher && strings.HasPrefix(link.Device, "town") && strings.HasPrefix(link.Path, "direct ") {
				ends[link.Device] = true
			}
		}
		return len(links) == 6 && len(ends) == 6
	})

	// Nothing that the site is linked to passes anything on.
	l.Fault(scenario.Lie, links[0].Device, links[1].Device)
	l.Fault(scenario.Kill, links[2].Device, links[3].Device, links[4].Device, links[5].Device)
	spared := slices.DeleteFunc(l.Select("town*-gateway"), func(name string) bool {
		return slices.ContainsFunc(links, func(link api.Link) bool { return link.Device == name })
	})
	members := l.Status("clinic1-1").Members
	rig.RemoveAt(l, spared[0], "clinic3-5")
	l.WaitStatus("the key is barred", 30*time.Second, func(s api.Status) bool { return s.Members < members || len(s.Barred) > 0 }, "clinic1")
	l.Finish(check.CutOff)
}

func TestLeasesAndOrdersCrossAFullUplinkWithASmallMTU(t *testing.T) {
	const lease = 20 * time.Second
	l := labtest.Start(t, `{seed: 1, lease: 20s, sites: [{name: town, count: 6, devices: 3, networks: [flat]},
		{name: clinic, devices: 5, networks: [flat], uplink: {delay: 30ms, kbit: 1000, queue: 500ms, mtu: 1100, nat: hard, nat_timeout: 20s}}]}`)
	// One transfer each way leaves gaps after a loss.
	for _, pair := range [][2]string{{"town1-1", "clinic-1"}, {"clinic-2", "town2-1"}, {"town3-1", "clinic-3"}, {"clinic-4", "town4-1"}} {
		rig.WantTunnel(t, l, pair[0], pair[1])
		defer l.Send(scenario.Flow{Kind: scenario.Bulk, From: pair[0], To: pair[1:], Size: 20 << 20, Every: time.Millisecond})()
	}
	began := record.Now()
	l.Do(scenario.Step{Do: scenario.Sample, Label: "full"})
	time.Sleep(2 * lease)
	l.Do(scenario.Step{Do: scenario.Sample, Label: "removal"})
	l.Remove("town6-2")
	l.Settle()
	for _, device := range l.Select("clinic") {
		if slices.ContainsFunc(l.Events(device), func(e record.Event) bool { return e.Kind == record.Lapsed && e.At > began }) {
			t.Errorf("%s lapsed", device)
		}
	}
	windows := l.Finish(check.CutOff).Windows
	full := windows[slices.IndexFunc(windows, func(w check.Window) bool { return w.Label == "full" })]
	if kbit := full.UplinkDaily * 8 / 1000 / (24 * 60 * 60); kbit < 1500 {
		t.Errorf("the uplink carried only %.0f of its 2,000 kbit/s, both ways", kbit)
	}
}
