package admins

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// allowQuarantine tags the fourth clinic, gateway and all, and lets signatures suspend what has that tag.
func (c coop) allowQuarantine(args ...string) {
	c.t.Helper()
	c.change(firstFive, "clinic1-1", slices.Concat([]string{"edit", "--tag", "phone"}, c.Select("clinic4"))...)
	c.change(firstFive, "clinic1-1", slices.Concat([]string{"set", "quarantine", "--tag", "phone"}, args)...)
	c.Settle()
}

// suspend waits until some devices have just these in quarantine.
func (c coop) suspend(on []string, devices ...string) {
	c.t.Helper()
	c.WaitStatus(fmt.Sprint("in quarantine: ", devices), 30*time.Second, func(s api.Status) bool { return slices.Equal(s.Quarantined, devices) }, on...)
}

var everywhere = []string{"all"}

func TestOneSignatureSuspendsAStolenPhone(t *testing.T) {
	c := startCoop(t, "")
	const phone, desk = "clinic4-1", "clinic1-1"
	c.allowQuarantine("1")
	c.Fault(scenario.Steal, phone)
	c.Wait("the thief gets through", rig.AdminPatience, func() bool { _, heard := c.Probes(phone, desk); return heard > 0 })
	first := c.TrySign("admin6", desk, "remove", phone)
	rig.WantText(t, first.Stderr, "Signing suspends "+phone)
	c.suspend([]string{"all", "!" + phone}, phone)
	rig.WantText(t, c.Run("clinic2-1", "pending"), "In quarantine meanwhile: "+phone)
	rig.WantText(t, c.Try(desk, "why", phone, desk).Stdout, "quarantine")
	c.Fault(scenario.Restart, "clinic2-1")
	c.suspend([]string{"clinic2-1"}, phone)
	time.Sleep(8 * time.Second) // for the thief to try

	c.each([]int{7, 8, 9, 1}, desk, "approve", strings.TrimSpace(first.Stdout))
	c.goes(phone, "all")
	c.suspend([]string{"all", "!" + phone})
	if released := rig.EventsOfKind(c.Lab, desk, record.Released); len(released) > 0 {
		t.Errorf("the gate opened on the way to the removal: %+v", released)
	}
	c.Finish(check.Quarantine, check.CutOff, check.Tunnels)
}

func TestAFalseAlarmEndsWhenItsSignerWithdraws(t *testing.T) {
	c := startCoop(t, "")
	const phone, desk, dark = "clinic4-1", "clinic1-1", "clinic2-1"
	c.allowQuarantine("1")
	rig.WantTunnel(t, c.Lab, phone, dark)
	c.Fault(scenario.Partition, "clinic3")
	id := c.as(6, desk, "remove", phone)
	c.suspend([]string{"clinic[124]*"}, phone)
	rig.WantNoTunnel(t, c.Lab, phone, dark)
	rig.WantNoTunnel(t, c.Lab, "clinic4-gateway", phone)
	if s := c.Status(phone); !rig.HasWarning(s, "quarantine") {
		t.Errorf("its owner is not told: %q", s.Warnings)
	}

	// It goes by text to a site that is cut off, and the phone keeps syncing.
	c.Run("clinic3-1", "import", c.Run(desk, "order", phone, "--by", "admin6"))
	c.suspend([]string{"clinic3"}, phone)
	c.carry(firstFive, desk, "edit", "clinic1-2", "--tag", "spare")
	c.Settle("clinic[124]*")

	c.as(6, desk, "reject", id)
	c.suspend([]string{"clinic[124]*"})
	rig.WantTunnel(t, c.Lab, phone, dark)
	c.Run("clinic3-1", "import", c.Run(desk, "order", phone))
	c.suspend(everywhere)
	c.Fault(scenario.Heal, "clinic3")

	// If it is stolen after all, the same signature suspends it again.
	c.as(6, desk, "remove", phone)
	c.suspend(everywhere, phone)
	c.as(6, dark, "reject", id)
	c.suspend(everywhere)
	rig.WantTunnel(t, c.Lab, "clinic3-1", phone)
	c.nothingWaits()
	time.Sleep(10 * time.Second) // so that the checker finds the end calm
	c.Finish(check.Quarantine, check.Tunnels)
}

func TestOneAdminCannotStopAClinic(t *testing.T) {
	c := startCoop(t, "")
	const desk = "clinic1-1"
	id := c.as(8, desk, "remove", "clinic4-1")
	c.stays("clinic4-1")
	c.suspend(everywhere) // it is off by default
	c.as(8, desk, "reject", id)
	c.carry(firstFive, desk, slices.Concat([]string{"edit", "--tag", "phone"}, c.Select("clinic4"))...)
	c.carry(firstFive, desk, "set", "quarantine", "1", "--tag", "phone", "--most", "2")
	c.Settle()

	// Neither a gateway nor a device without the tag is suspended, and of three phones only two.
	phones := c.Select("clinic4-[123]")
	for _, device := range append(phones, "clinic4-gateway", "clinic3-1") {
		c.must(c.signedBy(device, c.keyOf(device), 9).Err())
	}
	slices.SortFunc(phones, func(a, b string) int { return c.keyOf(a)[0].Compare(c.keyOf(b)[0]) })
	c.suspend(everywhere, slices.Sorted(slices.Values(phones[:2]))...)
	rig.WantTunnel(t, c.Lab, phones[2], "clinic4-gateway")

	// A quorum releases them, and that admin cannot suspend them again, even if one of the quorum changes its mind.
	var ids []string
	for _, item := range c.pending(desk).Waiting {
		ids = append(ids, item.ID)
	}
	c.each([]int{1, 2, 3, 4}, desk, append([]string{"reject"}, ids...)...)
	c.suspend(everywhere, slices.Sorted(slices.Values(phones[:2]))...)
	c.as(5, desk, append([]string{"reject"}, ids...)...)
	c.suspend(everywhere)
	c.as(9, desk, append([]string{"reject"}, ids...)...)
	rig.WantText(t, c.TrySign("admin9", desk, "remove", phones[0]).Stderr, "does not suspend")
	again := c.as(1, desk, "remove", phones[0])
	c.suspend(everywhere, phones[0])
	c.as(1, desk, "reject", again)
	c.suspend(everywhere)
	rig.WantTunnel(t, c.Lab, phones[0], desk)
}

func TestAQuarantineMayTakeTwoSignaturesAndBeTurnedOff(t *testing.T) {
	c := startCoop(t, "")
	const phone, desk = "clinic4-1", "clinic1-1"
	c.refused(1, desk, "--tag", "set", "quarantine", "1")
	c.refused(1, desk, "fewer than the quorum", "set", "quarantine", "5", "--tag", "phone")
	c.allowQuarantine("2")
	id := c.as(8, desk, "remove", phone)
	c.stays(phone)
	c.suspend(everywhere)
	c.as(9, "clinic2-1", "approve", id)
	c.suspend(everywhere, phone)
	off := c.TrySign("admin1", desk, "set", "quarantine", "off")
	rig.WantText(t, off.Stderr, "lifts the suspension of "+phone)
	c.passes(firstFive, desk, strings.TrimSpace(off.Stdout))
	c.suspend(everywhere)
	rig.WantTunnel(t, c.Lab, phone, desk)
	c.Finish(check.Quarantine)
}
