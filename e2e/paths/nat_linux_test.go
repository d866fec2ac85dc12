package paths

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

func TestKernelNATs(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	easy1, easy2 := rig.NewNATSite(t, m, "").Join("easy1"), rig.NewNATSite(t, m, "").Join("easy2")
	site := rig.NewNATSite(t, m, "fully-random")
	hard1, hard2 := site.Join("hard1"), rig.NewNATSite(t, m, "fully-random").Join("hard2")
	rig.KernelRoute(t, easy1, easy2, "direct 10.0.0.")
	rig.KernelRoute(t, hard1, hard2, "relayed by gateway")

	// A relayed TCP connection outlives a new address, and then an MTU that drops fragments too.
	hard2.Echo(":104")
	x := rig.StartTransfer(t, hard1.Host, hard2.Addr+":104")
	moved := time.Now()
	hard1.Shell("ip addr flush dev eth1; ip addr add 192.168.1.77/24 dev eth1; ip route add default via 192.168.1.1")
	x.Advances(t)
	t.Log("gap after the move:", time.Since(moved))
	site.Router.Run("nft", "table ip small { chain c { type filter hook prerouting priority -450; ip length > 1100 drop; ip frag-off & 0x3fff != 0 drop; }; }")
	shrunk := time.Now()
	x.Advances(t)
	x.Advances(t)
	t.Log("gap after the MTU shrank:", time.Since(shrunk))
	if err := x.Stop(); err != nil {
		t.Error(err)
	}
}

func TestKernelLANWithNoUplink(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	site := rig.NewNATSite(t, m, "fully-random")
	laptop, archive := site.Join("laptop"), site.Join("archive")
	rig.KernelRoute(t, laptop, archive, "lan 192.168.1.")

	site.Router.Shell("ip link set eth0 down")
	for _, c := range []struct{ address, route string }{{"192.168.7.%d/24", "lan 192.168.7."}, {"fe80::%d/64 nodad", "lan [fe80::"}} {
		for i, d := range []*ns.Device{laptop, archive} {
			d.Daemon.Stop(os.Kill)
			d.Shell("ip addr flush dev eth1; ip addr add dev eth1 " + fmt.Sprintf(c.address, 20+i))
		}
		laptop.Up()
		archive.Up()
		rig.KernelRoute(t, laptop, archive, c.route)
	}
}

func TestKernelFirewallThatAllowsOnlyTCP443(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1, "--endpoint", "tcp://10.0.0.1:443")
	hotel := rig.NewNATSite(t, m, "")
	hotel.Router.Run("nft", "table ip hotel { chain c { type filter hook forward priority 0; policy drop; tcp dport 443 accept; tcp sport 443 accept; }; }")
	laptop, stolen := hotel.Join("laptop"), m.Join("stolen", "clinic")
	rig.KernelRoute(t, laptop, m.Gateway, "tcp 10.0.0.1:443")
	rig.KernelRoute(t, laptop, stolen, "relayed by gateway")
	m.Forget(stolen)
	m.Change("remove", "stolen")
	rig.Lacks(t, laptop, "stolen")

	hotel.Router.Run("nft", "delete table ip hotel")
	rig.KernelRoute(t, laptop, m.Gateway, "direct 10.0.0.1:41820")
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
		d.Await("a warning that names the device", rig.Warns("laptop"))
	}
}
