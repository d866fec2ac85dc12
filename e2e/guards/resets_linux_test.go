package guards

import (
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

// mustBeReset waits less than the 15 s after which a keepalive would draw a reset.
func mustBeReset(t *testing.T, ends ...net.Conn) {
	t.Helper()
	deadline := time.Now().Add(10 * time.Second)
	for _, c := range ends {
		_ = c.SetReadDeadline(deadline)
		if _, err := c.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, syscall.ECONNABORTED) {
			t.Errorf("%s reads %v", c.LocalAddr(), err)
		}
	}
}

func TestIdleConnectionsThatAreOverEndBehindFirewallsAndGateways(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop, thief := m.Join("laptop", "clinic"), m.Join("thief", "clinic")
	box, _ := routedBox(t, m.Gateway, "box")
	for _, h := range []*ns.Host{box, laptop.Host, m.Gateway.Host} {
		rig.Firewall(h, "input", "ct state invalid drop")
	}
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	stolen := rig.IdlePair(t, thief.Host, box, "192.168.1.9")
	var forbidden []net.Conn
	for range 5 {
		routed, direct := rig.IdlePair(t, laptop.Host, box, "192.168.1.9"), rig.IdlePair(t, laptop.Host, m.Gateway.Host, m.Gateway.Addr)
		forbidden = append(forbidden, routed[0], routed[1], direct[0], direct[1])
	}
	m.Forget(thief)
	m.Change("remove", "thief")
	mustBeReset(t, stolen[1])
	m.Change("rules", "add", "clinic", "any -> any icmp")
	mustBeReset(t, forbidden...)
}

func TestASocketWithNoAddressLearnsASmallMTUBehindAGateway(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	laptop := m.Join("laptop", "clinic")
	box, _ := routedBox(t, m.Gateway, "box")
	m.Gateway.Shell("ip link set eth1 mtu 1200")
	box.Shell("ip link set eth0 mtu 1200")
	box.Echo(":7")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	c, err := ns.Inside(laptop.Host, func() (net.PacketConn, error) { return net.ListenPacket("udp4", ":0") })
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ns.Eventually(t, "a large datagram", func() error {
		buf := make([]byte, 1250)
		_, _ = c.WriteTo(buf, &net.UDPAddr{IP: net.IPv4(192, 168, 1, 9), Port: 7})
		_ = c.SetReadDeadline(time.Now().Add(time.Second))
		_, _, err := c.ReadFrom(buf)
		return err
	})
}

func TestAUserspaceGatewayOutlastsAScanAReusedPortAndANewAddress(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	gateway, laptop := m.Join("router", "clinic", "--userspace"), m.Join("laptop", "clinic")
	box, _ := routedBox(t, gateway, "box")
	box.Echo(":7")
	rig.Firewall(box, "input", "tcp dport > 1000 drop")
	m.Change("route", "add", "router", "192.168.1.0/24")
	awaitGreeter(t, laptop.Host, "192.168.1.9:104", "box")
	awaitGreeter(t, m.Gateway.Host, "192.168.1.9:104", "box")
	soon := func(what string, try func() error) {
		t.Helper()
		var err error
		for deadline := time.Now().Add(15 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
			if err = try(); err == nil {
				return
			}
		}
		t.Errorf("%s: %v", what, err)
	}
	fetch := func(port int) func() error {
		return func() error {
			c, err := ns.Inside(laptop.Host, func() (net.Conn, error) {
				return (&net.Dialer{LocalAddr: &net.TCPAddr{Port: port}, Timeout: 2 * time.Second}).Dial("tcp4", "192.168.1.9:104")
			})
			if err == nil {
				defer c.Close()
				_, err = io.ReadAll(c) // so the box closes first
			}
			return err
		}
	}
	for range 2 {
		soon("from a port that was just used", fetch(20000))
	}

	_, _ = ns.Inside(m.Gateway.Host, func() (none int, _ error) {
		for port := range 1100 {
			_, _ = net.DialTimeout("tcp4", fmt.Sprint("192.168.1.9:", 2000+port), 2*time.Millisecond)
		}
		return none, nil
	})
	soon("after another member's scan", fetch(0))

	stream, err := laptop.Dial("udp", "192.168.1.9:7", time.Second)
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	echoed := func(text string) func() error {
		return func() error {
			_ = stream.SetDeadline(time.Now().Add(time.Second))
			_, _ = stream.Write([]byte(text))
			for buf := make([]byte, 10); ; {
				if n, err := stream.Read(buf); err != nil || string(buf[:n]) == text {
					return err
				}
			}
		}
	}
	soon("a datagram", echoed("before"))
	gateway.Shell("ip addr flush dev eth1; ip addr add 192.168.1.2/24 dev eth1")
	soon("a datagram once the gateway has a new address", echoed("after"))
}

