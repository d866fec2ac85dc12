package admins

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"qmesh/e2e/rig"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/adminkey"
	"qmesh/internal/proof/lab"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/scenario"
)

const fiveAdmins = `{seed: 1, admins: 5, sites: [{name: clinic, count: 1, devices: 7, networks: [flat]}]}`

func deskOf(admin int) string { return fmt.Sprint("clinic1-", admin) }

// startAgents returns once a command with each admin's key would find its agent running.
func (c coop) startAgents(admins ...int) (stops []func() lab.Result) {
	return c.startAgentsEvery("200ms", admins...)
}

func (c coop) startAgentsEvery(round string, admins ...int) (stops []func() lab.Result) {
	c.t.Helper()
	for _, admin := range admins {
		name := fmt.Sprint("admin", admin)
		stops = append(stops, c.Background(name, deskOf(admin), "agent", "--every", round))
		key, err := adminkey.Open(c.KeyFile(name), "", nil)
		c.must(err)
		c.Wait(name+"'s agent runs", rig.AdminPatience, key.Attended)
	}
	return stops
}

// admin1 proposes three changes, admin3 rejects the first, and admin2 proposes a fourth. Two of the four are then approved.
func TestAgentsLandChangesPastARejectedOneAndASlowOne(t *testing.T) {
	c := coop{labtest.Start(t, fiveAdmins), t}
	const laptop = "clinic1-6"
	c.startAgents(1, 2, 3, 4, 5)
	removal := c.as(1, deskOf(1), "remove", laptop)
	tag, rule := c.as(1, deskOf(1), "edit", deskOf(4), "--tag", "wanted"), c.as(1, deskOf(1), "rules", "add", "flat", "any -> any tcp/443")
	c.sees(deskOf(2), rule, 1)
	slow := c.as(2, deskOf(2), "edit", deskOf(5), "--tag", "slow")
	c.sees(deskOf(3), slow, 1)
	c.as(3, deskOf(3), "reject", removal)
	c.as(3, deskOf(3), "approve", tag, rule)
	if item := c.sees(deskOf(2), rule, 2); len(item.Voted) > 0 {
		t.Errorf("nobody should have voted for an undecided change: %v", item.Voted)
	}
	c.sees(deskOf(2), tag, 2)
	c.as(2, deskOf(2), "approve", tag, rule)
	c.lands(deskOf(4), tag, rule)
	c.sees(deskOf(4), slow, 1)
	if c.tagged(deskOf(5), "slow") || !c.lists(deskOf(4), laptop) {
		t.Error("a change took effect that no quorum approved")
	}

	// The slow one has kept its approval.
	c.as(4, deskOf(4), "approve", slow)
	c.as(5, deskOf(4), "approve", slow)
	c.lands(deskOf(1), slow)
	c.nobodyBlamed()
	c.Finish(check.OneChain)
}

func TestWithAgentsReplacingAnAdminTakesOneApprovalEach(t *testing.T) {
	c := coop{labtest.Start(t, fiveAdmins), t}
	const dark = "clinic1-6"
	successor := c.newAdmin(6)
	stops := c.startAgents(1, 2, 3, 4)
	c.Fault(scenario.Stop, dark)
	c.each([]int{2, 3}, deskOf(1), "approve", c.as(1, deskOf(1), "admin", "add", successor, "--replace", "admin5"))
	c.WaitStatus("the successor is seated", rig.AdminPatience, func(s api.Status) bool { return slices.Contains(s.Admins, "admin6") }, deskOf(1), deskOf(4))

	// A device that is off may yet obey the former quorum. Ordinary changes go on meanwhile.
	c.each([]int{2, 3}, deskOf(1), "approve", c.as(1, deskOf(1), "edit", deskOf(5), "--tag", "meanwhile"))
	c.Wait("the next change lands", rig.AdminPatience, func() bool { return c.tagged(deskOf(5), "meanwhile") })
	if signer.FormerPower(c.load(deskOf(1))) == "" {
		t.Fatal("the former quorum was closed while a device was off")
	}
	c.Fault(scenario.Start, dark)
	c.Wait("the former quorum is closed", rig.AdminPatience, func() bool { return signer.FormerPower(c.load(deskOf(1))) == "" })
	c.nothingWaits(deskOf(1), deskOf(4))
	if log := c.Run(deskOf(1), "log"); strings.Count(log, "close the former") != 1 {
		t.Errorf("want one closing:\n%s", log)
	}
	for _, stop := range stops { // so that the record has what each approved
		stop()
	}
	c.nobodyBlamed()
	c.Finish(check.OneChain)
}

func TestALoneAgentTakesItsClosingBack(t *testing.T) {
	c := coop{labtest.Start(t, fiveAdmins), t}
	c.replace([]int{1, 2, 3}, deskOf(1), 5, 6)
	stop := c.startAgentsEvery("20ms", 1)[0]
	closes := func(item signer.Item) bool { return strings.HasPrefix(item.Summary, "close the former") }
	c.Wait("the closing is taken back", rig.AdminPatience, func() bool {
		return slices.ContainsFunc(signer.Survey(c.load(deskOf(1))).Abandoned, closes)
	})
	stop()
	c.change([]int{2, 3, 4}, deskOf(1), "edit", deskOf(5), "--tag", "next")
	c.Finish(check.OneChain)
}
