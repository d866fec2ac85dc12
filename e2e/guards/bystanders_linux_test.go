package guards

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	ns "qmesh/internal/proof/netnstest"
)

const forwards = "echo 1 >/proc/sys/net/ipv4/ip_forward\n"

func masquerades(match string) string {
	return forwards + fmt.Sprintf("nft 'table ip nat { chain post { type nat hook postrouting priority 100; %s masquerade; }; }'\n", match)
}

// serveLAN runs dnsmasq. It knows www.example, and leases one address on eth1, to be renewed every 3 s.
func serveLAN(t *testing.T, h *ns.Host, lease string, options ...string) {
	ns.Need(t, "dnsmasq")
	p := h.Start(append([]string{"dnsmasq", "--no-daemon", "--conf-file=/dev/null", "--no-resolv", "--no-ping", "--host-record=www.example,192.0.2.7", "--dhcp-leasefile=leases",
		"--dhcp-authoritative", "--dhcp-range=" + lease + "," + lease + ",2m", "--dhcp-option=option:T1,3", "--dhcp-option=option:T2,100"}, options...)...)
	ns.Eventually(t, "dnsmasq", func() error {
		if !strings.Contains(p.Output(), "IP range") {
			return fmt.Errorf("it says %q", p.Output())
		}
		return nil
	})
}

// dhcpClients take a lease on $1. dhcpcd renews through a raw socket, and udhcpc when it is signalled.
var dhcpClients = map[string]string{
	"dhcpcd":   "mount -t tmpfs none /var/lib/dhcpcd; exec dhcpcd --config /dev/null --script /bin/true --nobackground --ipv4only --noarp --nodelay $1",
	"dhclient": "touch leases; exec dhclient -d -cf /dev/null -sf $PWD/bound -lf leases -pf pid $1",
	"busybox":  "(while sleep 1; do kill -USR1 $$; done) & exec busybox udhcpc -f -s ./bound -i $1",
}

const onLease = `#!/bin/sh
[ -z "$new_ip_address$ip" ] || { ip addr replace $new_ip_address$ip/24 dev $interface; ip route replace default via $new_routers$router; }
`

// startDHCP returns once the client has its address and its route.
func startDHCP(t *testing.T, h *ns.Host, client, link string) {
	ns.Need(t, client, "unshare")
	h.Run("chmod", "+x", h.Write("bound", onLease))
	h.Shell("ip addr flush dev " + link)
	h.Start("unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", dhcpClients[client], "sh", link) // so that its children end with it
	ns.Eventually(t, client+"'s lease", func() error {
		_, err := h.Try("sh", "-c", "ip route show default | grep "+link)
		return err
	})
}

// renewals counts the requests that reach a server by unicast. dhclient and udhcpc broadcast theirs once that has failed.
func renewals(server *ns.Host, address string) (await func(*testing.T)) {
	asked := rig.Counter(server, "input", "ip daddr "+address+" udp sport 68 udp dport 67")
	return func(t *testing.T) {
		t.Helper()
		before := asked()
		ns.Eventually(t, "a renewal", func() error {
			if asked() == before {
				return fmt.Errorf("none since the first %d", before)
			}
			return nil
		})
	}
}

func awaitFenced(d *ns.Device, text string) {
	d.Shell("until grep -q " + text + " state/fence; do sleep 0.05; done")
}

func startWatch(t *testing.T, d *ns.Device) *ns.Process {
	p := d.Background(bootCommand(t, "qmesh-guard-watch.service")...)
	d.Shell("until nft list chain ip $(nft list tables ip | grep -o ' guard-.*') ready; do sleep 0.02; done")
	return p
}

func TestEveryDHCPClientRenewsAtAClashingHome(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	for _, client := range slices.Sorted(maps.Keys(dhcpClients)) {
		t.Run(client, func(t *testing.T) {
			t.Parallel()
			m, lan := ns.NewMesh(t, 1), ns.NewSwitch(t)
			laptop, router := m.Join("laptop", "clinic"), m.NewHost("router").Plug(lan, "192.168.1.1/24")
			routedBox(t, m.Gateway, "box")
			m.Change("route", "add", "gateway", "192.168.1.0/24")
			awaitFenced(laptop, "192.168.1.0")
			router.Shell(masquerades("oif eth0"))
			serveLAN(t, router, "192.168.1.50")
			renewed, astray := renewals(router, "192.168.1.1"), rig.Counter(m.Gateway.Host, "prerouting", "udp dport 67 iifname qmesh0")
			laptop.Plug(lan, "192.168.1.50/24").Shell("ip link del eth0")
			startDHCP(t, laptop.Host, client, "eth1")
			laptop.Await("the clash", rig.Warns("has not proved itself"))
			awaitGreeter(t, laptop.Host, "192.168.1.9:104", "box")
			renewed(t)
			laptop.Daemon.Stop(os.Kill)
			if renewed(t); astray() != 0 {
				t.Errorf("%d renewals went to the clinic", astray())
			}
		})
	}
}

