package desks

import (
	"strings"
	"testing"

	"qmesh/e2e/rig"
)

func TestATakeBackThatCameTooLateSaysThatTheChangeLanded(t *testing.T) {
	d, p := openPage(t, deskOrg)
	id := d.Sign("admin1", atDesk, "edit", "clinic3-1", "--tag", "imaging")
	p.See("Change clinic3-1")
	p.Click("Approve")
	p.See("You approved it")
	d.counts(id, true)
	p.drop(isPost)
	p.Click("Take my approval back")
	p.See("Your rejection may not have arrived")
	d.Sign("admin2", atDesk, "approve", id)
	d.Wait("it lands", rig.AdminPatience, func() bool { return strings.Contains(d.Run(atDesk, "log", "-n", "1"), "imaging") })
	p.drop("false")
	p.See("You rejected it. But that came too late")
}
