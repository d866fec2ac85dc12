package lease

import (
	"testing"
	"time"
)

// slowVouchers cuts the power for two hours, in which a locum's access ends. Only the vouchers' clocks resume where they stopped.
func slowVouchers(t *testing.T, prepare func(laptop *device)) (w *world, laptop *device) {
	w = newWorld(t, 7, 3, long)
	w.giveAccess(time.Hour)
	for _, d := range w.devices {
		d.keeper = nil
	}
	w.Run(2 * time.Hour)
	for site := 1; site <= 7; site++ {
		w.gateway(site).skew, w.gateway(site).machine.Battery = -2*time.Hour, false
	}
	prepare(w.laptop(1))
	for _, d := range w.devices {
		d.boot()
	}
	w.wantLeases(t, 10*time.Second, w.devices...)
	w.Run(time.Minute)
	return w, w.laptop(1)
}

func TestADeviceEndsAccessByItsOwnClockIfSomethingSpeaksForThat(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name                           string
		battery, synchronised, refuses bool
	}{{"a battery", true, false, true}, {"a time server", false, true, true}, {"nothing", false, false, false}} {
		_, laptop := slowVouchers(t, func(d *device) { d.machine.Battery, d.machine.Synchronised = c.battery, c.synchronised })
		ahead := laptop.keeper.Status(laptop.now()).OwnAhead
		if laptop.refusesLocum() != c.refuses || (ahead == 2*time.Hour) != c.refuses {
			t.Errorf("with %s behind its clock, the laptop refuses the locum: %t, and tells of a clock that is %s ahead", c.name, laptop.refusesLocum(), ahead)
		}
	}
}

func TestATimeServerThatAnswersLateIsHeededWithinASecond(t *testing.T) {
	t.Parallel()
	w, laptop := slowVouchers(t, func(d *device) { d.machine.Battery = false })
	if w.Run(10 * time.Minute); laptop.refusesLocum() {
		t.Fatal("the laptop heeds a clock that nothing speaks for")
	}
	laptop.machine.Synchronised = true
	if w.Run(time.Second); !laptop.refusesLocum() {
		t.Error("the laptop still admits the locum")
	}
}

func TestAnAccessThatADevicesOwnClockEndedStaysEndedThroughRestarts(t *testing.T) {
	t.Parallel()
	w, laptop := slowVouchers(t, func(*device) {})
	for i, again := range []func(){laptop.restart, laptop.boot, laptop.restart} {
		again()
		atOnce := laptop.refusesLocum()
		if w.Run(time.Minute); !atOnce || !laptop.refusesLocum() {
			t.Fatalf("after start %d the laptop refuses the locum at once: %t, and later: %t", i, atOnce, laptop.refusesLocum())
		}
	}
}

func TestAnAccessThatADevicesOwnClockEndedReturnsOnceThatIsSetBack(t *testing.T) {
	t.Parallel()
	w, laptop := slowVouchers(t, func(*device) {})
	laptop.skew = -2 * time.Hour
	laptop.keeper.Step(laptop.now())
	if w.Run(time.Minute); laptop.refusesLocum() {
		t.Error("the laptop still refuses the locum")
	}
}
