package desks

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"qmesh/e2e/rig"
)

func TestThePageHoldsAChangeWhoseCodeASecondKeyHasUsed(t *testing.T) {
	d, p := openPage(t, `{seed: 60, admins: 3, sites: [{name: clinic, count: 4, devices: 4}], devices: [{on: [clinic3-2, clinic3-3], joining: true}]}`)
	inventory := filepath.Join(t.TempDir(), "inventory.csv")
	if err := os.WriteFile(inventory, []byte("name,network\nnew-pc,clinic3\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	invitation := d.Run(atOffice, "invite", "--csv", inventory)
	rows, err := os.ReadFile(inventory)
	if err != nil {
		t.Fatal(err)
	}
	code := strings.TrimSpace(string(rows[strings.LastIndex(string(rows), ",")+1:]))
	held := regexp.MustCompile(`"held":[1-9]`)
	join := func(device string) {
		d.Run(device, "join", invitation, "--code", code)
		d.Wait("a hub holds the request", rig.AdminPatience, func() bool { return held.MatchString(d.Run(device, "status", "--json")) })
	}

	join("clinic3-2")
	id := d.Sign("admin1", atOffice, "add", "--csv", inventory, "--waiting")
	p.See("new-pc")
	p.Miss("still checking")
	p.Click("Approve")
	d.counts(id, true)
	p.Click("Take my approval back")
	d.counts(id, false)

	join("clinic3-3")
	p.See("second key has used the code of new-pc")
	if p.shows("Approve") {
		t.Error("the page offers to approve it")
	}
}
