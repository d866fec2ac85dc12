package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	ns "qmesh/internal/proof/netnstest"
)

// A natSite is a LAN behind a Linux router, whose outside is on the mesh's switch.
type natSite struct {
	m      *ns.Mesh
	router *ns.Host
	lan    *ns.Host
	hosts  int
}

// newNATSite takes the flags of the masquerade. As on real routers, nothing unasked gets in.
func newNATSite(t testing.TB, m *ns.Mesh, flags string) *natSite {
	s := &natSite{m: m, router: m.NewHost("router"), lan: ns.NewSwitch(t), hosts: 1}
	s.router.Plug(s.lan, "192.168.1.1/24").Shell("echo 1 > /proc/sys/net/ipv4/ip_forward")
	s.router.Run("nft", `table ip router {
		chain out { type nat hook postrouting priority 100; oif eth0 masquerade `+flags+`; }
		chain in { type filter hook input priority 0; iif eth0 ct state new drop; }
		chain through { type filter hook forward priority 0; iif eth0 ct state new drop; }
	}`)
	return s
}

// join admits a device that has an interface on this LAN and no other.
func (s *natSite) join(name string, options ...string) *ns.Device {
	s.hosts++
	d := s.m.NewDevice(name)
	d.Plug(s.lan, fmt.Sprintf("192.168.1.%d/24", s.hosts)).Shell("ip link del eth0; ip route add default via 192.168.1.1")
	request := d.Qmesh("join", s.m.Gateway.Qmesh("invite"), "--name", name)
	d.Up(options...)
	s.m.Change("add", request, "--network", "clinic")
	return d
}

func kernelRoute(t testing.TB, from, to *ns.Device, route string) {
	t.Helper()
	ns.Eventually(t, fmt.Sprintf("%s to reach %s by %q", from.Name, to.Name, route), func() error {
		out, err := from.TryQmesh("ping", to.Name, "--count", "1", "--json")
		if err == nil && !strings.Contains(out, `"`+route) {
			return errors.New(out)
		}
		return err
	})
}

func TestKernelNATs(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	easy1, easy2 := newNATSite(t, m, "").join("easy1"), newNATSite(t, m, "").join("easy2")
	site := newNATSite(t, m, "fully-random")
	hard1, hard2 := site.join("hard1"), newNATSite(t, m, "fully-random").join("hard2")
	kernelRoute(t, easy1, easy2, "direct 10.0.0.")
	kernelRoute(t, hard1, hard2, "relayed by gateway")

	// A relayed TCP connection outlives a new address, and then an MTU that drops fragments too.
	hard2.Echo(":104")
	x := startTransfer(t, hard1.Host, hard2.Addr+":104")
	moved := time.Now()
	hard1.Shell("ip addr flush dev eth1; ip addr add 192.168.1.77/24 dev eth1; ip route add default via 192.168.1.1")
	x.advances(t)
	t.Log("gap after the move:", time.Since(moved))
	site.router.Run("nft", "table ip small { chain c { type filter hook prerouting priority -450; ip length > 1100 drop; ip frag-off & 0x3fff != 0 drop; }; }")
	shrunk := time.Now()
	x.advances(t)
	x.advances(t)
	t.Log("gap after the MTU shrank:", time.Since(shrunk))
	if err := x.stop(); err != nil {
		t.Error(err)
	}
}

func TestKernelLANWithNoUplink(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	site := newNATSite(t, m, "fully-random")
	laptop, archive := site.join("laptop"), site.join("archive")
	kernelRoute(t, laptop, archive, "lan 192.168.1.")

	site.router.Shell("ip link set eth0 down")
	for _, c := range []struct{ address, route string }{{"192.168.7.%d/24", "lan 192.168.7."}, {"fe80::%d/64 nodad", "lan [fe80::"}} {
		for i, d := range []*ns.Device{laptop, archive} {
			d.Daemon.Stop(os.Kill)
			d.Shell("ip addr flush dev eth1; ip addr add dev eth1 " + fmt.Sprintf(c.address, 20+i))
		}
		laptop.Up()
		archive.Up()
		kernelRoute(t, laptop, archive, c.route)
	}
}

func TestKernelFirewallThatAllowsOnlyTCP443(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1, "--endpoint", "tcp://10.0.0.1:443")
	hotel := newNATSite(t, m, "")
	hotel.router.Run("nft", "table ip hotel { chain c { type filter hook forward priority 0; policy drop; tcp dport 443 accept; tcp sport 443 accept; }; }")
	laptop, stolen := hotel.join("laptop"), m.Join("stolen", "clinic")
	kernelRoute(t, laptop, m.Gateway, "tcp 10.0.0.1:443")
	kernelRoute(t, laptop, stolen, "relayed by gateway")
	m.Forget(stolen)
	m.Change("remove", "stolen")
	lacks(t, laptop, "stolen")

	hotel.router.Run("nft", "delete table ip hotel")
	kernelRoute(t, laptop, m.Gateway, "direct 10.0.0.1:41820")
}

func TestKernelClonedDiskIsReported(t *testing.T) {
	t.Parallel()
	ns.Need(t)
	m := ns.NewMesh(t, 1)
	laptop, clone := m.Join("laptop", "clinic"), m.NewDevice("clone")
	laptop.Daemon.Stop(os.Interrupt)
	clone.Run("cp", "-a", filepath.Join(laptop.Dir, "state"), ".")
	laptop.Up()
	clone.Up()
	for _, d := range []*ns.Device{laptop, clone, m.Gateway} {
		d.Await("a warning that names the device", warns("laptop"))
	}
}
