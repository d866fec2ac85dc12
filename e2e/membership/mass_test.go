package membership

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"qmesh/internal/device/api"
	"qmesh/internal/proof/lab"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/scenario"
)

// This is scenarios/mass-removal.yaml with few daemons, and no clock but the promise of 30 s.
func TestFiveThousandDevicesAreRemovedInOneChange(t *testing.T) {
	l := labtest.Start(t, `
history: {entries: 10, members: 6000}
sites:
  - {name: clinic, count: 3, devices: 3, uplink: {delay: 25ms, kbit: 8000, queue: 400ms}}
  - {name: dark, devices: 2, no_gateway: true}`)
	l.Fault(scenario.Stop, "dark")
	l.Do(scenario.Step{Do: scenario.Steal, On: scenario.Selector{"clinic1-2", "clinic2-2"}, Rate: 50})
	l.Do(scenario.Step{Do: scenario.Remove, On: scenario.Selector{"clinic1-2"}, Logged: 4999})
	l.Remove("clinic2-2")
	l.Do(scenario.Step{Do: scenario.Approve})
	l.Settle("clinic*-gateway", "clinic*-1")

	const desk, listed = "clinic3-1", "dark-logged-1249"
	record := filepath.Join(t.TempDir(), "record")
	l.Try(desk, "receipts", listed, "--wait", "1s", "--report", record) // it fails for the members that have no daemon
	if proved := l.Run(desk, "receipts", "verify", record, "--json"); !strings.Contains(proved, "admin5") {
		t.Errorf("the record does not name the deciding admin:\n%.2000s", proved)
	}
	if rows := strings.Count(l.Run(desk, "log", "--csv"), " for good"); rows != 5001 {
		t.Errorf("the log shows %d removals", rows)
	}

	text := l.Run(desk, "order", listed)
	if err := l.TryCommand(lab.Command{Device: "dark-1", Args: []string{"import", "-"}, Stdin: text}).Err(); err != nil {
		t.Fatal(err)
	}
	if barred := l.Status("dark-1").Barred; len(barred) != 5000 {
		t.Errorf("the order as text bars %d devices", len(barred))
	}
	l.Fault(scenario.Start, "dark")
	l.WaitStatus("all agree on who is left", time.Minute, func(s api.Status) bool { return s.Members == 6011-5001 }, "all", "!clinic[12]-2")
	l.Finish(check.OneChain, check.NeverLost, check.Quorum, check.MembersOnly, check.CutOff)
}
