package guards

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

func TestASearchDomainWithinTheSuffixIsTakenFromItsLAN(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	gateway, lan := m.Gateway, m.NewHost("resolver")
	gateway.Daemon.Stop(os.Kill)
	rig.StartResolved(t, gateway.Host, "DNSOverTLS=yes\n")
	gateway.Shell("resolvectl dns eth0 10.0.0.2")
	asked := rig.Counter(lan, "input", "th dport { 53, 853 }")
	for domains, name := range map[string]string{"clinic.qmesh.internal": "gateway", "qmesh.internal '~clinic.qmesh.internal'": "gateway.clinic.qmesh.internal"} {
		gateway.Shell("resolvectl domain eth0 '~hotel.example' " + domains)
		gateway.Up()
		gateway.Shell("until resolvectl domain eth0 | grep -q ': ~hotel.example$'; do sleep 0.05; done")
		rig.Resolves(t, gateway.Host, gateway.Addr, "gateway.clinic.qmesh.internal")
		if got := gateway.Run("resolvectl", "query", "-4", "--synthesize=no", name); !strings.Contains(got, gateway.Addr) {
			t.Errorf("with %s: %s", domains, got)
		}
		gateway.Daemon.Stop(os.Kill)
		if _, _ = gateway.Try("dig", "+tries=1", "+time=1", "nobody.clinic.qmesh.internal"); asked() != 0 {
			t.Errorf("with %s the LAN's resolver got %d packets", domains, asked())
		}
	}
}

func TestTheWatchTakesADomainWithinTheSuffixFromAnotherVPN(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	gateway := ns.NewMesh(t, 1).Gateway
	awaitFenced(gateway, "suffix")
	gateway.Daemon.Stop(os.Kill)
	rig.StartResolved(t, gateway.Host, "")
	gateway.Shell("ip tuntap add tun0 mode tun; ip link set tun0 up; until resolvectl domain tun0 clinic.qmesh.internal other.example; do sleep 0.05; done")
	startWatch(t, gateway)
	ns.Eventually(t, "the domain to be moved", func() error {
		if left := gateway.Run("resolvectl", "domain", "tun0"); !strings.HasSuffix(left, ": other.example") {
			return errors.New(left)
		}
		return nil
	})
}

func TestASuffixOfOneLabelKeepsEveryNetworksNamesFromDNSOverTLS(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	gateway, lan := m.Gateway, m.NewHost("resolver")
	m.Change("set", "suffix", "vpn")
	gateway.Daemon.Stop(os.Kill)
	rig.StartResolved(t, gateway.Host, "DNSOverTLS=yes\n")
	gateway.Shell("resolvectl dns eth0 10.0.0.2; resolvectl domain eth0 moraine.example; until grep -q moraine /run/systemd/resolve/resolv.conf; do sleep 0.05; done")
	asked := rig.Counter(lan, "input", "tcp dport 853")
	gateway.Up()
	gateway.Shell("until resolvectl dns qmesh0 | grep -q 10.52.0.1; do sleep 0.05; done")
	for _, name := range []string{"former.clinic.vpn.moraine.example", "archive.annex.vpn.moraine.example"} {
		if _, _ = gateway.Try("dig", "+tries=1", "+time=1", name); asked() != 0 {
			t.Errorf("%s left", name)
		}
	}
	gateway.Await("the way out", rig.Warns("qmesh set suffix"))
	ns.Eventually(t, "a public name to be asked", func() error {
		if _, _ = gateway.Try("dig", "+tries=1", "+time=1", "hub1.moraine.example"); asked() == 0 {
			return errors.New("not yet")
		}
		return nil
	})
}

// It sleeps past the 30 s for which a busy server keeps its callers in mind.
func TestALateUDPAnswerForAHomeStaysOutOfTheMesh(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop, h := m.Join("laptop", "clinic"), newHome(t, m)
	box, _ := routedBox(t, m.Gateway, "box")
	box.Echo(":7")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	h.goHome(laptop)
	laptop.Await("the clash", rig.Warns("has not proved itself"))
	awaitGreeter(t, laptop.Host, "192.168.1.9:104", "box")
	feed, err := ns.Inside(laptop.Host, func() (net.PacketConn, error) { return net.ListenPacket("udp4", ":5004") })
	if err != nil {
		t.Fatal(err)
	}
	defer feed.Close()
	sendFrom(h.printer, 5000, "192.168.1.50:5004")
	_ = feed.SetReadDeadline(time.Now().Add(30 * time.Second))
	_, subscriber, err := feed.ReadFrom(make([]byte, 100))
	if err != nil {
		t.Fatal(err)
	}
	astray := rig.Counter(box, "prerouting", "udp sport 5004")
	time.Sleep(31 * time.Second)
	_, _ = feed.WriteTo([]byte("a result"), subscriber) // it should be refused
	if rig.MustEcho(t, laptop.Host, "udp", "192.168.1.9:7", 100); astray() != 0 {
		t.Error("the answer for the printer reached the clinic's box")
	}
}

