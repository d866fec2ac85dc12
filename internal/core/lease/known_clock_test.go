package lease

import (
	"testing"
	"time"
)

// After a power cut of two hours, only the vouchers' clocks resume where they stopped. Every other clock is right.
func TestKnownIssueSlowVouchersProlongAnAccessAtADeviceWithARightClock(t *testing.T) {
	w := newWorld(t, 7, 3, long)
	w.giveAccess(time.Hour)
	for _, d := range w.devices {
		d.keeper = nil
	}
	w.Run(2 * time.Hour)
	for site := 1; site <= 7; site++ {
		w.gateway(site).skew, w.gateway(site).machine.Battery = -2*time.Hour, false
	}
	for _, d := range w.devices {
		d.boot()
	}
	w.wantLeases(t, 10*time.Second, w.devices...)
	w.Run(time.Minute)
	if laptop := w.laptop(1); laptop.refusesLocum() {
		t.Error("the laptop now ends the access by its own clock: take this issue out of the README")
	}
}
