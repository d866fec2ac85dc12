package replica_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// replaceEveryone appends entries that replace all the admins and all the vouchers.
func (m *mesh) replaceEveryone() (newGateway string) {
	o := m.org
	for i, old := range o.Admins {
		o.Append(o.Change(roster.Change{AddAdmins: []roster.Admin{o.Admin(fmt.Sprint("successor", i))}}))
		o.Append(o.Change(roster.Change{DropAdmins: []wire.Key{old.Public()}}))
	}
	old := o.Head.Roster.Authority().Vouchers
	for i := range 4 {
		o.Append(o.Add(chaintest.Device{Name: fmt.Sprint("new-gateway", i), Networks: []string{"clinic-1"}, Voucher: true}))
	}
	o.Append(o.Change(roster.Change{DropVouchers: old}))
	return "new-gateway0"
}

func TestCatchUpFromAStrangerAfterEveryKeyChanged(t *testing.T) {
	m := newMesh(t, 10, 5)
	away := m.start(laptop(1, 1))
	m.org.Fill(2500, 0)
	m.org.Append(m.org.Remove(laptop(1, 2)))
	name := m.replaceEveryone()
	m.org.Fill(2500, 0)
	m.link(away, m.start(name))
	m.await("it catches up", 10*hop, away.atHead)
	if verified := away.Stats().Verified; verified >= 50 || len(away.saw(view.CatchingUp)) == 0 {
		t.Errorf("it verified %d entries and reported %v", verified, away.saw(view.CatchingUp))
	}
	if barred := away.saw(view.Barred); len(barred) != 1 || barred[0].Device != laptop(1, 2) {
		t.Errorf("barred: %v", barred)
	}
}

func TestADeviceThatJumpedCanBringAnotherUpToDate(t *testing.T) {
	m := newMesh(t, 10, 5)
	second := m.start(laptop(1, 2))
	m.org.Fill(100, 2)
	first := m.start(laptop(1, 1))
	m.org.Fill(3000, 4)
	g := m.start(gateway(1))
	m.link(first, g)
	m.run(time.Second, nil)
	g.crash()
	if first.Ledger().Floor() == 0 {
		t.Fatal("the first device holds every entry, so this shows nothing")
	}
	m.link(second, first)
	m.await("the second catches up from the first", time.Second, second.atHead)
}

func TestAVoucherFetchesTheWholeLog(t *testing.T) {
	m := newMesh(t, 10, 2)
	m.org.Fill(1500, 6)
	g := m.empty(gateway(1))
	m.link(g, m.startOn(laptop(1, 1), m.org.Disk(m.org.Key(laptop(1, 1)), m.org.Checkpoint())))
	m.await("it has the head", time.Second, g.atHead)
	if _, err := g.Export(g.time(), replica.History); !errors.Is(err, replica.ErrPartial) {
		t.Errorf("exporting history that it lacks gave %v", err)
	}
	m.run(time.Hour, nil)
	if n := m.devices[1].received[replica.KindPull]; n > 5000 {
		t.Errorf("it sent %d bytes of pulls to a peer that has no history", n)
	}
	m.link(g, m.start(gateway(2)))
	m.await("it has the rest", time.Second, func() bool { return !g.Ledger().Wants() })
	data, err := g.Export(g.time(), replica.History)
	if err != nil {
		t.Fatal(err)
	}
	b, err := chain.DecodeBundle(data)
	if err != nil {
		t.Fatal(err)
	}
	if head, err := chain.VerifyHistory(b, m.org.Scope.Scheme, func(*chain.Node) {}); err != nil || head.Hash != m.org.Head.Hash {
		t.Errorf("its history does not verify: %v", err)
	}
}

func TestBadPeersOnlyCostTime(t *testing.T) {
	for name, spoil := range map[string]func(body []byte) []byte{
		"stalling":  func([]byte) []byte { return nil },
		"truncated": func(body []byte) []byte { return body[:len(body)/2] },
		"forged": func(body []byte) []byte {
			body = slices.Clone(body)
			for i := 200; i < len(body); i += 997 {
				body[i] ^= 1
			}
			return body
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMesh(t, 10, 5)
			away := m.start(laptop(1, 1))
			m.org.Fill(200, 4)
			stale := m.start(gateway(5))
			m.org.Fill(200, 4)
			honest := m.start(gateway(1))
			m.tamper = func(from, _ *device, body []byte) []byte {
				if from != honest && from != stale && from != away && kindOf(body) == replica.KindAnswer {
					return spoil(body)
				}
				return body
			}
			m.link(away, m.start(gateway(2)), m.start(gateway(3)), m.start(gateway(4)))
			m.run(5*hop, nil)
			if away.view.Position != 0 {
				t.Fatalf("bad answers took it to position %d", away.view.Position)
			}
			m.link(away, stale, honest)
			m.await("it catches up", 4*time.Second, away.atHead)
		})
	}
}

