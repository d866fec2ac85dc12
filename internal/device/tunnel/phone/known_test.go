package phone

import (
	"strings"
	"testing"

	"qmesh/internal/core/chain/chaintest"
)

// These are expected to fail: each passes while its bug shows. The app's list is fixed, and is one of addresses and not of ports.

func TestKnownBugAnotherClinicsSubnetIsNotListedUntilARuleAllowsIt(t *testing.T) {
	text, err := Config(ruledOut(t, "other").Head.Roster, chaintest.TunnelKey(1, "phone"), "192.0.2.7:1")
	if err != nil || strings.Contains(text, "192.168.1.") {
		t.Errorf("the bug is gone: %v\n%s", err, text)
	}
}

func TestKnownBugTheResolverOfARoutedWiFiIsInTheTunnel(t *testing.T) {
	text, err := Config(ruledOut(t, "home").Head.Roster, chaintest.TunnelKey(1, "phone"), "192.168.1.2:41820")
	if err != nil || !strings.Contains(text, " 192.168.1.0/31,") {
		t.Errorf("the bug is gone: %v\n%s", err, text)
	}
}
