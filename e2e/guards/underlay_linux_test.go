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

// Each bridge also has a wire, so it is a LAN. Only the VXLAN joins the two.
func TestATunnelTakesNoPathThroughABridgedVXLANThatItCarries(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft", "ping")
	m := ns.NewMesh(t, 1)
	a, b := rig.NewNATSite(t, m, "").Join("a"), rig.NewNATSite(t, m, "").Join("b")
	var looped []func() int
	for i, ends := range [][2]*ns.Device{{a, b}, {b, a}} {
		d := ends[0]
		if _, err := d.Try("ip", "link", "add", "vx0", "type", "vxlan", "id", "7", "local", d.Addr, "remote", ends[1].Addr, "dstport", "4789"); err != nil {
			t.Skip("needs vxlan")
		}
		looped = append(looped, rig.Counter(d.Host, "prerouting", `iifname "br0" udp dport { 41819, 41820 } ip saddr != 172.30.0.`+fmt.Sprint(i+1)))
		d.Shell(fmt.Sprintf(`ip link add br0 type bridge; ip link set vx0 master br0 up
			ip link add p0 type veth peer name p1; ip link set p0 up; ip link set p1 up
			ip link add link p0 name wire type macvlan mode passthru; ip link set wire master br0 up
			ip link set br0 up; ip addr add 172.30.0.%d/24 brd + dev br0`, i+1))
	}
	inside := rig.StartPing(t, a.Host, "172.30.0.2")
	time.Sleep(10 * time.Second)
	if inside.Advances(t); looped[0]()+looped[1]() > 0 {
		t.Errorf("%d and %d of the daemons' packets came through their own tunnel", looped[0](), looped[1]())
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
