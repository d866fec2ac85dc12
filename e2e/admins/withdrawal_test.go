package admins

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/lab"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/scenario"
)

// carry is change, where other entries wait too.
func (c coop) carry(admins []int, device string, args ...string) {
	c.t.Helper()
	c.passes(admins, device, c.as(admins[0], device, args...))
}

// passes has some admins approve a change, twice if the first round has to get past other entries.
func (c coop) passes(admins []int, device, id string) {
	c.t.Helper()
	unsaved := func(item signer.Item) bool { return item.ID == id && item.Stage != signer.Saved }
	for _, admin := range slices.Concat(admins, admins) {
		if slices.ContainsFunc(c.pending(device).Waiting, unsaved) {
			c.as(admin, device, "approve", id)
		}
	}
	c.Wait(id+" is accepted", rig.AdminPatience, func() bool { return strings.Contains(c.Run(device, "log", "--json"), id) })
}

// replace has some admins replace one, and sign again so that the successor takes office.
func (c coop) replace(admins []int, device string, old, successor int) {
	c.t.Helper()
	c.carry(admins, device, "admin", "add", c.newAdmin(successor), "--replace", fmt.Sprint("admin", old))
	waiting := c.pending(device).Waiting
	seat := slices.IndexFunc(waiting, func(item signer.Item) bool { return strings.HasPrefix(item.Summary, "seat ") })
	c.passes(admins, device, waiting[seat].ID)
	c.WaitStatus("the successor is seated", rig.AdminPatience, func(s api.Status) bool { return slices.Contains(s.Admins, fmt.Sprint("admin", successor)) }, device)
}

// signedBy hands a device some admins' signatures against some keys, past the tool.
func (c coop) signedBy(device string, keys []wire.Key, admins ...int) lab.Result {
	c.t.Helper()
	l, order := c.load(device), chain.Order{}
	for _, admin := range admins {
		one := chaintest.Sign(l.Scope(), l.Head(), c.AdminKey(fmt.Sprint("admin", admin)), keys)
		order.Keys, order.Sigs = one.Keys, append(order.Sigs, one.Sigs...)
	}
	return c.Try(device, "import", rig.TempFileOf(c.t, chain.Bundle{Orders: []chain.Order{order}}.Encode()))
}

func (c coop) keyOf(device string) []wire.Key { return []wire.Key{c.DeviceKey(device).Public()} }

func madeUpKeys(n int) []wire.Key {
	keys := make([]wire.Key, n)
	for i := range keys {
		rand.Read(keys[i][:])
	}
	return keys
}

func (c coop) lists(at, device string) bool {
	return strings.Contains(c.Run(at, "devices"), device+" ")
}

// stays checks, after time for any order to spread, that no gateway has cut a device off.
func (c coop) stays(device string) {
	c.t.Helper()
	time.Sleep(time.Second)
	for _, at := range c.Select("vouchers") {
		if !c.lists(at, device) {
			c.t.Fatalf("%s has cut off %s:\n%s", at, device, c.Run(at, "pending"))
		}
	}
}

func (c coop) goes(device string, on ...string) {
	c.t.Helper()
	for _, at := range slices.DeleteFunc(c.Select(on...), func(at string) bool { return at == device }) {
		c.Wait(at+" cuts off "+device, 30*time.Second, func() bool { return !c.lists(at, device) })
	}
}

func (c coop) nothingWaits(on ...string) {
	c.t.Helper()
	c.WaitStatus("nothing waits", rig.AdminPatience, func(s api.Status) bool { return s.Waiting == 0 }, on...)
}

func TestWithdrawnSignaturesCountNowhere(t *testing.T) {
	c := startCoop(t, "")
	const laptop, desk, other = "clinic4-1", "clinic1-1", "clinic2-1"
	id := c.as(1, desk, "remove", laptop)
	c.each([]int{2, 3, 4}, desk, "approve", id)
	line, file := c.Run(desk, "order", laptop), filepath.Join(t.TempDir(), "before")
	c.Run(desk, "export", file)
	c.sees(other, id, 4)
	c.each([]int{1, 2, 3, 4, 5, 6, 7, 8}, other, "reject", id)
	c.nothingWaits()

	// Neither a replay, nor a restart, nor approving everything brings them back.
	c.Fault(scenario.Restart, "clinic3")
	if r := c.Try("clinic3-1", "import", line); r.Exit == 0 || !strings.Contains(r.Stderr, "withdrawn") {
		t.Errorf("importing withdrawn signatures gave %+v", r)
	}
	c.Try("clinic3-1", "import", file)
	c.as(9, desk, "approve", "--all")
	c.nothingWaits()
	c.as(9, "clinic3-1", "remove", laptop)
	if item := c.sees(desk, id, 1); !slices.Equal(item.Order.Signed, []string{"admin9"}) || len(item.Against) != 8 {
		t.Errorf("%+v", item)
	}
	c.stays(laptop)
	c.as(9, desk, "reject", id)

	// Nor does a lower quorum, after the log has moved on.
	c.carry([]int{5, 6, 7, 1, 2}, desk, "admin", "remove", "admin8", "admin9")
	c.carry([]int{5, 6, 7, 1, 2}, desk, "set", "quorum", "default")
	c.as(5, desk, "remove", laptop)
	c.stays(laptop)
	rig.WantTunnel(t, c.Lab, laptop, desk)

	// Admins who change their minds again count again.
	c.each([]int{1, 2}, desk, "approve", id)
	c.stays(laptop)
	c.as(3, desk, "remove", laptop)
	c.goes(laptop, "all")
	c.Settle()
	if notes := c.pending(desk).Notes; len(notes) != 1 || !strings.Contains(notes[0], "qmesh admin close") {
		t.Error(notes)
	}
	c.Finish(check.Quorum, check.CutOff, check.NeverLost)
}

