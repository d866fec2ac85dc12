package replica_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
)

// shown returns the ledger that an admin's tool would see.
func (d *device) shown() *chain.Ledger {
	d.m.Helper()
	data, err := d.Export(d.time(), replica.Signing)
	b, decodeErr := chain.DecodeBundle(data)
	l, loadErr := chain.Load(b, d.m.org.Scope.Scheme)
	if err := errors.Join(err, decodeErr, loadErr); err != nil {
		d.m.Fatal(err)
	}
	return l
}

func TestNothingIsShownAsSavedUntilItIsOnTheDisk(t *testing.T) {
	m := newMesh(t, 4, 2)
	d := m.start(laptop(1, 1))
	first := chaintest.Child(m.org.Head, m.org.Add(newcomer("new")))
	second := chaintest.Child(first, m.org.Add(newcomer("newer")))
	opener := second.Extend(chain.Header{Slot: chain.Slot{Term: 1}}, chain.Body{Changes: []roster.Change{m.org.Add(newcomer("newest"))}})
	quorum := m.org.Quorum(first)
	d.take(records(m.org.Vote(first.Entry, quorum[1:]...)))
	m.run(time.Second, nil)
	d.full = true
	d.take(records(m.org.Vote(first.Entry, quorum[0]), m.org.Vote(second.Entry, quorum...), m.org.Vote(opener.Entry, quorum[0])))
	m.run(time.Second, nil)
	if nodes := d.shown().Nodes(); d.Saved() != 0 || len(nodes) != 3 || slices.ContainsFunc(nodes, func(n *chain.Node) bool { return n.Saved }) || nodes[0].Voted(quorum[0].Public()) {
		t.Errorf("with a full disk it has saved up to %d, and shows %d entries", d.Saved(), len(nodes))
	}
	d.full = false
	d.sync()
	if nodes := d.shown().Nodes(); d.Saved() != 2 || len(nodes) != 3 || !nodes[1].Saved {
		t.Errorf("with room again it has saved up to %d, and shows %d entries", d.Saved(), len(nodes))
	}
}

// An earlier release wrote zeros over a tile that it could not read.
func TestSpoiledHashesWithAGoodChecksumAreNamed(t *testing.T) {
	m := newMesh(t, 4, 2)
	m.org.Fill(5, 0)
	d := m.start(gateway(1))
	for p, err := range d.disk.Scan("cl") {
		if err != nil {
			t.Fatal(err)
		}
		d.disk.Write(store.Batch{p.Key: make([]byte, len(p.Value))})
	}
	if _, err := d.open(); !errors.Is(err, wire.ErrDamaged) {
		t.Errorf("it gave %v", err)
	}
}

func TestAFormerVoucherKeepsTheHistoryForItsSuccessor(t *testing.T) {
	m := newMesh(t, 1, 3)
	m.org.Fill(chain.Recent+100, 0)
	old, heir := m.start(gateway(1)), m.startOn(laptop(1, 1), m.org.Disk(m.org.Key(laptop(1, 1)), m.org.Checkpoint()))
	old.propose(m.org.Change(roster.Change{AddVouchers: []wire.Key{heir.key}, DropVouchers: []wire.Key{old.key}}))
	m.await("the seat has moved", time.Minute, old.atHead)
	m.run(time.Second, nil)
	old.crash()
	old.boot()
	old.take(records(m.org.Append(m.org.Add(newcomer("new")))))
	m.link(old, heir)
	m.await("the new voucher holds the whole log", time.Minute, func() bool { return heir.atHead() && heir.Ledger().Floor() == 0 })
}

