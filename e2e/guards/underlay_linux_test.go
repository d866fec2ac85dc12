package guards

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

func TestAProxysNameIsLookedUpPastTheGuards(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop, h := m.Join("laptop", "clinic"), newHome(t, m)
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	awaitFenced(laptop, "192.168.1.0")
	laptop.Daemon.Stop(os.Kill)
	h.goHome(laptop)
	rig.Firewall(h.router, "forward", "drop")
	asked := rig.Counter(h.router, "input", "udp dport 53")
	laptop.Env = append(laptop.Env, "HTTPS_PROXY=http://proxy.example:3128", "NO_PROXY=none", "no_proxy=none")
	laptop.Up()
	ns.Eventually(t, "a look-up", func() error {
		if asked() == 0 {
			return errors.New("the LAN's name server has had no query")
		}
		return nil
	})
}

func TestALinkThatTheTunnelCarriesIsNoLAN(t *testing.T) {
	t.Parallel()
	d := ns.NewMesh(t, 1)
	d.Change("phone", "add", "phone", "--via", "gateway")
	if _, err := d.Gateway.Try("ip", "link", "add", "vx0", "type", "vxlan", "id", "5", "local", d.Gateway.Addr, "dstport", "4789"); err != nil {
		t.Skip("needs vxlan")
	}
	d.Gateway.Shell("ip addr add 172.30.0.1/24 dev vx0; ip link set vx0 up; ip addr add 172.31.0.1/24 dev eth0")
	var own string
	ns.Eventually(t, "the later address", func() (err error) {
		if own = d.Gateway.Shell(fmt.Sprintf("/proc/%d/exe --state state phone show phone 2>&1", d.Gateway.Daemon.PID)); !strings.Contains(own, "172.31.0.1:") {
			err = errors.New(own)
		}
		return err
	})
	if strings.Contains(own, "172.30.0.1:") {
		t.Error(own)
	}
}

func TestACallKeepsItsMarksOnANarrowPath(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	rig.Firewall(m.Gateway.Host, "input", "iif eth0 meta length > 1280 drop")
	laptop := m.Join("laptop", "clinic")
	rig.Firewall(laptop.Host, "output", "udp dport 7 ip dscp set ef")
	m.Gateway.Echo(net.JoinHostPort(m.Gateway.Addr, "7"))
	pieces := rig.Counter(m.Gateway.Host, "prerouting", "iif eth0 meta length <= 1280 ip dscp ef")
	c, err := laptop.Dial("udp", m.Gateway.Addr+":7", time.Second)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ns.Eventually(t, "marked pieces", func() error {
		if _, _ = c.Write(make([]byte, 1240)); pieces() == 0 {
			return errors.New("none has come")
		}
		return nil
	})
}
