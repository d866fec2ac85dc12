package tunnels

import (
	"fmt"
	"net"
	"os"
	"strings"
	"testing"

	dns "golang.org/x/net/dns/dnsmessage"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	ns "qmesh/internal/proof/netnstest"
)

// lanResolver answers for www.example, and denies every other name.
func lanResolver(t *testing.T, m *ns.Mesh, answer byte) (address string) {
	h := m.NewHost("resolver")
	c, err := ns.Inside(h, func() (net.PacketConn, error) { return net.ListenPacket("udp4", ":53") })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	go func() {
		buf := make([]byte, 4096)
		for n, from, err := c.ReadFrom(buf); err == nil; n, from, err = c.ReadFrom(buf) {
			var msg dns.Message
			if msg.Unpack(buf[:n]) != nil || len(msg.Questions) != 1 {
				continue
			}
			msg.Response, msg.RecursionAvailable = true, true
			if q := msg.Questions[0]; q.Name.String() != "www.example." {
				msg.RCode = dns.RCodeNameError
			} else if q.Type == dns.TypeA {
				msg.Answers = []dns.Resource{{Header: dns.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dns.AResource{A: [4]byte{192, 0, 2, answer}}}}
			}
			reply, _ := msg.Pack()
			_, _ = c.WriteTo(reply, from)
		}
	}()
	return h.Shell(`ip -4 -brief addr show eth0 | sed 's/.* \(10[0-9.]*\).*/\1/'`)
}

func TestNamesLeaveTheResolverFileAlone(t *testing.T) {
	t.Parallel()
	ns.Need(t, "dig")
	m := ns.NewMesh(t, 1)
	laptop, spare := m.Join("laptop", "clinic"), m.Join("spare", "clinic", "--userspace", "--dns", ":5353")
	const name = "spare.clinic.qmesh.internal"
	for i := range byte(2) { // DHCP hands out another resolver while the daemon is dead
		file := "nameserver " + lanResolver(t, m, i)
		laptop.Daemon.Stop(os.Kill)
		laptop.Write("resolv.conf", file+"\n")
		rig.Resolves(t, laptop.Host, fmt.Sprint("192.0.2.", i), "www.example")
		laptop.Up()
		rig.Resolves(t, laptop.Host, spare.Addr, "@10.52.0.1", name)
		rig.Resolves(t, laptop.Host, fmt.Sprint("192.0.2.", i), "www.example")
		if got := laptop.Run("cat", "/etc/resolv.conf"); got != file {
			t.Errorf("the resolver file became %q", got)
		}
	}
	laptop.Await("the advice", rig.Warns("send qmesh.internal to 10.52.0.1"))
	rig.Resolves(t, laptop.Host, name+".", "@10.52.0.1", "-x", spare.Addr)
	rig.Resolves(t, spare.Host, laptop.Addr, "@127.0.0.1", "-p5353", "laptop.clinic.qmesh.internal")

	stranger := m.NewHost("stranger")
	stranger.Shell("ip route add 10.52.0.0/14 via 10.0.0.2")
	laptop.Shell("echo 1 >/proc/sys/net/ipv4/ip_forward")
	if got, err := stranger.Try("dig", "+short", "+tries=1", "+time=1", "@10.52.0.1", name); err == nil {
		t.Errorf("a stranger on the LAN was told %q", got)
	}
	m.Forget(spare)
	m.Change("remove", "spare")
	rig.Resolves(t, laptop.Host, "", "@10.52.0.1", name)
}

// startUdev runs the real udev with its default policy for links, which gives each new one a MAC.
func startUdev(t *testing.T, h *ns.Host) {
	ns.Need(t, "udevadm")
	h.Shell(fmt.Sprintf("mount -t sysfs none /sys; mkdir -p /run/systemd/network /run/udev/rules.d; cp %s /run/systemd/network; cp %s /run/udev/rules.d; ln -s $(command -v udevadm) systemd-udevd",
		rig.SystemFile("/lib/systemd/network/99-default.link"), rig.SystemFile("/lib/udev/rules.d/80-net-setup-link.rules")))
	h.Shell("mount -t tmpfs none /lib/udev/rules.d; mount -t tmpfs none /dev; mkdir /dev/net; mknod /dev/null c 1 3; mknod /dev/urandom c 1 9; mknod /dev/net/tun c 10 200") // so that it leaves the machine's devices alone
	h.Shell("chmod 666 /dev/null /dev/urandom; echo 0123456789abcdef0123456789abcdef >machine-id; mount --bind machine-id /etc/machine-id")
	h.Start("./systemd-udevd")
	h.Shell("until udevadm control --ping; do sleep 0.05; done")
}

