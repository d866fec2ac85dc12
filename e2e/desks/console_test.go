package desks

import (
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/network/overlay"
	"qmesh/internal/people/console/browser"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/scenario"
)

func TestTheConsoleMarksEachRemovalThatAClinicHasMissed(t *testing.T) {
	d := labDesks{Lab: labtest.Start(t, deskOrg), desks: &desks{t: t}}
	d.change("remove", "clinic2-3")
	d.Settle("all", "!clinic2-3")
	d.Run("clinic1-gateway", "receipts", "clinic2-3", "--wait", "1m")
	d.Fault(scenario.Stop, "clinic4")
	d.change("remove", "clinic1-3")
	d.Settle("all", "!clinic2-3", "!clinic1-3")
	d.Fault(scenario.Stop, "clinic3") // so that the log cannot take the next
	d.change("remove", "clinic2-2")

	tab := browser.Open(t)
	link, _ := d.Serve("clinic1-gateway", "console")
	tab.Go(link)
	tab.Click("Removals")
	tab.See("cut off at 5 of 13 devices", "Unfinished removals\nclinic2-2: 5 of 13", "clinic1-3: 5 of 13", "clinic2-3: complete")
}

// Nobody counts the first removal's receipts while its clinic still answers.
func TestTheConsoleTellsAMissedRemovalFromOneBeforeTheOutage(t *testing.T) {
	d := labDesks{Lab: labtest.Start(t, `{seed: 60, admins: 3, lease: 1m, sites: [{name: clinic, count: 5, devices: 3}]}`), desks: &desks{t: t}}
	d.change("remove", "clinic2-2")
	d.Settle("all", "!clinic2-2")
	tab := browser.Open(t)
	link, _ := d.Serve("clinic1-gateway", "console")
	tab.Go(link)
	dead := []string{"clinic3-gateway", "clinic5-gateway"}
	d.Fault(scenario.Kill, dead...)
	d.Wait("two of five hubs have been down for a while", time.Minute, func() bool { return d.Status("clinic1-gateway").Unheard > overlay.Promise.Seconds() })
	tab.See("clinic5-gateway is not answering")
	tab.Shoot("outage")
	rig.WantText(t, d.Run("clinic1-gateway", "status", "--sites"), "clinic5-gateway is not answering")
	if status := d.Status("clinic1-gateway"); rig.HasWarning(status, "internet") {
		t.Errorf("it blames its own site: %q", status.Warnings)
	}

	d.Fault(scenario.Start, dead...)
	tab.Miss("is not answering")
	time.Sleep(10 * time.Second) // a site's last word is known only to within two rounds
	d.Fault(scenario.Kill, "clinic4")
	d.change("remove", "clinic3-2")
	d.Wait("the outage shows", time.Minute, func() bool { return rig.SiteOf(d.Status("clinic1-gateway"), "clinic4").Up == nil })
	tab.Click("Removals")
	tab.See("Not heard from 1 site", "Unfinished removals\nclinic3-2: 10 of 13", "Recent removals\nclinic2-2: 10 of 13; the rest fell silent later")
	tab.Shoot("fell-silent")
	rig.WantText(t, d.Run("clinic1-gateway", "receipts", "clinic2-2"), "clinic4 fell silent only after the removal")
}
