package tunnels

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

func TestTUNRemovalUnderTraffic(t *testing.T) {
	t.Parallel()
	ns.Need(t, "ping", "nft")
	m := ns.NewMesh(t, 9)
	archive, laptop, stolen := m.Join("archive", "clinic"), m.Join("laptop", "clinic"), m.Join("stolen", "clinic")
	outsider := m.Join("outsider", "other")
	archive.Echo(":104")
	theft, care := rig.StartTransfer(t, stolen.Host, archive.Addr+":104"), rig.StartTransfer(t, laptop.Host, archive.Addr+":104")
	pings := rig.StartPing(t, laptop.Host, archive.Addr)
	rig.MustNotEcho(t, outsider.Host, "udp", archive.Addr+":104")
	rig.MustEcho(t, laptop.Host, "udp", archive.Addr+":104", 20_000)
	laptop.Qmesh("ping", "archive")

	victims := []*ns.Device{m.Gateway, archive, laptop}
	var accepted []func() int
	for _, d := range victims {
		rig.StartPing(t, stolen.Host, d.Addr)
		accepted = append(accepted, rig.Counter(d.Host, "input", "ip saddr "+stolen.Addr))
	}
	handshakes := laptop.Status().Counters.Handshakes
	id := m.Sign(0, "remove", "stolen")
	for admin := 1; admin < 4; admin++ {
		m.Sign(admin, "approve", id)
	}
	theft.Advances(t)
	// The thief's daemon must not hear of its removal, so from now on it receives only WireGuard's packets.
	stolen.Run("nft", "table ip thief { chain c { type filter hook input priority 0; iif eth0 @th,64,32 != 0x04000000 drop; }; }")
	theft.Advances(t)
	m.Sign(4, "approve", id)

	sent := rig.Counter(stolen.Host, "output", "oif eth0 @th,64,32 0x04000000")
	for i, d := range victims {
		rig.Lacks(t, d, "stolen")
		before := accepted[i]()
		if time.Sleep(time.Second); before == 0 || accepted[i]() != before {
			t.Errorf("%s accepted %d packets before the removal and %d after", d.Name, before, accepted[i]()-before)
		}
	}
	if sent() < 100 {
		t.Errorf("the stolen device sent only %d packets after its removal", sent())
	}
	theft.Stalls(t)
	care.Advances(t)
	pings.LostNothing(t)
	if err := care.Stop(); err != nil || laptop.Status().Counters.Handshakes != handshakes {
		t.Errorf("the other transfer: %v, with %d more handshakes", err, laptop.Status().Counters.Handshakes-handshakes)
	}
}

func TestTUNRules(t *testing.T) {
	t.Parallel()
	ns.Need(t, "ping")
	m := ns.NewMesh(t, 1)
	archive, laptop, visitor := m.Join("archive", "clinic"), m.Join("laptop", "clinic"), m.Join("visitor", "other")
	archive.Echo(":104")
	archive.Echo(":22")
	laptop.Echo(":104")
	images, shell := rig.StartTransfer(t, laptop.Host, archive.Addr+":104"), rig.StartTransfer(t, laptop.Host, archive.Addr+":22")
	m.Change("edit", "laptop", "--tag", "clinician")
	m.Change("rules", "add", "clinic", "tag:clinician -> device:archive tcp/104", "tag:clinician -> any udp", "network:other -> device:archive tcp/22")

	shell.Stalls(t)
	if err := shell.Stop(); !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, syscall.EPIPE) {
		t.Errorf("the forbidden flow ended with %v, want a reset", err)
	}
	images.Advances(t)
	rig.MustEcho(t, laptop.Host, "udp", archive.Addr+":104", 20_000)
	rig.MustEcho(t, visitor.Host, "tcp", archive.Addr+":22", 1000)
	rig.MustNotEcho(t, visitor.Host, "tcp", archive.Addr+":104")
	rig.MustNotEcho(t, m.Gateway.Host, "tcp", archive.Addr+":104")
	rig.MustNotEcho(t, archive.Host, "udp", laptop.Addr+":104")
	if err := rig.Echoes(laptop.Host, "udp", archive.Addr+":9", 100); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a closed UDP port gave %v, want its ICMP error", err)
	}
	if _, err := laptop.Try("ping", "-c1", "-W1", archive.Addr); err == nil {
		t.Error("ping passed with no rule for it")
	}
	for flow, want := range map[string]string{"laptop archive:104": "rule 1 of clinic allows", "laptop archive:22": "no rule of clinic allows tcp/22"} {
		if why := laptop.Qmesh(strings.Fields("why " + flow)...); !strings.Contains(why, want) {
			t.Errorf("why %s:\n%s", flow, why)
		}
	}

	// The kernel's connection outlives both daemons, and nothing leaves in the clear meanwhile.
	leaks := rig.Counter(laptop.Host, "postrouting", "oif eth0 ip daddr 10.52.0.0/14")
	laptop.Shell("ip route add default via 10.0.0.1")
	for _, d := range []*ns.Device{archive, laptop} {
		d.Daemon.Stop(os.Kill)
		rig.MustNotEcho(t, laptop.Host, "udp", archive.Addr+":104")
		d.Up()
		began := time.Now()
		rig.MustEcho(t, laptop.Host, "udp", archive.Addr+":104", 100)
		t.Logf("traffic resumed %v after %s restarted", time.Since(began), d.Name)
	}
	if images.Advances(t); images.Stop() != nil || leaks() != 0 {
		t.Errorf("the connection broke, or %d packets left in the clear", leaks())
	}
}

