package phone

import (
	"strings"
	"testing"

	"qmesh/internal/core/chain/chaintest"
)

// This is expected to fail: it passes while the bug shows. Only a block holds a later subnet, and a Wi-Fi's own route is narrower.
func TestKnownIssueAWiFisRouteWinsOverALaterSubnet(t *testing.T) {
	text, err := config(ruledOut(t, "home").Head.Roster, chaintest.TunnelKey(1, "phone"), Options{Endpoint: "192.168.1.2:41820"})
	if err != nil || !tunnels(text, "192.168.77.9") || strings.Contains(text, "192.168.77.") {
		t.Errorf("the bug is gone, or %v", err)
	}
}
