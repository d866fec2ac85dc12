package admins

import (
	"slices"
	"strings"
	"testing"

	"qmesh/e2e/rig"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/scenario"
)

func TestALowerQuorumCompletesNoRemovalUnseen(t *testing.T) {
	c := startCoop(t, `quorum: 6, devices: [{on: clinic3-1, off: true}]`)
	const laptop, desk, warning = "clinic4-1", "clinic1-1", "cut off clinic4-1"
	// One admin approves before any signature has come, at a desk from which nothing leaves.
	id := c.as(1, "clinic3-1", "set", "quorum", "5")
	c.must(c.signedBy(desk, c.keyOf(laptop), 5, 6, 7, 8, 9).Err())
	proposed := c.TrySign("admin2", desk, "set", "quorum", "default")
	rig.WantText(t, proposed.Stderr, warning)
	rig.WantText(t, c.Run(desk, "pending"), warning)

	// That approval is not signed again until its owner has been shown what it would do.
	c.as(2, desk, "reject", strings.TrimSpace(proposed.Stdout))
	c.carry([]int{2, 3, 4, 5, 6, 7}, desk, "set", "lease", "3m")
	rig.WantText(t, c.TrySign("admin1", desk, "reject", c.as(3, desk, "set", "lease", "4m")).Stderr, warning)
	if item := c.pending(desk).Waiting; slices.ContainsFunc(item, func(i signer.Item) bool { return i.ID == id && len(i.Signed) > 0 }) {
		t.Errorf("it was signed again: %+v", item)
	}
	rig.WantText(t, c.TrySign("admin1", desk, "approve", id).Stderr, warning)
	c.stays(laptop)
	c.each([]int{4, 5, 6, 7, 8, 9}, desk, "approve", id)
	c.WaitStatus("the quorum falls", rig.AdminPatience, func(s api.Status) bool { return s.Thresholds.K == 5 }, desk)
	c.stays(laptop)
	c.as(5, desk, "remove", laptop)
	c.goes(laptop, "vouchers")
}

func TestRetiredAdminsRemoveNothing(t *testing.T) {
	c := startCoop(t, "")
	const archive, desk = "clinic4-1", "clinic1-1"
	c.as(1, desk, "remove", archive) // two stray signatures, which are never taken back
	c.as(9, desk, "remove", archive)
	admins := []int{1, 2, 3, 4, 5, 6, 7, 8, 9}
	for old := 1; old <= 5; old++ {
		c.replace(slices.DeleteFunc(slices.Clone(admins[1:7]), func(admin int) bool { return admin == 9 }), desk, old, old+10)
		admins = append(admins[1:], old+10)
	}
	c.Settle()
	if r := c.signedBy("clinic2-gateway", c.keyOf(archive), 1, 2, 3, 4, 5); !strings.Contains(r.Stderr, "not-an-admin") {
		t.Errorf("five retired keys gave %+v", r)
	}
	c.signedBy("clinic2-gateway", c.keyOf(archive), 1, 2, 3, 4, 5, 9)
	c.each([]int{6, 7, 8}, desk, "remove", archive)
	c.stays(archive)
	c.as(11, desk, "remove", archive)
	c.goes(archive, "vouchers")
}

// startSmallCoop is for tests in which every device must work through many thousands of keys.
func startSmallCoop(t *testing.T) coop {
	return coop{labtest.Start(t, `{seed: 1, sites: [{name: clinic, count: 4, devices: 2, networks: [flat]}]}`), t}
}

func TestNoAdminCanBlockItsRetirement(t *testing.T) {
	c := startSmallCoop(t)
	const phone, desk = "clinic4-1", "clinic1-1"
	for range 2 {
		c.must(c.signedBy("clinic3-gateway", madeUpKeys(60_000), 9).Err())
	}
	c.WaitStatus("the orders spread", rig.AdminPatience, func(s api.Status) bool { return s.Waiting == 2 }, desk)
	c.as(8, desk, "remove", phone)
	id := c.as(1, desk, "admin", "remove", "admin9")
	c.each([]int{2, 3, 8}, desk, "approve", id)
	rig.WantText(t, c.TrySign("admin4", desk, "approve", "--all").Stderr, "a key that no device has")
	c.each([]int{1, 2, 3, 8}, desk, "approve", "--all")
	c.WaitStatus("it is retired, and its orders are gone", rig.AdminPatience, func(s api.Status) bool {
		return !slices.Contains(s.Admins, "admin9") && s.Waiting == 0
	}, "vouchers")
	c.goes(phone, "vouchers")
}

func TestEveryCompleteOrderCanBeSent(t *testing.T) {
	c := startSmallCoop(t)
	const phone, desk = "clinic4-1", "clinic2-gateway"
	padded := func(admin, keys int) string {
		return c.signedBy(desk, append(madeUpKeys(keys-1), c.keyOf(phone)...), admin).Stderr
	}
	rig.WantText(t, padded(9, 125_001), "oversized")
	// Together these two are more than one message holds.
	padded(9, chain.MaxOrderList)
	padded(8, chain.MaxOrderList)
	c.must(c.signedBy(desk, c.keyOf(phone), 1, 2, 3).Err())
	for _, device := range c.Select("all", "!"+phone) {
		c.WaitStatus("it is cut off", rig.AdminPatience, func(s api.Status) bool { return slices.Contains(s.Barred, phone) }, device)
	}
}

func TestReplacingAnAdminNeverRaisesTheQuorum(t *testing.T) {
	c := startCoop(t, "")
	const desk, dark, phone, tablet = "clinic1-1", "clinic2-1", "clinic4-1", "clinic4-2"
	c.Fault(scenario.Partition, "clinic2")
	c.carry([]int{5, 6, 7, 8, 9}, desk, "admin", "add", c.newAdmin(10), "--replace", "admin9")
	rig.WantText(t, c.TrySign("", desk, "admin", "list").Stderr, "A change needs 5", "admin10 takes office")
	c.each([]int{1, 2, 3, 4, 5}, dark, "remove", phone)

	// The next change, whatever it is, also seats the successor.
	c.each([]int{4, 6, 7, 8, 1}, desk, "remove", tablet)
	c.goes(tablet, "clinic[134]-gateway")
	c.Fault(scenario.Heal, "clinic2")
	c.goes(phone, "vouchers")
	c.each([]int{1, 2, 3, 4, 5, 6, 7, 8}, desk, "approve", "--all")
	c.WaitStatus("nine admins need five", rig.AdminPatience, func(s api.Status) bool {
		return len(s.Admins) == 9 && slices.Contains(s.Admins, "admin10") && s.Thresholds.K == 5
	}, "vouchers")
	c.each([]int{10, 1, 2, 3, 4}, desk, "remove", "clinic4-3")
	c.goes("clinic4-3", "vouchers")
}

// Five admins sign at a dark site, and one of them then votes for its own retirement.
func TestAnOrderOutlivesItsSignersRetirement(t *testing.T) {
	c := startCoop(t, "")
	const desk, dark, phone = "clinic1-1", "clinic2-1", "clinic4-1"
	c.Fault(scenario.Partition, "clinic2")
	c.must(c.signedBy(dark, c.keyOf(phone), 1, 2, 3, 4).Err())
	c.as(9, dark, "remove", phone)
	c.carry([]int{9, 5, 6, 7, 8, 1}, desk, "admin", "remove", "admin9")
	c.Fault(scenario.Heal, "clinic2")
	c.goes(phone, "vouchers")
	c.Finish(check.CutOff)
}
