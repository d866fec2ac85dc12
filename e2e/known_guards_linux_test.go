package e2e

import (
	"net"
	"os"
	"testing"
	"time"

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
	laptop.Await("the clash", warns("has not proved itself"))
	laptop.Echo(":7")
	if mustEcho(t, h.printer, "tcp", "192.168.1.50:7", 100); echoes(h.printer, "udp", "192.168.1.50:7", 100) == nil {
		t.Error("fixed: it is answered")
	}
}

func TestKnownWithNoProcessAnswersFollowAMove(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop, h := m.Join("laptop", "clinic"), newHome(t, m)
	box, clinic := routedBox(t, m.Gateway, "box")
	laptop.Plug(clinic, "192.168.1.50/24")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	awaitFenced(laptop, "proofs")
	feed, err := ns.Inside(laptop.Host, func() (net.PacketConn, error) { return net.ListenPacket("udp4", "192.168.1.50:5004") })
	if err != nil {
		t.Fatal(err)
	}
	defer feed.Close()
	laptop.Daemon.Stop(os.Kill)
	sendFrom(box, 5004, "192.168.1.50:5004")
	_ = feed.SetReadDeadline(time.Now().Add(30 * time.Second))
	_, subscriber, err := feed.ReadFrom(make([]byte, 100))
	if err != nil {
		t.Fatal(err)
	}
	_, _ = feed.WriteTo([]byte("a result"), subscriber)
	clear := counter(h.printer, "prerouting", "udp dport 5004")
	clinic.Shell("ip link set port2 netns " + h.lan.PID() + " name cable")
	h.lan.Shell("ip link set cable master bridge0 up")
	ns.Eventually(t, "fixed: the home's printer gets nothing", func() error {
		if _, _ = feed.WriteTo([]byte("a result"), subscriber); clear() == 0 {
			return os.ErrNotExist
		}
		return nil
	})
}

func TestKnownASuffixOfOneLabelBlocksAPublicNameOfAMeshNamesShape(t *testing.T) {
	t.Parallel()
	ns.Need(t, "dig", "nft")
	m := ns.NewMesh(t, 1)
	heard := counter(m.NewHost("resolver"), "input", "udp dport 53")
	m.Gateway.Write("resolv.conf", "nameserver 10.0.0.2\nsearch moraine.example\n")
	m.Change("set", "suffix", "vpn")
	if _, _ = m.Gateway.Try("dig", "+tries=1", "+time=1", "hub1.eu.vpn.moraine.example"); heard() != 0 {
		t.Error("fixed: it is asked")
	}
}

func TestKnownASpareThatIsNotYetAddedForwardsInTheClear(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	spare, provider := m.NewDevice("spare"), m.NewHost("provider")
	box, _ := routedBox(t, spare, "box")
	spare.Shell("ip route add default via 10.0.0.3")
	spare.Qmesh("join", spare.Write("invitation", m.Gateway.Qmesh("invite")), "--name", "spare")
	spare.Up()
	clear := counter(provider, "prerouting", "ip daddr "+m.Gateway.Addr)
	ns.Eventually(t, "fixed: the provider gets nothing", func() error {
		if sendFrom(box, 0, m.Gateway.Addr+":104"); clear() == 0 {
			return os.ErrNotExist
		}
		return nil
	})
}
