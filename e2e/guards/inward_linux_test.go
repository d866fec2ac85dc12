package guards

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

// The gateway is the ordinary router of an office and of an imaging LAN.
func TestAGatewayCarriesNobodyIntoItsSubnetWithoutARule(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	const allowed, other, web, atPC = "192.168.1.9:7", "192.168.1.9:23", "10.0.0.2:7", "192.168.2.9:7"
	m, office := ns.NewMesh(t, 1), ns.NewSwitch(t)
	outside, gateway := m.NewHost("web"), m.Gateway
	outside.Echo(web)
	outside.Shell("ip route add 192.168.0.0/16 via 10.0.0.1")
	box, _ := routedBox(t, gateway, "box")
	box.Echo(allowed)
	box.Echo(other)
	box.Echo("192.168.1.9:41820")
	gateway.Plug(office, "192.168.2.1/24").Shell("nft 'table ip nat { chain pre { type nat hook prerouting priority -100; tcp dport 8007 dnat to " + allowed + "; }; }'")
	pc := ns.NewHost(t, "pc").Plug(office, "192.168.2.9/24")
	pc.Shell("ip route add default via 192.168.2.1")
	pc.Echo(atPC)
	rig.MustEcho(t, pc, "tcp", other, 100)
	change := func(args ...string) {
		m.Change(args...)
		gateway.Status() // which waits for the guards
	}
	ordinary := func() {
		t.Helper()
		for _, network := range []string{"tcp", "udp"} {
			rig.MustEcho(t, box, network, web, 3000)
			rig.MustEcho(t, pc, network, web, 100)
			rig.MustNotEcho(t, pc, network, other)
		}
		rig.MustNotEcho(t, outside, "udp", allowed)
		rig.MustEcho(t, outside, "tcp", "10.0.0.1:8007", 100)
		rig.MustEcho(t, outside, "tcp", "192.168.1.9:41820", 100)
	}

	change("route", "add", "gateway", "192.168.1.0/24")
	ordinary()
	rig.MustEcho(t, box, "tcp", atPC, 100)
	gateway.Await("the drops", rig.Warns("192.168.2.9 to 192.168.1.9"))

	change("route", "add", "gateway", "192.168.2.0/24")
	rig.MustNotEcho(t, pc, "tcp", allowed)
	rig.MustNotEcho(t, box, "tcp", atPC)

	const rule = "192.168.2.9 -> 192.168.1.0/24 tcp/5-7,22,24-30"
	many, ports := []string{"rules", "add", "clinic", rule}, "2000"
	for i := 1; i < 64; i++ {
		ports += fmt.Sprint(",", 2000+2*i)
	}
	for i := range 200 {
		many = append(many, fmt.Sprintf("192.168.2.%d -> 192.168.1.60 tcp/%s", 10+i, ports))
	}
	change(many...)
	open, err := pc.Dial("tcp", allowed, 5*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	defer open.Close()
	rig.MustNotEcho(t, pc, "udp", allowed)
	gateway.Daemon.Stop(os.Kill)
	ordinary()
	if err := rig.RoundTrip(open, 100, 5*time.Second); err != nil {
		t.Errorf("with no daemon: %v", err)
	}
	gateway.Up()

	change("rules", "add", "clinic", "192.168.2.9 -> 192.168.1.9 udp/7 until 2099-01-01T00:00Z", "192.168.2.9 -> 192.168.1.9 tcp/23 from 2099-01-01T00:00Z")
	change("rules", "add", "clinic", "192.168.1.9 -> 192.168.2.9 tcp") // whose answers the connection must not pass for
	change("rules", "remove", "clinic", rule)
	if err := rig.RoundTrip(open, 100, 5*time.Second); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("with its rule withdrawn, the connection got %v", err)
	}
	ns.Eventually(t, "the timed rule", func() error { return rig.Echoes(pc, "udp", allowed, 100) })
	rig.MustNotEcho(t, pc, "tcp", other)
	gateway.Daemon.Stop(os.Kill)
	rig.MustNotEcho(t, pc, "udp", allowed)

	gateway.Up()
	end := time.Now().Add(30 * time.Second)
	change("rules", "add", "clinic", "192.168.2.9 -> 192.168.1.9 udp/23 until "+end.UTC().Format(time.RFC3339))
	ns.Eventually(t, "the short rule", func() error { return rig.Echoes(pc, "udp", other, 100) })
	gateway.Shell(fmt.Sprint("nft list ruleset >saved; kill -STOP ", gateway.Daemon.PID))
	time.Sleep(time.Until(end.Add(5 * time.Second)))
	rig.MustNotEcho(t, pc, "udp", other)
	rig.MustEcho(t, pc, "udp", allowed, 100)
}