func TestASubnetThatWasRoutedOnAFullDiskIsGuardedAfterAReboot(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop := m.Join("laptop", "clinic")
	impostor(t, m.NewHost("router"))
	routedBox(t, m.Gateway, "box")
	laptop.Daemon.Stop(os.Interrupt)
	laptop.Shell("mv state old; mkdir state; mount -t tmpfs -o size=24m,mode=700 none state; cp -a old/* state; rm -f state/fence*; ip route add default via 10.0.0.3")
	laptop.Daemon = laptop.Background("up") // its socket is out of this process's sight
	laptop.Shell("until [ -e state/fence-spare -a -e state/api.sock ]; do sleep 0.05; done")
	m.Settle()
	laptop.Shell("! cat /dev/zero >state/filler")
	m.Forget(laptop)
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	laptop.Shell("until grep -q 192.168.1.0 state/fence*; do sleep 0.05; done")
	reboot(laptop)
	laptop.Qmesh("guard")
	mustBeRefused(t, laptop.Host, "192.168.1.9:104")
}

func TestASubnetWhosePortHasNeverHadAnAddressGoesByNoOther(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	for uplink, mode := range map[string][]string{"ip addr add 192.168.200.1/16 dev eth0": nil, "ip route add default via 10.0.0.3": {"--userspace"}} {
		t.Run(uplink, func(t *testing.T) {
			t.Parallel()
			m := ns.NewMesh(t, 1)
			gateway, tenant := m.Join("router", "clinic", mode...), m.NewHost("tenant")
			impostor(t, tenant)
			clear := rig.Counter(tenant, "prerouting", "ip daddr 192.168.1.9")
			routedBox(t, gateway, "box")
			gateway.Shell("ip addr flush dev eth1; " + uplink)
			m.Change("route", "add", "router", "192.168.1.0/24")
			gateway.Await("the advice", rig.Warns("nothing is passed on"))
			awaitGreeter(t, m.Gateway.Host, "192.168.1.9:104", aRefusal)
			gateway.Shell("ip addr add 192.168.1.1/24 dev eth1")
			if awaitGreeter(t, m.Gateway.Host, "192.168.1.9:104", "box"); clear() != 0 {
				t.Errorf("%d packets left in the clear", clear())
			}
		})
	}
}

func TestAGatewayRoutesAPartOfItsLANOnceItsLinkIsNamed(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	for _, mode := range [][]string{nil, {"--userspace"}} {
		t.Run(fmt.Sprint("gateway", mode), func(t *testing.T) {
			t.Parallel()
			m := ns.NewMesh(t, 1)
			gateway, laptop, provider := m.Join("router", "clinic", mode...), m.Gateway, m.NewHost("provider")
			impostor(t, provider)
			clear := rig.Counter(provider, "prerouting", "ip daddr 192.168.1.9")
			_, lan := routedBox(t, gateway, "box")
			m.Change("route", "add", "router", "192.168.1.8/29")
			gateway.Await("the advice", rig.Warns("qmesh local subnet 192.168.1.8/29 LINK"))
			awaitGreeter(t, laptop.Host, "192.168.1.9:104", aRefusal)
			for entry, cause := range map[string]string{"192.168.1.8/29 qmesh0": "own interface", laptop.Addr + " eth0": "own range"} {
				if out, err := laptop.TryQmesh(strings.Fields("local subnet " + entry)...); err == nil || !strings.Contains(out+err.Error(), cause) {
					t.Errorf("local subnet %s: %s %v", entry, out, err)
				}
			}
			gateway.Qmesh("local", "subnet", "192.168.2.0/24", "eth0")
			gateway.Qmesh("local", "subnet", "192.168.1.8/29", "eth1")
			gateway.Qmesh("local", "subnet", "192.168.2.0/24", "--remove")
			if listed := gateway.Qmesh("local"); strings.TrimSpace(listed) != "subnet 192.168.1.8/29 eth1" {
				t.Errorf("the entries are %q", listed)
			}
			awaitGreeter(t, laptop.Host, "192.168.1.9:104", "box")
			laptop.Plug(lan, "192.168.1.50/24")
			awaitFenced(laptop, "proofs")
			laptop.Shell("ip link del eth1")
			gateway.Shell("ip route add default via 10.0.0.3; ip link set eth1 down")
			gateway.Await("the advice", rig.Warns("eth1 no longer leads there"))
			if awaitGreeter(t, laptop.Host, "192.168.1.9:104", aRefusal); clear() != 0 {
				t.Errorf("%d packets left in the clear", clear())
			}
		})
	}
}

