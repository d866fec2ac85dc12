package guards

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

// container gives h a bridge with one container, as Docker does.
func container(t *testing.T, h *ns.Host) *ns.Host {
	h.Shell("ip link add docker0 type bridge; ip addr add 172.17.0.1/16 dev docker0; ip link set docker0 up\n" + masquerades("ip saddr 172.17.0.0/16 oifname != docker0"))
	return attach(t, h, "docker0", "container", "172.17.0.2", "172.17.0.1")
}

func sendFrom(h *ns.Host, port int, to string) {
	_, _ = ns.Inside(h, func() (none int, _ error) {
		datagram(&net.UDPAddr{Port: port}, to, "a result")
		return none, nil
	})
}

func TestNATLendsTheMeshAddressOnlyToGuests(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	server := m.Join("server", "clinic")
	greet(t, server.Host, ":104")
	box, _ := routedBox(t, m.Gateway, "box")
	m.Gateway.Shell(masquerades("ip saddr 192.168.1.0/24 ip daddr != 192.168.1.0/24") +
		"nft 'table ip nat { chain pre { type nat hook prerouting priority -100; tcp dport 8104 dnat to 192.168.1.9:104; }; }'")
	awaitGreeter(t, container(t, m.Gateway.Host), server.Addr+":104", "server")
	pod := ns.NewHost(t, "pod")
	m.Gateway.Shell("ip link add ve-pod up type veth peer name eth0 netns " + pod.PID() + "; ip addr add 172.17.9.1/28 dev ve-pod")
	pod.Shell("ip addr add 172.17.9.2/28 dev eth0; ip link set eth0 up; ip route add default via 172.17.9.1")
	awaitGreeter(t, pod, server.Addr+":104", "server")
	awaitGreeter(t, server.Host, m.Gateway.Addr+":8104", "box")
	keptOut := func(when string) {
		if got := greeter(box, server.Addr+":104"); got == "server" {
			t.Errorf("%s, a machine of the LAN came in as the gateway", when)
		}
	}
	keptOut("with no route")
	m.Gateway.Await("the drop", rig.Warns("NAT had given"))
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	keptOut("with a route")
	m.Change("rules", "add", "clinic", "192.168.1.9 -> device:server any")
	awaitGreeter(t, box, server.Addr+":104", "server")
}

func TestTheDaemonsPortsOpenNothingForOthers(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop, router := m.Join("laptop", "clinic"), m.NewHost("router")
	laptop.Shell("ip route add default via 10.0.0.3")
	guest, clear := container(t, laptop.Host), rig.Counter(router, "prerouting", "udp dport 104")
	greet(t, m.Gateway.Host, ":104")
	awaitGreeter(t, guest, m.Gateway.Addr+":104", "gateway")
	sendFrom(guest, 41819, m.Gateway.Addr+":104")
	sendFrom(guest, 41820, m.Gateway.Addr+":104")
	if awaitGreeter(t, guest, m.Gateway.Addr+":104", "gateway"); clear() != 0 {
		t.Errorf("%d datagrams left in the clear", clear())
	}
}

// The uplink is a building's, which holds the clinic's numbers too.
func TestAServedSubnetIsOnlyOnItsOwnLink(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	for _, uplink := range []string{"ip addr add 192.168.200.1/16 dev eth0", "ip route add 192.168.0.0/16 via 10.0.0.3", "ip route add default via 10.0.0.3"} {
		t.Run(uplink, func(t *testing.T) {
			t.Parallel()
			m := ns.NewMesh(t, 1)
			laptop, tenant := m.Join("laptop", "clinic"), m.NewHost("tenant")
			impostor(t, tenant)
			clear := rig.Counter(tenant, "prerouting", "ip daddr 192.168.1.9")
			routedBox(t, m.Gateway, "box")
			m.Gateway.Shell(uplink)
			laptop.Shell("ip addr add 192.168.200.2/16 dev eth0")
			m.Change("route", "add", "gateway", "192.168.1.0/24")
			laptop.Await("the clash", rig.Warns("has not proved itself"))
			both := func(want string) {
				t.Helper()
				awaitGreeter(t, laptop.Host, "192.168.1.9:104", want)
				awaitGreeter(t, m.Gateway.Host, "192.168.1.9:104", want)
			}
			both("box")
			awaitFenced(m.Gateway, "served")
			m.Gateway.Shell("ip addr flush dev eth1")
			both(aRefusal)
			m.Gateway.Await("the advice", rig.Warns("nothing is passed on"))
			both(aRefusal)
			reboot(m.Gateway)
			m.Gateway.Up()
			m.Gateway.Await("the advice", rig.Warns("nothing is passed on"))
			both(aRefusal)
			m.Gateway.Shell("ip addr add 192.168.1.1/24 dev eth1")
			if both("box"); clear() != 0 {
				t.Errorf("%d packets left in the clear", clear())
			}
		})
	}
}

