package lease

import (
	"strings"
	"testing"
	"time"

	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// resume is a power cut after which every clock goes on where it stopped.
func (w *world) resume(t *testing.T, length time.Duration) {
	t.Helper()
	for _, d := range w.devices {
		d.machine.Unset = true
	}
	w.powerCut(length, -length)
	w.wantLeases(t, 10*time.Second, w.devices...)
}

func TestAnAccessThatEndsInAPowerCutIsOver(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	w.giveAccess(time.Hour)
	w.resume(t, 2*time.Hour)
	w.wantLocum(t, time.Minute, true)
	for _, d := range w.devices {
		d.restart()
	}
	w.wantLocum(t, time.Minute, true)
	g := w.gateway(1)
	if said := strings.Join(g.keeper.Status(g.now()).Warnings(), "\n"); !strings.Contains(said, "set the clock") {
		t.Errorf("it warns %q", said)
	}
}

func TestARestoredVoucherDoubtsAClockThatMayHaveResumed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	g := w.gateway(1)
	cfg := g.keeper.cfg
	g.machine.Unset = true
	cfg.Machine, cfg.Stored, cfg.Restored = g.machine, Stored{}, true
	if k, err := Open(cfg, g.facts(), g.now()); err != nil || k.vouchedClock() != 0 {
		t.Errorf("it tells the date, or %v", err)
	}
}

func TestMoreSetClocksThanLiarsGiveTheDateAfterAPowerCut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	w.giveAccess(day)
	w.resume(t, 2*time.Hour)
	for site := 1; site <= 3; site++ {
		w.gateway(site).skew = 0
	}
	w.Run(time.Minute)
	w.wantDates(t, time.Minute, 5*time.Second)
	w.wantLocum(t, time.Minute, false)
}

func TestOneFastClockAmongTheFewThatAreSetEndsNoAccess(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	w.giveAccess(day)
	w.resume(t, 2*time.Hour)
	w.gateway(1).skew, w.gateway(2).skew, w.gateway(3).skew = 0, 0, 2*day
	w.Run(time.Minute)
	for _, d := range w.devices {
		if len(d.keeper.calendar.ended) > 0 {
			t.Fatalf("%s has ended the access for good", d.name)
		}
	}
}

func TestATimeServerThatConfirmsTheClocksGivesTheDate(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	w.giveAccess(day)
	w.resume(t, time.Second)
	for _, d := range w.devices {
		d.machine.Unset = false
	}
	w.Run(time.Minute)
	w.wantLocum(t, time.Minute, false)
}

// carryAfterReboot renews a lapsed gateway that has rebooted, by a file that takes an hour each way.
func carryAfterReboot(t *testing.T, battery bool) *device {
	t.Helper()
	w := newWorld(t, 7, 3, long)
	g := w.gateway(1)
	move(1, g)
	g.keeper = nil
	w.Run(long)
	g.machine.Battery = battery
	g.boot()
	g.deliver(t, w.errandFor(t, g, w.laptop(2)))
	return g
}

// hasStarted reports whether d obeys a rule that starts after a time.
func (d *device) hasStarted(after time.Duration) bool {
	var v view.View
	d.keeper.Fill(&v)
	return v.InForce(&roster.Rule{Starts: roster.Expiry(d.now().Wall.Add(after).Unix())}, d.now())
}

func TestALapsedDeviceKeepsItsBatterysDateThroughSeveralBoots(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	g := w.gateway(1)
	move(1, g)
	g.keeper = nil
	w.Run(long)
	for _, start := range []func(){g.boot, g.restart, g.boot} {
		w.Run(time.Minute)
		start()
	}
	g.deliver(t, w.errandFor(t, g, w.laptop(2)))
	if ahead, known := g.ahead(); !known || ahead.Abs() > time.Second {
		t.Errorf("the date is ahead by %v (known: %t)", ahead, known)
	}
}

func TestACarriedLeaseStartsNoRuleEarly(t *testing.T) {
	t.Parallel()
	if g := carryAfterReboot(t, false); g.hasStarted(time.Minute) || !g.hasStarted(-61*time.Minute) {
		t.Errorf("started a minute early: %t; an hour late: %t", g.hasStarted(time.Minute), g.hasStarted(-61*time.Minute))
	}
}

func TestACarriedLeaseConfirmsTheDateThatABatteryKept(t *testing.T) {
	t.Parallel()
	g := carryAfterReboot(t, true)
	if ahead, known := g.ahead(); !known || ahead.Abs() > time.Second || g.hasStarted(time.Second) || !g.hasStarted(-61*time.Minute) {
		t.Errorf("the date is ahead by %v (known: %t)", ahead, known)
	}
}

// The gateway sees just what it would if the whole journey had been the way back, when the access would be over.
func TestLimitACarriedLeaseEndsAccessEarlyAfterARebootWithNoBattery(t *testing.T) {
	t.Parallel()
	if ahead, _ := carryAfterReboot(t, false).ahead(); ahead < time.Hour {
		t.Errorf("the issue is gone: the date is ahead by %v", ahead)
	}
}

// The power cut is shorter than the way back, so the resumed clock fits the grant.
func TestACarriedLeaseVouchesForNoClockThatFitsItsJourney(t *testing.T) {
	t.Parallel()
	for _, unset := range []bool{true, false} {
		w := newWorld(t, 7, 3, long)
		g := w.gateway(1)
		move(1, g)
		g.machine.Battery, g.machine.Unset, g.skew = false, unset, -50*time.Minute
		g.boot()
		g.deliver(t, w.errandFor(t, g, w.laptop(2)))
		if ahead, _ := g.ahead(); ahead < 0 {
			t.Errorf("an access ends %v late (the clock is unset: %t)", -ahead, unset)
		}
	}
}
