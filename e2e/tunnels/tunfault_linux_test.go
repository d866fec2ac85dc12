package tunnels

import (
	"fmt"
	"net"
	"os"
	"testing"
	"time"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

// A host on the LAN sends plain UDP from the gateway's mesh address, to both of a laptop's addresses.
func TestTUNRefusesCleartextFromTheLAN(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop, neighbour := m.Join("laptop", "clinic"), m.NewHost("neighbour")
	laptop.Shell("for file in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$file; done")
	laptop.Echo(":104")
	rig.MustEcho(t, m.Gateway.Host, "udp", laptop.Addr+":104", 5000)
	rig.MustEcho(t, laptop.Host, "udp", laptop.Addr+":104", 100)
	neighbour.Shell(fmt.Sprintf("ip addr add %s/32 dev lo; ip route add %s via 10.0.0.2", m.Gateway.Addr, laptop.Addr))
	rig.MustEcho(t, neighbour, "udp", "10.0.0.2:104", 100)
	delivered := func() int {
		count := rig.Counter(laptop.Host, "input", "udp dport 104")
		for _, pair := range [][2]string{{m.Gateway.Addr, laptop.Addr}, {"10.0.0.3", laptop.Addr}, {m.Gateway.Addr, "10.0.0.2"}} {
			_, err := ns.Inside(neighbour, func() (int, error) {
				c, err := net.DialUDP("udp4", &net.UDPAddr{IP: net.ParseIP(pair[0])}, &net.UDPAddr{IP: net.ParseIP(pair[1]), Port: 104})
				if err != nil {
					return 0, err
				}
				defer c.Close()
				return c.Write([]byte("cleartext"))
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(100 * time.Millisecond)
		return count()
	}
	if n := delivered(); n != 0 {
		t.Errorf("%d forged packets were delivered", n)
	}
	// The firewall is reloaded while the daemon cannot react.
	laptop.Shell(fmt.Sprintf("kill -STOP %d; nft flush ruleset", laptop.Daemon.PID))
	if n := delivered(); n != 0 {
		t.Errorf("%d forged packets were delivered after a flush", n)
	}
	laptop.Daemon.Stop(os.Kill)
	laptop.Qmesh("guard", "--remove")
	laptop.Shell("ip addr add " + laptop.Addr + "/32 dev lo")
	if n := delivered(); n != 3 {
		t.Errorf("with no guard %d of 3 were delivered, so the test shows nothing", n)
	}
}
