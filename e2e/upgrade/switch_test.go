package upgrade

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/builds"
	"qmesh/internal/proof/lab"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/scenario"
)

// One site is dark from before the upgrade until after the switch, and comes back on the previous release.
func TestAMeshSwitchesFormatWithChangesWaitingAndASiteDark(t *testing.T) {
	release := builds.Sixth
	l := labtest.StartOn(t, release, `{seed: 7, lease: 48h, admins: 5, quorum: 3, sites: [{name: clinic, count: 5, devices: 3}],
		traffic: [{kind: probes, from: [all, "!clinic1-2"], to: [all, "!clinic1-2"]},
			{kind: requests, from: [all, "!clinic1-2"], to: [all, "!clinic1-2"], flows: 12}]}`)
	const desk, darkDesk, stolen, patience = "clinic1-1", "clinic5-1", "clinic1-2", time.Minute
	dark, lit := l.Select("clinic5"), l.Select("all", "!clinic5")
	upgrade := func(devices ...string) {
		for _, device := range devices {
			l.Install("", device)
			l.Fault(scenario.Restart, device)
		}
	}
	tagged := func(at, tag string) bool { return strings.Contains(l.Run(at, "devices"), "tag:"+tag) }
	awaitCount := func(at, id string, approvals int) {
		t.Helper()
		l.Wait(fmt.Sprint(at, " counts ", approvals, " for ", id), patience, func() bool {
			var sit signer.Situation
			counts := func(item signer.Item) bool { return item.ID == id && len(item.Signed)+len(item.Earlier) == approvals }
			return json.Unmarshal([]byte(l.Run(at, "pending", "--json")), &sit) == nil && slices.ContainsFunc(sit.Waiting, counts)
		})
	}

	// The previous release's tools leave two changes waiting at the dark site, and two at head office.
	l.Fault(scenario.Partition, "clinic5")
	fromTheDark := l.Sign("admin5", darkDesk, "edit", darkDesk, "--tag", "dark")
	l.Sign("admin5", darkDesk, "route", "add", "clinic5-gateway", "192.168.5.0/24")
	ahead := l.Sign("admin1", desk, "edit", desk, "--tag", "ahead")
	l.Sign("admin2", desk, "approve", ahead)
	passed := l.Sign("admin4", desk, "edit", desk, "--tag", "passed")

	upgrade(lit...)
	id := proposeTheSwitch(l, desk, release.Format+1)
	l.Sign("admin3", desk, "approve", ahead, id)
	for _, admin := range []string{"admin2", "admin1", "admin2", "admin3"} { // the last three leave the undecided change for later
		l.Sign(admin, desk, "approve", id)
	}
	l.WaitStatus("the log is switched", patience, func(s api.Status) bool { return s.Position == 2 }, lit...)
	l.Sign("admin4", desk, "approve", passed)
	l.Sign("admin1", desk, "approve", passed)
	awaitCount("clinic2-1", passed, 2)

	l.Fault(scenario.Steal, stolen)
	removal := l.Sign("admin1", desk, "remove", stolen)
	l.Sign("admin2", desk, "approve", removal)
	l.Sign("admin3", desk, "approve", removal)

	l.Fault(scenario.Heal, "clinic5")
	l.WaitStatus("the site says that it needs an upgrade", patience, func(s api.Status) bool { return rig.HasWarning(s, "newer qmesh") }, "clinic5-gateway")
	upgrade(dark...)
	l.Wait("the site drops the stolen device", patience, func() bool { return !strings.Contains(l.Run(darkDesk, "devices"), stolen) })
	awaitCount(darkDesk, passed, 2)
	awaitCount(desk, fromTheDark, 1)
	for _, admin := range []string{"admin5", "admin2", "admin3", "admin5", "admin2"} {
		l.Sign(admin, desk, "approve", "--all")
	}
	for _, at := range []string{desk, darkDesk} {
		l.Wait("every change has landed at "+at, patience, func() bool { return tagged(at, "ahead") && tagged(at, "passed") && tagged(at, "dark") })
		l.Wait("the dark site's route has landed at "+at, patience, func() bool { return strings.Contains(l.Run(at, "devices"), "192.168.5.0/24") })
		if audit := l.Run(at, "log", "--csv"); !regexp.MustCompile(`,admin1 .*admin4 admin5,.*as passed`).MatchString(audit) {
			t.Errorf("%s does not name the approvers:\n%s", at, audit)
		}
	}
	l.Settle()
	l.Run("clinic5-gateway", "log", "verify")
	l.Finish(check.OneChain, check.NeverLost, check.Quorum, check.CutOff, check.MembersOnly, check.Tunnels, check.Resume, check.Integrity)
}

// A desk or a tool may be the last thing to be upgraded, and a theft does not wait for that.
func TestThePreviousToolRemovesADeviceWhileTheSwitchWaits(t *testing.T) {
	release := builds.Sixth
	l := labtest.StartOn(t, release, `{seed: 7, lease: 48h, admins: 5, quorum: 3, sites: [{name: clinic, count: 4, devices: 2}]}`)
	const desk, lateDesk, stolen, patience = "clinic1-1", "clinic2-1", "clinic3-1", time.Minute
	l.Install("", "all")
	l.Fault(scenario.Restart, "all")
	l.Install(release.Build(t, "qmesh-lab"), lateDesk) // its daemon keeps running this release
	id := proposeTheSwitch(l, desk, release.Format+1)

	l.Fault(scenario.Steal, stolen)
	removal := l.Sign("admin1", desk, "remove", stolen)
	l.Wait("the previous tool lists the removal", patience, func() bool { return strings.Contains(l.Run(lateDesk, "pending"), removal) })
	l.Sign("admin4", lateDesk, "approve", removal)
	l.Sign("admin5", lateDesk, "remove", stolen)
	l.WaitStatus("the thief is cut off", patience, func(s api.Status) bool { return slices.Contains(s.Barred, stolen) }, "all", "!"+stolen)

	for _, admin := range []string{"admin2", "admin3", "admin1", "admin2"} { // the first votes for the decided removal, since the switch is not yet decided
		l.Sign(admin, desk, "approve", id)
	}
	l.Wait("the log is switched", patience, func() bool { return strings.Contains(l.Run(desk, "log", "--json"), id) })
	l.Install("", lateDesk)
	l.Finish(check.OneChain, check.NeverLost, check.CutOff, check.MembersOnly)
}

func proposeTheSwitch(l *labtest.Lab, desk string, format uint64) (id string) {
	var proposal lab.Result
	l.Wait("the vouchers say that they read the new format", time.Minute, func() bool {
		proposal = l.TrySign("admin1", desk, "set", "format", fmt.Sprint(format))
		return proposal.Exit == 0
	})
	return strings.TrimSpace(proposal.Stdout)
}
