package desks

import (
	"strings"
	"testing"

	"qmesh/e2e/rig"
)

func TestThePageFindsAnOwnerAndSaysWhatARemovalLeavesOut(t *testing.T) {
	d, p := openPage(t, deskOrg)
	d.change("edit", "clinic3-2", "--owner", "Ann Lee")
	d.Settle()
	id := d.Sign("admin1", atDesk, "remove", "clinic3-2")
	p.See("Remove clinic3-2", "owner: Ann Lee")
	p.Type("Why (optional)", "left on a bus")
	p.Type("Name, owner, site or tag", "ann lee")
	p.Click("clinic3-2")
	p.See("the reason that you typed is not logged")

	p.open(p.url)
	p.Click("Reject")
	p.See("You rejected it")
	d.Sign("admin2", atDesk, "approve", id)
	if p.See("Signed by 2 of the 3", "You rejected it"); p.shows("proposed again") {
		t.Error(p.Text())
	}
}

func TestThePageWordsRulesTruly(t *testing.T) {
	d, p := openPage(t, deskOrg)
	d.Sign("admin1", atDesk, "rules", "add", "clinic3", "any -> any any")
	if p.See("from all its devices to all its devices, in any way"); p.shows("blocks all other") {
		t.Error(p.Text())
	}
	d.Sign("admin1", atDesk, "rules", "add", "clinic4", "network:*,except:clinic1 -> any 47")
	p.See("from devices of every clinic (except clinic1) to all its devices, over IP protocol 47")
}

func TestAnAdminWhomFewerThanAQuorumOpposedCanSuspendAgainFromThePage(t *testing.T) {
	d, p := openPage(t, deskOrg)
	d.change("edit", "clinic3-2", "--tag", "phone")
	d.Settle()
	d.change("set", "quarantine", "1", "--tag", "phone")
	d.Settle()
	suspended := func(n int) {
		t.Helper()
		d.Wait("the quarantine follows", rig.AdminPatience, func() bool { return len(d.Status("clinic3-1").Quarantined) == n })
	}
	d.Run(atDesk, "report", "clinic3-2", "--reason", "mislaid")
	p.Click("Approve the removal")
	suspended(1)
	p.See("Suspended by the approval of admin4")
	id := strings.Fields(strings.SplitN(p.Text(), "Remove clinic3-2", 2)[1])[0]
	d.Sign("admin1", atDesk, "reject", id)
	d.Sign("admin2", atDesk, "reject", id)
	p.See("Rejected by admin1, admin2")
	p.Click("Take my approval back")
	suspended(0)
	p.See("works again")
	d.Run(atDesk, "report", "clinic3-2", "--reason", "stolen")
	p.See("stolen")
	p.Click("Approve the removal")
	suspended(1)
}