func TestAGatewayServesASubnetOfManyLinks(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	laptop := m.Join("laptop", "clinic")
	routedBox(t, m.Gateway, "box")
	m.Gateway.Shell("for i in $(seq 100 160); do ip link add guest$i up type veth; ip route add 192.168.1.$i dev guest$i; done")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	if s := m.Gateway.Status(); rig.HasWarning(s, "packet filter") {
		t.Fatal(s.Warnings)
	}
	awaitGreeter(t, laptop.Host, "192.168.1.9:104", "box")
}

func TestAWitnessListensOnceItsPortIsFree(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	laptop := m.Join("laptop", "clinic")
	_, clinic := routedBox(t, m.Gateway, "box")
	m.Gateway.Daemon.Stop(syscall.SIGTERM)
	other, err := ns.Inside(m.Gateway.Host, func() (net.PacketConn, error) { return net.ListenPacket("udp4", ":41819") })
	if err != nil {
		t.Fatal(err)
	}
	m.Gateway.Up()
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	m.Gateway.Await("the warning", rig.Warns("only through the tunnel"))
	other.Close()
	laptop.Plug(clinic, "192.168.1.50/24")
	awaitFenced(laptop, "proofs")
}

func TestAProofOnALANWithNoRouterEndsWithAMove(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m, desk := ns.NewMesh(t, 1), ns.NewSwitch(t)
	laptop, h := m.Join("laptop", "clinic"), newHome(t, m)
	_, clinic := routedBox(t, m.Gateway, "box")
	desk.Shell("ip link add wall type veth peer name cable netns " + clinic.PID() + "; ip link set wall master bridge0 up")
	clinic.Shell("ip link set cable master bridge0 up")
	laptop.Plug(desk, "192.168.1.50/24")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	awaitFenced(laptop, "proofs")
	awaitGreeter(t, laptop.Host, "192.168.1.9:104", "box")
	awaitFenced(laptop, "router_mac")
	clinic.Shell("ip link set cable netns " + h.lan.PID())
	h.lan.Shell("ip link set cable master bridge0 up")
	laptop.Await("the proof to end", rig.Warns("has not proved itself"))
}

func TestASignInToAFarPageEndsWithItsUplink(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop := m.Join("laptop", "clinic")
	impostor(t, m.NewHost("hotel"))
	impostor(t, m.NewHost("cafe"))
	routedBox(t, m.Gateway, "box")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	for _, move := range []string{"ip route replace default via 10.0.0.4", "ip link set eth0 down; ip link set eth0 up; ip route add default via 10.0.0.3"} {
		laptop.Shell("ip route replace default via 10.0.0.3")
		laptop.Qmesh("sign-in", "192.168.1.9", "--port", "104")
		awaitGreeter(t, laptop.Host, "192.168.1.9:104", "hotel")
		laptop.Shell(move)
		ns.Eventually(t, "the sign-in to end after "+move, func() error {
			if got := greeter(laptop.Host, "192.168.1.9:104"); got != "box" {
				return fmt.Errorf("%s answers", got)
			}
			return nil
		})
	}
}