func TestAClinicWhoseRouterIsAMemberOutlivesItsGateway(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft", "dig")
	m, lan := ns.NewMesh(t, 1), ns.NewSwitch(t)
	router, web := m.Join("router", "clinic"), m.NewHost("web")
	m.Gateway.Plug(lan, "192.168.1.2/24").Shell(forwards)
	router.Plug(lan, "192.168.1.1/24").Shell(masquerades("oif eth0") + "ip route add default via 10.0.0.3")
	serveLAN(t, router.Host, "192.168.1.50")
	greet(t, web, ":80")
	greet(t, router.Host, ":80")
	pc := ns.NewHost(t, "pc").Plug(lan, "192.168.1.50/24")
	startDHCP(t, pc, "dhclient", "eth0")
	answered := rig.Counter(pc, "input", "udp sport 67")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	awaitFenced(router, "proofs")
	works := func(when string) {
		t.Helper()
		t.Log(when)
		awaitGreeter(t, pc, "10.0.0.3:80", "web")
		awaitGreeter(t, pc, "192.168.1.1:80", "router")
		awaitGreeter(t, router.Host, "192.168.1.1:80", "router")
		rig.Resolves(t, pc, "192.0.2.7", "@192.168.1.1", "www.example")
		before := answered()
		ns.Eventually(t, "a renewed lease", func() error {
			if answered() == before {
				return fmt.Errorf("no answer since the first %d", before)
			}
			return nil
		})
	}
	m.Gateway.Daemon.Stop(os.Kill)
	works("the gateway is down")
	router.Daemon.Stop(os.Kill)
	works("and the router's daemon")
	reboot(router)
	router.Shell(masquerades("oif eth0") + "ip link set eth1 down; ip link set eth1 up")
	router.Up()
	router.Await("the proof to be missed", rig.Warns("has not proved itself"))
	works("the router has restarted, and has no proof")
}

// The laptop hangs on a small switch of its own, so it keeps its carrier when that is moved.
func TestAProvedLANLastsUntilTheMachineIsMoved(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	for name, arrive := range map[string]string{
		"to a router with the same address": "",
		"to a router with another address":  "ip route replace default via 192.168.1.254",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, desk := ns.NewMesh(t, 1), ns.NewSwitch(t)
			laptop := m.Join("laptop", "clinic")
			_, clinic := routedBox(t, m.Gateway, "box")
			desk.Shell("ip link add wall type veth peer name cable netns " + clinic.PID() + "; ip link set wall master bridge0 up")
			clinic.Shell("ip link set cable master bridge0 up")
			laptop.Plug(desk, "192.168.1.50/24").Shell("ip link del eth0; ip route add default via 192.168.1.1")
			m.Change("route", "add", "gateway", "192.168.1.0/24")
			awaitFenced(laptop, "router_mac")
			const box = "192.168.1.9:104"
			m.Gateway.Daemon.Stop(os.Kill)
			m.Gateway.Shell("ip link set eth1 down")
			laptop.Shell("ip neigh flush all")
			for began := time.Now(); time.Since(began) < 16*time.Second; time.Sleep(500 * time.Millisecond) { // several looks at the silent router
				if got := greeter(laptop.Host, box); got != "box" {
					t.Fatalf("%v after the gateway died, the laptop got %s", time.Since(began), got)
				}
			}
			laptop.Daemon.Stop(os.Kill)
			watch := startWatch(t, laptop)
			awaitGreeter(t, laptop.Host, box, "box")
			watch.Stop(syscall.SIGTERM)
			mustBeRefused(t, laptop.Host, box) // nothing would notice a move
			laptop.Up()
			awaitGreeter(t, laptop.Host, box, "box")

			h := newHome(t, m)
			if arrive != "" {
				h.router.Shell("ip addr flush dev eth1; ip addr add 192.168.1.254/24 dev eth1")
			}
			clinic.Shell("ip link set cable netns " + h.lan.PID())
			h.lan.Shell("ip link set cable master bridge0 up")
			laptop.Shell(arrive)
			laptop.Await("the proof to end", rig.Warns("has not proved itself"))
			clear := rig.Counter(h.printer, "prerouting", "ip daddr 192.168.1.9")
			if got := greeter(laptop.Host, box); clear() != 0 {
				t.Errorf("at home the laptop sent %d packets in the clear, and got %s", clear(), got)
			}
		})
	}
}

// attach joins a new host to a bridge of h by a cable, as a container or a virtual machine is.
func attach(t *testing.T, h *ns.Host, bridge, name, address, router string) *ns.Host {
	guest := ns.NewHost(t, name)
	h.Shell(fmt.Sprintf("ip link add to-%s type veth peer name eth0 netns %s; ip link set to-%[1]s master %[3]s up", name, guest.PID(), bridge))
	guest.Shell(fmt.Sprintf("ip addr add %s/24 dev eth0; ip link set eth0 up; ip route add default via %s", address, router))
	return guest
}

