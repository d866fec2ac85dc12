package desks

import (
	"strings"
	"testing"

	"qmesh/e2e/rig"
)

func TestThePageVouchesForARejectedChangeOnlyAtATap(t *testing.T) {
	d, p := openPage(t, deskOrg)
	typo := d.Sign("admin1", atDesk, "edit", "clinic3-1", "--tag", "typo")
	p.See("Change clinic3-1")
	p.Click("Approve")
	d.counts(typo, true)
	p.Click("Take my approval back")
	d.counts(typo, false)
	d.Sign("admin1", atDesk, "reject", typo)

	meant := d.Sign("admin2", atDesk, "edit", "clinic3-2", "--tag", "meant")
	d.Sign("admin1", atDesk, "approve", meant, "--never-saved", typo)
	p.See("Change clinic3-2")
	p.Click("Approve")
	p.See("You once approved change "+typo, "above all admin2, admin3", "The button vouches that none did", "admin4 once they confirm")
	p.Shoot("never-saved")
	landed := func() bool { return strings.Contains(d.Run(atDesk, "log", "-n", "1"), "meant") }
	if landed() {
		t.Fatal("it landed without the word")
	}
	p.Click("I have asked, and nobody finished the rejected change: sign this one")
	d.Wait("it lands", rig.AdminPatience, landed)
	p.See("It is in force")
}