func TestAnswersDoNotFollowALaptopToAnotherLAN(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop, h := m.Join("laptop", "clinic"), newHome(t, m)
	box, clinic := routedBox(t, m.Gateway, "box")
	laptop.Plug(clinic, "192.168.1.50/24").Shell("ip link del eth0; ip route add default via 192.168.1.1")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	awaitFenced(laptop, "proofs")
	feed, err := ns.Inside(laptop.Host, func() (net.PacketConn, error) { return net.ListenPacket("udp4", "192.168.1.50:5004") })
	if err != nil {
		t.Fatal(err)
	}
	defer feed.Close()
	sendFrom(box, 5004, "192.168.1.50:5004")
	_ = feed.SetDeadline(time.Now().Add(30 * time.Second))
	_, subscriber, err := feed.ReadFrom(make([]byte, 100))
	if err != nil {
		t.Fatal(err)
	}
	clear := rig.Counter(h.printer, "prerouting", "udp dport 5004")
	clinic.Shell("ip link set port2 netns " + h.lan.PID() + " name cable")
	h.lan.Shell("ip link set cable master bridge0 up")
	laptop.Await("the proof to end", rig.Warns("has not proved itself"))
	_, _ = feed.WriteTo([]byte("a result"), subscriber) // it should be refused
	greet(t, laptop.Host, ":104")
	if awaitGreeter(t, h.printer, "192.168.1.50:104", "laptop"); clear() != 0 {
		t.Error("the home's printer got what the clinic's box had asked for")
	}
}

func TestWithNoProcessOnlyAPortThatHasJustSentIsAnswered(t *testing.T) {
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
	answers := rig.Counter(box, "prerouting", "udp dport 5004")
	sendFrom(box, 5004, "192.168.1.50:5004")
	_ = feed.SetReadDeadline(time.Now().Add(30 * time.Second))
	_, subscriber, err := feed.ReadFrom(make([]byte, 100))
	if err != nil {
		t.Fatal(err)
	}
	_, _ = feed.WriteTo([]byte("a result"), subscriber)
	greet(t, laptop.Host, ":104")
	if awaitGreeter(t, box, "192.168.1.50:104", "laptop"); answers() != 1 {
		t.Errorf("the clinic's box got %d answers", answers())
	}
	clear := rig.Counter(h.printer, "prerouting", "udp dport 5004")
	clinic.Shell("ip link set port2 netns " + h.lan.PID() + " name cable")
	h.lan.Shell("ip link set cable master bridge0 up")
	laptop.Shell("nft list set ip qmesh heard | grep -q 'timeout 5s'")
	laptop.Shell("nft list table ip qmesh >saved; nft -c -f saved; while nft list table ip qmesh | grep -q 'udp . 5004'; do sleep 0.1; done")
	awaitGreeter(t, h.printer, "192.168.1.50:104", "laptop")
	_, _ = feed.WriteTo([]byte("a result"), subscriber) // it should be refused
	if awaitGreeter(t, h.printer, "192.168.1.50:104", "laptop"); clear() != 0 {
		t.Error("the home's printer got what the clinic's box had asked for")
	}
}

func TestALaptopThatKeepsItsClinicsResolverAsksItThroughTheMesh(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop, hotel := m.Join("laptop", "clinic"), m.NewHost("hotel")
	box, clinic := routedBox(t, m.Gateway, "box")
	impostor(t, hotel)
	greet(t, box, ":53")
	greet(t, hotel, ":53")
	laptop.Plug(clinic, "192.168.1.50/24").Shell("echo nameserver 192.168.1.9 >resolv.conf")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	awaitFenced(laptop, "proofs")
	laptop.Status()
	laptop.Shell("ip link del eth1; while grep -q proofs state/fence; do sleep 0.05; done; ip route add default via 10.0.0.3")
	awaitGreeter(t, laptop.Host, "192.168.1.9:53", "box")
	reboot(laptop)
	laptop.Qmesh("guard")
	mustBeRefused(t, laptop.Host, "192.168.1.9:53")
}

func TestAHomesUDPAnswersStayOutOfTheMesh(t *testing.T) {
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
	container(t, laptop.Host).Echo(":7")
	laptop.Echo(":7")
	h.printer.Shell("ip route add 172.17.0.0/16 via 192.168.1.50")
	astray, answered := rig.Counter(box, "prerouting", "udp sport 7"), rig.Counter(laptop.Host, "prerouting", "udp sport 7")
	sendFrom(h.printer, 5000, "192.168.1.50:7")
	sendFrom(h.printer, 5001, "172.17.0.2:7")
	ns.Eventually(t, "the container's answer", func() error {
		if answered() == 0 {
			return errors.New("none yet")
		}
		return nil
	})
	if rig.MustEcho(t, laptop.Host, "udp", "192.168.1.9:7", 100); astray() != 0 {
		t.Errorf("%d answers for the printer reached the clinic's box", astray())
	}
}

