package wallet

import (
	"fmt"
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// A Report is a member's request to remove a device. Grounds is the reason that its removal would log.
type Report struct {
	Hash    wire.Hash
	Device  wire.Key
	Grounds string
}

// A Table lays out the cards for one admin and one ledger.
type Table struct {
	session *signer.Session
	ledger  *chain.Ledger
	sit     signer.Situation
	admin   string
	// whose and spared are what the session began with.
	whose  Admin
	spared []wire.Key
	// inTheWay holds the ids of the changes that hold up an approved one.
	inTheWay map[string]bool
	reports  map[wire.Key][]Report
	// Notes concern the whole log. Asides do too, but bear on nothing that waits.
	Notes, Asides []string
	// Cards holds what waits: removals, with the newest report first, and then the rest.
	Cards []Card
	// Owes means that a decided change waits for a vote of this admin's.
	Owes bool
	// Undelivered holds signatures of the admin's that the cards count and the ledger lacks.
	Undelivered chain.Bundle
}

// LayRemovals is Lay, but leaves every card that does more than cut a device off Unchecked, so that a long queue hides no theft. See Checks.
// It needs no secret. Reports are oldest first. Spared holds the devices on which the admin has dismissed one, which a restored record may not know.
func LayRemovals(l *chain.Ledger, admin Admin, reports []Report, spared ...wire.Key) (*Table, error) {
	s, err := admin.begin(l, shut(admin.Key))
	if err != nil {
		return nil, err
	}
	s.Dismissed(spared)
	t := &Table{session: s, ledger: l, whose: admin, spared: spared, admin: signer.AdminName(l.Roster().Authority(), admin.Key), reports: map[wire.Key][]Report{}}
	newest := map[wire.Key]int{}
	for i, r := range reports {
		t.reports[r.Device], newest[r.Device] = append(t.reports[r.Device], r), i+1
	}
	sit := s.Survey()
	t.sit = sit
	named, thefts := map[string]bool{}, t.reviewUrgent()
	t.inTheWay = map[string]bool{}
	for _, item := range sit.Waiting {
		for _, o := range item.WaitsFor {
			t.inTheWay[o.ID] = true
		}
	}
	for _, item := range sit.Waiting {
		var f *findings
		if item.Urgent(l) && new(item.Change()).OnlyRemoves() {
			f = thefts.of(item, nil)
		}
		card := t.card(item, f)
		t.Owes = t.Owes || (item.Settled() || item.Seating) && t.owes(item)
		if named[card.Name] {
			card.Name = item.ID
		}
		t.Cards, named[card.Name] = append(t.Cards, card), true
	}
	for _, r := range reports {
		if !named[r.Device.String()] && !l.Barred(r.Device) {
			t.Cards, named[r.Device.String()] = append(t.Cards, t.Removal(r.Device, r.Grounds)), true
		}
	}
	place := func(c Card) int {
		switch {
		case !c.Urgent:
			return 1
		case c.Device == nil:
			return 0
		}
		return -newest[c.Device.Key]
	}
	lists.SortStable(t.Cards, func(a, b Card) int { return place(a) - place(b) })
	t.sortNotes(sit)
	t.Undelivered = s.Undelivered()
	return t, nil
}

// sortNotes fills in Notes and Asides. The signatures on a rejected removal are a warning only to those who can take them back.
func (t *Table) sortNotes(sit signer.Situation) {
	t.Asides = slices.Concat(sit.Asides, lists.Among(sit.Notes, lists.Map(sit.Abandoned, t.session.StillCounts)))
	t.Notes = lists.Without(sit.Notes, t.Asides)
	var signed []string
	for _, item := range sit.Abandoned {
		for _, key := range item.CutsOff(t.ledger) {
			onACard := slices.ContainsFunc(t.Cards, func(c Card) bool { return slices.Contains(c.Removes, key) })
			if told := account.Now(t.ledger, key); !onACard && slices.Contains(told.Names(), t.admin) {
				signed = append(signed, told.Device)
			}
		}
	}
	if slices.Sort(signed); len(signed) > 0 {
		t.Notes = append(t.Notes, fmt.Sprintf("Your approval still counts against %s, though the removal was rejected. To take it back, search for the device below.",
			strings.Join(slices.Compact(signed), ", ")))
	}
}

func (t *Table) owes(item signer.Item) bool { return t.session.Owes(item) || t.session.CanPress(item) }

func (t *Table) reportsOn(c roster.Change) (reports []Report) {
	for _, key := range c.Remove {
		reports = append(reports, t.reports[key]...)
	}
	return reports
}

func (t *Table) dismissing(c roster.Change) (hashes []wire.Hash) {
	for _, report := range t.reportsOn(c) {
		hashes = append(hashes, report.Hash)
	}
	return hashes
}
