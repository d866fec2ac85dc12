package replica_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/receipt"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
)

func (d *device) receipts(key wire.Key) replica.Receipts {
	d.m.Helper()
	defer d.drain()
	r, err := d.Receipts(d.time(), key)
	if err != nil {
		d.m.Fatal(err)
	}
	return r
}

// inquire polls as the command does.
func (d *device) inquire(key wire.Key, length time.Duration) replica.Receipts {
	d.m.Helper()
	for range length / time.Second {
		d.receipts(key)
		d.m.run(time.Second, nil)
	}
	return d.receipts(key)
}

func TestReceiptsNameWhoHasNotBarredTheKey(t *testing.T) {
	m := newMesh(t, 7, 3)
	gateways, laptops := m.clinics(7, 3)
	admin, stolen, closed, full := laptops[0], laptops[1], laptops[2], laptops[3]
	if _, err := admin.Receipts(admin.time(), stolen.key); !errors.Is(err, replica.ErrNotBarred) {
		t.Fatalf("before the order: %v", err)
	}
	for _, d := range []*device{gateways[6], laptops[12], laptops[13]} {
		d.crash()
	}
	full.full = true
	m.corrupt(gateways[4])
	removed := admin.time().Wall
	admin.take(m.order(stolen.name))
	m.run(time.Hour, nil)
	closed.crash()      // its receipt is on file
	gateways[5].crash() // and this site's are lost with the gateway

	r := admin.inquire(stolen.key, 9*time.Second)
	missing := []string{full.name, gateways[5].name, laptops[12].name, laptops[13].name, gateways[6].name}
	if !slices.Equal(r.Missing, missing) || len(r.Signed) != 20-len(missing) || !slices.Equal(r.Unheard, []string{"clinic-6", "clinic-7"}) {
		t.Errorf("%d signed, missing %v, unheard %v", len(r.Signed), r.Missing, r.Unheard)
	}
	if over := r.LeasesEnd.Sub(removed) - m.org.Head.Roster.Authority().Lease; over < 0 || over > time.Second {
		t.Errorf("leases are said to end L + %v after the removal", over)
	}
}

func TestNoEndOfLeasesIsClaimedUntilAQuorumHasTheOrder(t *testing.T) {
	m := newMesh(t, 4, 3)
	gateways, laptops := m.clinics(4, 3)
	gateways[2].crash()
	gateways[3].crash()
	laptops[0].take(m.order(laptops[1].name))
	if r := laptops[0].inquire(laptops[1].key, 5*time.Second); !r.LeasesEnd.IsZero() {
		t.Errorf("with 2 of 4 vouchers, leases are said to end at %v", r.LeasesEnd)
	}
}

func TestAnOutdatedOrderBoundsNoLease(t *testing.T) {
	chaintest.InBothFormats(t, func(t *testing.T, format uint64) {
		m := newMeshIn(t, format, 4, 3)
		_, laptops := m.clinics(4, 3)
		admin, stolen := laptops[0], laptops[1]
		admin.take(m.order(stolen.name))
		if r := admin.inquire(stolen.key, 2*time.Second); r.LeasesEnd.IsZero() {
			t.Fatal("no bound while the order counts")
		}
		admin.propose(m.org.Change(roster.Change{DropAdmins: []wire.Key{m.org.Admins[0].Public()}}))
		if format == 4 {
			m.run(2*time.Second, nil)
			admin.propose(m.org.Change(roster.Change{Close: true}))
		}
		if r := admin.inquire(stolen.key, 2*time.Second); !admin.atHead() || !r.LeasesEnd.IsZero() {
			t.Errorf("with a signer retired, leases are said to end at %v", r.LeasesEnd)
		}
	})
}

func TestAForgedReceiptDoesNotCount(t *testing.T) {
	m := newMesh(t, 1, 4)
	gateways, laptops := m.clinics(1, 4)
	admin, stolen, off := laptops[0], laptops[1], laptops[2]
	off.crash()
	admin.take(m.order(stolen.name))
	admin.inquire(stolen.key, time.Second)
	batch := receipt.Batch{Barred: stolen.key, Receipts: []receipt.Signed{{Key: off.key}}}
	err := admin.hear(gateways[0].key, replica.VoucherMessage{Receipt: &receipt.Message{Batch: &batch}}.Frame())
	if r := admin.receipts(stolen.key); !errors.Is(err, wire.ErrForged) || !slices.Equal(r.Missing, []string{off.name}) {
		t.Errorf("got %v, and missing %v", err, r.Missing)
	}
}