// stockPhone runs Debian's wireguard-go on the configuration that an admin is shown, as wg-quick would.
func stockPhone(t *testing.T, m *ns.Mesh, name string) (h *ns.Host, address string) {
	m.Change("phone", "add", name, "--via", "gateway", "--tag", "reception")
	h = m.NewHost(name)
	return h, rig.RunStockApp(t, h, m.Gateway.Qmesh("phone", "show", name+".phone", "--text"))
}

func TestStockWireGuardPhone(t *testing.T) {
	t.Parallel()
	ns.Need(t, "ping", "nft", "wireguard-go", "wg", "wg-quick")
	for _, mode := range [][]string{nil, {"--userspace"}} {
		t.Run(fmt.Sprint("gateway", mode), func(t *testing.T) {
			t.Parallel()
			m := ns.NewMesh(t, 1)
			m.Gateway.Daemon.Stop(syscall.SIGTERM)
			m.Gateway.Up(mode...)
			archive := m.Join("archive", "clinic")
			archive.Echo(":104")
			archive.Echo(":80")
			phone, phoneAddr := stockPhone(t, m, "phone")
			tablet, tabletAddr := stockPhone(t, m, "tablet")
			tablet.Echo(":80")
			rig.MustEcho(t, archive.Host, "tcp", tabletAddr+":80", 1000) // before the tablet has sent any data
			rig.MustEcho(t, phone, "tcp", tabletAddr+":80", 100_000)
			rig.MustEcho(t, phone, "tcp", archive.Addr+":104", 1000)
			m.Change("rules", "add", "clinic", "any -> any icmp", "tag:reception -> any tcp/80")
			rig.MustNotEcho(t, phone, "tcp", archive.Addr+":104")

			accepted, relayed := rig.Counter(archive.Host, "input", "ip saddr "+phoneAddr), rig.Counter(tablet, "input", "ip saddr "+phoneAddr)
			// A phone can claim only its own address.
			tablet.Shell("ip addr add " + phoneAddr + "/32 dev wg0; ping -c3 -i0.1 -W0.5 -I " + phoneAddr + " " + archive.Addr + " || true; ip addr del " + phoneAddr + "/32 dev wg0")
			if accepted() != 0 {
				t.Error("the tablet passed for the phone")
			}
			theft, pings := rig.StartTransfer(t, phone, archive.Addr+":80"), rig.StartPing(t, tablet, archive.Addr)
			rig.StartPing(t, phone, archive.Addr)
			rig.StartPing(t, phone, tabletAddr)
			m.Change("remove", "phone")
			before := accepted() + relayed()
			theft.Stalls(t)
			if _, err := phone.Try("ping", "-c1", "-W1", m.Gateway.Addr); err == nil || accepted()+relayed() != before {
				t.Errorf("the removed phone reached its gateway, or got %d packets through", accepted()+relayed()-before)
			}
			pings.LostNothing(t)

			m.Gateway.Daemon.Stop(os.Kill)
			m.Gateway.Up(mode...)
			rig.MustEcho(t, tablet, "tcp", archive.Addr+":80", 1000)
			rig.MustNotEcho(t, phone, "tcp", archive.Addr+":80")
		})
	}
}

