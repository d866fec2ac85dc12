package admins

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"qmesh/e2e/rig"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/scenario"
)

// logged returns the changes that a device has accepted, in order, with the ids by which admins know them.
func (c coop) logged(device string) (changes []roster.Change, ids []string) {
	c.t.Helper()
	l := c.load(device)
	for position := range l.Head().Header.Position {
		record, _ := l.Record(position + 1)
		body, err := record.Entry.Open()
		c.must(err)
		for _, change := range body.Changes {
			changes, ids = append(changes, change), append(ids, signer.ID(&change).Short())
		}
	}
	return changes, ids
}

func (c coop) lands(device string, ids ...string) (order []string) {
	c.t.Helper()
	c.Wait(fmt.Sprint(ids, " land"), rig.AdminPatience, func() bool {
		_, all := c.logged(device)
		order = slices.DeleteFunc(all, func(id string) bool { return !slices.Contains(ids, id) })
		return len(order) >= len(ids)
	})
	return order
}

func (c coop) carryFile(from, to string) {
	c.t.Helper()
	file := filepath.Join(c.t.TempDir(), "stick")
	c.Run(from, "export", file)
	c.Try(to, "import", file) // it may hold all of that
}

func (c coop) tagged(device, tag string) bool {
	m, _ := c.load("clinic1-gateway").Roster().ByName(device)
	return slices.Contains(m.Tags, tag)
}

// Every admin runs one command for each change, at the desk of their own clinic.
func TestAnApprovalIsGivenOnce(t *testing.T) {
	c := startCoop(t, "")
	const stolen = "clinic4-2"
	desk := func(admin int) string { return fmt.Sprintf("clinic%d-1", 1+admin%3) }
	votes := map[string]int{}
	approve := func(id string, admins ...int) {
		for _, admin := range admins {
			c.sees(desk(admin), id, votes[id])
			c.as(admin, desk(admin), "approve", id)
			votes[id]++
		}
	}
	propose := func(admin int, args ...string) string {
		for id, n := range votes {
			c.sees(desk(admin), id, n)
		}
		id := c.as(admin, desk(admin), args...)
		votes[id] = 1
		return id
	}
	routine := propose(7, "edit", "clinic4-1", "--tag", "x")
	approve(routine, 8, 9)
	removal := propose(1, "remove", stolen)
	unrelated := propose(2, "edit", "clinic4-1", "--tag", "y")
	approve(removal, 2, 3, 8, 9)
	c.goes(stolen, "vouchers")
	approve(unrelated, 7, 6, 5)
	if item := c.sees("clinic4-1", routine, 3); len(item.Signed) != 3 || len(item.Earlier) > 0 {
		t.Fatalf("the later proposals cost it a vote: %+v", item)
	}
	c.sees(desk(4), unrelated, 4)
	c.as(4, desk(4), "approve", "--all")
	votes[routine]++
	approve(routine, 1)
	c.lands("clinic4-1", routine, removal, unrelated)
	if slot := c.load("clinic4-1").Head().Header.Slot; slot.Term > 0 {
		t.Errorf("somebody had to sign again, for slot %v", slot)
	}
	c.nobodyBlamed()
	c.Finish(check.OneChain)
}

func TestAChangeThatNobodyWantsBlocksNoOther(t *testing.T) {
	c := startCoop(t, "")
	const desk, laptop = "clinic1-1", "clinic4-1"

	// Four sign it and think better of it. Any five then land the next, with one command each.
	regretted := c.as(6, desk, "edit", laptop, "--tag", "regretted")
	c.each([]int{7, 8, 9}, desk, "approve", regretted)
	c.each([]int{6, 7, 8, 9}, desk, "reject", regretted)
	c.change([]int{1, 2, 7, 8, 9}, desk, "edit", laptop, "--tag", "next")

	// So it is after a false alarm.
	c.as(5, desk, "reject", c.as(5, desk, "remove", laptop))
	c.change([]int{1, 2, 3, 4, 5}, desk, "edit", laptop, "--tag", "found")

	// Its proposer is never heard of again, and the others' agents pass it over.
	abandoned := c.as(9, desk, "edit", laptop, "--tag", "abandoned")
	last := c.as(1, desk, "edit", laptop, "--tag", "last")
	c.each([]int{2, 3, 4, 5}, desk, "approve", last)
	if item := c.sees(desk, last, 5); len(item.WaitsFor) != 1 || item.WaitsFor[0].Denials != 5 || item.Or != "qmesh reject "+abandoned {
		t.Errorf("it does not say how to go ahead: %+v", item)
	}
	for admin := 1; admin <= 5; admin++ {
		c.Background(fmt.Sprint("admin", admin), desk, "agent", "--every", "200ms")
	}
	c.lands("clinic1-gateway", last)
	for tag, want := range map[string]bool{"regretted": false, "next": true, "abandoned": false, "last": true} {
		if c.tagged(laptop, tag) != want {
			t.Errorf("tag %s is in force: %v", tag, !want)
		}
	}
	c.nobodyBlamed()
}

