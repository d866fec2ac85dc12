package upgrade

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/builds"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

var upgradeSeed = flag.Uint64("upgrade-seed", 1, "the `seed` of the order in which a running mesh is upgraded")

// origins has the previous release with a log in each format that it reads.
func origins() (all []builds.Release) {
	for format := range builds.Previous.Format {
		all = append(all, builds.Release{Commit: builds.Previous.Commit, Format: format + 1})
	}
	return all
}

func TestARunningMeshIsUpgradedInAnyOrder(t *testing.T) {
	t.Parallel()
	for _, release := range origins() {
		t.Run(fmt.Sprint("format ", release.Format), func(t *testing.T) {
			upgradeRunningMesh(t, release)
		})
	}
}

// The upgrade lasts several leases, so each mixture of releases has to renew them.
func upgradeRunningMesh(t *testing.T, release builds.Release) {
	const lease, pace = 20 * time.Second, 3 * time.Second
	l := labtest.StartOn(t, release, fmt.Sprintf(`{seed: %d, lease: %v, admins: 3, quorum: 2, history: {entries: 20},
		sites: [
			{name: town, count: 2, devices: 3, networks: [flat], uplink: {delay: 10ms}},
			{name: easy, devices: 5, networks: [flat], uplink: {delay: 20ms, nat: easy}},
			{name: hard, devices: 3, networks: [flat], uplink: {delay: 20ms, nat: hard}},
			{name: city, devices: 2, networks: [flat], uplink: {delay: 5ms}},
			{name: home, devices: 4, no_gateway: true, networks: [flat], uplink: {delay: 30ms, nat: easy}},
			{name: thief, count: 4, devices: 1, no_gateway: true, networks: [flat], uplink: {delay: 10ms, nat: easy}}],
		traffic: [{kind: probes, from: [all, "!thief*"], to: [all, "!thief*"]}, {kind: requests, from: [all, "!thief*"], to: [all, "!thief*"], flows: 6}],
		limits: {cut_off: 15s}}`, *upgradeSeed, lease))
	began := record.Now()
	devices, thieves := l.Select("all", "!thief*"), l.Select("thief*") // only the last of those is upgraded
	rand.New(rand.NewPCG(*upgradeSeed, release.Format)).Shuffle(len(devices), func(i, j int) { devices[i], devices[j] = devices[j], devices[i] })
	t.Log("the order:", devices)
	stealOne := func() (thief string) {
		thief, thieves = thieves[0], thieves[1:]
		l.Do(scenario.Step{Do: scenario.Steal, On: scenario.Selector{thief}, Rate: 200})
		time.Sleep(pace)
		return thief
	}

	var removed []string
	for i, device := range devices {
		removing := (i+1)%(len(devices)/4+1) == 0 // after each quarter, while this device is off
		if removing {
			removed = append(removed, stealOne())
		}
		l.Fault(scenario.Stop, device)
		l.Install("", device)
		if removing {
			removeWithout(l, device, removed[len(removed)-1])
		}
		l.Fault(scenario.Start, device)
		time.Sleep(pace)
	}
	l.Install("", thieves...)
	l.Fault(scenario.Restart, thieves...)
	l.Settle()

	if release.Format < roster.LatestFormat {
		before := l.Status("town1-1").Position
		id := l.Sign("admin1", "town1-gateway", "set", "format", fmt.Sprint(roster.LatestFormat)) // from format 1 that takes the whole history
		l.WaitStatus("the switch is proposed", 10*time.Second, func(s api.Status) bool { return s.Waiting == 1 }, "town2-1")
		l.Sign("admin2", "town2-1", "approve", id)
		l.WaitStatus("the log is switched", 20*time.Second, func(s api.Status) bool { return s.Position > before }, devices...)
	}
	time.Sleep(lease)
	removed = append(removed, stealOne())
	l.Remove(removed[len(removed)-1])
	l.Settle()

	for _, device := range devices {
		listed := l.Run(device, "devices")
		if i := slices.IndexFunc(removed, func(thief string) bool { return strings.Contains(listed, thief) }); i >= 0 {
			t.Errorf("%s missed the removal of %s", device, removed[i])
		}
		for _, e := range rig.EventsOfKind(l, device, record.Lapsed) {
			if e.At > began {
				t.Errorf("%s lapsed after %v", device, e.At.Sub(began))
			}
		}
	}
	l.Run("town1-gateway", "log", "verify")
	l.Finish(check.OneChain, check.NeverLost, check.CutOff, check.MembersOnly, check.Tunnels, check.Resume, check.Integrity)
}

// removeWithout has two admins remove a thief, each at their own desk and so with its release's tool, while one device is off.
func removeWithout(l *labtest.Lab, off, thief string) {
	approvals := []scenario.Approval{{Admin: "admin1", Place: "town1-1"}, {Admin: "admin2", Place: "town2-1"}, {Admin: "admin3", Place: "easy-1"}}
	approvals = slices.DeleteFunc(approvals, func(a scenario.Approval) bool { return a.Place == off })
	l.Do(scenario.Step{Do: scenario.Remove, On: scenario.Selector{thief}, Approvals: approvals[:2]})
}

// A clinic may be upgraded while its uplink is down, with a removal that only it has heard of.
func TestAnUpgradeOutOfTouchKeepsTheLeaseAndTheBars(t *testing.T) {
	t.Parallel()
	for _, release := range origins() {
		t.Run(fmt.Sprint("format ", release.Format), func(t *testing.T) {
			l := labtest.StartOn(t, release, `{seed: 5, lease: 48h, admins: 3, quorum: 2, sites: [{name: clinic, count: 4, devices: 4}]}`)
			const desk, thief = "clinic1-1", "clinic1-3"
			site := l.Select("clinic1", "!"+thief)
			barred := func(s api.Status) bool { return slices.Contains(s.Barred, thief) }
			l.Fault(scenario.Partition, "clinic1")
			l.Fault(scenario.Steal, thief)
			l.Sign("admin2", desk, "approve", l.Sign("admin1", desk, "remove", thief))
			l.WaitStatus("the site bars the thief", 10*time.Second, barred, site...)
			l.Fault(scenario.Stop, site...)
			l.Install("", site...)
			l.Fault(scenario.Start, site...)
			l.WaitStatus("it has its lease and its bar", 20*time.Second, func(s api.Status) bool { return rig.LeaseValid(s) && barred(s) }, site...)
			rig.WantTunnel(t, l, desk, "clinic1-2")
			l.Fault(scenario.Heal, "clinic1")
			l.WaitStatus("the earlier release logs the removal", 30*time.Second, func(s api.Status) bool { return s.Position == 1 }, "all", "!"+thief)
			l.Finish(check.CutOff, check.MembersOnly, check.NeverLost, check.Resume)
		})
	}
}
