package replica_test

import (
	"testing"
	"time"

	"qmesh/internal/base/wire"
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
