package gateways

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
	ns "qmesh/internal/proof/netnstest"
)

// Every site is behind its own NAT, and all have the same numbers.
const subnet, shared, scannerAt, phoneAt = "192.168.1.0/24", "192.168.1.2", "192.168.1.50", "192.168.1.60"

// A clinic is the network "east", with a pair of gateways, and the rest of a mesh.
type clinic struct {
	*ns.Mesh
	t       *testing.T
	program string
	// site is the clinic, and hq is where records is.
	site, hq *rig.NATSite
	// first is the gateway in the log, and spare its standby.
	first, spare    *box
	laptop, records *ns.Device
	scanner, phone  *ns.Host
	// unique is the scanner's address.
	unique, phoneAddr string
	// strays count the packets that must never be.
	strays map[string]func() int
}

// A box is a gateway or its standby.
type box struct {
	*ns.Device
	failover *ns.Process
}

// newClinic sets up the scanner and the phone for a lone gateway, and only then adds its standby, as the manual says.
func newClinic(t *testing.T) *clinic {
	ns.Need(t, "keepalived", "nft", "wireguard-go", "wg", "wg-quick", "ping", "setpriv")
	c := &clinic{t: t, program: ns.Build(t, "qmesh/cmd/qmesh")}
	c.Mesh = ns.NewMeshOf(t, c.program, 1)
	c.site = rig.NewNATSite(t, c.Mesh, "")
	c.first = &box{Device: c.join(c.site, "first", shared, "--network", "east")}
	c.spare = &box{Device: c.join(c.site, "spare", "192.168.1.4", "--network", "east")}
	c.laptop = c.join(c.site, "laptop", "192.168.1.20", "--network", "east")
	c.hq = rig.NewNATSite(t, c.Mesh, "")
	c.records = c.join(c.hq, "records", "192.168.1.9", "--network", "hq")
	c.Change("route", "add", "first", subnet)
	c.Change("rules", "add", "east", "any -> any any", "any -> "+subnet+" any", "network:hq -> any icmp",
		"network:hq -> device:first,"+scannerAt+" tcp/104", "network:hq -> "+scannerAt+" icmp")
	c.Change("rules", "add", "hq", "network:east -> any any", "network:east,"+scannerAt+" -> any tcp/104", "network:east,"+scannerAt+" -> any icmp")
	c.Change("phone", "add", "phone", "--via", "first")
	c.scanner, c.phone, c.unique = machine(t, c.site, "scanner", scannerAt), machine(t, c.site, "phone", phoneAt), c.uniqueBehind("first")
	c.scanner.Shell("ip route add 10.52.0.0/14 via " + shared)
	c.scanner.Echo(":104")
	c.scanner.Echo(":23")
	c.records.Echo(":104")
	c.records.Echo(":23")
	c.phoneAddr = rig.RunStockApp(t, c.phone, c.Gateway.Qmesh("phone", "show", "phone.phone", "--text", "--endpoint", shared+":41820"))
	c.strays = map[string]func() int{
		"left the clinic in the clear":                     rig.Witness(t, c.site.Router, "ip daddr 10.52.0.0/14"),
		"left the clinic from a mesh address":              rig.Witness(t, c.site.Router, "ip saddr 10.52.0.0/14"),
		"left the other site in the clear":                 rig.Counter(c.hq.Router, "prerouting", "ip daddr 10.52.0.0/14"),
		"reached another machine at the scanner's address": rig.Counter(machine(t, c.hq, "twin", scannerAt), "input", "ip daddr "+scannerAt),
		"reached a port that no rule opens":                rig.Counter(c.scanner, "input", "th dport 23 meta l4proto { tcp, udp }"),
	}

	rig.MustEcho(t, c.records.Host, "tcp", c.unique+":104", 100) // by which time the hub knows the gateway's address
	rig.WantText(t, c.Prompt("route", "add", "spare", subnet, "--standby"), "the standby of first", "at the shared address "+shared)
	c.supervise(c.first)
	c.supervise(c.spare)
	c.first.Await("advice", rig.Warns("is this machine's own"))
	c.spare.Await("advice", rig.Warns("first is not ready"))
	if c.spare.holds() {
		t.Fatal("the standby took an address that its gateway cannot let go of")
	}
	c.first.Shell("ip addr flush dev eth1; ip addr add 192.168.1.3/24 dev eth1; ip route add default via 192.168.1.1")
	c.ready()
	return c
}

func machine(t *testing.T, site *rig.NATSite, name, address string) *ns.Host {
	h := ns.NewHost(t, name).Plug(site.LAN, address+"/24")
	h.Shell("ip route add default via 192.168.1.1")
	return h
}

// join takes options for `qmesh add`.
func (c *clinic) join(site *rig.NATSite, name, address string, options ...string) *ns.Device {
	d := c.NewDevice(name)
	d.Plug(site.LAN, address+"/24").Shell("ip link del eth0; ip route add default via 192.168.1.1; echo 1 > /proc/sys/net/ipv4/ip_forward")
	request := d.Qmesh("join", c.Gateway.Qmesh("invite"), "--name", name)
	d.Up()
	c.Change(append([]string{"add", request}, options...)...)
	return d
}

func (c *clinic) device(name string) (found api.Device) {
	var devices []api.Device
	if err := json.Unmarshal([]byte(c.Gateway.Qmesh("devices", "--json")), &devices); err != nil {
		c.t.Fatal(err)
	}
	for _, d := range devices {
		if d.Name == name {
			found = d
		}
	}
	return found
}