func TestSubnetRoute(t *testing.T) {
	t.Parallel()
	ns.Need(t, "ping", "nft")
	m := ns.NewMesh(t, 1)
	laptop, wiring := m.Join("laptop", "clinic"), ns.NewSwitch(t)
	m.Gateway.Plug(wiring, "192.168.1.1/24").Shell("echo 0 >/proc/sys/net/ipv4/ip_forward")
	box := ns.NewHost(t, "box").Plug(wiring, "192.168.1.9/24")
	box.Shell("ip route add default via 192.168.1.1")
	box.Echo(":104")
	box.Echo(":23")
	laptop.Echo(":104")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	m.Gateway.Await("a warning", rig.Warns("ip_forward"))
	m.Gateway.Shell("echo 1 >/proc/sys/net/ipv4/ip_forward")
	rig.MustEcho(t, laptop.Host, "tcp", "192.168.1.9:23", 100_000)
	rig.MustNotEcho(t, box, "tcp", laptop.Addr+":104")
	m.Change("rules", "add", "clinic", "any -> 192.168.1.9 tcp/104", "any -> 192.168.1.9 udp/104", "192.168.1.9 -> any tcp/105")
	laptop.Echo(":105")
	rig.MustEcho(t, box, "tcp", laptop.Addr+":105", 100_000)
	rig.MustNotEcho(t, laptop.Host, "tcp", "192.168.1.9:23")
	rig.MustNotEcho(t, box, "tcp", laptop.Addr+":104")

	// A gateway with no root relays, so the box needs no route back.
	m.Gateway.Daemon.Stop(syscall.SIGTERM)
	m.Gateway.Up("--userspace")
	box.Shell("ip route del default")
	rig.MustEcho(t, laptop.Host, "udp", "192.168.1.9:104", 5000)
	rig.MustNotEcho(t, laptop.Host, "tcp", "192.168.1.9:23")
	images := rig.StartTransfer(t, laptop.Host, "192.168.1.9:104")

	// The laptop joins another LAN with that range: neither the open connection nor a new one leaks onto it.
	home := ns.NewSwitch(t)
	ns.NewHost(t, "printer").Plug(home, "192.168.1.9/24").Echo(":631")
	leaks := rig.Counter(laptop.Host, "postrouting", "oifname != qmesh0 ip daddr 192.168.1.9")
	laptop.Plug(home, "192.168.1.50/24")
	laptop.Await("the clash", rig.Warns("192.168.1.0/24 through gateway clashes with 192.168.1.0/24 on eth1"))
	rig.MustNotEcho(t, laptop.Host, "tcp", "192.168.1.9:631")
	rig.MustEcho(t, laptop.Host, "tcp", "192.168.1.9:104", 100)
	if images.Advances(t); leaks() != 0 {
		t.Errorf("%d packets left in the clear", leaks())
	}
	laptop.Shell("ip link del eth1")
	rig.MustEcho(t, laptop.Host, "tcp", "192.168.1.9:104", 100)

	m.Change("route", "remove", "gateway", "192.168.1.0/24")
	images.Stalls(t)
}