func TestAForwardOnAHostsNameIsWarnedOf(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	pc := m.Join("pc", "clinic", "--userspace")
	pc.Daemon.Stop(syscall.SIGTERM)
	pc.Shell("mount --bind " + pc.Write("hosts", "10.0.0.2 reception\n") + " /etc/hosts")
	pc.Up("--userspace", "--forward", "tcp/reception:8080=gateway:104")
	pc.Await("the warning", rig.Warns("--forward listens on 10.0.0.2:8080"))
}

func TestAUserspaceGatewayReachesAHostByItsOwnRoute(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	gateway, wire := m.Join("router", "clinic", "--userspace"), ns.NewSwitch(t)
	routedBox(t, gateway, "box")
	greet(t, ns.NewHost(t, "guest").Plug(wire, "192.168.1.200/24"), ":104")
	gateway.Plug(wire, "192.168.1.223/32").Shell("ip route add 192.168.1.200 dev eth2")
	m.Change("route", "add", "router", "192.168.1.0/24")
	awaitGreeter(t, m.Gateway.Host, "192.168.1.200:104", "guest")
}

func TestAUserspaceGatewayKeepsItsSubnetOnItsOwnLink(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	for name, behind := range map[string]string{"attached": "", "behind a router": "172.16.0", "behind a router inside it": "192.168.2"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := ns.NewMesh(t, 1)
			gateway, provider := m.Join("router", "clinic", "--userspace"), m.NewHost("provider")
			impostor(t, provider)
			clear := rig.Counter(provider, "prerouting", "ip daddr 192.168.1.9")
			box, _ := routedBox(t, gateway, "box")
			plug := "ip link set eth1 up"
			if behind != "" {
				box.Shell("ip addr add " + behind + ".9/24 dev eth0")
				gateway.Shell("ip addr flush dev eth1; ip addr add " + behind + ".1/24 dev eth1")
				plug += "; ip route add 192.168.0.0/22 via " + behind + ".9"
			}
			gateway.Shell(plug + "; ip route add default via 10.0.0.3")
			m.Change("route", "add", "router", "192.168.0.0/22")
			open := rig.IdlePair(t, m.Gateway.Host, box, "192.168.1.9")
			gateway.Shell("ip link set eth1 down")
			_, _ = open[0].Write([]byte("a result"))
			awaitGreeter(t, m.Gateway.Host, "192.168.1.9:104", aRefusal)
			gateway.Daemon.Stop(syscall.SIGTERM)
			gateway.Up("--userspace")
			gateway.Await("the advice", rig.Warns("nothing is passed on"))
			m.Settle()
			awaitGreeter(t, m.Gateway.Host, "192.168.1.9:104", aRefusal)
			if gateway.Shell("ip link set eth1 up"); behind != "" { // its route is not back yet
				awaitGreeter(t, m.Gateway.Host, "192.168.1.9:104", aRefusal)
			}
			gateway.Shell(plug)
			if awaitGreeter(t, m.Gateway.Host, "192.168.1.9:104", "box"); clear() != 0 {
				t.Errorf("%d packets left by the uplink", clear())
			}
			gateway.Daemon.Stop(syscall.SIGTERM)
			gateway.Shell("ip route replace default dev eth1")
			gateway.Up("--userspace")
			awaitGreeter(t, m.Gateway.Host, "192.168.1.9:104", "box") // though its link is now the uplink too
			open = rig.IdlePair(t, m.Gateway.Host, box, "192.168.1.9")
			gateway.Shell("ip link del eth1")
			mustBeReset(t, open[0])
		})
	}
}