// Under DNSOverTLS the packet filter cannot read a query, so only systemd-resolved can keep the name in.
func TestNamesUnderDNSOverTLS(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	gateway, lan := m.Gateway, m.NewHost("resolver")
	gateway.Daemon.Stop(os.Kill)
	startUdev(t, gateway.Host)
	rig.StartResolved(t, gateway.Host, "DNSOverTLS=yes\nDNSSEC=yes\n")
	gateway.Run("resolvectl", "dns", "eth0", "10.0.0.2")
	asked := rig.Counter(lan, "input", "th dport { 53, 853 }")
	gateway.Up()
	const name = "gateway.clinic.qmesh.internal"
	rig.Resolves(t, gateway.Host, gateway.Addr, name)
	if out := gateway.Run("dig", "+tries=1", "+time=2", "nobody.clinic.qmesh.internal"); !strings.Contains(out, "NXDOMAIN") {
		t.Errorf("a name that does not exist:\n%s", out)
	}
	ns.Eventually(t, "udev to set the MAC of the link that holds the suffix", func() error {
		_, err := gateway.Try("grep", "-x", "3", "/sys/class/net/qmesh-names/addr_assign_type")
		return err
	})
	gateway.Daemon.Stop(os.Kill)
	gateway.Shell("udevadm settle; sleep 1.5; ip link show qmesh-names | grep LOWER_UP") // the kernel reports a lost carrier up to a second late
	before := asked()
	if out := gateway.Run("dig", "+tries=1", "+time=2", "archive.clinic.qmesh.internal"); !strings.Contains(out, "SERVFAIL") || asked() != before {
		t.Errorf("with no daemon the LAN's resolver got %d packets:\n%s", asked()-before, out)
	}
	gateway.Qmesh("guard", "--remove")
	if _, _ = gateway.Try("dig", "+tries=1", "+time=1", "laptop.clinic.qmesh.internal"); asked() == before {
		t.Error("with no guard it was not asked either, so the test shows nothing")
	}
}

// A dormant link stands in for one whose carrier the kernel has yet to report.
func TestAnUnknownNameIsNoFailureThoughTheCarrierComesLate(t *testing.T) {
	t.Parallel()
	gateway := ns.NewMesh(t, 1).Gateway
	gateway.Daemon.Stop(os.Kill)
	rig.StartResolved(t, gateway.Host, "")
	gateway.Shell("ip link add qmesh-names mtu 1000 type veth peer name qmesh-names-end; ip link set qmesh-names mode dormant")
	gateway.Start("sh", "-c", "until resolvectl dns qmesh-names | grep 127; do sleep 0.05; done; sleep 0.5; ip link set qmesh-names state up")
	gateway.Up()
	rig.Resolves(t, gateway.Host, gateway.Addr, "gateway.clinic.qmesh.internal")
	ns.Eventually(t, "systemd-resolved to use both links", func() error {
		_, err := gateway.Try("sh", "-c", "resolvectl status qmesh-names | grep 'Scopes: DNS'")
		return err
	})
	rig.WantText(t, gateway.Run("dig", "nobody.clinic.qmesh.internal"), "NXDOMAIN")
}

func TestTheMeshsLinksSendNoLLMNR(t *testing.T) {
	t.Parallel()
	gateway := ns.NewMesh(t, 1).Gateway
	gateway.Daemon.Stop(os.Kill)
	rig.StartResolved(t, gateway.Host, "LLMNR=yes")
	gateway.Up()
	rig.Resolves(t, gateway.Host, gateway.Addr, "gateway.clinic.qmesh.internal")
	for _, link := range []string{"qmesh-names", "qmesh0"} {
		rig.WantText(t, gateway.Run("resolvectl", "llmnr", link), ": no")
	}
}

