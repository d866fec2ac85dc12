package replica_test

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
)

// The first five admins decide a removal while a site is cut off, and the last five log it.
func TestASiteThatFellBehindLearnsWhoDecidedARemoval(t *testing.T) {
	m := newMesh(t, 1, 5)
	hub, near, far := m.start(gateway(1)), m.start(laptop(1, 1)), m.start(laptop(1, 2))
	keys, admins := []wire.Key{m.org.Key(laptop(1, 3))}, m.org.Admins
	entry := chaintest.Child(m.org.Head, m.org.Remove(laptop(1, 3))).Entry
	m.isolate(hub)
	m.link(near, far)
	near.take(records(m.org.Vote(entry, admins[4])))
	hub.take(chain.Bundle{Orders: []chain.Order{m.org.Order(keys, admins[:5]...)}})
	hub.take(records(m.org.Vote(entry, admins[4:]...)))
	m.await("it is logged", time.Minute, func() bool { return hub.view.Position == 1 })
	m.run(time.Second, nil)
	m.tamper = nil
	m.link(hub, near)
	m.await("the site has caught up", time.Minute, func() bool { return far.view.Position == 1 })
	for _, d := range []*device{near, far} {
		decision, err := account.ReadDecision(d.disk, keys[0])
		got := account.Waiting(d.Ledger(), keys[0], decision).Names()
		if want := []string{"admin1", "admin2", "admin3", "admin4", "admin5"}; err != nil || !slices.Equal(got, want) {
			t.Errorf("%s names %v (%v)", d.name, got, err)
		}
	}
}
