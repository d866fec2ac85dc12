package paths

import (
	"slices"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/base/lists"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// These tests never ask a laptop for its status, since it would then link to all its hubs.

// linkedTo returns those of some hubs that have a link to a device.
func linkedTo(l *labtest.Lab, device string, hubs []string) []string {
	return lists.Filter(hubs, func(hub string) bool {
		return slices.ContainsFunc(l.Status(hub).Links, func(link api.Link) bool { return link.Device == device })
	})
}

// changeAt has a quorum make a change, all signing in one place, and returns its position.
func changeAt(l *labtest.Lab, place string, args ...string) uint64 {
	next := l.Status(place).Position + 1
	for _, admin := range []string{"admin1", "admin2", "admin3", "admin4", "admin5"} {
		l.Sign(admin, place, args...)
	}
	return next
}

func awaitEntry(l *labtest.Lab, position uint64, devices ...string) {
	for _, device := range l.Select(devices...) {
		l.Wait(device+" accepts the entry", 30*time.Second, func() bool {
			return slices.ContainsFunc(l.Events(device), func(e record.Event) bool { return e.Kind == record.Accepted && e.Position >= position })
		})
	}
}

func TestALoneLaptopOutlivesTheHubOfItsOneLink(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 48h, sites: [{name: town, count: 9, devices: 2},
		{name: home, devices: 1, no_gateway: true, uplink: {delay: 20ms, nat: hard}}]}`)
	hubs := l.Select("town*-gateway")
	takeOne := func() (linked []string) {
		l.Wait("a link", 30*time.Second, func() bool { linked = linkedTo(l, "home-1", hubs); return len(linked) == 1 })
		hubs = lists.Without(hubs, linked)
		return linked
	}
	// It answers every check, and says that it holds each entry.
	l.Fault(scenario.Withhold, takeOne()...)
	awaitEntry(l, changeAt(l, hubs[0], "set", "lease", "47h"), "home-1")

	l.Fault(scenario.Kill, takeOne()...)
	position := l.Status(hubs[0]).Position + 1
	rig.RemoveAt(l, hubs[0], "town1-1")
	awaitEntry(l, position, "home-1")
	l.Finish(check.CutOff)
}

func TestAMeshWhoseListedHubsAreAllGoneListsAnother(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 48h, sites: [{name: town, count: 2, devices: 1}, {name: spare, devices: 1},
		{name: clinic, count: 7, devices: 2, uplink: {delay: 10ms, nat: hard}},
		{name: home, count: 2, devices: 1, no_gateway: true, uplink: {delay: 20ms, nat: hard}}]}`)
	awaitEntry(l, changeAt(l, "clinic1-1", "hub", "remove", "spare-gateway"), "all")
	l.Fault(scenario.Kill, "town*")
	awaitEntry(l, changeAt(l, "clinic1-1", "hub", "add", "spare-gateway", "--endpoint", l.Endpoint("spare-gateway")), "spare", "clinic*", "home*")
	l.Finish()
}

// Listing a hub at an address that is not its own leaves the log as it would be after a move.
func TestDevicesFindAListedHubThatHasMoved(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 48h, sites: [{name: moved, devices: 1}, {name: town, count: 8, devices: 1},
		{name: home, count: 6, devices: 1, no_gateway: true, networks: [home], uplink: {delay: 20ms, nat: hard}}]}`)
	awaitEntry(l, changeAt(l, "town1-gateway", "hub", "add", "moved-gateway", "--endpoint", "192.0.2.1:9", "--weight", "1"), "all")
	rig.WantTunnel(t, l, "home1-1", "home2-1")
	l.Fault(scenario.Kill, "town*")
	for _, laptop := range l.Select("home*") {
		l.Wait(laptop+" links to it", 30*time.Second, func() bool { return len(linkedTo(l, laptop, []string{"moved-gateway"})) == 1 })
	}
	l.Finish()
}
