package gateways

import (
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

const elsewhere = "203.0.113.80"

// A country is a clinic with two hubs, a mobile carrier whose NAT picks ports at random, and a name server for the internet.
type country struct {
	*clinic
	// hubs are by their addresses.
	hubs    map[string]*ns.Device
	carrier *rig.NATSite
	phones  int
}

func addressOf(h *ns.Host) string {
	return regexp.MustCompile(`10\.0\.0\.\d+`).FindString(h.Run("ip", "-4", "addr", "show", "eth0"))
}

func newCountry(t *testing.T) *country {
	ns.Need(t, "dnsmasq", "dig")
	c := &country{clinic: newClinic(t)}
	second := c.NewDevice("hub2")
	request := second.Qmesh("join", c.Gateway.Qmesh("invite"), "--name", "hub2", "--endpoint", addressOf(second.Host)+":41820")
	second.Up()
	c.Change("add", request, "--network", "hub2")
	c.Change("voucher", "add", "hub2")
	c.hubs = map[string]*ns.Device{addressOf(c.Gateway.Host): c.Gateway, addressOf(second.Host): second}
	c.carrier = rig.NewNATSite(t, c.Mesh, "fully-random")
	c.carrier.Router.Shell("ip addr flush dev eth1; ip addr add 100.64.0.1/24 dev eth1")
	c.strays["left by the carrier in the clear"] = rig.Counter(c.carrier.Router, "prerouting", "iif eth1 th dport != 41820 meta l4proto { tcp, udp }")

	internet := c.NewHost("internet")
	internet.Start("dnsmasq", "-d", "-C", "/dev/null", "--no-resolv", "--no-hosts", "--local=/#/", "--host-record=www.example,"+elsewhere,
		"--txt-record=long.example"+strings.Repeat(","+strings.Repeat("x", 200), 10))
	for _, h := range []*ns.Host{c.Gateway.Host, second.Host, c.first.Host, c.spare.Host} {
		h.Shell("echo nameserver " + addressOf(internet) + " > /etc/resolv.conf")
	}
	return c
}

// A mobile is a phone with the clinic's Wi-Fi on eth0, and mobile data on eth1.
type mobile struct {
	*ns.Host
	c      *country
	app    *ns.Process
	addr   string
	config string
}

// newMobile scans the code that `phone show` gives with some flags.
func (c *country) newMobile(name string, flags ...string) *mobile {
	c.phones++
	m := &mobile{c: c, Host: machine(c.t, c.site, name, fmt.Sprint("192.168.1.", 70+c.phones))}
	m.Plug(c.carrier.LAN, fmt.Sprintf("100.64.0.%d/24", 70+c.phones))
	c.Change("phone", "add", name, "--via", "first")
	ns.Eventually(c.t, "a code with both hubs", func() (err error) {
		if m.config, err = c.Gateway.TryQmesh(append([]string{"phone", "show", name + ".phone", "--text"}, flags...)...); err == nil && strings.Count(m.config, "Endpoint") != 3 {
			return fmt.Errorf("it is %s", m.config)
		}
		return err
	})
	m.app = m.Start(ns.Build(c.t, "qmesh/internal/proof/stockapp"))
	m.addr = rig.ScanCode(c.t, m.Host, m.config)
	servers := regexp.MustCompile(`DNS = (.*)`).FindStringSubmatch(m.config)[1]
	m.Shell(`printf 'nameserver %s\n' ` + strings.ReplaceAll(servers, ",", "") + " > /etc/resolv.conf")
	return m
}

func (m *mobile) leave() { m.Shell("ip link set eth0 down; ip route replace default via 100.64.0.1") }
func (m *mobile) arrive() {
	m.Shell("ip link set eth0 up; ip route replace default via 192.168.1.1 dev eth0")
}

// toggle switches a phone's tunnel off and on.
func toggle(phone *ns.Host) {
	phone.Run("bash", "-ec", "wg setconf wg0 /dev/null; wg set wg0 listen-port 0; wg addconf wg0 <(wg-quick strip ./wg0.conf)")
}

// way returns the address to which the app sends the gateway's packets.
func (m *mobile) way() string {
	key := regexp.MustCompile(`PublicKey = (.*)`).FindStringSubmatch(m.config)[1]
	return regexp.MustCompile(regexp.QuoteMeta(key) + `\s([^:\n]*)`).FindStringSubmatch(m.Run("wg", "show", "wg0", "endpoints"))[1]
}

func (m *mobile) awaitLAN() {
	m.c.t.Helper()
	ns.Eventually(m.c.t, "the phone to use the LAN", func() error {
		if way := m.way(); way != shared {
			return fmt.Errorf("it sends to %s", way)
		}
		return nil
	})
}

// resolves asks the servers of the code in turn, as a phone does.
func (m *mobile) resolves() {
	t := m.c.t
	t.Helper()
	for name, address := range map[string]string{"records.hq.qmesh.internal": m.c.records.Addr, "www.example": elsewhere} {
		ns.Eventually(t, name, func() error {
			if out, err := m.Try("dig", "+short", "+tries=1", "+time=1", name); !strings.HasSuffix(out, address) {
				return errors.Join(errors.New(out), err)
			}
			return nil
		})
	}
}

func (m *mobile) startTraffic() *traffic {
	c := m.c
	return &traffic{c: c.clinic, pings: []ping{
		startPing(c.t, "phone to scanner", m.Host, c.unique),
		startPing(c.t, "laptop to phone", c.laptop.Host, m.addr),
	}, transfers: map[string]*rig.Transfer{"from the phone": rig.StartTransfer(c.t, m.Host, c.unique+":104")}}
}

func TestOneCodeWorksOnTheWiFiAndOnMobileData(t *testing.T) {
	t.Parallel()
	c := newCountry(t)
	m := c.newMobile("nurse", "--hub-dns")
	x := m.startTraffic()
	m.awaitLAN()
	m.resolves()
	rig.Resolves(t, m.Host, c.unique, "+tcp", "192-168-1-50.east.qmesh.internal")
	rig.WantText(t, m.Run("dig", "+bufsize=4096", "long.example", "TXT"), "retrying in TCP", strings.Repeat("x", 200))
	rig.WantText(t, m.Run("dig", "hub2.hub2.qmesh.internal"), "NXDOMAIN")

	m.leave()
	x.goesOn("the phone leaves")
	m.resolves()

	c.hubs[m.way()].Daemon.Stop(syscall.SIGKILL)
	x.goesOn("its hub dies")

	rig.Firewall(c.site.Router, "forward", "drop")
	m.resolves() // at the other hub
	m.arrive()
	m.awaitLAN()
	x.goesOn("it returns to a clinic with no uplink")
	toggle(m.Host)
	x.goesOn("its tunnel is switched off and on there")
	rig.Resolves(t, m.Host, c.laptop.Addr, "laptop.east.qmesh.internal")
	x.stop()
}

// The iOS app fixes the endpoint that it has learnt at each change of network, until the tunnel is switched off and on.
func TestAnIPhoneOnMobileDataOutlivesItsGatewayAndAThiefsIsCutOffAtTheHubs(t *testing.T) {
	t.Parallel()
	c := newCountry(t)
	m, stolen := c.newMobile("nurse"), c.newMobile("stolen", "--hub-dns")
	changeNetwork := func() {
		if err := syscall.Kill(m.app.PID, syscall.SIGUSR1); err != nil {
			t.Fatal(err)
		}
	}
	for _, phone := range []*mobile{m, stolen} {
		phone.leave()
		toggle(phone.Host)
	}
	x := m.startTraffic()
	rig.StartPing(t, stolen.Host, c.unique)
	changeNetwork()
	x.goesOn("the app fixes its hub, and takes a new port")

	c.awaitMirror(x)
	leader, other := c.ready()
	c.Forget(leader.Device)
	unplug(leader)
	c.awaitHolding(other, true)
	x.goesOn("the gateway dies")
	rig.MustEcho(t, stolen.Host, "tcp", c.unique+":104", 100_000)

	c.Change("remove", "stolen")
	c.strays["came from the removed phone"] = rig.Counter(c.scanner, "input", "ip protocol icmp ip saddr "+stolen.addr)
	c.strays["were relayed for the removed phone"] = rig.Counter(c.site.Router, "prerouting", fmt.Sprintf("meta l4proto udp @th,64,16 0x0450 @th,96,32 0x%x", netip.MustParseAddr(stolen.addr).As4()))
	c.strays["were sent to the removed phone"] = rig.Counter(stolen.Host, "input", "udp length > 9")
	rig.MustNotEcho(t, stolen.Host, "tcp", c.unique+":104")
	toggle(stolen.Host)
	if out, err := stolen.Try("dig", "+time=1", "+tries=1", "records.hq.qmesh.internal"); err == nil {
		t.Errorf("the removed phone was answered: %s", out)
	}
	x.goesOn("another phone is removed")

	m.arrive()
	changeNetwork()
	x.goesOn("it returns to the clinic")
	if c.hubs[m.way()] == nil {
		t.Errorf("the app has roamed to %s, which the iOS app would not", m.way())
	}
	x.stop()
}
