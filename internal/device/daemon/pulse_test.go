package daemon

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/view"
)

func TestAStalledDaemonClosesItsGateUntilItRunsAgain(t *testing.T) {
	t.Parallel()
	m := &testMesh{TB: t, org: chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Devices: chaintest.Clinics(1, 2)})}
	d := m.up("clinic-1-gateway")
	open := func() bool { return d.View().Settled(d.cfg.Clock.Now()) }
	m.await("the gate opens", open)
	release := d.occupy()
	defer release()
	go d.watchPulse(time.Millisecond, time.Second)
	for began := time.Now(); open(); time.Sleep(time.Millisecond) {
		if time.Since(began) > stallAfter {
			t.Fatal("the gate is still open")
		}
	}
	release()
	m.await("the gate opens again", open)
}

func TestAStalledReplicaClosesNoTunnelUntilARemovalIsMissed(t *testing.T) {
	t.Parallel()
	m := &testMesh{TB: t, org: chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Devices: chaintest.Clinics(1, 4)})}
	gateway := m.up("clinic-1-gateway")
	var deaf atomic.Bool
	m.tamper.Incoming = func(_ wire.Key, body []byte) []byte {
		if deaf.Load() {
			return nil
		}
		return body
	}
	d := m.up("clinic-1-device-1", gateway)
	open := func() bool { return d.View().Settled(d.cfg.Clock.Now()) }
	m.await("the gate opens", func() bool { return open() && d.mesh.Abreast() })
	defer d.occupy()()
	const patience = 3 * time.Second
	go d.watchPulse(10*time.Millisecond, patience)

	stolen := m.org.Key("clinic-1-device-2")
	m.must(m.importAt(gateway, bytes.NewReader(m.order(stolen).Encode())))
	m.await("it bars the thief", func() bool { return d.View().IsBarred(stolen) })
	if time.Sleep(patience * 4 / 3); !open() {
		t.Fatal("the gate has closed, though the daemon hears orders")
	}

	deaf.Store(true)
	m.must(m.importAt(gateway, bytes.NewReader(m.order(m.org.Key("clinic-1-device-3")).Encode())))
	m.await("the gate closes", func() bool { return !open() })

	deaf.Store(false)
	m.await("the gate opens with no help from the replica", open)
	if !d.View().IsBarred(m.org.Key("clinic-1-device-3")) {
		t.Error("it has opened without the removal that it missed")
	}
	if d.watched().Stand(2 * view.WakeGap); open() {
		t.Error("a later sleep is excused too")
	}
}

// A skippingClock jumps ahead, as a clock does for a process that was stopped.
type skippingClock struct {
	clock.System
	skipped atomic.Int64
}

func (c *skippingClock) Now() clock.Time {
	now := c.System.Now()
	now.Boot += time.Duration(c.skipped.Load())
	return now
}

func TestPacketsWaitForOrdersAfterAShortPause(t *testing.T) {
	t.Parallel()
	machine := &skippingClock{}
	d := &Daemon{cfg: Config{Clock: clock.Watch(machine)}}
	machine.skipped.Store(int64(7 * time.Second))
	began := time.Now()
	if d.gateView(); time.Since(began) < 400*time.Millisecond {
		t.Errorf("the first packet waited %v", time.Since(began))
	}
}

// Only one long event is a stall. A queue of them, as one admin's huge orders cause, is not.
func TestABusyDaemonHasAPulse(t *testing.T) {
	t.Parallel()
	m := &testMesh{TB: t, org: chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Devices: chaintest.Clinics(1, 2)})}
	d := m.up("clinic-1-gateway")
	const queued = 20
	var done atomic.Int32
	release := d.occupy()
	for range queued {
		go d.step(func(*replica.Replica, clock.Time) { time.Sleep(glance / 4); done.Add(1) })
	}
	time.Sleep(glance / 4)
	time.AfterFunc(glance/4, release)
	if d.Pulse(); done.Load() == queued {
		t.Error("the pulse waited for the whole queue")
	}
}
