package admins

import (
	"fmt"
	"strings"
	"testing"

	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/scenario"
)

// A link outlasts its uplink, so the desk still lists neighbours when the fifth admin signs.
func TestTheToolWarnsWhenOnlyItsDeskHoldsAnOrder(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 48h, sites: [{name: clinic, devices: 4}, {name: home, devices: 1, no_gateway: true}]}`)
	signAll := func(device string, beforeFifth func()) string {
		for i := 1; i <= 4; i++ {
			l.Sign(fmt.Sprint("admin", i), "home-1", "remove", device)
		}
		beforeFifth()
		said := l.TrySign("admin5", "home-1", "remove", device).Stderr
		if strings.Contains(said, "cut off") || !strings.Contains(said, "order complete") {
			t.Errorf("with no receipt verified, the tool said:\n%s", said)
		}
		return said
	}
	if said := signAll("clinic-1", func() {}); strings.Contains(said, "WARNING") {
		t.Errorf("at a connected desk:\n%s", said)
	}
	l.Settle()
	if out := l.Run("home-1", "receipts", "clinic-1", "--wait", "20s"); !strings.Contains(out, "cut off at 4 of 4 devices") {
		t.Errorf("receipts:\n%s", out)
	}
	if said := signAll("clinic-2", func() { l.Fault(scenario.Partition, "home") }); !strings.Contains(said, "WARNING: no other device answers") {
		t.Errorf("just after the uplink died:\n%s", said)
	}
	if out := l.Run("home-1", "receipts", "clinic-2", "--wait", "1s"); !strings.Contains(out, "cut off at 1 of 3 devices") {
		t.Errorf("receipts:\n%s", out)
	}
	if r := l.TrySign("admin6", "home-1", "remove", "clinic-1"); r.Exit == 0 {
		t.Errorf("a removal by name signed nothing at a dark desk, and succeeded:\n%s", r.Stderr)
	}
	l.Sign("admin6", "clinic-3", "remove", "clinic-1")
}
