package desk

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/roster"
)

func TestAPageGetsATheftAtOnceAndEveryOtherCardInTheEnd(t *testing.T) {
	const chores = 60
	r := enrolled(t)
	r.ledger = r.org.Ledger()
	var changes []roster.Change
	for i := range chores {
		changes = append(changes, r.org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: r.org.Key("clinic-1-device-1"), Tag: []string{fmt.Sprint("tag", i%8)}, Join: []string{fmt.Sprint("n", i)}}}}))
	}
	_, err := r.ledger.Add(r.org.Queue(append(changes, r.org.Remove("clinic-1-device-2"))...))
	r.must(err)
	offered := func() []card {
		var s state
		r.must(json.Unmarshal(r.reply("GET state", passkeyToken, "").Body.Bytes(), &s))
		return lists.Filter(s.Cards, func(c card) bool { return c.Approve != nil })
	}
	r.memo.checking.Lock() // so that the other cards take for ever
	if cards := offered(); len(cards) != 1 || !cards[0].Urgent {
		t.Errorf("the page is offered %+v", cards)
	}
	r.memo.checking.Unlock()
	for deadline := time.Now().Add(time.Minute); len(offered()) < chores+1; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("only %d cards can be approved", len(offered()))
		}
	}
}

func TestATheftWaitsForNoCheckHoweverFewTheCards(t *testing.T) {
	r := enrolled(t)
	r.ledger = r.org.Ledger()
	chore := r.org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: r.org.Key("clinic-1-device-1"), Tag: []string{"x"}}}})
	_, err := r.ledger.Add(r.org.Queue(chore, r.org.Remove("clinic-1-device-2")))
	r.must(err)
	r.memo.checking.Lock() // so that the other card takes for ever
	defer r.memo.checking.Unlock()
	var s state
	r.must(json.Unmarshal(r.reply("GET state", passkeyToken, "").Body.Bytes(), &s))
	unchecked, offered := lists.Count(s.Cards, func(c card) bool { return c.Unchecked }), lists.Filter(s.Cards, func(c card) bool { return c.Approve != nil })
	if unchecked != 1 || len(offered) != 1 || !offered[0].Urgent {
		t.Errorf("the page gets %+v", s.Cards)
	}
}
