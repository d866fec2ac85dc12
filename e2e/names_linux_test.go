package e2e

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"strings"
	"testing"

	dns "golang.org/x/net/dns/dnsmessage"

	ns "qmesh/internal/netnstest"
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

func resolves(t *testing.T, h *ns.Host, want string, query ...string) {
	t.Helper()
	ns.Eventually(t, fmt.Sprint("dig ", query), func() error {
		got, err := h.Try(append([]string{"dig", "+short", "+tries=1", "+time=1"}, query...)...)
		if err == nil && got != want {
			return fmt.Errorf("got %q, want %q", got, want)
		}
		return err
	})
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
		resolves(t, laptop.Host, fmt.Sprint("192.0.2.", i), "www.example")
		laptop.Up()
		resolves(t, laptop.Host, spare.Addr, "@100.96.0.1", name)
		resolves(t, laptop.Host, fmt.Sprint("192.0.2.", i), "www.example")
		if got := laptop.Run("cat", "/etc/resolv.conf"); got != file {
			t.Errorf("the resolver file became %q", got)
		}
	}
	laptop.Await("the advice", warns("send qmesh.internal to 100.96.0.1"))
	resolves(t, laptop.Host, name+".", "@100.96.0.1", "-x", spare.Addr)
	resolves(t, spare.Host, laptop.Addr, "@127.0.0.1", "-p5353", "laptop.clinic.qmesh.internal")

	stranger := m.NewHost("stranger")
	stranger.Shell("ip route add 100.96.0.0/12 via 10.0.0.2")
	laptop.Shell("echo 1 >/proc/sys/net/ipv4/ip_forward")
	if got, err := stranger.Try("dig", "+short", "+tries=1", "+time=1", "@100.96.0.1", name); err == nil {
		t.Errorf("a stranger on the LAN was told %q", got)
	}
	m.Forget(spare)
	m.Change("remove", "spare")
	resolves(t, laptop.Host, "", "@100.96.0.1", name)
}

const openBus = `<busconfig><listen>unix:path=/run/dbus/system_bus_socket</listen><auth>EXTERNAL</auth>
<policy context="default"><allow user="*"/><allow own="*"/><allow send_destination="*"/><allow receive_sender="*"/></policy></busconfig>`

// Set QMESH_RESOLVED to the program if it is not installed, and have resolvectl on PATH.
func TestNamesThroughSystemdResolved(t *testing.T) {
	t.Parallel()
	resolved := cmp.Or(os.Getenv("QMESH_RESOLVED"), "/lib/systemd/systemd-resolved")
	ns.Need(t, "dig", "dbus-daemon", "setpriv", "resolvectl", resolved)
	m := ns.NewMesh(t, 1)
	laptop := m.Join("laptop", "clinic")
	laptop.Daemon.Stop(os.Kill)
	laptop.Shell("mkdir -p /run/dbus /run/systemd/resolve; chown nobody /run/systemd/resolve")
	laptop.Write("resolv.conf", "nameserver 127.0.0.53\n")
	laptop.Start("dbus-daemon", "--nofork", "--config-file", laptop.Write("bus.conf", openBus))
	laptop.Shell("until [ -S /run/dbus/system_bus_socket ]; do sleep 0.05; done")
	const powers = "+net_bind_service,+net_raw,+setpcap" // as its unit grants
	laptop.Start("setpriv", "--reuid=nobody", "--inh-caps="+powers, "--ambient-caps="+powers, "--pdeathsig=keep", resolved)
	for i := range byte(2) {
		server := lanResolver(t, m, i)
		ns.Eventually(t, "resolvectl", func() error {
			_, err := laptop.Try("resolvectl", "dns", "eth0", server)
			return err
		})
		resolves(t, laptop.Host, fmt.Sprint("192.0.2.", i), "www.example")
		laptop.Up()
		resolves(t, laptop.Host, m.Gateway.Addr, "gateway.clinic.qmesh.internal")
		resolves(t, laptop.Host, fmt.Sprint("192.0.2.", i), "www.example")
		laptop.Daemon.Stop(os.Kill)
		resolves(t, laptop.Host, fmt.Sprint("192.0.2.", i), "www.example")
		if left := laptop.Run("resolvectl", "dns"); strings.Contains(left, "100.96.0.1") {
			t.Errorf("a dead name server remains:\n%s", left)
		}
	}
}
