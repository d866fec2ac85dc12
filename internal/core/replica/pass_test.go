package replica_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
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
	if !desk.Ledger().Empty() || desk.welcome() {
		t.Fatal("a pass by no admin, or for another device, opened the log")
	}
	if present(admin, desk.key); !desk.atHead() || !desk.welcome() {
		t.Fatal("a good pass did not open the log")
	}
	g.take(records(m.org.Append(m.org.Remove(laptop(1, 1)))))
	m.await("the desk follows the log", 15*time.Second, desk.atHead)
	if len(desk.view.Secrets) > 0 || desk.view.LeaseEnd > 0 {
		t.Error("the desk has the group secret or a lease")
	}
	if m.run(3*time.Minute, nil); len(desk.VoucherWarnings(desk.time())) > 0 {
		t.Errorf("the desk never had a lease, and warns: %q", desk.VoucherWarnings(desk.time()))
	}
	g.take(records(m.org.Append(roster.Change{DropAdmins: []wire.Key{admin.Public()}})))
	g.take(records(m.org.Append(m.org.Add(newcomer("new")))))
	if m.run(time.Minute, desk.atHead) {
		t.Error("a retired admin's pass still opens the log")
	}
	if desk.welcome() {
		t.Error("the desk takes a retired admin's pass for good, and so would ask for no other")
	}
	if present(m.org.Admins[0], desk.key); !desk.atHead() || !desk.welcome() {
		t.Error("a new pass did not open the log")
	}
}

func (d *device) welcome() bool {
	since := d.m.now
	return d.m.run(time.Second, func() bool {
		defer d.drain()
		return d.Welcome(d.time(), since)
	})
}

func TestAStrangerWithNoAdminsPassAddsNothing(t *testing.T) {
	m := newMesh(t, 1, 3)
	g, member, stranger := m.start(gateway(1)), m.start(laptop(1, 1)), m.empty("stranger")
	pass, _ := replica.SignPass(m.org.Scope, chaintest.Key(9, "outsider"), stranger.key)
	other := m.start(laptop(1, 2))
	sent := m.messagesTo(other)
	m.link(member, other)
	m.link(g, stranger)
	m.run(time.Minute, nil)
	if err := g.hear(stranger.key, replica.Frame(replica.KindPass, wire.Encode(pass))); !errors.Is(err, chain.ErrNotAdmin) {
		t.Errorf("the pass gave %v", err)
	}
	*sent = nil
	member.take(records(m.org.Vote(chaintest.Child(m.org.Head, m.org.Add(newcomer("new"))).Entry, m.org.Admins[0])))
	m.run(time.Second, nil)
	push := (*sent)[slices.IndexFunc(*sent, func(body []byte) bool { return kindOf(body) == replica.KindPush })]
	if err := g.hear(stranger.key, push); !errors.Is(err, wire.ErrStranger) || len(g.Ledger().Nodes()) > 0 {
		t.Errorf("its push of a proposal gave %v", err)
	}
}

func TestTheFastPathWorksOnlyForMembers(t *testing.T) {
	m := newMesh(t, 1, 3)
	g := m.start(gateway(1))
	fastPath := replica.NewFastPath(m.org.Scope, func(*view.View) {})
	fastPath.Publish(&replica.Effects{View: g.view, Judge: g.Ledger().FastJudge()})
	order := replica.Frame(replica.KindUrgent, wire.Encode(m.order(laptop(1, 2))))
	if _, closed := fastPath.Receive(g.time(), m.org.Key("stranger"), order, replica.Hot); closed {
		t.Error("it verified a stranger's message")
	}
	if _, closed := fastPath.Receive(g.time(), m.org.Key(laptop(1, 1)), order, replica.Hot); !closed {
		t.Error("it did not obey an order from a member")
	}
}

func TestAComputerWithAPassHearsAndDismissesReports(t *testing.T) {
	m := newMesh(t, 1, 3)
	g, desk := m.start(gateway(1)), m.empty("desk")
	earlier := g.mustReport(laptop(1, 1))
	m.link(g, desk)
	pass, err := replica.SignPass(m.org.Scope, m.org.Admins[0], desk.key)
	if err != nil {
		t.Fatal(err)
	}
	desk.Present(desk.time(), pass)
	desk.drain()
	m.await("the earlier report", time.Second, every(holding(1), desk))
	g.mustReport(laptop(1, 2))
	m.await("a new report", time.Second, every(holding(2), desk))
	if err := desk.Reports(desk.time(), func(b *reports.Book) error { return b.Receive(desk.key, m.dismissal("admin1", earlier)) }); err != nil {
		t.Fatal(err)
	}
	desk.drain()
	m.await("the dismissal", time.Second, every(holding(1), g, desk))
	if err := g.Receive(g.time(), desk.key, replica.VoucherMessage{Ahead: true}.Frame()); !errors.Is(err, wire.ErrStranger) {
		t.Errorf("another of the vouchers' messages gave %v", err)
	}
}

func TestAComputerWithAPassHandsInTheCertificateThatItCompletes(t *testing.T) {
	m := newMeshIn(t, 4, 1, 3)
	g, desk, keys := m.start(gateway(1)), m.empty("desk"), []wire.Key{m.org.Key(laptop(1, 1))}
	m.link(g, desk)
	pass, err := replica.SignPass(m.org.Scope, m.org.Admins[0], desk.key)
	if err != nil {
		t.Fatal(err)
	}
	desk.Present(desk.time(), pass)
	desk.drain()
	m.await("the log", time.Second, desk.atHead)
	decided := m.org.Removal(keys, m.org.Admins[:5]...)
	if _, err := desk.Import(desk.time(), decided.Encode()); err != nil {
		t.Fatal(err)
	}
	for _, s := range desk.Drain().Sends { // its urgent datagrams reach no member
		_ = g.Receive(g.time(), desk.key, s.Body)
	}
	g.drain()
	if d, err := account.ReadDecision(g.Replica, keys[0]); err != nil || d.Certificate.ID() != decided.Removals[0].ID() {
		t.Fatalf("the gateway notes %+v, %v", d, err)
	}
}