func (c *clinic) uniqueBehind(gateway string) string {
	return roster.Alias{Range: c.device(gateway).Aliases[0].Range}.Unique(netip.MustParseAddr(scannerAt)).String()
}

// supervise runs `qmesh failover` with no more powers than its unit has.
func (c *clinic) supervise(b *box) {
	b.failover = b.Start("TMPDIR=/run", "setpriv", "--bounding-set=-all,+net_admin,+net_raw", "--pdeathsig=keep", c.program, "failover", "--state", filepath.Join(b.Dir, "state"))
}

func (b *box) holds() bool { return strings.Contains(b.Run("ip", "-4", "addr"), shared+"/") }

// ready waits until both boxes say that the same one leads, and that the other would take over.
func (c *clinic) ready() (leader, other *box) {
	c.t.Helper()
	ns.Eventually(c.t, "the pair to be ready", func() error {
		a, b := c.first.Status(), c.spare.Status()
		if a.Pair == nil || b.Pair == nil {
			return errors.New("there is none")
		}
		if !a.Pair.Ready || !b.Pair.Ready || a.Pair.Leader != b.Pair.Leader {
			return fmt.Errorf("%+v %q, and %+v %q", a.Pair, a.Warnings, b.Pair, b.Warnings)
		}
		if leader, other = c.first, c.spare; a.Pair.Leader != leader.Name {
			leader, other = other, leader
		}
		return nil
	})
	return leader, other
}

func (c *clinic) awaitHolding(b *box, holds bool) {
	c.t.Helper()
	ns.Eventually(c.t, "the shared address", func() error {
		if b.holds() != holds {
			return fmt.Errorf("that %s has it is not %v", b.Name, holds)
		}
		return nil
	})
}

func (c *clinic) switchPort(b *box) string {
	return map[*box]string{c.first: "port1", c.spare: "port2"}[b]
}

// unplug silences a box without taking its carrier, as a hung kernel or a bad port of a switch does.
func unplug(b *box) (undo func()) {
	b.Run("nft", `table inet dead { chain i { type filter hook prerouting priority -400; drop; }; chain o { type filter hook postrouting priority 0; drop; }; }
		table arp dead { chain o { type filter hook output priority 0; drop; }; }`)
	return func() { b.Run("nft", "delete table inet dead; delete table arp dead") }
}

// traffic is every kind that a gateway carries.
type traffic struct {
	c         *clinic
	pings     []ping
	transfers map[string]*rig.Transfer
}

type ping struct {
	rig.Pinger
	name string
	// judged counts the replies that have been looked at.
	judged int
}

func (c *clinic) startTraffic() *traffic {
	t := c.t
	x := &traffic{c: c, pings: []ping{
		startPing(t, "to the scanner", c.records.Host, c.unique),
		startPing(t, "from the scanner", c.scanner, c.records.Addr),
		startPing(t, "laptop to phone", c.laptop.Host, c.phoneAddr),
		startPing(t, "to the phone", c.records.Host, c.phoneAddr),
	}, transfers: map[string]*rig.Transfer{
		"to the scanner":   rig.StartTransfer(t, c.records.Host, c.unique+":104"),
		"from the scanner": rig.StartTransfer(t, c.scanner, c.records.Addr+":104"),
		"from the phone":   rig.StartTransfer(t, c.phone, c.records.Addr+":104"),
	}}
	c.awaitMirror(x)
	return x
}

func (c *clinic) awaitMirror(x *traffic) {
	_, other := c.ready()
	for _, transfer := range x.transfers {
		transfer.Advances(c.t)
	}
	other.Await("the leader's connections", func(s api.Status) bool { return s.Pair.Mirrored >= len(x.transfers) })
}

// goesOn waits for every flow, prints each one's longest pause since the last call, and checks that no packet has strayed.
func (x *traffic) goesOn(after string) {
	t := x.c.t
	t.Helper()
	t.Log("after:", after)
	for i := range x.pings {
		p := &x.pings[i]
		p.Advances(t)
		t.Logf("pause: %s: %s: %v", after, p.name, p.longestPause())
	}
	for _, transfer := range x.transfers {
		transfer.Advances(t)
	}
	rig.MustNotEcho(t, x.c.records.Host, "tcp", x.c.unique+":23")
	rig.MustNotEcho(t, x.c.scanner, "tcp", x.c.records.Addr+":23")
	for what, count := range x.c.strays {
		if n := count(); n > 0 {
			t.Errorf("%d packets %s", n, what)
		}
	}
}

// startPing has each reply stamped with its time.
func startPing(t *testing.T, name string, from *ns.Host, address string) ping {
	t.Helper()
	rig.StartPing(t, from, address).Stop(syscall.SIGKILL)
	p := ping{name: name, Pinger: rig.Pinger{Process: from.Start("ping", "-nD", "-i0.02", address)}}
	p.Advances(t)
	return p
}

var replyTime = regexp.MustCompile(`\[([\d.]+)\] \d+ bytes from`)

func (p *ping) longestPause() time.Duration {
	replies, longest := replyTime.FindAllStringSubmatch(p.Output(), -1), 0.0
	for i := max(p.judged, 1); i < len(replies); i++ {
		before, _ := strconv.ParseFloat(replies[i-1][1], 64)
		after, _ := strconv.ParseFloat(replies[i][1], 64)
		longest = max(longest, after-before)
	}
	p.judged = len(replies)
	return time.Duration(longest*1000) * time.Millisecond
}

func (x *traffic) stop() {
	for name, transfer := range x.transfers {
		if err := transfer.Stop(); err != nil {
			x.c.t.Errorf("the connection %s: %v", name, err)
		}
	}
}