// The server announces its address on the LAN, which the laptop shares.
func TestMultipathTCPStaysInTheTunnel(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop, server := m.Join("laptop", "clinic"), m.Gateway
	if _, err := server.Try("ip", "mptcp", "endpoint", "add", "10.0.0.1", "signal"); err != nil {
		t.Skip("needs Multipath TCP")
	}
	laptop.Shell("ip mptcp limits set add_addr_accepted 2 subflows 2")
	clear := rig.Counter(server.Host, "prerouting", "iif eth0 tcp dport 105")
	var listener net.ListenConfig
	dialer := net.Dialer{Timeout: 30 * time.Second}
	listener.SetMultipathTCP(true)
	dialer.SetMultipathTCP(true)
	l, err := ns.Inside(server.Host, func() (net.Listener, error) { return listener.Listen(t.Context(), "tcp4", ":105") })
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	c, err := ns.Inside(laptop.Host, func() (net.Conn, error) { return dialer.Dial("tcp4", server.Addr+":105") })
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		defer c.Close()
		_, _ = c.Write(make([]byte, 4<<20)) // the reader counts
	}()
	accepted, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	if n, err := io.Copy(io.Discard, accepted); n != 4<<20 || clear() != 0 {
		t.Errorf("%d bytes arrived (%v), and %d packets came in the clear", n, err, clear())
	}
}

func TestAPromptWarnsOfAMoveThatTakesAnotherWaitingChangeToo(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 3)
	m.Join("north", "north", "--userspace")
	m.Join("south", "south", "--userspace")
	m.Change("route", "add", "north", "192.168.1.0/24")
	m.Change("route", "add", "south", "192.168.1.0/24")
	const rule = "network:clinic -> 192.168.1.9 tcp/104"
	m.Change("rules", "add", "north", "any -> any any", rule)
	m.Sign(1, "rules", "remove", "north", rule)
	const warning = "together with the other changes that wait, for gateway, 192.168.1.0/24 moves from north"
	add := "QMESH_STATE=state $(readlink /proc/%d/exe) rules add south '%s' --yes --key %s 2>&1"
	if prompt := m.Gateway.Shell(fmt.Sprintf(add, m.Gateway.Daemon.PID, rule, m.Admins[0])); !strings.Contains(prompt, warning) {
		t.Error(prompt)
	}
}

func TestARestoredDirectoryLeavesTheNewerSuffixGuarded(t *testing.T) {
	t.Parallel()
	ns.Need(t, "dig", "nft")
	m := ns.NewMesh(t, 1)
	laptop := m.Join("laptop", "clinic")
	heard := rig.Counter(m.NewHost("resolver"), "input", "udp dport 53")
	awaitFenced(laptop, laptop.Addr)
	laptop.Daemon.Stop(os.Interrupt)
	laptop.Shell("cp -a state older; echo nameserver 10.0.0.3 >resolv.conf")
	laptop.Up()
	m.Change("set", "suffix", "mesh.moraine.example")
	awaitFenced(laptop, "moraine")
	laptop.Status()
	m.Gateway.Daemon.Stop(os.Kill)
	for range 2 {
		laptop.Daemon.Stop(os.Kill)
		laptop.Shell("rm -r state; cp -a older state")
		laptop.Up()
		laptop.Status()
		if _, _ = laptop.Try("dig", "+tries=1", "+time=1", "gateway.clinic.mesh.moraine.example"); heard() != 0 {
			t.Fatal("the LAN's resolver was asked")
		}
	}
	if _, _ = laptop.Try("dig", "+tries=1", "+time=1", "www.example"); heard() == 0 {
		t.Error("no name reaches it, so the test shows nothing")
	}
}

func TestASpareGuardsTheMeshsRangesBeforeItIsAdded(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	spare, provider := m.NewDevice("spare"), m.NewHost("provider")
	box, _ := routedBox(t, spare, "box")
	impostor(t, provider)
	greet(t, spare.Host, ":104")
	greet(t, m.Gateway.Host, ":104")
	spare.Shell("ip route add default via 10.0.0.3; " + masquerades("oif eth0"))
	request := spare.Qmesh("join", spare.Write("invitation", m.Gateway.Qmesh("invite")), "--name", "spare")
	clear := rig.Counter(provider, "prerouting", "ip daddr "+m.Gateway.Addr)
	guarded := func(when string) {
		sendFrom(box, 0, m.Gateway.Addr+":104")
		awaitGreeter(t, box, "192.168.1.1:104", "spare")
		if awaitGreeter(t, box, "10.0.0.3:104", "provider"); clear() != 0 {
			t.Fatalf("%s, the provider got the mesh's packets", when)
		}
	}
	spare.Up()
	guarded("while it waits")
	awaitFenced(spare, "pools")
	reboot(spare)
	spare.Shell(masquerades("oif eth0"))
	spare.Qmesh("guard")
	guarded("after a reboot")
	spare.Up()
	m.Change("add", request, "--network", "clinic")
	awaitGreeter(t, spare.Host, m.Gateway.Addr+":104", "gateway")
}
