package guards

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	ns "qmesh/internal/proof/netnstest"
)

// A home has the numbers of the clinic's routed subnet. Its router is its resolver, and it has a machine at the box's address.
type home struct {
	lan, router, printer *ns.Host
}

func newHome(t *testing.T, m *ns.Mesh) home {
	h := home{lan: ns.NewSwitch(t), router: m.NewHost("router")}
	h.router.Plug(h.lan, "192.168.1.1/24").Shell(`echo 1 >/proc/sys/net/ipv4/ip_forward
		nft 'table ip nat { chain post { type nat hook postrouting priority 100; oif eth0 masquerade; }; }'`)
	h.router.Echo(":53")
	greet(t, h.router, ":80")
	greet(t, h.router, ":104")
	h.printer = ns.NewHost(t, "printer").Plug(h.lan, "192.168.1.9/24")
	greet(t, h.printer, ":104")
	greet(t, h.printer, ":80")
	return h
}

// goHome leaves the laptop with one link, under the strictest check of sources.
func (h home) goHome(laptop *ns.Device) {
	laptop.Shell("ip link del eth0; echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter")
	laptop.Write("resolv.conf", "nameserver 192.168.1.1\n")
	laptop.Plug(h.lan, "192.168.1.50/24").Shell("ip route add default via 192.168.1.1")
}

func TestAClashingHomeKeepsItsRouterAndResolverAndNoMore(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop, web := m.Join("laptop", "clinic"), m.NewHost("web")
	greet(t, web, ":80")
	routedBox(t, m.Gateway, "box")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	awaitGreeter(t, laptop.Host, "192.168.1.9:104", "box")
	h := newHome(t, m)
	clear := rig.Counter(h.printer, "prerouting", "ip daddr 192.168.1.9")
	h.goHome(laptop)
	laptop.Qmesh("local", "dns", "192.168.1.1")
	uplinkWorks := func() {
		t.Helper()
		rig.MustEcho(t, laptop.Host, "udp", "192.168.1.1:53", 100)
		awaitGreeter(t, laptop.Host, "10.0.0.3:80", "web")
		// The router must be able to find the laptop, and not only to overhear it.
		h.router.Shell("ip neigh flush all")
		rig.MustEcho(t, laptop.Host, "tcp", "192.168.1.1:53", 100)
	}
	uplinkWorks()
	awaitGreeter(t, laptop.Host, "192.168.1.9:104", "box")
	laptop.Await("the clash", rig.Warns("has not proved itself"))
	awaitGreeter(t, laptop.Host, "192.168.1.1:104", aRefusal) // by the clinic's gateway
	greet(t, laptop.Host, ":104")
	awaitGreeter(t, laptop.Host, "127.0.0.1:104", "laptop")
	awaitGreeter(t, laptop.Host, "192.168.1.50:104", aRefusal) // which is the laptop's own address too

	laptop.Daemon.Stop(os.Kill)
	mustBeRefused(t, laptop.Host, "192.168.1.50:104")
	uplinkWorks()
	reboot(laptop)
	laptop.Shell("ip addr flush dev eth1")
	laptop.Qmesh(bootCommand(t, "qmesh-guard.service")...)
	laptop.Shell("ip addr add 192.168.1.50/24 dev eth1; ip route add default via 192.168.1.1")
	laptop.Background(bootCommand(t, "qmesh-guard-watch.service")...)
	uplinkWorks()
	mustBeRefused(t, laptop.Host, "192.168.1.9:104")
	mustBeRefused(t, laptop.Host, "192.168.1.1:104")
	if clear() != 0 {
		t.Errorf("%d packets reached the printer", clear())
	}
}