func TestAGatewayRestoredFromWhenItWasTheOnlyVoucherRenewsNobody(t *testing.T) {
	const length = 10 * time.Minute
	for _, unheard := range []time.Duration{0, time.Minute} {
		t.Run(fmt.Sprint("catching up after ", unheard), func(t *testing.T) {
			m := newMesh(t, 1, 4)
			m.org.Append(m.org.Change(roster.Change{Lease: length}))
			gateways, laptops := m.clinics(1, 4)
			g, archive := gateways[0], laptops[2]
			backup := g.disk.Backup()
			g.propose(m.org.Change(roster.Change{AddVouchers: []wire.Key{laptops[0].key, laptops[1].key}}))
			if m.run(time.Minute, nil); !every((*device).atHead, m.devices...)() || len(g.saw("lapsed")) > 0 {
				t.Fatalf("adding vouchers took the gateway to %d, and it lapsed %d times", g.view.Position, len(g.saw("lapsed")))
			}
			m.isolate(g, archive)
			cut := m.tamper
			m.run(length-2*time.Minute, nil)
			g.crash()
			g.disk = backup
			g.disk.Write(store.Batch{replica.LeaseKey: nil})
			m.tamper = func(from, to *device, body []byte) []byte { // leases pass, and the log does not
				if kindOf(body) != replica.KindVoucher {
					return nil
				}
				return cut(from, to, body)
			}
			g.boot()
			m.run(unheard, nil)
			m.tamper = cut
			m.link(g, archive)
			if m.run(3*time.Minute, nil); !g.atHead() || g.leased() || archive.leased() {
				t.Errorf("past the lease the gateway is at %d and leased is %t, and at the archive %t", g.view.Position, g.leased(), archive.leased())
			}
		})
	}
}

// restore starts a device again from a backup, as the daemon does once it has noticed.
func (d *device) restore(backup *store.Memory) {
	d.crash()
	d.disk = backup
	d.markRestored()
	d.boot()
}

func TestAVoucherRestoredFromWhenItWasAloneDoesNotRenewItself(t *testing.T) {
	m := newMesh(t, 1, 4)
	gateways, laptops := m.clinics(1, 4)
	g, thief := gateways[0], laptops[2]
	backup, thiefs := g.disk.Backup(), thief.disk.Backup()
	g.propose(m.org.Change(roster.Change{AddVouchers: []wire.Key{laptops[0].key, laptops[1].key}}))
	m.await("there are three vouchers", time.Minute, every((*device).atHead, m.devices...))
	m.isolate(g, thief)
	g.restore(backup)
	thief.restore(thiefs)
	if m.link(g, thief); m.run(time.Minute, func() bool { return g.leased() || thief.leased() }) {
		t.Error("it grants leases on the word of one device as old as itself")
	}
}

func TestARestoredVoucherThatLearnsThatItIsAloneWaitsForTheAdmins(t *testing.T) {
	m := newMesh(t, 1, 6)
	gateways, laptops := m.clinics(1, 6)
	old, heir, thief := gateways[0], laptops[0], laptops[1]
	old.propose(m.org.Change(roster.Change{AddVouchers: []wire.Key{heir.key}}))
	m.await("there are two vouchers", time.Minute, every((*device).atHead, m.devices...))
	m.run(time.Second, nil)
	backup := heir.disk.Backup()
	old.propose(m.org.Change(roster.Change{DropVouchers: []wire.Key{old.key}}))
	m.await("the heir is alone", time.Minute, every((*device).atHead, m.devices...))
	m.isolate(heir, thief)
	heir.restore(backup)
	m.link(heir, thief)
	m.await("it hears that it is alone", time.Minute, heir.atHead)
	if m.run(time.Minute, heir.leased) {
		t.Fatal("it has a lease on the word of one device of five")
	}
	m.isolate(m.devices...)
	m.link(heir, append(laptops[2:], old)...)
	heir.awaitsTheAdmins()
}

