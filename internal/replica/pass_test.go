package replica_test

import (
	"testing"
	"time"

	"qmesh/internal/chain/chaintest"
	"qmesh/internal/replica"
	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

func TestAPassOpensTheLogOnlyWhileItsAdminServes(t *testing.T) {
	m := newMesh(t, 1, 2)
	g, desk := m.start(gateway(1)), m.empty("desk")
	m.link(g, desk)
	present := func(admin wire.Signer, device wire.Key) {
		pass, err := replica.SignPass(m.org.Scope, admin, device)
		if err != nil {
			t.Fatal(err)
		}
		desk.Present(desk.time(), pass)
		desk.drain()
		m.run(5*time.Second, nil)
	}
	admin := m.org.Admins[len(m.org.Admins)-1]
	present(chaintest.Key(9, "outsider"), desk.key)
	present(admin, g.key)
	if !desk.Ledger().Empty() || desk.Welcome() {
		t.Fatal("a pass by no admin, or for another device, opened the log")
	}
	if present(admin, desk.key); !desk.atHead() || !desk.Welcome() {
		t.Fatal("a good pass did not open the log")
	}
	g.take(records(m.org.Append(m.org.Remove(laptop(1, 1)))))
	m.await("the desk follows the log", 15*time.Second, desk.atHead)
	if len(desk.view.Secrets) > 0 || desk.view.LeaseEnd > 0 {
		t.Error("the desk has the group secret or a lease")
	}
	g.take(records(m.org.Append(roster.Change{DropAdmins: []wire.Key{admin.Public()}})))
	g.take(records(m.org.Append(m.org.Add(newcomer("new")))))
	if m.run(time.Minute, desk.atHead) {
		t.Error("a retired admin's pass still opens the log")
	}
}