func TestASignInOpensOnePageAndEndsByItself(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop := m.Join("laptop", "clinic")
	routedBox(t, m.Gateway, "box")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	for args, want := range map[string]string{"": "does not clash", "192.0.2.1": "not in the way", "192.168.1.1 --for 1h": "at most 15m", "x": "cannot read", "192.168.1.1 --port 70000": "a port is"} {
		if _, err := laptop.TryQmesh(strings.Fields("sign-in " + args)...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("sign-in %s: %v", args, err)
		}
	}
	hotel := newHome(t, m)
	hotel.goHome(laptop)
	laptop.Await("the advice", rig.Warns("qmesh sign-in"))
	const page = "192.168.1.1:80"
	awaitGreeter(t, laptop.Host, page, aRefusal)
	elsewhere := rig.Counter(laptop.Host, "postrouting", "oifname eth1 ip daddr 192.168.1.0/24 ip protocol tcp ip daddr . tcp dport != { 192.168.1.1 . 80 }")
	for how, end := range map[string]func(){
		"3s": func() {},
		"5m": func() { laptop.Qmesh("sign-in", "--for", "0") },
		"10m": func() {
			laptop.Shell("ip link set eth1 down; ip link set eth1 up; ip route add default via 192.168.1.1")
		},
		"15m": func() {
			laptop.Daemon.Stop(os.Kill)
			mustBeRefused(t, laptop.Host, page)
			laptop.Up()
		},
	} {
		t.Log(how)
		laptop.Await("the clash", rig.Warns("has not proved itself"))
		laptop.Qmesh("sign-in", "--for", how)
		awaitGreeter(t, laptop.Host, page, "router")
		if got := greeter(laptop.Host, "192.168.1.1:104") + greeter(laptop.Host, "192.168.1.9:80"); elsewhere() != 0 {
			t.Errorf("more than the page is open: %s", got)
		}
		end()
		awaitGreeter(t, laptop.Host, page, aRefusal)
	}
}

func TestASubnetIsLocalOnlyWhereItsGatewayHasProvedItself(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	for _, mode := range [][]string{nil, {"--userspace"}} {
		t.Run(strings.Join(append([]string{"gateway"}, mode...), ""), func(t *testing.T) {
			t.Parallel()
			m := ns.NewMesh(t, 1)
			laptop := m.Join("laptop", "clinic")
			box, clinic := routedBox(t, m.Gateway, "box")
			m.Change("route", "add", "gateway", "192.168.1.0/24")
			m.Gateway.Daemon.Stop(syscall.SIGTERM)
			m.Gateway.Up(mode...)
			h := newHome(t, m)
			// The home's router passes the laptop's questions on to the gateway's public side, unchanged.
			h.router.Shell(`nft 'table netdev relay { chain c { type filter hook ingress device eth1 priority 0; udp dport 41819 dup to eth0; }; }'`)
			relayed := rig.Counter(m.Gateway.Host, "prerouting", "iif eth0 ip saddr 192.168.1.50 ip daddr 255.255.255.255 ip ttl 255")
			clear := rig.Counter(h.printer, "prerouting", "ip daddr 192.168.1.9")
			laptop.Shell("ip link del eth0; echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter")
			laptop.Plug(clinic, "192.168.1.50/24").Shell("ip route add default via 192.168.1.1")
			greet(t, laptop.Host, ":104")
			awaitGreeter(t, box, "192.168.1.50:104", "laptop")
			awaitFenced(laptop, "proofs") // the box is answered with or without one
			direct := rig.Counter(box, "input", "ip saddr 192.168.1.50 tcp dport 104")
			if awaitGreeter(t, laptop.Host, "192.168.1.9:104", "box"); direct() == 0 || rig.HasWarning(laptop.Status(), "clashes") {
				t.Errorf("the clinic's own LAN is not local: %q", laptop.Status().Warnings)
			}

			// People save their firewall with "nft list ruleset", and load it again later, or before the links exist.
			for _, d := range []*ns.Device{laptop, m.Gateway} {
				saved := d.Write("saved", "flush ruleset\n"+d.Run("nft", "list", "ruleset")+"\n")
				ns.NewHost(t, "rebooted").Shell("ip link add eth0 type veth; nft -f " + saved)
			}

			laptop.Shell("ip addr add 192.168.1.51/24 dev eth1")
			ns.Eventually(t, "the routes to come to rest", func() error {
				_, err := laptop.Try("sh", "-c", "! timeout 1 ip -4 monitor route rule | grep .")
				return err
			})
			laptop.Shell("ip addr del 192.168.1.51/24 dev eth1")

			// The proof goes with the daemon.
			laptop.Daemon.Stop(os.Kill)
			mustBeRefused(t, laptop.Host, "192.168.1.9:104")
			laptop.Up()
			laptop.Run("nft", "-f", "saved")
			awaitGreeter(t, box, "192.168.1.50:104", "laptop")

			// And with the carrier, though the interface, its address and its router stay the same.
			clinic.Shell("ip link set port2 down; ip link set port2 name cable netns " + h.lan.PID())
			laptop.Await("the proof to end", rig.Warns("has not proved itself"))
			h.lan.Shell("ip link set cable master bridge0 up")
			laptop.Shell("ip neigh flush all")
			ns.Eventually(t, "a relayed question", func() error {
				if relayed() < 2 {
					return errors.New("none yet")
				}
				return nil
			})
			awaitGreeter(t, laptop.Host, "192.168.1.9:104", "box")
			if laptop.Await("the clash", rig.Warns("has not proved itself")); clear() != 0 {
				t.Errorf("%d packets reached the printer", clear())
			}
		})
	}
}

