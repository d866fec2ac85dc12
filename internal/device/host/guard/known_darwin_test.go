package guard

import (
	"errors"
	"testing"

	"qmesh/internal/device/host/hostconf"
	"qmesh/internal/device/host/netplan"
)

// This is expected to fail: it passes while the bug shows.
func TestKnownIssueAMacHasNoGuardsWhileItsDaemonIsStopped(t *testing.T) {
	if err := Raise(netplan.Fence{}, hostconf.Settings{}); !errors.Is(err, errNoGuard) {
		t.Errorf("the bug is gone: %v", err)
	}
}
