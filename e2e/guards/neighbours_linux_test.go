package guards

import (
	"context"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

func TestOtherProgramsTablesAndRulesStayTheirs(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	server := m.Join("server", "clinic")
	greet(t, server.Host, ":104")
	greet(t, m.NewHost("web"), ":104")
	server.Plug(ns.NewSwitch(t), "172.30.0.2/24")
	for _, change := range []string{
		"for table in 113 115 116; do ip route add default via 172.30.0.1 table $table; done",
		"ip rule add pref 32765 lookup local; ip rule del pref 0 lookup local",
	} {
		t.Log(change)
		server.Shell(change)
		awaitGreeter(t, m.Gateway.Host, server.Addr+":104", "server")
		awaitGreeter(t, server.Host, "10.0.0.3:104", "web")
	}
}

func TestAProvedLANIsReachedByTheMachinesPreferredLink(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	laptop := m.Join("laptop", "clinic")
	_, clinic := routedBox(t, m.Gateway, "box")
	laptop.Plug(clinic, "192.168.1.20/24").Plug(clinic, "192.168.1.21/24").Shell("ip addr change 192.168.1.20/24 dev eth1 metric 600; ip addr change 192.168.1.21/24 dev eth2 metric 100")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	awaitFenced(laptop, "eth1")
	awaitFenced(laptop, "eth2")
	if way := laptop.Run("ip", "route", "get", "192.168.1.9", "ipproto", "tcp", "dport", "104"); !strings.Contains(way, "dev eth2") {
		t.Error(way)
	}
}

func TestARouteThatEndsAtTheLastAddressDoesNoHarm(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	laptop := m.Join("laptop", "clinic")
	greet(t, m.Gateway.Host, ":104")
	m.Change("route", "add", "gateway", "255.255.255.0/24")
	for _, d := range m.Devices {
		if s := d.Status(); rig.HasWarning(s, "packet filter") {
			t.Fatal(s.Warnings)
		}
	}
	awaitGreeter(t, laptop.Host, m.Gateway.Addr+":104", "gateway")
}

func TestARemovalEndsTheConnectionsOfABoundService(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	laptop := m.Join("laptop", "clinic")
	bound := net.ListenConfig{KeepAlive: -1, Control: func(_, _ string, raw syscall.RawConn) (err error) {
		_ = raw.Control(func(fd uintptr) { err = syscall.BindToDevice(int(fd), "qmesh0") })
		return err
	}}
	l, err := ns.Inside(m.Gateway.Host, func() (net.Listener, error) { return bound.Listen(context.Background(), "tcp4", ":104") })
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	c, err := laptop.Dial("tcp", m.Gateway.Addr+":104", 30*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	held, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer held.Close()
	m.Forget(laptop)
	m.Change("remove", "laptop")
	mustBeReset(t, held)
}

func TestTheClaimCoversSearchDomainsAndIsMadeAgain(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	gateway, lan := m.Gateway, m.NewHost("resolver")
	gateway.Daemon.Stop(syscall.SIGKILL)
	rig.StartResolved(t, gateway.Host, "DNSOverTLS=yes\n")
	gateway.Shell("resolvectl dns eth0 10.0.0.2; resolvectl domain eth0 hotel.example; until grep -q hotel /run/systemd/resolve/resolv.conf; do sleep 0.05; done")
	asked := rig.Counter(lan, "input", "th dport { 53, 853 }")
	gateway.Up()
	claimed := func() error {
		_, err := gateway.Try("sh", "-c", "resolvectl dns qmesh0 | grep 10.52.0.1")
		return err
	}
	for range 2 {
		ns.Eventually(t, "the claim", claimed)
		rig.Resolves(t, gateway.Host, gateway.Addr, "gateway.clinic.qmesh.internal")
		if _, _ = gateway.Try("dig", "+tries=1", "+time=1", "former.clinic.qmesh.internal.hotel.example"); asked() != 0 {
			t.Errorf("the LAN's resolver got %d packets", asked())
		}
		gateway.Shell("resolvectl revert qmesh-names; resolvectl revert qmesh0")
	}
}

func TestASuffixOfOneLabelStaysOffTheLANWithASearchDomain(t *testing.T) {
	t.Parallel()
	ns.Need(t, "dig", "nft")
	m := ns.NewMesh(t, 1)
	heard := rig.Counter(m.NewHost("resolver"), "input", "udp dport 53")
	m.Gateway.Write("resolv.conf", "nameserver 10.0.0.2\nsearch Hotel.example\n")
	m.Change("set", "suffix", "internal")
	for name, leaves := range map[string]bool{"a.b.internal": false, "a.b.internal.hotel.example": false, "a.b.internal.other.example": true,
		"internal.hotel.example": true, "hub1.internal.hotel.example": true, "internal.b.internal.hotel.example": false} {
		before := heard()
		if _, _ = m.Gateway.Try("dig", "+tries=1", "+time=1", name); (heard() > before) != leaves {
			t.Errorf("%s leaves: %t", name, !leaves)
		}
	}
}
