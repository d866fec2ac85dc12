package replica_test

import (
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
)

func TestAMemberIsLevelOnlyOnceItsVotesHaveArrived(t *testing.T) {
	m := newMesh(t, 2, 1)
	here, there := m.start(gateway(1)), m.start(gateway(2)) // with no link
	entry := chaintest.Child(m.org.Head, m.org.Change(roster.Change{Suffix: "one.internal"}))
	there.take(records(m.org.Vote(entry.Entry, m.org.Admins[0])))
	var since time.Duration
	level := func() bool {
		defer here.drain()
		return len(here.Level(here.time(), []wire.Key{there.key}, since)) == 1
	}
	m.tamper = func(_, _ *device, body []byte) []byte {
		if kindOf(body) == replica.KindAnswer {
			return nil
		}
		return body
	}
	if since = here.time().Boot; m.run(3*time.Second, level) {
		t.Fatal("it is level, though its answers are lost")
	}
	m.tamper = nil
	if m.await("it is level", 3*time.Second, level); here.Ledger().Node(entry.Hash) == nil {
		t.Fatal("it is level, and its vote has not arrived")
	}
	if since = here.time().Boot + 1; level() {
		t.Fatal("an earlier answer counts")
	}
}

func TestMembersThatHoldTheSameLongQueueAreLevel(t *testing.T) {
	m := newMesh(t, 2, 1)
	here, there := m.start(gateway(1)), m.start(gateway(2))
	level := func() bool {
		defer here.drain()
		return len(here.Level(here.time(), []wire.Key{there.key}, 0)) == 1
	}
	entry := m.org.Head
	for range 200 {
		entry = chaintest.Child(entry, m.org.Change(roster.Change{}))
		there.take(records(m.org.Vote(entry.Entry, m.org.Admins[:2]...)))
	}
	if m.run(3*time.Second, level) && here.Ledger().Node(entry.Hash) == nil {
		t.Fatal("it is level, and the queue has not arrived")
	}
	m.link(here, there)
	m.await("it is level", 10*time.Second, level)
}

func TestAMemberLagsFromAMissedRollCallUntilItIsBack(t *testing.T) {
	m := newMesh(t, 2, 1)
	here, there := m.start(gateway(1)), m.start(gateway(2))
	keys := []wire.Key{there.key}
	lags := func() bool {
		defer here.drain()
		return len(here.Lagging(here.time(), keys)) == 1
	}
	back := func() bool { return !lags() }
	miss := func() {
		t.Helper()
		m.tamper = func(_, _ *device, _ []byte) []byte { return nil }
		m.run(time.Second, nil)
		since := here.time().Boot
		for range 3 {
			here.Level(here.time(), keys, since)
			here.drain()
			m.run(500*time.Millisecond, nil)
		}
		for range 20 {
			if m.run(time.Second, nil); !lags() {
				t.Fatal("it is silent, and does not lag")
			}
		}
		m.tamper = nil
	}
	if lags() {
		t.Fatal("it lags before it is asked")
	}
	miss()
	m.run(time.Second, nil)
	m.await("its answer is heard", 2*time.Second, back)
	miss()
	if m.run(11*time.Second, nil); lags() {
		t.Fatal("an old roll call counts")
	}
	miss()
	if m.link(here, there); lags() {
		t.Fatal("it has linked, and lags")
	}
}

func TestAMemberIsAwareOnlyOnceItHoldsTheWithdrawals(t *testing.T) {
	m := newMesh(t, 2, 1)
	here, there := m.start(gateway(1)), m.start(gateway(2)) // with no link
	entry := chaintest.Child(m.org.Head, m.org.Change(roster.Change{Suffix: "one.internal"}))
	here.take(records(m.org.Vote(entry.Entry, m.org.Admins[0])))
	here.take(chain.Bundle{Withdrawals: []chain.Withdrawal{m.org.Withdrawal(m.org.Admins[0], chain.Withdrawal{Serial: 1, Changes: entry.IDs, Through: entry.Header.Slot})}})
	keys := []wire.Key{there.key}
	aware := func() bool {
		defer here.drain()
		return len(here.Aware(here.time(), keys, 0)) == 1
	}
	if m.run(3*time.Second, aware) && len(there.Ledger().Withdrawals()) == 0 {
		t.Fatal("it is aware, and lacks the withdrawal")
	}
	if len(here.Level(here.time(), keys, 0)) == 0 {
		t.Fatal("it has not answered")
	}
	there.full = true
	m.link(here, there)
	if m.run(10*time.Second, aware) || len(there.Ledger().Withdrawals()) == 0 {
		t.Fatal("want the withdrawal held, and not shown while a restart would lose it")
	}
	there.full = false
	there.sync()
	m.await("it is aware", 10*time.Second, aware)
}

func TestAMemberIsBarringOnlyOnceItHoldsTheOrder(t *testing.T) {
	m := newMesh(t, 3, 1)
	here, there := m.start(gateway(1)), m.start(gateway(2)) // with no link
	thief := []wire.Key{m.org.Key(gateway(3))}
	order := m.org.Removal(thief, m.org.Admins...)
	m.tamper = func(_, _ *device, body []byte) []byte {
		if kindOf(body) != replica.KindAnswer && kindOf(body) != replica.KindPull {
			return nil
		}
		return body
	}
	here.take(order)
	barring := func() bool {
		defer here.drain()
		return len(here.Barring(here.time(), []wire.Key{there.key}, thief)) == 1
	}
	if m.run(3*time.Second, barring) {
		t.Fatal("it answers, lacks the order, and counts as barring")
	}
	there.take(order)
	m.await("it is barring", 3*time.Second, barring)
}

// A light device stops following approvals, so it may never hear the last one.
func TestAMemberIsLevelThoughItHoldsOnlySomeApprovalsOfADecidedChange(t *testing.T) {
	m := newMeshIn(t, roster.LatestFormat, 2, 1)
	here, there := m.start(gateway(1)), m.start(gateway(2)) // with no link
	entry := chaintest.Child(m.org.Head, m.org.Change(roster.Change{Suffix: "one.internal"}))
	approve := func(d *device, admins ...int) {
		d.take(records(m.org.Vote(entry.Entry, m.org.Admins[0])))
		for _, admin := range admins {
			tally, err := chain.SignApproval(m.org.Scope, m.org.Admins[admin], entry.IDs[0], chain.Approval{})
			if err != nil {
				t.Fatal(err)
			}
			d.take(chain.Bundle{Tallies: []chain.Tally{tally}})
		}
	}
	approve(here, 0, 1, 2, 3, 4)
	approve(there, 0, 1, 2, 3)
	m.await("it is level", time.Second, func() bool {
		defer here.drain()
		return len(here.Level(here.time(), []wire.Key{there.key}, 0)) == 1
	})
	if _, decided := there.Ledger().Tally(entry.IDs[0]); decided {
		t.Fatal("it has heard the last approval, so this shows nothing")
	}
}