func TestMeshNamesAreNeverAskedOfTheLANsResolver(t *testing.T) {
	t.Parallel()
	ns.Need(t, "dig", "nft")
	for _, server := range []string{"10.0.0.2", "fd00::2"} {
		t.Run(server, func(t *testing.T) {
			t.Parallel()
			m := ns.NewMesh(t, 1)
			gateway, lan := m.Gateway, m.NewHost("resolver")
			gateway.Shell("ip addr add fd00::1/64 dev eth0 nodad; echo nameserver " + server + " >resolv.conf")
			lan.Shell("ip addr add fd00::2/64 dev eth0 nodad")
			listener, err := ns.Inside(lan, func() (net.Listener, error) { return net.Listen("tcp", net.JoinHostPort(server, "53")) })
			if err != nil {
				t.Fatal(err)
			}
			defer listener.Close()
			heard, heardByTCP := rig.CounterOf("inet", lan, "input", "udp dport 53"), rig.CounterOf("inet", lan, "input", "tcp dport 53 tcp flags & psh == psh")
			long := strings.Repeat("x", 63)
			ask := func() int {
				before := heard() + heardByTCP()
				for _, name := range []string{"a.b.qmesh.internal", "QMESH.internal", "archive.clinic.qmesh.INTERNAL.lan", long + "." + long + ".qmesh.internal"} {
					_, _ = gateway.Try("timeout", "0.3", "dig", "+tries=1", name)
					_, _ = gateway.Try("timeout", "0.3", "dig", "+tries=1", "+tcp", name)
				}
				for _, address := range []string{"10.52.0.2", "10.55.254.150"} {
					_, _ = gateway.Try("timeout", "0.3", "dig", "+tries=1", "-x", address)
					_, _ = gateway.Try("timeout", "0.3", "dig", "+tries=1", "+tcp", "-x", address)
				}
				return heard() + heardByTCP() - before
			}
			running := ask()
			_, _ = gateway.Try("dig", "+tries=1", "+time=1", "a.b.qmesh.internal")
			gateway.Await("word of the drops", func(s api.Status) bool {
				return rig.HasWarning(s, "DNS queries for mesh names") && rig.HasWarning(s, " to "+server)
			})
			gateway.Daemon.Stop(os.Kill)
			if stopped := ask(); running+stopped+heard() != 0 {
				t.Errorf("the LAN heard %d queries while the daemon ran, and %d afterwards", running, stopped)
			}
			if _, _ = gateway.Try("dig", "+tries=1", "+time=1", "notqmesh.internal"); heard() == 0 {
				t.Error("another name was kept in too")
			}
			if gateway.Qmesh("guard", "--remove"); ask() == 0 {
				t.Error("with no guard the LAN heard nothing, so the test shows nothing")
			}
		})
	}
}

func TestNamesThroughSystemdResolved(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	laptop := m.Join("laptop", "clinic")
	laptop.Daemon.Stop(os.Kill)
	rig.StartResolved(t, laptop.Host, "")
	for i := range byte(2) {
		server := lanResolver(t, m, i)
		ns.Eventually(t, "resolvectl", func() error {
			_, err := laptop.Try("resolvectl", "dns", "eth0", server)
			return err
		})
		rig.Resolves(t, laptop.Host, fmt.Sprint("192.0.2.", i), "www.example")
		laptop.Up()
		rig.Resolves(t, laptop.Host, m.Gateway.Addr, "gateway.clinic.qmesh.internal")
		rig.Resolves(t, laptop.Host, fmt.Sprint("192.0.2.", i), "www.example")
		laptop.Daemon.Stop(os.Kill)
		rig.Resolves(t, laptop.Host, fmt.Sprint("192.0.2.", i), "www.example")
		if left := laptop.Run("resolvectl", "dns"); strings.Contains(left, "10.52.0.1") {
			t.Errorf("a dead name server remains:\n%s", left)
		}
	}
}

func TestAMembersAddressIsLookedUpInTheMeshAlone(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop, lan := m.Join("laptop", "clinic"), m.NewHost("resolver")
	laptop.Daemon.Stop(os.Kill)
	rig.StartResolved(t, laptop.Host, "DNSOverTLS=yes\n")
	laptop.Run("resolvectl", "dns", "eth0", "10.0.0.3")
	laptop.Up()
	rig.Resolves(t, laptop.Host, "gateway.clinic.qmesh.internal.", "-x", m.Gateway.Addr)
	laptop.Daemon.Stop(os.Kill)
	asked := rig.Counter(lan, "input", "th dport { 53, 853 }")
	if _, _ = laptop.Try("dig", "+tries=1", "+time=1", "-x", "10.55.0.9"); asked() != 0 {
		t.Errorf("with no daemon the LAN's resolver got %d packets", asked())
	}
	if _, _ = laptop.Try("dig", "+tries=1", "+time=1", "-x", "10.64.0.9"); asked() == 0 {
		t.Error("an address outside the mesh was kept in too")
	}
}
