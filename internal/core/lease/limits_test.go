package lease

import (
	"testing"
	"time"
)

// This shows a limit. The device sees just what it
// sees in TestAGrantorAgesALeaseFromABackup, where it must believe its gateway.
func TestLimitALyingGatewayEndsAStoredLease(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	d, liar := w.laptop(1), w.gateway(1)
	move(1, w.site(1)...)
	w.Run(time.Second)
	liar.booted -= 2 * long // so that it says that so much time has passed
	d.boot()
	if w.Run(2 * Settle); d.leased() {
		t.Error("the limit is gone: the lease stands")
	}
}

// This is a limit. Every clock is slow by the length of the power cut, and passes for set.
func TestLimitSlowClocksThatPassForSetProlongAnAccess(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	w.giveAccess(time.Hour)
	w.powerCut(2*time.Hour, -2*time.Hour)
	w.wantLeases(t, 10*time.Second, w.devices...)
	w.Run(time.Minute)
	w.wantLocum(t, time.Minute, false)
}
