package guard

import (
	"net"
	"testing"
	"time"

	"qmesh/internal/device/host/netplan"
	ns "qmesh/internal/proof/netnstest"
)

func TestANewMACOnAProvedLinkIsToldAtOnce(t *testing.T) {
	h := ns.NewHost(t, "laptop").Plug(ns.NewSwitch(t), "192.168.1.3/24")
	told := make(chan struct{}, 16)
	w := &neighbourWatch{changed: func() { told <- struct{}{} }}
	if _, err := ns.Inside(h, func() (bool, error) {
		link, err := net.InterfaceByName("eth0")
		if err == nil {
			w.follow([]netplan.Network{{Link: netplan.Link{Index: link.Index}}})
		}
		return true, err
	}); err != nil {
		t.Fatal(err)
	}
	defer w.close()
	for _, mac := range []string{"02:00:00:00:00:01", "02:00:00:00:00:02"} {
		h.Shell("ip neigh replace 192.168.1.9 dev eth0 nud reachable lladdr " + mac)
		select {
		case <-told:
		case <-time.After(time.Minute):
			t.Fatalf("%s was never told", mac)
		}
	}
}
