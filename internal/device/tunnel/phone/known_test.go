package phone

import (
	"testing"

	"qmesh/internal/core/chain/chaintest"
)

// This is expected to fail: it passes while the bug shows. Any public subnet may be routed after the settings were made.
func TestKnownIssueALaterPublicSubnetIsOutsideTheTunnel(t *testing.T) {
	text, err := config(ruledOut(t, "home").Head.Roster, chaintest.TunnelKey(1, "phone"), Options{Endpoint: "192.168.1.2:41820"})
	if err != nil || tunnels(text, "192.0.2.9") {
		t.Errorf("the bug is gone, or %v", err)
	}
}
