package enrol

import (
	"testing"
	"time"
)

// These are expected to fail: each passes while its bug shows.

// The thief's slip passes for the real machine's, and when that one asks, a report is all that follows.
func TestKnownIssueAThiefWhoUsesACodeFirstIsOnlyReported(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		codes, tickets := w.issue(1)
		thief := newSlip(codes[0])
		w.hubs[0].take(thief)
		if slips := w.gather(tickets...).Slips[tickets[0]]; len(slips) != 1 || slips[0].Key != thief.Key {
			t.Fatal("the thief is held back now, so turn this test round and take the issue off the list")
		}
		w.add(thief)
		w.join(codes[0]).start()
		time.Sleep(time.Minute)
		if w.reportsOn(thief.Key) == 0 {
			t.Error("the thief is not even reported")
		}
	})
}

func TestKnownIssueAnyMemberRenewsAnUnusedCodeThatItKnows(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		codes, tickets := w.issue(2)
		other := w.newMachine(w.org.Key("clinic-2-device-1"))
		other.start()
		other.node.Issue(t.Context(), w.hubKeys(), tickets[:1], time.Now().Add(Lifetime))
		include(&w.barred, w.admin.key) // which ends the codes that it issued
		time.Sleep(time.Minute)
		w.hubs[0].take(newSlip(codes[0]), newSlip(codes[1]))
		g := other.node.Gather(t.Context(), w.hubKeys(), Query{Tickets: tickets})
		if len(g.Slips[tickets[1]]) > 0 {
			t.Fatal("a code that nobody renewed has outlasted its issuer")
		}
		if len(g.Slips[tickets[0]]) == 0 {
			t.Error("the renewal is refused now, so turn this test round and take the issue off the list")
		}
	})
}

// The first release of format 6 recorded no ticket in an addition.
func TestKnownIssueAHubWithoutItsFileMissesARivalOfAnAdditionWithNoTicket(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		codes, tickets := w.issue(1)
		thief := newSlip(codes[0])
		w.hubs[0].take(thief)
		include(&w.added, thief.Key)
		w.hubs[0].wipe()
		w.admin.node.Issue(t.Context(), w.hubKeys(), tickets, time.Now().Add(Lifetime))
		second := w.join(codes[0])
		second.start()
		time.Sleep(time.Minute)
		if !hasKey(w.gather(tickets...).Slips[tickets[0]], second.key) {
			t.Fatal("no hub has heard the second key")
		}
		if w.reportsOn(thief.Key) > 0 || second.node.Progress().Contested {
			t.Error("the second key is noticed now, so turn this test round and take the issue off the list")
		}
	})
}