func TestAWithdrawnChangeLandsOnlyIfApprovedAgain(t *testing.T) {
	c := startCoop(t, threeJoining)
	const desk = "clinic1-1"
	id := c.backs([]int{1, 2, 3, 4}, desk, "clinic1-3")
	c.sees("clinic2-1", id, 4)
	c.Fault(scenario.Stop, "clinic2-1")
	c.each([]int{1, 2, 3, 4}, desk, "reject", id)
	c.nothingWaits("vouchers")
	c.as(9, desk, "approve", id)
	c.Fault(scenario.Start, "clinic2-1")
	c.Wait("a device that was off hears of it", rig.AdminPatience, func() bool {
		waiting := c.pending("clinic2-1").Waiting
		return len(waiting) == 1 && len(waiting[0].Against) == 4 && slices.Equal(waiting[0].Signed, []string{"admin9"})
	})
	if s := c.Status(desk); s.Position > 0 {
		t.Fatal("one admin's approval added a device")
	}
	c.each([]int{1, 2, 3, 4}, desk, "approve", id)
	c.admitted("clinic1-3")
	c.Finish(check.Quorum, check.NeverLost)
}

func TestASignatureRejectedAtItsDeskNeverLeaves(t *testing.T) {
	c := startCoop(t, `devices: [{on: [clinic3-1, clinic3-2], off: true}]`)
	const laptop, desk = "clinic4-1", "clinic1-1"
	id := c.as(1, "clinic3-1", "remove", laptop)
	c.as(1, "clinic3-1", "reject", id)
	c.as(6, "clinic3-2", "remove", laptop)
	c.each([]int{2, 3, 4, 5}, desk, "remove", laptop)
	c.as(1, desk, "edit", "clinic2-1", "--tag", "imaging")
	c.as(6, desk, "reject", id) // its signature would be the fifth
	c.as(6, desk, "edit", "clinic2-2", "--tag", "imaging")
	c.stays(laptop)
}

func TestRejectingOneRemovalKeepsAnother(t *testing.T) {
	c := startCoop(t, "")
	const found, stolen, desk = "clinic4-1", "clinic4-2", "clinic1-1"
	both := c.as(1, desk, "remove", found, stolen)
	c.each([]int{2, 3, 4}, desk, "approve", both)
	c.each([]int{1, 2, 3, 4}, desk, "remove", stolen)
	c.each([]int{1, 2, 3, 4}, desk, "reject", both)
	c.as(5, desk, "remove", found)
	c.as(5, desk, "remove", stolen)
	c.goes(stolen, "vouchers")
	c.stays(found)
}

func TestAnOrderCompletedAcrossAPartitionStands(t *testing.T) {
	c := startCoop(t, "")
	const laptop, desk, dark = "clinic4-1", "clinic1-1", "clinic2-1"
	id := c.as(1, desk, "remove", laptop)
	c.each([]int{2, 3, 4}, desk, "approve", id)
	c.sees(dark, id, 4)
	c.Fault(scenario.Partition, "clinic2")
	c.each([]int{1, 2}, desk, "reject", id)
	c.as(5, dark, "approve", id)
	if !c.lists(desk, laptop) || c.lists(dark, laptop) {
		t.Fatal("the order should be complete on one side only")
	}
	c.Fault(scenario.Heal, "clinic2")
	c.goes(laptop, "all")
	for _, at := range []string{desk, dark} {
		c.Wait(at+" tells the admins", rig.AdminPatience, func() bool {
			return strings.Contains(c.Run(at, "pending"), "although admin1, admin2 withdrew") && strings.Contains(c.Log(at), "too-late")
		})
	}
	c.Finish(check.CutOff)
}

func TestAWithdrawalGoesByText(t *testing.T) {
	c := startCoop(t, "")
	const laptop, desk, dark = "clinic4-1", "clinic1-1", "clinic2-1"
	id := c.as(1, desk, "remove", laptop)
	c.each([]int{2, 3, 4}, desk, "approve", id)
	c.sees(dark, id, 4)
	c.Fault(scenario.Partition, "clinic2")
	c.as(1, desk, "reject", id)
	c.Run(dark, "import", c.Run(desk, "order", laptop, "--by", "admin1"))
	c.as(5, dark, "approve", id)
	c.stays(laptop)
	c.as(1, desk, "approve", id)
	c.Run(dark, "import", c.Run(desk, "order", laptop, "--by", "admin1"))
	c.goes(laptop, "clinic2")
}
