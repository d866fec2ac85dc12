package admins

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"qmesh/e2e/rig"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/scenario"
)

// Each stale copy of the four signatures meets the fifth where no withdrawal has been heard.
func TestWithdrawnSignaturesReturnByNoRoute(t *testing.T) {
	c := startCoop(t, "")
	const phone, desk, off, dark, restored = "clinic4-1", "clinic1-1", "clinic1-2", "clinic2-1", "clinic3-1"
	c.allowQuarantine("1")
	id := c.as(1, desk, "remove", phone)
	c.each([]int{2, 3, 4}, desk, "approve", id)
	for _, at := range []string{off, dark, restored} {
		c.sees(at, id, 4)
	}
	old, backup := c.Run(desk, "order", phone), t.TempDir()
	c.Fault(scenario.Stop, off, restored)
	c.Fault(scenario.Partition, "clinic2")
	database := func(dir string) string { return filepath.Join(dir, "state.db") }
	copyFile := func(from, to string) {
		data, err := os.ReadFile(database(from))
		c.must(err)
		c.must(os.WriteFile(database(to), data, 0o600))
	}
	copyFile(c.StateDir(restored), backup)
	c.Fault(scenario.Start, restored)

	c.each([]int{1, 2, 3, 4}, desk, "reject", id)
	c.as(5, desk, "remove", phone)
	c.suspend([]string{desk, restored}, phone)
	fifth := c.Run(desk, "order", phone, "--by", "admin5")
	c.Run(dark, "import", fifth)
	c.Try("clinic2-2", "import", old+fifth)
	c.Fault(scenario.Stop, restored)
	copyFile(backup, c.StateDir(restored))
	c.Fault(scenario.Start, off, restored)
	c.Fault(scenario.Heal)
	for _, at := range []string{off, dark, restored} {
		c.Wait(at+" hears the withdrawals", rig.AdminPatience, func() bool {
			waiting := c.pending(at).Waiting
			return len(waiting) == 1 && len(waiting[0].Against) == 4
		})
	}
	c.stays(phone)

	// The same four can still mean it again.
	c.each([]int{1, 2, 3, 4}, desk, "remove", phone)
	c.goes(phone, "all")
}

func TestALowerQuorumRevivesNoWithdrawnSignature(t *testing.T) {
	c := startCoop(t, `quorum: 6`)
	const phone, desk = "clinic4-1", "clinic1-1"
	id := c.as(1, desk, "remove", phone)
	c.each([]int{2, 3, 4, 5}, desk, "approve", id)
	old := c.Run(desk, "order", phone)
	c.each([]int{1, 2, 3, 4, 5}, desk, "reject", id)
	c.carry([]int{6, 7, 8, 9, 1, 2}, desk, "set", "quorum", "5")
	c.Settle()
	c.Try("clinic2-1", "import", old)
	c.stays(phone)

	c.each([]int{1, 2, 3, 4, 5}, desk, "remove", phone)
	c.goes(phone, "all")
}

// The signer whom the two quorums share votes for the replacement first, so nobody can hand the removal over.
func TestARemovalStandsWhoeverRetiresAfterwards(t *testing.T) {
	c := startCoop(t, "")
	const desk, dark, phone, tablet = "clinic1-1", "clinic2-1", "clinic4-1", "clinic4-2"
	c.Fault(scenario.Partition, "clinic2")
	id := c.as(1, desk, "admin", "add", c.newAdmin(10), "--replace", "admin9")
	c.each([]int{9, 6, 7, 8, 1}, dark, "remove", phone)
	c.each([]int{2, 3, 4, 5}, desk, "approve", id)
	c.lands(desk, id)
	c.Fault(scenario.Heal)
	c.goes(phone, "all")

	for range 2 { // before it is logged, and after
		record, _ := c.recordOf(desk, phone)
		c.same("the record's signers", slices.Sorted(slices.Values(record.Names())), "[admin1 admin6 admin7 admin8 admin9]")
		c.logs([]int{1, 2, 3, 4, 5}, desk, phone)
	}
	if row := fmt.Sprint(c.rowsOn(desk, "remove "+phone+" ")); !strings.Contains(row, "admin9") {
		t.Errorf("the CSV omits the retired signer: %s", row)
	}

	// The retired key completes nothing that was begun without it.
	c.each([]int{1, 2, 3, 4}, desk, "remove", tablet)
	c.signedBy(desk, c.keyOf(tablet), 1, 2, 3, 4, 9)
	c.stays(tablet)
	c.Finish(check.CutOff)
}

