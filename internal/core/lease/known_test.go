package lease

import (
	"testing"
	"time"
)

// This is expected to fail: it passes while the bug shows. The device sees just what it
// sees in TestAGrantorAgesALeaseFromABackup, where it must believe its gateway.
func TestKnownIssueALyingGatewayEndsAStoredLease(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	d, liar := w.laptop(1), w.gateway(1)
	move(1, w.site(1)...)
	w.Run(time.Second)
	liar.booted -= 2 * long // so that it says that so much time has passed
	d.boot()
	if w.Run(2 * Settle); d.leased() {
		t.Error("the bug is gone: the lease stands")
	}
}

// The gateway's own machine has stayed up while a copy stood in for it, and nothing on its disk says so.
func TestKnownIssueAGatewayThatReturnsFromAStandInEndsAStoredLease(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	d, g := w.laptop(1), w.gateway(1)
	move(1, w.site(1)...)
	w.Run(time.Second)
	g.machine.BootID, g.booted = "its own machine", w.Now-2*long
	g.restart()
	d.boot()
	if w.Run(2 * Settle); d.leased() {
		t.Error("the bug is gone: the lease stands")
	}
}

// The third release counts from the boot, wherever this one counted from the disk's arrival.
func TestKnownIssueAGatewayThatGoesBackAReleaseAfterALateStartEndsAStoredLease(t *testing.T) {
	t.Parallel()
	for _, goesBack := range []bool{false, true} {
		w := newWorld(t, 7, 3, long)
		g := w.gateway(1)
		g.booted, g.arrived = w.Now-2*long, 2*long
		g.restart()
		w.Run(long)
		d := w.laptop(1)
		move(1, w.site(1)...)
		if w.Run(time.Second); goesBack {
			g.arrived = 0
		}
		g.restart()
		d.boot()
		if w.Run(2 * Settle); d.leased() == goesBack {
			t.Errorf("with going back %v, the lease stands or ends wrongly: the bug may be gone", goesBack)
		}
	}
}