func TestARestoredSoleVoucherResumesOnlyOnTheWordOfTheAdmins(t *testing.T) {
	for name, word := range map[string]func(m *mesh, g *device, laptops []*device){
		"admins": func(m *mesh, g *device, _ []*device) {
			g.vouchWith(chaintest.Child(m.org.Head, m.org.Add(newcomer("new"))))
		},
		"admins, at a disk that takes no writes": func(m *mesh, g *device, _ []*device) {
			g.full = true
			g.vouchWith(chaintest.Child(m.org.Head, m.org.Add(newcomer("new"))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMesh(t, 1, 4)
			gateways, laptops := m.clinics(1, 4)
			g := gateways[0]
			g.restore(g.disk.Backup())
			if m.run(time.Minute, g.leased) || !strings.Contains(fmt.Sprint(g.VoucherWarnings(g.time())), "quorum of admins") {
				t.Fatalf("with every device as old as itself, leased is %t, and it warns %q", g.leased(), g.VoucherWarnings(g.time()))
			}
			word(m, g, laptops)
			m.await("it has a lease", 5*time.Second, g.leased)
		})
	}
}

func TestALargeEntryComesToADeviceThatHadNoLink(t *testing.T) {
	m := newMesh(t, 2, 2)
	d := m.start(laptop(1, 1))
	m.inventory()
	m.clinics(2, 1)
	m.await("it catches up", time.Minute, d.atHead)
}

func TestARestoredSoleVoucherThatKnewNoDeviceStillWaitsForThem(t *testing.T) {
	m := newMesh(t, 1, 1)
	gateways, _ := m.clinics(1, 1)
	g := gateways[0]
	if g.restore(g.disk.Backup()); m.run(time.Minute, g.leased) {
		t.Error("it has a lease on nobody's word")
	}
	g.vouchWith(chaintest.Child(m.org.Head, m.org.Add(newcomer("new"))))
	m.await("it has a lease", 5*time.Second, g.leased)
}

// approveInTurn has each admin of a quorum bring a vote that states some time.
func (d *device) approveInTurn(n *chain.Node, cast time.Time) {
	for _, admin := range d.m.org.Quorum(n) {
		vote, err := chain.SignVote(d.m.org.Scope, admin, n.Header, []wire.Hash{chain.TimeMark(cast.Unix())})
		if err != nil {
			d.m.Fatal(err)
		}
		d.take(records(chain.Record{Entry: n.Entry, Votes: []chain.Vote{vote}}))
	}
	d.m.org.Accept(n)
}

func TestVotesThatToolsSendAgainDoNotWakeASoleVoucher(t *testing.T) {
	for name, send := range map[string]func(*device, *chain.Node){
		"one tool sends all":      (*device).save,
		"each sends its own":      func(g *device, n *chain.Node) { g.approveInTurn(n, g.time().Wall.Add(-time.Hour)) },
		"the clock has gone back": func(g *device, n *chain.Node) { g.approveInTurn(n, g.time().Wall.Add(time.Hour)) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newMesh(t, 1, 4)
			gateways, _ := m.clinics(1, 4)
			g := gateways[0]
			m.isolate(g)
			g.restore(g.disk.Backup())
			send(g, chaintest.Child(m.org.Head, m.org.Add(newcomer("new"))))
			if m.run(time.Minute, g.leased) || g.view.Position > 0 {
				t.Error("it has sealed, or has a lease, on old votes")
			}
		})
	}
}

func TestVotesFromBeforeARestoreDoNotWakeASoleVoucher(t *testing.T) {
	m := newMesh(t, 1, 4)
	gateways, _ := m.clinics(1, 4)
	g, admins := gateways[0], m.org.Quorum(m.org.Head)
	entry := chaintest.Child(m.org.Head, m.org.Add(newcomer("new"))).Entry
	m.isolate(g)
	g.take(records(m.org.Vote(entry, admins[1:]...)))
	m.run(time.Second, nil)
	g.restore(g.disk.Backup())
	g.take(records(m.org.Vote(entry, admins[0])))
	if m.run(time.Minute, g.leased) || g.view.Position > 0 {
		t.Error("it has sealed, or has a lease, on the word of one admin")
	}
}

