package wallet

import (
	"fmt"
	"strings"
	"testing"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/roster"
)

func TestALongQueueIsCheckedAFewCardsAtATime(t *testing.T) {
	const changes = 52
	o := newOffice(t)
	for i := range changes {
		o.propose(0, roster.Change{Edit: []roster.MemberEdit{{Key: o.org.Key("clinic-1-device-1"), Tag: []string{fmt.Sprint("tag", i)}}}})
	}
	left := func() (first Card, cards []Card) {
		table, err := Lay(o.ledger, o.org.Admins[1].Public(), o.records[1], nil)
		o.must(err)
		return table.Cards[0], lists.Filter(table.Cards, func(c Card) bool { return strings.Contains(strings.Join(c.Warnings, " "), "too many changes wait") })
	}
	first, before := left()
	if len(before) != changes-maxApplied/changes || before[0].Routine {
		t.Fatalf("these are not checked: %+v", before)
	}
	o.tap(1, first.Approve)
	if _, after := left(); len(after) != len(before)-1 {
		t.Errorf("after an answer, %d are not checked", len(after))
	}
}