func TestRemovalsComeFirstInALargeCheckpoint(t *testing.T) {
	m := newMesh(t, 10, 5)
	away := m.start(laptop(1, 1))
	var bulk []chaintest.Device
	for i := range 9000 {
		bulk = append(bulk, newcomer(laptop(99, i)))
	}
	m.org.Append(m.org.Add(bulk...), m.org.Remove(laptop(1, 2)))
	m.org.Fill(100, 0)
	m.link(away, m.start(gateway(1)))
	m.await("it bars the removed key", time.Second, func() bool { return len(away.saw(view.Barred)) > 0 })
	if away.atHead() || !away.view.IsBarred(m.org.Key(laptop(1, 2))) {
		t.Error("the key was not barred before the rest of the checkpoint came")
	}
	m.await("it catches up", time.Second, away.atHead)
}

func TestAnotherLogIsRefusedByName(t *testing.T) {
	m := newMesh(t, 10, 2)
	d := m.start(laptop(1, 1))
	spec := m.org.Spec
	spec.Lease = time.Hour // the same keys and names, and another genesis
	m.org = chaintest.New(spec)
	m.org.Fill(100, 2)
	m.link(d, m.start(gateway(1)))
	m.run(time.Minute, nil)
	if refused := d.saw(view.Refused); d.view.Position != 0 || len(refused) == 0 || refused[0].Reason != wire.ErrForeign {
		t.Errorf("it is at position %d, and reported %v", d.view.Position, refused)
	}
}

func TestCatchUpByFile(t *testing.T) {
	m := newMesh(t, 10, 5)
	m.org.Fill(70, 1)
	away, fresh := m.start(laptop(1, 1)), m.empty(laptop(1, 2))
	old := m.org.Checkpoint()
	m.replaceEveryone()
	m.org.Fill(2000, 0)
	source := m.start(laptop(1, 3))
	file, err := source.Export(source.time(), replica.Everything)
	if err != nil {
		t.Fatal(err)
	}
	for _, d := range []*device{away, fresh} {
		out, err := d.Import(d.time(), file)
		if d.drain(); err != nil || out.Position != m.org.Head.Header.Position || out.Taken == 0 || !d.atHead() {
			t.Errorf("%s: %+v, %v", d.name, out, err)
		}
		if _, err := d.try(old); !errors.Is(err, wire.ErrOlder) || !d.atHead() {
			t.Errorf("%s: an old checkpoint gave %v", d.name, err)
		}
	}
}

func TestTheOnlyHolderOfASavedEntryReturns(t *testing.T) {
	for _, carried := range []bool{true, false} {
		t.Run(fmt.Sprint("carried=", carried), func(t *testing.T) {
			m := newMesh(t, 10, 3)
			o := m.org
			holder, change := m.start(laptop(1, 1)), o.Add(newcomer("new"))
			saved := chaintest.Child(o.Head, change)
			holder.take(records(o.Vote(saved.Entry, o.Admins[4:]...)))
			m.run(time.Second, nil)
			holder.crash()

			header, body := chain.Header{Slot: chain.Slot{Term: 1}, Lists: []wire.Hash{saved.Hash}}, chain.Body{}
			if carried {
				body.Changes = []roster.Change{change}
			}
			o.Accept(o.Head.Extend(header, body))
			o.Fill(3000, 0)
			g := m.start(gateway(1))
			holder.boot()
			m.link(holder, g)
			m.run(time.Minute, nil)
			want := 1
			if carried {
				want = 0
			}
			if a, b := len(holder.Ledger().Stranded()), len(g.Ledger().Stranded()); !holder.atHead() || a != want || b != want {
				t.Errorf("the holder offers %d entries and the gateway %d, want %d", a, b, want)
			}
		})
	}
}

func TestALoggedRemovalBitesBeforeAnyPullIsAnswered(t *testing.T) {
	for _, behind := range []int{0, 10, 5000} {
		m := newMesh(t, 10, 5)
		away := m.start(gateway(1))
		m.org.Fill(behind, 0)
		m.org.Append(m.org.Remove(laptop(1, 2)))
		m.org.Append(m.org.Add(newcomer("new")))
		m.tamper = func(_, _ *device, body []byte) []byte {
			if kindOf(body) == replica.KindAnswer {
				return nil
			}
			return body
		}
		m.link(away, m.start(laptop(1, 1)))
		m.await("it bars the key", 3*hop, func() bool { return away.view.IsBarred(m.org.Key(laptop(1, 2))) })
		if away.view.Position != 0 || len(away.urgent) != 1 || !away.urgent[0].Old {
			t.Errorf("at position %d it passed on %+v; want one order, marked old", away.view.Position, away.urgent)
		}
	}
}