func TestReceiptsCostOneLateMessageForEachDevice(t *testing.T) {
	m := newMesh(t, 4, 10)
	_, laptops := m.clinics(4, 10)
	start, sent := m.now, map[*device]int{}
	m.tamper = func(from, _ *device, body []byte) []byte {
		_, payload, _ := replica.Unframe(body)
		if v, err := wire.Decode[replica.VoucherMessage](payload); err == nil && kindOf(body) == replica.KindVoucher && v.Receipt != nil {
			if sent[from]++; sent[from] > 1 || m.now-start < 500*time.Millisecond {
				t.Errorf("%s sent message %d after %v", from.name, sent[from], m.now-start)
			}
		}
		return body
	}
	for _, d := range laptops[:20] {
		laptops[30].take(m.order(d.name))
	}
	if m.run(time.Minute, nil); sent[laptops[30]] != 1 {
		t.Error("no receipt was sent")
	}
}

func TestAReceiptOutlastsItsVouchersRestart(t *testing.T) {
	m := newMesh(t, 1, 4)
	gateways, laptops := m.clinics(1, 4)
	admin, stolen, closed := laptops[0], laptops[1], laptops[2]
	admin.take(m.order(stolen.name))
	m.run(time.Minute, nil)
	closed.crash()
	gateways[0].crash()
	gateways[0].boot()
	if r := admin.inquire(stolen.key, 5*time.Second); len(r.Missing) > 0 {
		t.Errorf("%v had signed, and are missing", r.Missing)
	}
}

func TestWhatADeviceSawOfAKeyThatCameLoggedOutlastsARestart(t *testing.T) {
	for _, later := range []int{0, 100} {
		m := newMesh(t, 1, 3)
		d, stolen := m.start(laptop(1, 1)), m.org.Key(laptop(1, 2))
		last := d.time().Wall
		d.witness = func(wire.Key) (_, _ time.Time) { return last.Add(-time.Hour), last }
		d.crash()
		d.boot()
		m.org.Append(m.org.Remove(laptop(1, 2)))
		m.org.Fill(later, 0)
		d.take(m.org.Checkpoint())
		m.run(time.Minute, nil)
		d.witness = func(wire.Key) (_, _ time.Time) { return d.time().Wall, time.Time{} }
		d.crash()
		d.boot()
		r, err := receiptOf(d, stolen)
		if err != nil || r.Last != last.UnixMilli() || r.Barred != r.Last {
			t.Errorf("%d entries later its receipt says %+v (%v)", later, r, err)
		}
	}
}

func receiptOf(d *device, key wire.Key) (receipt.Times, error) {
	r, err := d.Receipts(d.time(), key)
	if err != nil || len(r.Receipts) != 1 {
		return receipt.Times{}, errors.Join(err, errors.New("it has no receipt of its own"))
	}
	return r.Receipts[0].Times, nil
}

// reseated has the first of three gateways pass over the others, which are only cut off from it.
func reseated(t *testing.T) (m *mesh, gateways, laptops []*device) {
	m = newMesh(t, 3, 2)
	gateways, laptops = m.clinics(3, 2)
	g := gateways[0]
	m.isolate(g, laptops[0])
	change := m.org.Change(roster.Change{DropVouchers: sortedKeys(gateways[1].key, gateways[2].key)})
	motion := m.org.Head.Extend(chain.Header{Slot: chain.Slot{Term: 1}, Reseat: true}, chain.Body{Changes: []roster.Change{change}})
	confirmation := motion.Extend(chain.Header{Slot: chain.Slot{Term: 1, Step: 1}, Reseat: true}, chain.Body{})
	g.take(records(m.org.Vote(motion.Entry, m.org.Admins...), m.org.Vote(confirmation.Entry, m.org.Admins...)))
	m.await("the reseat is accepted", time.Minute, func() bool { return g.view.Position == 2 })
	return m, gateways, laptops
}

func TestAPassedOverVoucherGrantsUntilItIsRemoved(t *testing.T) {
	m, gateways, laptops := reseated(t)
	g, stolen := gateways[0], laptops[2]
	g.take(m.order(stolen.name))
	m.run(time.Hour, nil)
	gone := g.time().Wall
	removal := chaintest.Child(g.Ledger().Head(), m.org.Remove(gateways[1].name))
	g.take(m.order(gateways[1].name))
	g.take(records(m.org.Vote(removal.Entry, m.org.Admins...)))
	m.await("the removal is accepted", time.Minute, func() bool { return g.view.Position == 3 })
	end := g.inquire(stolen.key, 5*time.Second).LeasesEnd
	if over := end.Sub(gone) - m.org.Head.Roster.Authority().Lease; over < 0 || over > time.Minute {
		t.Errorf("they granted until %v, and leases are said to end at %v", gone, end)
	}
}