func TestAnOldFileLandsNoWithdrawnVote(t *testing.T) {
	c := startCoop(t, "")
	const desk, dark, device = "clinic1-1", "clinic2-1", "clinic4-1"
	ahead := c.as(9, desk, "edit", device, "--tag", "harmless")
	regretted := c.as(1, desk, "edit", device, "--tag", "regretted")
	c.each([]int{2, 3, 4}, desk, "approve", regretted)
	c.sees(dark, regretted, 4)
	c.Fault(scenario.Partition, "clinic2")
	c.as(1, desk, "reject", regretted)
	c.as(5, desk, "approve", regretted)
	c.as(5, dark, "approve", ahead) // its record hands over the fifth vote, where the first still counts
	c.each([]int{6, 7, 8, 2}, desk, "approve", ahead)
	c.lands(desk, ahead)
	c.carryFile(dark, desk)
	c.Fault(scenario.Heal)
	c.Settle()
	if c.tagged(device, "regretted") {
		t.Fatal("a withdrawn vote landed a change")
	}

	// The fifth vote that counts decides it, also while it waits for another change.
	c.as(9, desk, "edit", device, "--tag", "slow")
	decided := c.as(1, desk, "edit", device, "--tag", "decided")
	c.each([]int{2, 3, 4, 5}, desk, "approve", decided)
	if r := c.TrySign("admin1", desk, "reject", decided); r.Exit == 0 {
		t.Errorf("a change with five approvals was rejected: %+v", r)
	}
	c.Finish(check.Quorum, check.NeverLost)
}

func TestAChangeDecidedUnawareStandsAndIsReported(t *testing.T) {
	c := startCoop(t, "")
	const desk, dark = "clinic1-1", "clinic2-1"
	id := c.as(1, desk, "edit", "clinic4-1", "--tag", "raced")
	c.each([]int{2, 3, 4}, desk, "approve", id)
	c.sees(dark, id, 4)
	c.Fault(scenario.Partition, "clinic2")
	c.as(1, desk, "reject", id)
	c.as(5, dark, "approve", id)
	c.Fault(scenario.Heal)
	c.lands(desk, id)
	for _, at := range []string{desk, dark} {
		c.Wait(at+" tells the admins", rig.AdminPatience, func() bool {
			return strings.Contains(c.Run(at, "pending"), "although admin1 withdrew") && strings.Contains(c.Log(at), "too-late")
		})
	}
}

func TestARetiredKeysVoteDecidesNothing(t *testing.T) {
	c := startCoop(t, `devices: [{on: clinic3-1, off: true}]`)
	const desk, dark, device = "clinic1-1", "clinic3-1", "clinic4-1"
	restore := c.forget(9)
	c.as(6, dark, "edit", device, "--tag", "other")
	late := c.as(6, dark, "edit", device, "--tag", "late")
	c.each([]int{7, 8, 1}, dark, "approve", late)
	c.carry([]int{2, 3, 4, 5, 9}, desk, "admin", "remove", "admin9")
	restore()
	c.as(9, dark, "approve", late)
	c.carryFile(dark, desk)
	c.sees(desk, late, 4)
	c.each([]int{3, 4, 5, 1, 6, 7, 8}, desk, "approve", c.as(2, desk, "edit", "clinic4-2", "--tag", "unrelated"))
	if c.Settle(); c.tagged(device, "late") {
		t.Fatal("four serving admins and a retired key landed a change")
	}
	item := c.sees(desk, late, 4)
	for _, name := range slices.Concat(item.Signed, item.Earlier) {
		if slices.Contains([]string{"admin2", "admin3", "admin4", "admin5"}, name) {
			t.Errorf("%s signed it unasked", name)
		}
	}
}

// Hashes would order the two rightly half of the time, so it plays six thaws.
func TestAThawKeepsSavedChangesInTheirOrder(t *testing.T) {
	c := startCoop(t, `devices: [{on: [clinic3-1, clinic3-2], off: true}]`)
	const desk, here, there = "clinic1-1", "clinic3-1", "clinic3-2"
	save := func(at, tag string, admins ...int) string {
		id := c.as(admins[0], at, "edit", "clinic4-1", "--tag", tag)
		c.each(admins[1:], at, "approve", id)
		if item := c.sees(at, id, 5); item.Stage != signer.Saved {
			t.Fatalf("%+v", item)
		}
		return id
	}
	for round := range 6 {
		c.carryFile(desk, here)
		c.carryFile(desk, there)
		restore := c.forget(5)
		first := save(here, fmt.Sprint("first", round), 1, 2, 3, 4, 5)
		restore()
		second := save(there, fmt.Sprint("second", round), 6, 7, 8, 9, 5)
		c.carryFile(there, here)
		c.carryFile(here, desk)
		c.each([]int{2, 3, 4, 6}, desk, "approve", c.as(1, desk, "pardon", "admin5"))
		if order := c.lands(desk, first, second); order[0] != first {
			t.Fatalf("%s was saved before %s was proposed, and is logged after it", first, second)
		}
		c.WaitStatus("the log thaws", rig.AdminPatience, func(s api.Status) bool { return !s.Frozen }, desk)
	}
}
