package guards

import (
	"bytes"
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

// laptopBesideAResolver can reach a clinic's resolver at 192.168.1.9. The router at 10.0.0.3 leads to a hotel's with that address.
func laptopBesideAResolver(t *testing.T) (m *ns.Mesh, laptop *ns.Device, hotel *ns.Host) {
	ns.Need(t, "nft")
	m = ns.NewMesh(t, 1)
	laptop, hotel = m.Join("laptop", "clinic"), m.NewHost("hotel")
	box, _ := routedBox(t, m.Gateway, "box")
	impostor(t, hotel)
	greet(t, hotel, ":53")
	greet(t, box, ":53")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	awaitGreeter(t, laptop.Host, "192.168.1.9:104", "box")
	awaitFenced(laptop, "192.168.1.0")
	return m, laptop, hotel
}

func TestAResolverWithAClinicsAddressIsLocalOnlyOnTheOwnersWord(t *testing.T) {
	t.Parallel()
	for _, where := range []string{"hotel", "printer"} {
		t.Run(where, func(t *testing.T) {
			t.Parallel()
			m, laptop, local := laptopBesideAResolver(t)
			laptop.Shell("ip route add default via 10.0.0.3")
			if where == "printer" { // on a LAN with the clinic's numbers
				h := newHome(t, m)
				local = h.printer
				greet(t, local, ":53")
				h.goHome(laptop)
			}
			const server = "192.168.1.9:53"
			clear := rig.Counter(local, "prerouting", "th dport { 53, 853 }")
			closed := func(when, want string) {
				t.Helper()
				sendFrom(laptop.Host, 0, server)
				greeter(laptop.Host, "192.168.1.9:853")
				if awaitGreeter(t, laptop.Host, server, want); clear() != 0 {
					t.Fatalf("%s, %d packets left in the clear", when, clear())
				}
			}
			// A lease is no evidence, since DHCP clients record their users' own choices as leases.
			laptop.Shell("mkdir -p /run/systemd/netif/leases; echo DNS=192.168.1.9 >/run/systemd/netif/leases/2; echo nameserver 192.168.1.9 >resolv.conf")
			laptop.Await("the way out", rig.Warns("qmesh local dns 192.168.1.9"))
			closed("with the daemon", "box")
			reboot(laptop)
			laptop.Qmesh("guard")
			closed("at boot", aRefusal)

			startWatch(t, laptop)
			laptop.Qmesh("local", "dns", "192.168.1.9")
			ns.Eventually(t, "the watch to follow", func() error {
				if got := greeter(laptop.Host, server); got != where {
					return errors.New(got)
				}
				return nil
			})
			laptop.Up()
			awaitGreeter(t, laptop.Host, "192.168.1.9:104", "box")
			if awaitGreeter(t, laptop.Host, server, where); rig.HasWarning(laptop.Status(), "qmesh local dns") {
				t.Error("the advice stays after it is taken")
			}
			laptop.Qmesh("local", "dns", "192.168.1.9", "--remove")
			awaitGreeter(t, laptop.Host, server, "box")
		})
	}
}

func TestAClinicKeepsItsResolverWithoutItsGateway(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	stolen, pc, clinic, home := m.Join("stolen", "clinic"), m.Join("pc", "clinic"), newHome(t, m), newHome(t, m)
	clinic.goHome(pc)
	stolen.Plug(clinic.lan, "192.168.1.2/24")
	m.Change("route", "add", "stolen", "192.168.1.0/24")
	awaitFenced(pc, "places")
	onlyDNS := func() {
		t.Helper()
		pc.Await("the proof to be missed", rig.Warns("has not proved itself"))
		rig.MustEcho(t, pc.Host, "udp", "192.168.1.1:53", 100)
		rig.MustEcho(t, pc.Host, "tcp", "192.168.1.1:53", 100)
		awaitGreeter(t, pc.Host, "192.168.1.1:104", aRefusal)
	}
	m.Forget(stolen)
	m.Change("remove", "stolen")
	onlyDNS()
	reboot(pc)
	pc.Shell("ip link set eth1 down; ip link set eth1 up; ip route add default via 192.168.1.1")
	pc.Qmesh("guard")
	mustBeRefused(t, pc.Host, "192.168.1.1:53") // nothing would notice a move
	pc.Up()
	onlyDNS()

	clear := rig.Counter(home.router, "prerouting", "th dport 53")
	clinic.lan.Shell("ip link set port2 netns " + home.lan.PID() + " name cable")
	home.lan.Shell("ip link set cable master bridge0 up")
	pc.Await("the advice", rig.Warns("qmesh local dns"))
	greet(t, pc.Host, ":104")
	sendFrom(pc.Host, 0, "192.168.1.1:53")
	if awaitGreeter(t, home.router, "192.168.1.50:104", "pc"); clear() != 0 {
		t.Error("a home with the same numbers was asked")
	}
}

// The laptop knows its hub only by name, and the hub has moved.
func TestADaemonFindsItsHubThroughAResolverThatTheGuardsKeepInTheMesh(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	for name, server := range map[string]string{"its router": "192.168.1.1", "beyond its router": "192.168.2.1", "behind systemd-resolved": "192.168.1.1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := ns.NewMesh(t, 1, "--endpoint", "hub.example:41820")
			laptop, h := m.Join("laptop", "clinic"), newHome(t, m)
			m.Change("route", "add", "gateway", "192.168.0.0/22")
			awaitFenced(laptop, "192.168.0.0")
			laptop.Daemon.Stop(os.Kill)
			m.Gateway.Shell("ip addr flush dev eth0; ip addr add 10.0.0.77/24 dev eth0")
			h.router.Shell("ip addr add 192.168.2.1/32 dev lo; nft 'table ip nat { chain pre { type nat hook prerouting priority -100; udp dport 53 redirect to 54; }; }'")
			serveLAN(t, h.router, "192.168.1.50", "--port=54", "--host-record=hub.example,10.0.0.77", "--local=/example/")
			h.goHome(laptop)
			laptop.Write("resolv.conf", "nameserver "+server+"\n")
			if name == "behind systemd-resolved" {
				rig.StartResolved(t, laptop.Host, "DNS="+server+"\n")
			}
			laptop.Up()
			laptop.Await("the advice", rig.Warns("qmesh local dns"))
			greet(t, m.Gateway.Host, ":104")
			awaitGreeter(t, laptop.Host, m.Gateway.Addr+":104", "gateway")
		})
	}
}