// Such rosters are refused before signing, but an earlier release's tool or a race can make them.
func TestARosterPastItsLimitsIsReadBackAndServed(t *testing.T) {
	for name, c := range map[string]struct{ networks, ports int }{"many short rules": {170, 0}, "over a message": {10, 64}} {
		t.Run(name, func(t *testing.T) {
			m := newMesh(t, 1, 3)
			start, behind := m.org.Head.Roster, m.start(laptop(1, 1))
			rules := make([]roster.Rule, 1000)
			for i := range rules {
				rules[i].From.Tag = fmt.Sprintf("%c%c", 'a'+i/36%26, 'a'+i%26)
				for port := range uint16(c.ports) {
					rules[i].Proto, rules[i].Ports = 6, append(rules[i].Ports, roster.PortRange{First: 1000 + 2*port, Last: 1000 + 2*port})
				}
			}
			var edits []roster.NetworkEdit
			for i := range c.networks {
				edits = append(edits, roster.NetworkEdit{Name: fmt.Sprint("network-", i), Rules: &rules})
			}
			for half := range slices.Chunk(edits, c.networks/2) {
				m.org.Append(m.org.Change(roster.Change{Networks: half}))
			}
			m.org.Fill(1, 0)
			large := m.org.Head.Roster
			if err := large.CheckGrowth(start); !errors.Is(err, wire.ErrOversized) {
				t.Errorf("growing to that gave %v", err)
			}
			for _, mend := range []roster.Change{m.org.Remove(laptop(1, 2)), {Networks: []roster.NetworkEdit{{Name: "network-0", Rules: new(rules[:1])}}}} {
				if after, _ := large.Apply(mend); after.CheckGrowth(large) != nil {
					t.Errorf("taking something away gave %v", after.CheckGrowth(large))
				}
			}
			g, fresh := m.start(gateway(1)), m.empty(laptop(1, 2))
			g.shown()
			m.link(g, behind, fresh)
			m.await("both catch up", time.Minute, every((*device).atHead, behind, fresh))
		})
	}
}

func TestARestoredVoucherAndOneThatWasOffAreNoQuorum(t *testing.T) {
	m := newMesh(t, 3, 2)
	m.org.Append(m.org.Change(roster.Change{Lease: time.Minute}))
	gateways, _ := m.clinics(3, 1)
	restored, knows, wasOff := gateways[0], gateways[1], gateways[2]
	backup := restored.disk.Backup()
	wasOff.crash()
	knows.propose(m.org.Remove(laptop(1, 1)))
	m.await("two of three seal it", time.Minute, every((*device).atHead, restored, knows))
	restored.crash()
	m.isolate(knows)
	m.run(time.Minute, nil)
	restored.disk = backup
	restored.markRestored()
	restored.boot()
	wasOff.boot()
	m.link(restored, wasOff)
	if m.run(time.Minute, nil); restored.leased() || wasOff.leased() {
		t.Errorf("without the removal, leased is %t at the restored voucher and %t at the other", restored.leased(), wasOff.leased())
	}
	for _, d := range []*device{restored, wasOff} { // or no reseat could name it, and none could pass it over
		since, asked := m.now, []wire.Key{restored.key}
		d.Answering(d.time(), asked, since)
		d.drain()
		if m.run(time.Second, nil); len(d.Answering(d.time(), asked, since)) > 0 || !slices.Equal(d.Recovering(d.time()), asked) {
			t.Errorf("%s does not tell that the restored voucher is up and recovering", d.name)
		}
	}
	m.tamper = nil
	m.link(knows, restored, wasOff)
	m.await("all renew", time.Minute, every(func(d *device) bool { return d.atHead() && d.leased() }, gateways...))
}

func TestAVoucherRestoredFromWhenItWasAloneHearsFromBothOthers(t *testing.T) {
	for _, sealed := range []bool{true, false} {
		t.Run(fmt.Sprint("the seating comes with its seal: ", sealed), func(t *testing.T) {
			m := newMesh(t, 1, 6)
			m.org.Append(m.org.Change(roster.Change{Lease: time.Minute}))
			gateways, laptops := m.clinics(1, 6)
			restored, knows, wasOff := gateways[0], laptops[0], laptops[1]
			backup := restored.disk.Backup()
			seating := chaintest.Child(m.org.Head, m.org.Change(roster.Change{AddVouchers: []wire.Key{knows.key, wasOff.key}}))
			unsealed := records(m.org.Vote(seating.Entry, m.org.Quorum(seating)...))
			restored.save(seating)
			m.link(knows, wasOff)
			m.await("there are three vouchers", time.Minute, every((*device).atHead, m.devices...))
			m.run(time.Second, nil)
			wasOff.crash()
			knows.propose(m.org.Remove(laptops[2].name))
			m.await("two of three seal it", time.Minute, every((*device).atHead, restored, knows))
			m.isolate(restored, wasOff)
			m.run(time.Minute, nil)
			restored.restore(backup)
			if m.run(time.Second, nil); !sealed {
				restored.take(unsealed)
				m.run(time.Second, nil)
			}
			wasOff.boot()
			m.link(restored, wasOff)
			if m.run(time.Minute, func() bool { return restored.leased() || wasOff.leased() }) {
				t.Fatalf("without the removal, leased is %t at the restored voucher and %t at the other", restored.leased(), wasOff.leased())
			}
			m.tamper = nil
			m.link(knows, restored, wasOff)
			m.await("all renew", time.Minute, every(func(d *device) bool { return d.atHead() && d.leased() }, restored, knows, wasOff))
		})
	}
}