func TestNoEndOfLeasesIsClaimedWhileVouchersThatAReseatPassedOverMayGrant(t *testing.T) {
	m, gateways, laptops := reseated(t)
	g := gateways[0]
	if _, named := g.view.PassedOver[gateways[1].key]; !named {
		t.Error("the view does not name a voucher that was passed over")
	}
	g.take(m.order(laptops[2].name))
	if r := g.inquire(laptops[2].key, time.Minute); !r.LeasesEnd.IsZero() {
		t.Errorf("two of the three go on granting, and leases are said to end at %v", r.LeasesEnd)
	} else if want := []string{gateways[1].name, gateways[2].name}; !slices.Equal(r.PassedOver, want) {
		t.Errorf("it is said to wait for %v, want %v", r.PassedOver, want)
	}
	healed := g.time().Wall
	m.tamper = nil
	m.unlink(g, gateways[1])
	m.link(g, gateways[1])
	if r := g.inquire(laptops[2].key, time.Minute); r.LeasesEnd.Before(healed.Add(m.org.Head.Roster.Authority().Lease)) {
		t.Errorf("they granted until %v, and leases are said to end at %v", healed, r.LeasesEnd)
	}
}

func sortedKeys(keys ...wire.Key) []wire.Key {
	return slices.SortedFunc(slices.Values(keys), wire.Key.Compare)
}

func TestARestartDoesNotMoveTheEndOfLeases(t *testing.T) {
	const down = 10 * time.Minute
	for boot, mayMove := range map[string]time.Duration{"first": time.Second, "second": down + 5*time.Minute} { // a reboot forgets how long it took
		m := newMesh(t, 1, 3)
		gateways, laptops := m.clinics(1, 3)
		g, stolen := gateways[0], laptops[0]
		restart := func(boot string, after time.Duration) {
			g.crash()
			m.run(after, nil)
			g.machine = clock.Machine{BootID: boot}
			g.boot()
		}
		restart("first", time.Second)
		removed := g.time().Wall
		g.take(m.order(stolen.name))
		m.run(2*time.Hour, nil)
		restart(boot, down)
		if over := g.inquire(stolen.key, 2*time.Second).LeasesEnd.Sub(removed) - m.org.Head.Roster.Authority().Lease; over < 0 || over > mayMove {
			t.Errorf("in the %s boot, leases are said to end L + %v after the removal", boot, over)
		}
	}
}

func TestAnOrderThatNewVouchersHeldEarlierEndsNoLeaseSooner(t *testing.T) {
	m := newMesh(t, 1, 5)
	gateways, laptops := m.clinics(1, 5)
	g, office, stolen := gateways[0], laptops[:2], laptops[2]
	order := m.order(stolen.name)
	m.isolate(office...)
	for _, d := range office {
		d.take(order)
	}
	m.run(time.Hour, nil)
	healed := g.time().Wall
	m.tamper = nil
	for _, d := range office {
		m.unlink(g, d)
		m.link(g, d)
	}
	m.run(time.Minute, nil)
	g.propose(m.org.Change(roster.Change{AddVouchers: []wire.Key{office[0].key, office[1].key}}))
	m.run(time.Minute, nil)
	laptops[3].crash()
	laptops[3].boot() // so that it has only the vouchers' word
	for _, d := range []*device{office[0], laptops[3]} {
		if end := d.inquire(stolen.key, 5*time.Second).LeasesEnd; end.Before(healed.Add(m.org.Head.Roster.Authority().Lease)) {
			t.Errorf("the gateway granted until %v, and %s says that leases end at %v", healed, d.name, end)
		}
	}
}

func TestALargeRemovalIsProvedForADeviceThatHasGoneOff(t *testing.T) {
	m := newMesh(t, 2, 3)
	gateways, laptops := m.clinics(2, 3)
	admin, closed := laptops[0], laptops[3]
	var keys []wire.Key
	for i := range 300 {
		keys = append(keys, wire.Key{byte(i >> 8), byte(i), 1})
	}
	admin.take(m.org.Removal(keys, m.org.Admins[:5]...))
	m.run(time.Minute, nil)
	closed.crash()
	admin.propose(m.org.Change(roster.Change{Remove: keys}))
	m.run(time.Minute, nil)
	gateways[1].crash()
	gateways[1].boot()
	if r := admin.inquire(keys[299], 9*time.Second); len(r.Missing) > 0 || len(receipt.Verify(m.org.Scope, keys[299], r.Receipts)) != 6 {
		t.Errorf("missing: %v", r.Missing)
	}
}
