package admins

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer"
	"qmesh/internal/proof/lab/scenario"
)

func (c coop) waits(device, id string) bool {
	return slices.ContainsFunc(c.pending(device).Waiting, func(item signer.Item) bool { return item.ID == id })
}

// One of the five has signed a removal at a desk with no connection. It may be saved there, so it is passed only
// once its signer has taken it back. The others never decide on it.
func TestFiveApprovalsLandAChangePastALoneRemoval(t *testing.T) {
	c := startCoop(t, `devices: [{on: clinic3-1, off: true}]`)
	const desk, dark, phone = "clinic1-1", "clinic3-1", "clinic4-1"
	removal := c.as(1, dark, "remove", phone)
	id := c.as(2, desk, "admin", "remove", "admin9")
	c.each([]int{3, 4, 5, 1, 2}, desk, "approve", id)
	if !slices.ContainsFunc(c.pending(desk).Waiting, func(item signer.Item) bool { return item.ID == id && item.Stage != signer.Saved }) {
		t.Fatal("it has passed a removal that may be saved")
	}
	c.each([]int{1}, desk, "reject", removal)
	c.passes([]int{3, 4, 5, 1, 2}, desk, id)
	c.stays(phone)
	c.each([]int{1}, desk, "approve", removal)
	c.passes([]int{1, 2, 3, 4, 5}, desk, removal)
	c.goes(phone, "vouchers")
	c.nobodyBlamed()
}

func TestEveryPrintedIDCanBeApproved(t *testing.T) {
	c := startCoop(t, "")
	const desk, other, stolen, found = "clinic1-1", "clinic2-1", "clinic4-1", "clinic4-2"
	wider := c.as(1, desk, "remove", stolen, found)
	narrower := c.as(1, desk, "remove", stolen)
	c.each([]int{2, 3, 4, 5}, other, "approve", narrower)
	c.goes(stolen, "vouchers")
	c.stays(found)
	c.each([]int{1}, desk, "reject", wider)

	// So can that of a change which the log has passed over.
	const laptop = "clinic4-3"
	passed := c.as(9, desk, "edit", laptop, "--tag", "passed")
	c.carry(firstFive, desk, "edit", laptop, "--tag", "first")
	c.passes(firstFive, desk, passed)
	c.lands("clinic1-gateway", passed) // the log also names what it passed over
	if !c.tagged(laptop, "passed") {
		t.Error("it was logged with no effect")
	}
}

func TestRejectCallsNoWaitingRemovalLogged(t *testing.T) {
	c := startCoop(t, "")
	const desk, one, other = "clinic1-1", "clinic4-1", "clinic4-2"
	id := c.as(1, desk, "remove", other)
	c.each([]int{2, 3}, desk, "reject", id)
	c.as(1, desk, "edit", "clinic3-1", "--tag", "y")
	c.as(1, desk, "remove", one, other)
	if r := c.TrySign("admin1", desk, "reject", id); r.Exit != 0 || strings.Contains(r.Stderr, "in the log") {
		t.Errorf("got %+v", r)
	}
	c.stays(one)
}

// Its proposer never takes it back, and goes on signing other changes. Those pass it once five others deny it.
func TestAChangeThatFiveRejectedStaysAway(t *testing.T) {
	c := startCoop(t, "")
	const desk, laptop = "clinic1-1", "clinic4-1"
	for _, args := range [][]string{{"edit", laptop, "--tag", "unwanted"}, {"remove", laptop}} {
		id := c.as(9, desk, args...)
		c.each(firstFive, desk, "reject", id)
		for _, tag := range []string{"first-", "second-"} {
			if c.waits(desk, id) {
				t.Fatalf("%v waits:\n%s", args, c.Run(desk, "pending"))
			}
			c.carry([]int{9, 1, 2, 3, 4, 5}, desk, "edit", "clinic4-2", "--tag", tag+args[0])
		}
		c.nothingWaits(desk)
	}
	if c.stays(laptop); c.tagged(laptop, "unwanted") {
		t.Error("it took effect")
	}
}

func TestTheWarningNamesEveryPhoneThatIsNotSuspended(t *testing.T) {
	c := startCoop(t, "")
	c.allowQuarantine("1", "--most", "1")
	phones := []string{"clinic4-1", "clinic4-2", "clinic4-3"}
	said := c.TrySign("admin1", "clinic1-1", append([]string{"remove"}, phones...)...).Stderr
	_, warning, _ := strings.Cut(said, "WARNING: signing does not suspend")
	warning, _, _ = strings.Cut(warning, "\n")
	suspended := c.Status("clinic1-1").Quarantined
	for _, phone := range phones {
		if slices.Contains(suspended, phone) == strings.Contains(warning, phone) {
			t.Errorf("%v are suspended, and the tool said:\n%s", suspended, said)
		}
	}
}

func TestADeviceIsNotCalledRemovedBeforeItIs(t *testing.T) {
	c := startCoop(t, "")
	const desk, laptop = "clinic1-1", "clinic4-1"
	id := c.as(1, desk, "remove", laptop)
	c.refused(1, desk, laptop+" is still a member", "edit", laptop, "--tag", "x")
	c.each([]int{2, 3, 4, 5}, desk, "approve", id)
	c.refused(1, desk, laptop+" (removed", "edit", laptop, "--tag", "x")
}

func TestASavedRemovalIsLoggedAheadOfALaterChange(t *testing.T) {
	c := startCoop(t, `devices: [{on: clinic3-1, off: true}]`)
	const desk, dark, phone = "clinic1-1", "clinic3-1", "clinic4-1"
	removal := c.as(1, desk, "remove", phone)
	c.each([]int{2, 3, 4}, desk, "approve", removal)
	c.carryFile(desk, dark)
	c.as(5, dark, "approve", removal)
	later := c.as(6, desk, "edit", "clinic4-2", "--tag", "later")
	for _, admin := range slices.Repeat([]int{7, 8, 9, 2, 6}, 3) {
		c.TrySign(fmt.Sprint("admin", admin), desk, "approve", later)
	}
	c.Fault(scenario.Start, dark)
	c.goes(phone, desk)
	c.each([]int{1, 2, 3, 4, 5, 6}, desk, "approve", "--all")
	if order := c.lands(desk, removal, later); order[0] != removal {
		t.Errorf("%s was saved before %s was proposed, and is logged after it", removal, later)
	}
}

// Each term holds the whole queue, and the next removal must read them all before it signs.
func TestRejectionsLeaveARemovalNoMoreToRead(t *testing.T) {
	c := startCoop(t, "")
	const desk, first, second = "clinic1-1", "clinic4-1", "clinic4-2"
	var ids []string
	for i := range 24 {
		ids = append(ids, c.as(1, desk, "edit", "clinic3-1", "--tag", fmt.Sprint("t", i)))
	}
	c.each([]int{3, 4, 5, 6}, desk, "approve", c.as(2, desk, "remove", first))
	for _, id := range ids[:12] {
		c.as(1, desk, "reject", id)
	}
	if terms := lists.Filter(c.load(desk).Nodes(), func(n *chain.Node) bool { return n.Header.Opener() }); len(terms) > 4 {
		t.Errorf("%d terms wait", len(terms))
	}
	c.each([]int{3, 4, 5, 6}, desk, "approve", c.as(2, desk, "remove", second))
	c.goes(second, "vouchers")
}