// filterBridges has bridged frames pass through the IP filter, as Docker does.
func filterBridges(t *testing.T, h *ns.Host) {
	if _, err := h.Try("sh", "-c", "echo 1 >/proc/sys/net/bridge/bridge-nf-call-iptables"); err != nil {
		t.Skip("needs br_netfilter")
	}
}

func TestAServerThatJoinsKeepsItsLANAddressAndItsGuests(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m, annex := ns.NewMesh(t, 1), ns.NewSwitch(t)
	laptop, server := m.Join("laptop", "clinic"), m.Join("server", "clinic")
	_, lan := routedBox(t, m.Gateway, "box")
	m.Gateway.Plug(annex, "192.168.2.1/24")
	scanner := ns.NewHost(t, "scanner").Plug(annex, "192.168.2.9/24")
	scanner.Shell("ip route add default via 192.168.2.1")
	server.Plug(lan, "192.168.1.20/24").Shell(`ip addr flush dev eth1; ip link add br0 type bridge; ip link set eth1 master br0; ip link set br0 up
		ip addr add 192.168.1.20/24 dev br0; ip route add default via 192.168.1.1`)
	filterBridges(t, server.Host)
	vm := attach(t, server.Host, "br0", "vm", "192.168.1.60", "192.168.1.1")
	greet(t, vm, ":104")
	greet(t, server.Host, ":104")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	m.Change("route", "add", "gateway", "192.168.2.0/24")
	m.Change("rules", "add", "clinic", "any -> 192.168.0.0/16 any", "192.168.2.9 -> 192.168.1.0/24 tcp/104")
	awaitFenced(server, "192.168.2.0")
	rig.RoutedToMesh(t, server.Host, "192.168.2.9")
	for _, from := range []*ns.Host{laptop.Host, scanner} {
		awaitGreeter(t, from, "192.168.1.20:104", "server")
		awaitGreeter(t, from, "192.168.1.60:104", "vm")
	}
	server.Shell("ip addr flush dev br0")
	awaitGreeter(t, vm, "192.168.1.9:104", "box")
	server.Daemon.Stop(os.Kill)
	awaitGreeter(t, vm, "192.168.1.9:104", "box")
	awaitGreeter(t, laptop.Host, "192.168.1.60:104", "vm")
}

func TestAResolverBeyondTheRouterIsReachedAndNamed(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft", "dig")
	m, between, home := ns.NewMesh(t, 1), ns.NewSwitch(t), ns.NewSwitch(t)
	laptop, modem := m.Join("laptop", "clinic"), m.NewHost("modem").Plug(between, "192.168.1.1/24")
	modem.Shell(masquerades("oif eth0"))
	serveLAN(t, modem, "192.168.1.2")
	greet(t, modem, ":104")
	ns.NewHost(t, "wifi").Plug(between, "192.168.1.2/24").Plug(home, "192.168.0.1/24").Shell(masquerades("oif eth0") + "ip route add default via 192.168.1.1")
	routedBox(t, m.Gateway, "box")
	greet(t, m.Gateway.Host, ":104")
	laptop.Plug(home, "192.168.0.20/24").Shell("ip link del eth0; ip route add default via 192.168.0.1; echo nameserver 192.168.1.1 >resolv.conf")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	laptop.Await("the clash", rig.Warns("qmesh local dns 192.168.1.1"))
	laptop.Qmesh("local", "dns", "192.168.1.1")
	rig.Resolves(t, laptop.Host, "192.0.2.7", "www.example")
	awaitGreeter(t, laptop.Host, "192.168.1.1:104", "gateway")
	laptop.Daemon.Stop(os.Kill)
	rig.Resolves(t, laptop.Host, "192.0.2.7", "www.example")
	mustBeRefused(t, laptop.Host, "192.168.1.1:104")
}

func TestStatusNamesWhatTheGuardsDrop(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft", "ping")
	m := ns.NewMesh(t, 1)
	gateway, stranger := m.Gateway, m.NewHost("stranger")
	if s := gateway.Status(); rig.HasWarning(s, "the guards") {
		t.Errorf("nothing was dropped: %q", s.Warnings)
	}
	stranger.Shell("ip route add default via 10.0.0.1")
	rig.MustNotEcho(t, stranger, "udp", gateway.Addr+":104")
	gateway.Shell("ip route add default via 10.0.0.2; ! ping -c1 -W1 -I eth0 10.52.0.9")
	gateway.Await("both", func(s api.Status) bool {
		return rig.HasWarning(s, "came in the clear with the mesh's addresses: 10.0.0.2 to "+gateway.Addr) &&
			rig.HasWarning(s, "would have left in the clear with the mesh's addresses: 10.0.0.1 to 10.52.0.9")
	})
}
