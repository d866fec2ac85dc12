package desks

import (
	"testing"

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