// The laptop is a router away from the gateway, whose endpoint lies in the subnet that it routes.
func TestSubnetRouteOverTheGatewaysEndpoint(t *testing.T) {
	t.Parallel()
	ns.Need(t, "ping")
	m := ns.NewMesh(t, 1)
	laptop, annex := m.Join("laptop", "clinic"), ns.NewSwitch(t)
	m.NewHost("router").Plug(annex, "10.1.0.1/24").Shell("echo 1 >/proc/sys/net/ipv4/ip_forward")
	m.Gateway.Shell("ip route add default via 10.0.0.3")
	laptop.Plug(annex, "10.1.0.2/24").Shell("ip link del eth0; ip route add default via 10.1.0.1; echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter")
	pings := rig.StartPing(t, laptop.Host, m.Gateway.Addr)
	m.Change("route", "add", "gateway", "10.0.0.0/24")
	rig.RoutedToMesh(t, laptop.Host, "10.0.0.1")
	pings.LostNothing(t)
	rig.StartPing(t, laptop.Host, "10.0.0.1")
	laptop.Daemon.Stop(os.Kill)
	laptop.Up()
	rig.StartPing(t, laptop.Host, "10.0.0.1")

	laptop.Daemon.Stop(syscall.SIGTERM)
	if left := laptop.Shell("ip rule flush proto 113; ip route flush table all proto 113; ip rule; ip route show table all"); strings.Contains(left, "113") {
		t.Errorf("traces remain:\n%s", left)
	}
}

func TestUplinkInsideTheOverlayRange(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1, "--range", "100.96.0.0/12")
	laptop := m.Join("laptop", "clinic")
	laptop.Echo(":104")
	m.Gateway.Daemon.Stop(syscall.SIGTERM)

	carrier := ns.NewSwitch(t)
	router := ns.NewHost(t, "router").Plug(carrier, "100.96.0.254/24")
	router.Shell("ip addr add 203.0.113.1/32 dev lo")
	router.Echo("0.0.0.0:80")
	m.Gateway.Plug(carrier, "100.96.0.200/24").Shell("ip route add default via 100.96.0.254")
	leaks := rig.Counter(m.Gateway.Host, "postrouting", "oifname != qmesh0 ip daddr "+laptop.Addr)
	m.Gateway.Up()
	m.Gateway.Await("the clash", rig.Warns("clashes with 100.96.0.0/24 on eth1"))
	rig.RoutedToMesh(t, m.Gateway.Host, laptop.Addr)
	rig.MustEcho(t, m.Gateway.Host, "tcp", laptop.Addr+":104", 1000)
	rig.MustEcho(t, m.Gateway.Host, "tcp", "100.96.0.254:80", 100)
	rig.MustEcho(t, m.Gateway.Host, "tcp", "203.0.113.1:80", 100)
	m.Gateway.Daemon.Stop(os.Kill)
	rig.MustNotEcho(t, m.Gateway.Host, "udp", laptop.Addr+":104")
	if rig.MustEcho(t, m.Gateway.Host, "tcp", "203.0.113.1:80", 100); leaks() != 0 {
		t.Errorf("%d packets left in the clear", leaks())
	}
}

// Stock ping through removals and past WireGuard's rekey at 120 s and expiry at 180 s.
func TestTUNRotationsPastARekey(t *testing.T) {
	if os.Getenv("QMESH_LONG") == "" {
		t.Skip("takes over three minutes: set QMESH_LONG=1")
	}
	t.Parallel()
	ns.Need(t, "ping")
	m := ns.NewMesh(t, 1)
	archive, laptop := m.Join("archive", "clinic"), m.Join("laptop", "clinic")
	archive.Echo(":104")
	care, pings := rig.StartTransfer(t, laptop.Host, archive.Addr+":104"), rig.StartPing(t, laptop.Host, archive.Addr)
	removals := 0
	for began := time.Now(); time.Since(began) < 190*time.Second; removals++ {
		m.Change("phone", "add", fmt.Sprint("phone", removals), "--via", "gateway")
		m.Change("remove", fmt.Sprint("phone", removals))
		time.Sleep(time.Second)
	}
	pings.LostNothing(t)
	s := laptop.Status()
	t.Logf("%d removals, %d pings, secret epoch %d", removals, len(pings.Replies()), s.SecretEpoch)
	if err := care.Stop(); err != nil || s.Counters.Handshakes != 2 || s.SecretEpoch < uint64(removals) {
		t.Errorf("transfer: %v; %d handshakes, want the first and one rekey", err, s.Counters.Handshakes)
	}
}
