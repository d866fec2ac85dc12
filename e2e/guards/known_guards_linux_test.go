package guards

import (
	"testing"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

// These show open bugs. Each passes while its bug shows, and fails once that is gone.

func TestKnownAContainerCannotReachItsHostsMeshAddress(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	greet(t, m.Gateway.Host, ":104")
	guest := container(t, m.Gateway.Host)
	awaitGreeter(t, guest, "172.17.0.1:104", "gateway")
	if m.Gateway.Status(); greeter(guest, m.Gateway.Addr+":104") == "gateway" {
		t.Error("fixed: it is reached")
	}
}

func TestKnownAClashingHomeGetsNoAnswerFromAnUnboundUDPServer(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop, h := m.Join("laptop", "clinic"), newHome(t, m)
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	h.goHome(laptop)
	laptop.Await("the clash", rig.Warns("has not proved itself"))
	laptop.Echo(":7")
	if rig.MustEcho(t, h.printer, "tcp", "192.168.1.50:7", 100); rig.Echoes(h.printer, "udp", "192.168.1.50:7", 100) == nil {
		t.Error("fixed: it is answered")
	}
}

func TestKnownASuffixOfOneLabelBlocksAPublicNameOfAMeshNamesShape(t *testing.T) {
	t.Parallel()
	ns.Need(t, "dig", "nft")
	m := ns.NewMesh(t, 1)
	heard := rig.Counter(m.NewHost("resolver"), "input", "udp dport 53")
	m.Gateway.Write("resolv.conf", "nameserver 10.0.0.2\nsearch moraine.example\n")
	m.Change("set", "suffix", "vpn")
	if _, _ = m.Gateway.Try("dig", "+tries=1", "+time=1", "hub1.eu.vpn.moraine.example"); heard() != 0 {
		t.Error("fixed: it is asked")
	}
}

func TestKnownAGatewayWithOnlyItsIdentityForwardsAChosenRangeInTheClear(t *testing.T) {
	t.Parallel()
	s := newSpareGateway(t)
	s.mesh.Change("set", "range", "100.80.0.0/24", "--network", "clinic")
	s.join()
	s.Shell("find state -type f ! -name identity -delete")
	if s.Up(); !s.leaks(t, "100.80.0.2") {
		t.Error("fixed: the provider gets nothing")
	}
}
