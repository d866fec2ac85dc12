package admins

import (
	"testing"

	"qmesh/e2e/rig"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/scenario"
)

func TestAVoterPassesARejectedChangeOnlyWithARollCallOrItsWord(t *testing.T) {
	c := startCoop(t, "")
	const desk, dark, laptop = "clinic1-1", "clinic2-1", "clinic4-1"
	stuck := func(tag string) (rejected, behind string) {
		rejected = c.as(1, desk, "edit", laptop, "--tag", "not-"+tag)
		c.sees(dark, rejected, 1)
		c.Fault(scenario.Stop, dark)
		c.as(1, desk, "reject", rejected)
		behind = c.as(2, desk, "edit", laptop, "--tag", tag)
		c.each([]int{3, 4, 5}, desk, "approve", behind)
		said := c.TrySign("admin1", desk, "approve", behind)
		rig.WantText(t, said.Stderr, "may-be-saved", "--never-saved "+rejected)
		rig.WantText(t, c.Run(desk, "pending"), "This change is approved", "or admin1 once they confirm that nobody completed the rejected change "+rejected)
		rig.WantText(t, c.Run(desk, "pending", "--key", c.KeyFile("admin1")), "Your vote may have saved the rejected change "+rejected)
		return rejected, behind
	}

	// The device that was off has saved nothing, and its answer frees the vote.
	_, first := stuck("first")
	c.Fault(scenario.Start, dark)
	c.sees(dark, first, 5)
	rig.WantText(t, c.TrySign("admin1", desk, "approve", first).Stderr, "Every device has heard that you rejected")
	c.lands(dark, first)

	// While it stays off, the voter's agent does nothing, and the owner's word does.
	rejected, second := stuck("second")
	stop := c.Background("admin1", desk, "agent", "--every", "100ms")
	c.refused(1, desk, "cannot be stopped", "approve", second, "--never-saved", second)
	c.refused(1, desk, "no such change", "approve", second, "--never-saved", "0123456789ab")
	if stop(); !c.waits(desk, second) {
		t.Fatal("it landed without the word")
	}
	rig.WantText(t, c.TrySign("admin1", desk, "approve", second, "--never-saved", rejected).Stderr, "vouch that no admin completed it")
	c.lands(desk, second)

	// Four admins complete the next one at the device that is off. It keeps its place.
	c.Fault(scenario.Start, dark)
	c.Settle()
	saved := c.as(1, desk, "edit", laptop, "--tag", "saved")
	c.sees(dark, saved, 1)
	c.Fault(scenario.Stop, dark)
	c.each([]int{6, 7, 8, 9}, dark, "approve", saved)
	c.as(1, desk, "reject", saved)
	third := c.as(1, desk, "edit", laptop, "--tag", "third")
	c.each([]int{2, 3, 4, 5, 1}, desk, "approve", third)
	c.Fault(scenario.Start, dark)
	c.Wait("the saved change lands", rig.AdminPatience, func() bool { return c.tagged(laptop, "saved") })
	if c.tagged(laptop, "third") {
		t.Fatal("the later change went ahead")
	}
	c.passes([]int{1, 2, 3, 4, 5}, desk, third)
	c.nobodyBlamed()
	c.Finish(check.OneChain)
}