func TestARestoredDeviceThatHasRenewedIsAVoucherLikeAnyOther(t *testing.T) {
	m := newMesh(t, 1, 3)
	m.org.Append(m.org.Change(roster.Change{Lease: time.Minute}))
	g, d := m.start(gateway(1)), m.start(laptop(1, 1))
	d.restored = true
	d.boot()
	m.link(d, g)
	m.await("it renews", time.Minute, d.leased)
	g.propose(m.org.Change(roster.Change{AddVouchers: []wire.Key{d.key, m.org.Key(laptop(1, 2))}}))
	if m.run(3*time.Minute, nil); !d.atHead() || !d.leased() || !g.leased() {
		t.Error("two of three vouchers are up, and give no lease")
	}
}

func (d *device) markRestored() {
	d.disk.Write(replica.MarkRestored())
	d.disk.Sync()
}

func TestARestoredDeviceHasNoTunnelsThroughRestartsUntilItRenews(t *testing.T) {
	m := newMesh(t, 3, 3)
	gateways, laptops := m.clinics(3, 3)
	d := laptops[0]
	m.isolate(d)
	d.restore(d.disk.Backup())
	for range 2 {
		if m.run(time.Minute, nil); d.view.Settled(d.time()) {
			t.Fatal("with no lease since its restore, it opens tunnels to vouchers")
		}
		m.restart(d)
	}
	m.tamper = nil
	m.link(d, gateways[0])
	m.await("it renews", time.Minute, d.leased)
	m.run(2*time.Second, nil)
	m.isolate(d)
	if m.restart(d); d.view.Restored {
		t.Error("it still counts as restored after it has renewed")
	}
}

func TestASoleVoucherIsNotRenewedByMostOfItsDevicesWhenTheyAreAsOld(t *testing.T) {
	m := newMesh(t, 1, 6)
	gateways, laptops := m.clinics(1, 6)
	g := gateways[0]
	backup := g.disk.Backup()
	m.isolate(laptops[2:]...)
	g.propose(m.org.Change(roster.Change{AddVouchers: []wire.Key{laptops[0].key, laptops[1].key}}))
	m.await("there are three vouchers", time.Minute, every((*device).atHead, g, laptops[0], laptops[1]))
	m.isolate(laptops[:2]...)
	if g.restore(backup); m.run(time.Minute, g.leased) {
		t.Error("it renews itself as the only voucher")
	}
}

func TestASiteThatIsRestoredTogetherDoesNotVouchForItself(t *testing.T) {
	m := newMesh(t, 1, 6)
	gateways, laptops := m.clinics(1, 6)
	g, stolen, away := gateways[0], laptops[3], laptops[4]
	site, backups := []*device{g, laptops[0], laptops[1], laptops[2]}, map[*device]*store.Memory{}
	for _, d := range site {
		backups[d] = d.disk.Backup()
	}
	g.propose(m.org.Remove(stolen.name))
	m.await("the removal is logged", time.Minute, every((*device).atHead, g, away))
	for _, d := range site {
		d.restore(backups[d])
	}
	m.isolate(site...)
	m.link(g, site[1:]...)
	if m.run(time.Minute, g.leased) {
		t.Error("the gateway renews itself without the removal, on the word of devices that have forgotten it too")
	}
	since, keys := g.time().Boot, []wire.Key{laptops[0].key}
	m.await("a restored laptop still shows as answering", 5*time.Second, func() bool { return len(g.Answering(g.time(), keys, since)) == 1 })

	m.isolate(stolen)
	m.link(g, away)
	g.awaitsTheAdmins()
	if !g.view.IsBarred(stolen.key) {
		t.Error("it has a lease, and lacks the removal")
	}
}