// The office's gateway is another machine. This one routes the imaging LAN, and has a third LAN that is a bridge of veths.
func TestAGatewayCarriesOnlyWhatARuleAllowsBetweenItsLANsAndAnotherGateways(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	const atBox, atScanner = "192.168.1.9:7", "192.168.2.9:7"
	m, imaging := ns.NewMesh(t, 1), ns.NewSwitch(t)
	second := m.Join("second", "clinic")
	box, office := routedBox(t, m.Gateway, "box")
	second.Plug(office, "192.168.1.2/24").Plug(imaging, "192.168.2.1/24").Shell(`echo 1 >/proc/sys/net/ipv4/ip_forward
		ip link add annex type bridge; ip addr add 192.168.3.1/24 dev annex; ip link set annex up`)
	scanner, visitor := ns.NewHost(t, "scanner").Plug(imaging, "192.168.2.9/24"), attach(t, second.Host, "annex", "visitor", "192.168.3.9", "192.168.3.1")
	scanner.Shell("ip route add default via 192.168.2.1")
	box.Shell("ip route add 192.168.2.0/24 via 192.168.1.2")
	box.Echo(atBox)
	scanner.Echo(atScanner)
	second.Shell("nft 'table ip tracks { chain c { type filter hook forward priority 0; ct state new counter; }; }'")
	rig.MustEcho(t, scanner, "udp", atBox, 100)
	early, err := visitor.Dial("tcp", atScanner, 5*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	defer early.Close()
	change := func(args ...string) {
		m.Change(args...)
		second.Status() // which waits for the guards
	}

	change("route", "add", "gateway", "192.168.1.0/24")
	awaitFenced(second, "proofs")
	change("route", "add", "second", "192.168.2.0/24")
	rig.MustNotEcho(t, scanner, "udp", atBox)
	rig.MustNotEcho(t, box, "udp", atScanner)
	if rig.RoundTrip(early, 100, time.Second) == nil {
		t.Error("a connection that a stranger had opened goes on")
	}
	box.Shell("ip route add 192.168.3.0/24 via 192.168.1.2")
	rig.MustNotEcho(t, visitor, "udp", atBox)
	rig.MustNotEcho(t, visitor, "tcp", atBox)
	second.Shell("nft 'table ip nat { chain post { type nat hook postrouting priority 100; ip saddr 192.168.3.9 masquerade; }; }'")
	rig.MustEcho(t, visitor, "udp", atScanner, 100) // as a container does

	change("rules", "add", "clinic", "192.168.1.9 -> 192.168.2.9 tcp/7", "192.168.2.9 -> 192.168.1.9 udp/7")
	rig.MustEcho(t, box, "tcp", atScanner, 100)
	rig.MustEcho(t, scanner, "udp", atBox, 100)
	rig.MustNotEcho(t, scanner, "tcp", atBox)

	awaitFenced(second, "crossings_beside")
	second.Daemon.Stop(os.Kill)
	startWatch(t, second)
	ns.Eventually(t, "the rule, with no daemon", func() error { return rig.Echoes(box, "tcp", atScanner, 100) })
	ns.Eventually(t, "the other rule", func() error { return rig.Echoes(scanner, "udp", atBox, 100) })
	rig.MustNotEcho(t, scanner, "tcp", atBox)
	rig.MustNotEcho(t, box, "udp", atScanner)
}

func TestAGatewayCarriesUDPToTheVeryPortOnWhichAMemberHasAnswered(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	outside := m.NewHost("outside")
	outside.Shell("ip route add 192.168.1.0/24 via 10.0.0.1")
	const hatch, beside = "192.168.1.20:41900", "192.168.1.9:41900"
	box, lan := routedBox(t, m.Gateway, "box")
	laptop := m.Join("laptop", "clinic")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	laptop.Daemon.Stop(os.Interrupt)
	laptop.Shell("ip link set eth0 down")
	laptop.Plug(lan, "192.168.1.20/24").Shell("ip route add default via 192.168.1.1")
	laptop.Up("--listen", ":41900")
	awaitFenced(m.Gateway, hatch)
	m.Gateway.Daemon.Stop(os.Kill)
	laptop.Daemon.Stop(os.Kill) // to make room for an echo
	laptop.Echo(hatch)
	box.Echo(beside)
	rig.MustEcho(t, outside, "udp", hatch, 100)
	rig.MustNotEcho(t, outside, "tcp", hatch)
	rig.MustNotEcho(t, outside, "udp", beside)
}

func TestAGatewayThatHasLostTrackOfAConnectionStillCarriesItsAnswers(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	server := m.NewHost("server")
	server.Shell("ip route add 192.168.1.0/24 via 10.0.0.1")
	box, _ := routedBox(t, m.Gateway, "box")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	m.Gateway.Status()
	ends := rig.SilentPair(t, box, server, "10.0.0.2")
	m.Gateway.Shell("nft 'table ip raw { chain pre { type filter hook prerouting priority -300; ip saddr 10.0.0.2 notrack; }; }'")
	if _, err := ends[1].Write([]byte("x")); err != nil {
		t.Fatal(err)
	}
	_ = ends[0].SetReadDeadline(time.Now().Add(10 * time.Second))
	if _, err := ends[0].Read(make([]byte, 1)); err != nil {
		t.Error(err)
	}
}
