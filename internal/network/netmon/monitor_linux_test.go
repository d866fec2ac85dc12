package netmon

import (
	"testing"
	"time"

	mdl "github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"qmesh/internal/base/wait"
	ns "qmesh/internal/proof/netnstest"
)

func TestSubscribersShareOneSocketUntilTheLastLeaves(t *testing.T) {
	ns.Need(t)
	var m Monitor
	h := ns.NewHost(t, "laptop")
	subscribe := func(concerns func(mdl.Message) bool) (<-chan struct{}, func()) {
		changed := make(chan struct{}, 1)
		cancel, err := ns.Inside(h, func() (func(), error) { return m.Subscribe(concerns, func() { wait.Signal(changed) }) })
		if err != nil {
			t.Fatal(err)
		}
		return changed, cancel
	}
	hears := func(changed <-chan struct{}, change string) {
		t.Helper()
		select {
		case <-changed:
		default:
		}
		h.Shell(change)
		select {
		case <-changed:
		case <-time.After(30 * time.Second):
			t.Fatalf("%q went unheard", change)
		}
	}
	anything, leave := subscribe(nil)
	hears(anything, "ip route add blackhole 10.1.0.0/16")
	shared := m.listener
	rules, leaveRules := subscribe(func(m mdl.Message) bool { return m.Header.Type == unix.RTM_NEWRULE })
	hears(rules, "ip rule add priority 7 lookup 7")
	leave()
	if hears(rules, "ip rule add priority 8 lookup 8"); m.listener != shared {
		t.Error("a second socket was opened")
	}
	if leaveRules(); !shared.closed.Load() {
		t.Error("the socket stays open")
	}
}
