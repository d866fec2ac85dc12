package replica_test

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
)

func (d *device) leased() bool { return d.view.Leased(d.time()) }

// isolate cuts some devices off from the rest.
func (m *mesh) isolate(site ...*device) {
	m.tamper = func(from, to *device, body []byte) []byte {
		if slices.Contains(site, from) != slices.Contains(site, to) {
			return nil
		}
		return body
	}
}

// carry takes one device's export to another.
func (m *mesh) carry(from, to *device) {
	m.Helper()
	file, err := from.Export(from.time(), replica.Everything)
	if err == nil {
		m.run(time.Minute, nil)
		_, err = to.Import(to.time(), file)
	}
	if err != nil {
		m.Fatalf("from %s to %s: %v", from.name, to.name, err)
	}
	to.drain()
}

func TestAnExportThereAndBackRenewsASiteAndBringsItsRemovals(t *testing.T) {
	m := newMesh(t, 7, 3)
	gateways, laptops := m.clinics(7, 3)
	courier, stolen, staff := laptops[5], laptops[0], laptops[1]
	courier.propose(m.org.Change(roster.Change{Lease: 10 * time.Minute}))
	m.run(time.Second, nil)
	m.isolate(gateways[0], stolen, staff)
	courier.propose(m.org.Add(newcomer("tablet")))
	courier.take(m.order(stolen.name))
	if m.run(10*time.Minute, nil); staff.leased() || !courier.leased() {
		t.Fatalf("leased: cut off %v, connected %v", staff.leased(), courier.leased())
	}
	m.carry(gateways[0], courier)
	m.await("the grants come", time.Second, func() bool { return !courier.Procuring() })
	m.carry(courier, gateways[0])
	m.await("the site is leased", time.Second, func() bool {
		if staff.leased() && (!staff.view.IsBarred(stolen.key) || !staff.atHead()) {
			t.Fatal("a device reopened before it had caught up")
		}
		return staff.leased() && gateways[0].leased()
	})
}

func TestCarriedGrantsOutlastARestartOfTheGateway(t *testing.T) {
	m := newMesh(t, 7, 3)
	gateways, laptops := m.clinics(7, 3)
	g, courier, away := gateways[0], laptops[5], laptops[1]
	courier.propose(m.org.Change(roster.Change{Lease: 10 * time.Minute}))
	m.run(time.Second, nil)
	m.isolate(g, away)
	m.run(10*time.Minute, nil)
	m.carry(g, courier)
	m.await("the grants come", time.Second, func() bool { return !courier.Procuring() })
	m.isolate(g)
	cut := m.tamper
	m.tamper = func(from, to *device, body []byte) []byte {
		if from == away || to == away {
			return nil
		}
		return cut(from, to, body)
	}
	m.carry(courier, g)
	m.await("the gateway is leased", time.Second, g.leased)
	m.run(time.Second, nil)
	g.crash()
	g.boot()
	m.isolate(g, away)
	m.link(g, away)
	m.await("the laptop gets its grants", time.Minute, away.leased)
}

// The machines have been up for an hour, which is longer than a lease.
func TestTheNextDaemonOfARestoredGatewayEndsNoStoredLease(t *testing.T) {
	m := newMesh(t, 7, 3)
	gateways, laptops := m.clinics(7, 3)
	g, d := gateways[0], laptops[0]
	g.propose(m.org.Change(roster.Change{Lease: 10 * time.Minute}))
	m.run(time.Second, nil)
	g.machine, d.machine = clock.Machine{BootID: "gateway"}, clock.Machine{BootID: "laptop"}
	m.restart(d)
	g.markRestored()
	m.restart(g, append([]*device{d}, gateways[1:]...)...)
	m.run(5*time.Minute, nil)
	m.isolate(g, d)
	m.restart(g)
	m.restart(d, g)
	if m.run(2*time.Minute, nil); !d.leased() {
		t.Error("the laptop has lapsed")
	}
}

// restart starts a device's daemon again, linked to some peers.
func (m *mesh) restart(d *device, peers ...*device) {
	d.crash()
	d.boot()
	m.link(d, peers...)
}

func TestChangingTheLeasesLengthLapsesNobody(t *testing.T) {
	m := newMesh(t, 4, 2)
	_, laptops := m.clinics(4, 2)
	m.run(time.Hour, nil)
	for _, length := range []time.Duration{2 * time.Minute, time.Hour} {
		laptops[0].propose(m.org.Change(roster.Change{Lease: length}))
		m.run(10*time.Second, nil)
		for _, d := range m.devices {
			if s := d.Lease(d.time()); len(d.saw("lapsed")) > 0 || s.Left > length || s.Left < length*9/10 {
				t.Errorf("at L = %v, %s has %v left and lapsed %d times", length, d.name, s.Left, len(d.saw("lapsed")))
			}
		}
	}
}

// The spare has been up for an hour, and the disk's files are the same ones, so nothing shows it as restored.
func TestAGatewaysDiskInARunningMachineEndsNoStoredLease(t *testing.T) {
	m := newMesh(t, 7, 3)
	gateways, laptops := m.clinics(7, 3)
	g, d := gateways[0], laptops[0]
	g.propose(m.org.Change(roster.Change{Lease: 10 * time.Minute}))
	m.run(time.Second, nil)
	g.machine, d.machine = clock.Machine{BootID: "gateway"}, clock.Machine{BootID: "laptop"}
	m.restart(d)
	m.restart(g, append([]*device{d}, gateways[1:]...)...)
	m.run(5*time.Minute, nil)
	m.isolate(g, d)
	g.machine.BootID = "spare"
	for range 2 {
		m.restart(g)
		m.restart(d, g)
		if m.run(time.Minute, nil); !d.leased() {
			t.Fatal("the laptop has lapsed")
		}
	}
}

func TestASiteThatHelpedAnotherIsRenewedByIt(t *testing.T) {
	m := newMesh(t, 7, 3)
	gateways, laptops := m.clinics(7, 3)
	laptops[0].propose(m.org.Change(roster.Change{Lease: 30 * time.Minute}))
	for _, pair := range [][2]*device{{gateways[0], gateways[1]}, {gateways[1], gateways[0]}} {
		dark, helper := pair[0], pair[1]
		m.run(time.Minute, nil)
		m.isolate(dark)
		m.run(6*time.Minute, nil)
		m.carry(dark, helper)
		m.run(5*time.Second, nil)
		m.carry(helper, dark)
		if left := dark.Lease(dark.time()).Left; left < 27*time.Minute {
			t.Errorf("%s has %v of its lease left", dark.name, left)
		}
		m.isolate()
	}
}

func TestAFileRenewsASiteThatHearsOfOneMoreRemovalThanALongList(t *testing.T) {
	m := newMesh(t, 7, 13)
	gateways, laptops := m.clinics(7, 3)
	g, staff, courier := gateways[0], laptops[0], laptops[5]
	courier.propose(m.org.Change(roster.Change{Lease: 10 * time.Minute}))
	m.run(time.Second, nil)
	m.isolate(g, staff)
	var old []wire.Key
	for i := range 70 {
		old = append(old, m.org.Key(laptop(1+i%7, 3+i/7)))
	}
	slices.SortFunc(old, wire.Key.Compare)
	courier.take(m.org.Removal(old, m.org.Admins[:5]...))
	m.run(10*time.Minute, nil)
	m.carry(g, courier)
	m.run(5*time.Second, nil)
	g.take(m.order(laptops[1].name))
	m.carry(courier, g)
	m.await("the site is leased", 5*time.Second, func() bool { return g.leased() && staff.leased() })
}
