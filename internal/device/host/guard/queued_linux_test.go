package guard

import (
	"net"
	"net/netip"
	"strings"
	"testing"

	"qmesh/internal/device/host/netplan"
	"qmesh/internal/device/host/netplan/plantest"
	"qmesh/internal/device/host/osdns"
	"qmesh/internal/network/netmon"
	ns "qmesh/internal/proof/netnstest"
)

func TestNoPacketWaitsForTheNextLANOnceAProofHasEnded(t *testing.T) {
	ns.Need(t, "nft")
	pc := ns.NewHost(t, "pc").Plug(ns.NewSwitch(t), "192.168.1.9/24")
	pc.Shell("ip route add default via 192.168.1.1; echo 3600 >/proc/sys/net/ipv4/neigh/eth0/mcast_solicit")
	waits := func() bool { return strings.Contains(pc.Run("ip", "neigh", "show", "192.168.1.50"), "INCOMPLETE") }
	c, err := ns.Inside(pc, func() (net.Conn, error) { return net.Dial("udp", "192.168.1.50:104") })
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.Write([]byte("record")); !waits() {
		t.Fatalf("nothing is queued: %v", err)
	}
	obstacles, err := ns.Inside(pc, func() ([]netplan.Obstacle, error) {
		h, err := openHost(nil, new(netmon.Monitor), func() {})
		if err != nil {
			return nil, err
		}
		k := keeper{host: h, names: osdns.ForWatch(daemonRuns)}
		k.follow(plantest.Fence(2, 4))
		k.look()
		lan := k.local.Rivals(netip.MustParsePrefix("192.168.1.0/24"))[0]
		ended := netplan.Proof{Hosts: lan.Prefix, Link: lan.Link, Own: lan.Own, Router: netip.MustParseAddr("192.168.1.254")}
		return k.enforce(netplan.Situation{Learned: k.keep(netplan.Learned{Proofs: []netplan.Proof{ended}})}), h.close()
	})
	if err != nil || len(obstacles) > 0 || waits() {
		t.Errorf("a packet still waits: %t; %v %v", waits(), obstacles, err)
	}
}