// Five save a change at a laptop that is switched off. The other four then start on another, and one of the five helps them.
func TestAChangeSavedOutOfSightKeepsItsPlace(t *testing.T) {
	c := startCoop(t, "")
	const offline, desk, laptop = "clinic1-1", "clinic2-1", "clinic4-1"
	c.Fault(scenario.Stop, offline)
	for trial := range 6 {
		older := c.as(1, offline, "edit", laptop, "--tag", fmt.Sprint("older", trial))
		c.each([]int{2, 3, 4, 5}, offline, "approve", older)
		newer := c.as(6, desk, "edit", laptop, "--tag", fmt.Sprint("newer", trial))
		helper := []int{1, 5}[trial%2] // admin5 was told that it is saved
		c.each([]int{helper, 6, 7, 8, 9}, desk, "approve", "--all")
		c.lands(desk, newer)
		c.carryFile(offline, desk)
		if order := c.lands(desk, older, newer); order[0] != older {
			t.Fatalf("with the help of admin%d, the newer change landed first", helper)
		}
		c.carryFile(desk, offline)
	}
	c.nobodyBlamed()
}

// hand gives a device an entry with some admins' votes, past the tool.
func (c coop) hand(device string, n *chain.Node, admins ...int) {
	c.t.Helper()
	scope, r := wire.Scope{Log: c.Status(device).Log}, chain.Record{Entry: n.Entry}
	for _, admin := range admins {
		v, err := chain.SignVote(scope, c.AdminKey(fmt.Sprint("admin", admin)), n.Header, nil)
		c.must(err)
		r.Votes = append(r.Votes, v)
	}
	c.Try(device, "import", rig.TempFileOf(c.t, chain.Bundle{Records: []chain.Record{r}}.Encode()))
}

// Admins at two desks that cannot seal have each saved one removal, under an id of their own.
func TestARemovalSavedTwiceIsLoggedOnce(t *testing.T) {
	c := startCoop(t, "")
	const desk, victim = "clinic1-1", "clinic4-2"
	head := c.load(desk).Head()
	id := c.as(1, desk, "remove", victim)
	first := c.load(desk).Nodes()[0]
	again := first.Changes[0]
	again.Nonce[0]++
	second := head.Extend(chain.Header{Slot: chain.Slot{Term: 1}, Lists: []wire.Hash{first.Hash}}, chain.Body{Changes: []roster.Change{again}})
	c.each([]int{2, 3, 4, 5}, desk, "approve", id)
	c.lands(desk, id)
	c.hand(desk, second, 5, 6, 7, 8, 9)
	next := c.as(1, desk, "edit", "clinic4-1", "--tag", "x")
	c.passes([]int{1, 2, 3, 4, 5}, desk, next)
	if order := c.lands(desk, id, next); len(order) != 2 {
		t.Fatalf("the log has %v", order)
	}
	c.nothingWaits(desk)
}

// Admin9 opens a term before every command, and lists a chain that it shows only when one more vote would do.
func TestAnAdminWhoHidesEntriesHoldsNothingUp(t *testing.T) {
	c := startCoop(t, "")
	const desk, offline, laptop = "clinic1-1", "clinic2-1", "clinic4-1"
	c.Fault(scenario.Stop, offline)
	x, y := c.as(1, desk, "edit", laptop, "--tag", "x"), c.as(2, offline, "edit", laptop, "--tag", "y")
	c.carryFile(offline, desk)
	start := c.load(desk)
	var own []*chain.Node
	hidden := map[wire.Hash][]*chain.Node{}
	open := func(held []*chain.Node, changes ...roster.Change) *chain.Node {
		h := chain.Header{}
		for _, n := range slices.Concat(held, own) {
			h.Slot.Term, h.Lists = max(h.Slot.Term, n.Header.Slot.Term+1), append(h.Lists, n.Hash)
		}
		slices.SortFunc(h.Lists, wire.Hash.Compare)
		h.Lists = slices.Compact(h.Lists)
		own = append(own, start.Head().Extend(h, chain.Body{Changes: changes}))
		return own[len(own)-1]
	}
	for command := 0; ; command++ {
		l := c.load(desk)
		if len(l.Nodes()) == 0 || l.Head().Hash != start.Head().Hash {
			break
		} else if command == 20 {
			t.Fatalf("nothing has landed:\n%s", c.Run(desk, "pending"))
		}
		var entries []chain.Entry
		for _, n := range l.Nodes() {
			for i := 0; len(n.Votes) == 4 && i < len(hidden[n.Hash]); i++ {
				c.hand(desk, hidden[n.Hash][i], 9)
			}
		}
		l = c.load(desk)
		for _, n := range l.Nodes() {
			entries = append(entries, n.Entry)
		}
		order, err := l.CarryOrder(entries)
		c.must(err)
		a, b := start.Nodes()[0].Changes[0], start.Nodes()[1].Changes[0]
		if order[0] != a.ID() {
			a, b = b, a
		}
		parent := open(l.Nodes(), b)
		own = append(own, parent.Extend(chain.Header{Slot: chain.Slot{Term: parent.Header.Slot.Term, Step: 1}}, chain.Body{Changes: []roster.Change{a}}))
		lure := open(l.Nodes(), a, b)
		hidden[lure.Hash] = own[len(own)-3 : len(own)-1]
		c.hand(desk, lure, 9)
		c.TrySign(fmt.Sprint("admin", 1+command%5), desk, "approve", "--all")
	}
	c.passes([]int{1, 2, 3, 4, 5}, desk, x)
	c.lands(desk, x, y)
	c.nobodyBlamed()
}