func TestAPublishedPortsConnectionOutlivesABlipAndNoMove(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	server, h := m.Join("server", "clinic"), newHome(t, m)
	box, clinic := routedBox(t, m.Gateway, "box")
	server.Plug(clinic, "192.168.1.50/24").Shell(`ip route add default via 192.168.1.1
		nft 'table ip nat { chain pre { type nat hook prerouting priority -100; tcp dport 105 dnat to 172.17.0.2; }; }'`)
	guest := container(t, server.Host)
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	awaitFenced(server, "proofs")
	ends := rig.IdlePair(t, box, guest, "192.168.1.50")
	clinic.Shell("ip link set port2 down")
	server.Shell("while grep -q proofs state/fence; do sleep 0.05; done")
	clinic.Shell("ip link set port2 up")
	awaitFenced(server, "proofs")
	_, _ = ends[1].Write([]byte{1})
	_ = ends[0].SetReadDeadline(time.Now().Add(10 * time.Second))
	if _, err := ends[0].Read(make([]byte, 1)); err != nil {
		t.Fatalf("after the cable was put back: %v", err)
	}
	clear := rig.Counter(h.printer, "prerouting", fmt.Sprint("tcp sport 105 tcp dport ", ends[0].LocalAddr().(*net.TCPAddr).Port))
	clinic.Shell("ip link set port2 netns " + h.lan.PID() + " name cable")
	h.lan.Shell("ip link set cable master bridge0 up")
	server.Shell("while grep -q proofs state/fence; do sleep 0.05; done")
	server.Daemon.Stop(os.Kill)
	server.Up()
	server.Status()
	_, _ = ends[1].Write([]byte{2})
	greet(t, guest, ":105")
	awaitGreeter(t, h.printer, "192.168.1.50:105", "container")
	if time.Sleep(time.Second); clear() != 0 { // for a retransmission
		t.Error("the home's printer got the container's answers")
	}
}

func TestTheFenceDoesNotShrinkOnOlderKnowledge(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	for name, forget := range map[string]func(*testing.T, *ns.Device){
		"the watch reads an older fence": func(t *testing.T, d *ns.Device) {
			d.Shell("cp older/fence state/fence")
			startWatch(t, d)
			time.Sleep(time.Second) // for it to do harm
		},
		"an older directory": func(_ *testing.T, d *ns.Device) {
			d.Shell("rm -r state; mv older state")
			d.Up()
			d.Status()
		},
		"an older export after a reboot": func(_ *testing.T, d *ns.Device) {
			reboot(d)
			d.Shell("rm state/state.db")
			d.Up()
			d.Qmesh("import", "log")
			d.Status()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := ns.NewMesh(t, 1)
			laptop := m.Join("laptop", "clinic")
			impostor(t, m.NewHost("router"))
			routedBox(t, m.Gateway, "box")
			m.Gateway.Qmesh("export", laptop.Dir+"/log")
			awaitFenced(laptop, laptop.Addr)
			laptop.Daemon.Stop(syscall.SIGTERM)
			laptop.Shell("cp -a state older; ip route add default via 10.0.0.3")
			laptop.Up()
			m.Change("route", "add", "gateway", "192.168.1.0/24")
			awaitFenced(laptop, "192.168.1.0")
			awaitGreeter(t, laptop.Host, "192.168.1.9:104", "box")
			m.Gateway.Daemon.Stop(os.Kill)
			laptop.Daemon.Stop(os.Kill)
			forget(t, laptop)
			if got := greeter(laptop.Host, "192.168.1.9:104"); got == "router" {
				t.Fatal("the subnet is open")
			}
			// Newer knowledge does shrink it.
			m.Gateway.Up()
			if strings.Contains(name, "watch") {
				laptop.Up()
			}
			m.Change("route", "remove", "gateway", "192.168.1.0/24", "--release")
			awaitGreeter(t, laptop.Host, "192.168.1.9:104", "router")
		})
	}
}