// The ports are those by which a caller would be taken for the called.
func TestAfterRestartsAConnectionIsJudgedByWhoOpenedIt(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	laptop, archive := m.Join("laptop", "clinic"), m.Join("archive", "clinic")
	m.Change("rules", "add", "clinic", "device:laptop -> device:archive tcp")
	laptop.Shell("sysctl -qw net.ipv4.ip_local_port_range='9000 9100'")
	used, idle := rig.IdlePairAt(t, laptop.Host, archive.Host, archive.Addr, ":40000"), rig.IdlePairAt(t, laptop.Host, archive.Host, archive.Addr, ":40001")
	for _, n := range []*ns.Device{laptop, archive} {
		n.Shell("until [ $(wc -c <state/connections) -ge 116 ]; do sleep 0.02; done")
		n.Daemon.Stop(syscall.SIGKILL)
		n.Up()
	}
	m.Settle()
	for _, i := range []int{1, 0} { // the called speaks first
		_, _ = used[i].Write([]byte{0})
		_ = used[1-i].SetReadDeadline(time.Now().Add(30 * time.Second))
		if _, err := used[1-i].Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
	}
	m.Change("rules", "set", "clinic", m.Gateway.Write("rules", "device:archive -> device:laptop tcp\n"))
	mustBeReset(t, used[0], used[1], idle[0], idle[1])
}

func TestConnectionsThatSatOutARestartAreResetBehindFirewalls(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop := m.Join("laptop", "clinic")
	for _, d := range m.Devices {
		rig.Firewall(d.Host, "input", "ct state invalid drop")
	}
	var ends []net.Conn
	for range 10 {
		pair := rig.IdlePair(t, laptop.Host, m.Gateway.Host, m.Gateway.Addr)
		for _, c := range pair {
			_ = c.(*net.TCPConn).SetKeepAlive(false) // or they would not be idle
		}
		ends = append(ends, pair[:]...)
	}
	for _, d := range m.Devices {
		d.Daemon.Stop(syscall.SIGTERM)
		d.Up()
	}
	m.Settle()
	m.Change("rules", "add", "clinic", "any -> any icmp")
	mustBeReset(t, ends...)
}

func TestAKilledUserspaceDaemonResetsItsPeersWhenItIsBack(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	options := []string{"--userspace", "--expose", "tcp/105=127.0.0.1:105"}
	laptop, server := m.Join("laptop", "clinic"), m.Join("server", "clinic", options...)
	rig.Firewall(laptop.Host, "input", "ct state invalid drop")
	var readers []net.Conn
	for range 5 {
		readers = append(readers, rig.IdlePair(t, laptop.Host, server.Host, server.Addr)[0])
	}
	server.Shell("until [ $(wc -c <state/connections) -ge 290 ]; do sleep 0.02; done")
	server.Daemon.Stop(syscall.SIGKILL)
	server.Up(options...)
	m.Settle()
	mustBeReset(t, readers...)
}

func TestAGatewayWithNoNotesResetsTheEndThatWaitsToo(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop := m.Join("laptop", "clinic")
	box, _ := routedBox(t, m.Gateway, "box")
	rig.Firewall(box, "input", "ct state invalid drop")
	rig.Firewall(laptop.Host, "input", "ct state invalid drop")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	upload, download := rig.IdlePair(t, laptop.Host, box, "192.168.1.9"), rig.IdlePair(t, laptop.Host, box, "192.168.1.9")
	for _, c := range append(upload[:], download[:]...) {
		_ = c.(*net.TCPConn).SetKeepAlive(false)
	}
	m.Gateway.Daemon.Stop(syscall.SIGTERM)
	m.Gateway.Shell("rm state/connections")
	m.Gateway.Up()
	m.Settle()
	awaitGreeter(t, laptop.Host, "192.168.1.9:104", "box")
	_, _ = upload[0].Write([]byte{0})
	_, _ = download[1].Write([]byte{0})
	mustBeReset(t, upload[0], upload[1], download[0], download[1])
}