// The gateway's programs ask a local stub, which may encrypt. The stub's own server is listed where systemd-resolved lists it.
func TestAPhonesQueryGoesOnlyToTheResolverThatItsGatewayUses(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft", "dig", "wireguard-go", "wg", "wg-quick")
	m := ns.NewMesh(t, 1)
	provider, phone := m.NewHost("provider"), m.NewHost("phone")
	clear := rig.Counter(provider, "prerouting", "th dport 53")
	m.Gateway.Shell("echo nameserver 127.0.0.53 >resolv.conf; mkdir -p /run/systemd/resolve; echo nameserver 10.0.0.2 >/run/systemd/resolve/resolv.conf")
	stub, err := ns.Inside(m.Gateway.Host, func() (net.PacketConn, error) { return net.ListenPacket("udp4", "127.0.0.53:53") })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { stub.Close() })
	go func() {
		const isAnswer, noSuchName, refusal = 0x80, 3, 5
		for message := make([]byte, 512); ; {
			n, from, err := stub.ReadFrom(message)
			if err != nil {
				return
			}
			message[2], message[3] = message[2]|isAnswer, refusal
			if bytes.Contains(message[:n], []byte("slow")) {
				time.Sleep(2500 * time.Millisecond)
				message[3] = noSuchName
			}
			_, _ = stub.WriteTo(message[:n], from)
		}
	}()
	m.Change("phone", "add", "phone", "--via", "gateway")
	rig.RunStockApp(t, phone, m.Gateway.Qmesh("phone", "show", "phone.phone", "--text"))
	rig.Resolves(t, phone, m.Gateway.Addr, "@10.52.0.1", "gateway.clinic.qmesh.internal")
	for name, want := range map[string]string{"refused.example": "SERVFAIL", "slow.example": "NXDOMAIN"} {
		rig.WantText(t, phone.Run("dig", "+tries=1", "+time=10", "@10.52.0.1", name), want)
	}
	if clear() != 0 {
		t.Errorf("%d queries went round the stub", clear())
	}
}
