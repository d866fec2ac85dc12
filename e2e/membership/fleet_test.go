package membership

import (
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
	"qmesh/internal/people/metrics"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/scenario"
)

func allSitesOK(s api.Status) bool {
	return !slices.ContainsFunc(s.Sites, func(site api.Site) bool { return site.Health != "ok" })
}

// wantSiteAlerts checks all that some vouchers have logged about sites, in order.
func wantSiteAlerts(t *testing.T, l *labtest.Lab, want []string, on ...string) {
	t.Helper()
	for _, voucher := range l.Select(on...) {
		var got []string
		for line := range strings.Lines(l.Log(voucher)) {
			for _, kind := range []view.Kind{view.SiteDark, view.SiteBack} {
				if _, rest, found := strings.Cut(line, "msg="+string(kind)+" site="); found {
					got = append(got, string(kind)+" "+strings.Fields(rest)[0])
				}
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s raised %q, want %q", voucher, got, want)
		}
	}
}

const fleetSites = `sites: [{name: hub, count: 6, devices: 1}, {name: clinic, count: 4, devices: 4, uplink: {nat: hard, delay: 25ms, loss: 0.02}}],
	traffic: [{kind: probes}, {kind: bulk, flows: 2, size: 200000}]`

// The timers are the real ones. One clinic loses its uplink as another loses its gateway.
func TestADarkClinicIsKnownWithinTwoMinutes(t *testing.T) {
	l := labtest.Start(t, `{seed: 26, lease: 48h, `+fleetSites+`}`)
	l.WaitStatus("all is well", time.Minute, func(s api.Status) bool {
		return allSitesOK(s) && *rig.SiteOf(s, "clinic1").Up == 4
	}, "vouchers")
	l.Fault(scenario.Partition, "clinic1")
	l.Fault(scenario.Kill, "clinic2-gateway")
	deadline, others := time.Now().Add(2*time.Minute), []string{"vouchers", "!clinic1", "!clinic2"}
	l.WaitStatus("it is known", time.Until(deadline), func(s api.Status) bool {
		dark, headless := rig.SiteOf(s, "clinic1"), rig.SiteOf(s, "clinic2")
		return strings.Contains(string(metrics.Format(&s)), `qmesh_site_health{site="clinic1",health="dark"} 1`) && *dark.LeaseLeft > 47*3600 &&
			headless.Health == "degraded" && headless.Up != nil && *headless.Up == 3 && rig.HasWarning(s, "clinic2: degraded")
	}, others...)
	l.WaitStatus("it knows", time.Until(deadline), func(s api.Status) bool { return s.CutOff }, "clinic1-gateway")
	l.Fault(scenario.Heal)
	l.WaitStatus("it is back", time.Minute, func(s api.Status) bool { return rig.SiteOf(s, "clinic1").Health == "ok" && !s.CutOff }, "vouchers", "!clinic2")
	time.Sleep(time.Second) // for the logs
	wantSiteAlerts(t, l, []string{"site-dark clinic1", "site-back clinic1"}, "vouchers", "!clinic2")
}

// Each hub in turn is restarted or paused for a round, and then three die. Five of the six are collectors.
func TestFaultsAtCollectorsDarkenNoOtherSite(t *testing.T) {
	l := labtest.Start(t, `{seed: 27, lease: 1m, `+fleetSites+`}`)
	l.WaitStatus("all is well", time.Minute, allSitesOK, "vouchers")
	for i, hub := range l.Select("hub*-gateway") {
		faults := [][2]scenario.Verb{{scenario.Kill, scenario.Start}, {scenario.Pause, scenario.Resume}}[i%2]
		l.Fault(faults[0], hub)
		time.Sleep(5 * time.Second)
		l.Fault(faults[1], hub)
	}
	l.WaitStatus("all is well again", time.Minute, allSitesOK, "vouchers")
	wantSiteAlerts(t, l, nil, "vouchers")

	dead := []string{"hub1", "hub2", "hub3"}
	l.Fault(scenario.Kill, dead...)
	alive := []string{"vouchers", "!hub1", "!hub2", "!hub3"}
	l.WaitStatus("just those are dark", 45*time.Second, func(s api.Status) bool {
		return !slices.ContainsFunc(s.Sites, func(site api.Site) bool {
			return site.Health != map[bool]string{true: "dark", false: "ok"}[slices.Contains(dead, site.Network)]
		})
	}, alive...)
	for _, voucher := range l.Select(alive...) {
		if log := l.Log(voucher); strings.Contains(log, "site-back") {
			t.Errorf("%s raised a false alarm:\n%s", voucher, log)
		}
	}
}

func TestOneLaptopBehindNATEndsTheAlarmOfAClinicWithNoGateway(t *testing.T) {
	l := labtest.Start(t, `{seed: 28, admins: 1, lease: 1m, sites: [{name: hub, count: 3, devices: 1}, {name: clinic, count: 2, devices: 3, uplink: {nat: hard}}]}`)
	l.WaitStatus("all is well", time.Minute, allSitesOK, "vouchers")
	others := l.Select("vouchers", "!clinic2")
	allSay := func(text string) {
		l.Wait("every voucher says "+text, 2*time.Minute, func() bool {
			return !slices.ContainsFunc(others, func(voucher string) bool { return !strings.Contains(l.Log(voucher), text) })
		})
	}
	l.Fault(scenario.Kill, "clinic2")
	allSay("msg=site-dark site=clinic2")
	l.Sign("admin1", "hub1-gateway", "remove", "clinic2-gateway")
	l.Settle(others...)
	l.Fault(scenario.Start, "clinic2-1")
	allSay("clinic2 has no voucher now, and its device clinic2-1 is answering")
}