// Two clinics route the same subnet. The stolen gateway is the laptops' router too, as a clinic's would be.
func TestARemovedGatewaysSubnetStaysClosed(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	stolen, other := m.Join("stolen", "clinic"), m.Join("other", "other")
	laptop, both := m.Join("laptop", "clinic"), m.Join("both", "clinic")
	routedBox(t, stolen, "box")
	routedBox(t, other, "far-box")
	m.Change("edit", "both", "--join", "other")
	m.Change("route", "add", "stolen", "192.168.1.0/24")
	m.Change("route", "add", "other", "192.168.1.0/24")
	const box = "192.168.1.9:104"
	for _, d := range []*ns.Device{laptop, both} {
		awaitGreeter(t, d.Host, box, "box")
		d.Shell("ip route add default via 10.0.0.2")
	}
	clear := rig.Counter(stolen.Host, "prerouting", "iif eth0 ip daddr 192.168.1.9")
	m.Forget(stolen)
	m.Change("remove", "stolen")
	newcomer := m.Join("newcomer", "clinic")
	both.Daemon.Stop(os.Kill)
	both.Up()
	for _, d := range []*ns.Device{laptop, both, newcomer} {
		d.Await("the advice", rig.Warns("qmesh route remove stolen 192.168.1.0/24"))
		rig.RoutedToMesh(t, d.Host, "192.168.1.9")
		mustBeRefused(t, d.Host, box)
	}
	if clear() != 0 {
		t.Errorf("%d packets went to the thief", clear())
	}
	m.Change("route", "remove", "stolen", "192.168.1.0/24")
	awaitGreeter(t, both.Host, box, "far-box")
	laptop.Await("the release", func(s api.Status) bool { return !rig.HasWarning(s, "is closed") })
	if got := greeter(laptop.Host, box); got == "box" {
		t.Error("the removed gateway carries a caller from its uplink")
	}
	stolen.Daemon.Stop(os.Kill)
	stolen.Qmesh("guard", "--remove")
	awaitGreeter(t, laptop.Host, box, "box") // by its default route, as any other address
}

func TestARemovedLaptopOnARoutedLANGainsNothing(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	archive, stolen := m.Join("archive", "clinic"), m.Join("stolen", "clinic")
	_, lan := routedBox(t, m.Gateway, "box")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	greet(t, archive.Host, ":104")
	m.Forget(stolen)
	m.Change("remove", "stolen")
	reboot(stolen)
	stolen.Plug(lan, "192.168.1.20/24").Shell("ip route add default via 192.168.1.1")
	arrived := rig.Counter(archive.Host, "input", "ip saddr 192.168.1.20")
	awaitGreeter(t, archive.Host, "192.168.1.9:104", "box")
	rig.MustNotEcho(t, stolen.Host, "udp", archive.Addr+":104")
	if got := greeter(stolen.Host, archive.Addr+":104"); arrived() != 0 {
		t.Errorf("the removed laptop got %d packets through, and %s", arrived(), got)
	}
	// This is the upgrade step for a network that wants the old behaviour.
	m.Change("rules", "add", "clinic", "any -> any any", "any -> 192.168.1.0/24 any", "192.168.1.20 -> any any")
	awaitGreeter(t, stolen.Host, archive.Addr+":104", "archive")
}

func TestAGatewayKeepsItsSubnetsPacketsOffTheDefaultRoute(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop, router := m.Join("laptop", "clinic"), m.NewHost("router")
	routedBox(t, m.Gateway, "box")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	awaitGreeter(t, laptop.Host, "192.168.1.9:104", "box")
	clear := rig.Counter(router, "prerouting", "ip daddr 192.168.1.9")
	m.Gateway.Shell("ip route add default via 10.0.0.3; ip link set eth1 down")
	mustBeRefused(t, laptop.Host, "192.168.1.9:104")
	if m.Gateway.Await("the advice", rig.Warns("only a default route or a wider network leads there")); clear() != 0 {
		t.Errorf("%d packets left in the clear", clear())
	}
}
