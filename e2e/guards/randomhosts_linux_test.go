package guards

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

// A flow has nothing to do with the mesh.
type flow struct {
	from             *ns.Host
	network, address string
}

// A randomHost is a member with some of: a bridged guest, containers, a LAN that it routes for, a second uplink and a
// DHCP client. Each of its networks, and its resolver, may have the numbers of a subnet that the mesh routes.
type randomHost struct {
	t      *testing.T
	random *rand.Rand
	m      *ns.Mesh
	member *ns.Device
	// lan is the first three bytes of the uplink's addresses.
	lan, uplink string
	router, pc  *ns.Host
	traits      []string
	routed      []string
	flows       []flow
	// atClinic is true if the LAN is the gateway's own, so that the member may use it while a process keeps the proof.
	atClinic bool
	// senders try the mesh's addresses, and none of the witnesses may see that.
	senders, witnesses []*ns.Host
	// stranger is on the LAN that the member routes for, and must not get into the mesh as the member.
	stranger *ns.Host
	renewed  func(*testing.T)
}

const (
	webAddress = "10.0.0.2"
	// servicePort is for the bystanders. The mesh's traffic goes to 104.
	servicePort = ":7"
)

func (r *randomHost) draws(trait string) bool {
	drawn := r.random.IntN(3) > 0
	if drawn {
		r.traits = append(r.traits, trait)
	}
	return drawn
}

// numbers returns a network's first three bytes, which the mesh may route too.
func (r *randomHost) numbers(network, what string) string {
	if r.draws(what + " clashes") {
		r.routed = append(r.routed, network)
	}
	return network
}

func (r *randomHost) expect(from *ns.Host, addresses ...string) {
	for _, address := range addresses {
		r.flows = append(r.flows, flow{from, "tcp", address}, flow{from, "udp", address})
	}
}

// newRouter is a home's or a modem's, between a new switch and the mesh's.
func (r *randomHost) newRouter(name, network string) (router, lan *ns.Host) {
	lan = ns.NewSwitch(r.t)
	router = r.m.NewHost(name).Plug(lan, network+".1/24")
	router.Shell(masquerades("oif eth0"))
	r.witnesses = append(r.witnesses, router)
	return router, lan
}

func newRandomHost(t *testing.T, program string, random *rand.Rand) *randomHost {
	r := &randomHost{t: t, random: random, m: ns.NewMeshOf(t, program, 1), uplink: "eth1", routed: []string{"192.168.77"}, renewed: func(*testing.T) {}}
	r.m.NewHost("web").Echo(webAddress + servicePort)
	r.member, r.lan = r.m.NewDevice("member"), r.numbers("192.168.1", "the LAN")
	router, lan := r.newRouter("router", r.lan)
	r.router, r.pc = router, ns.NewHost(t, "pc").Plug(lan, r.lan+".9/24")
	r.pc.Shell("ip route add default via " + r.lan + ".1")
	r.pc.Echo(r.lan + ".9" + servicePort)
	r.senders, r.witnesses = []*ns.Host{r.member.Host}, append(r.witnesses, r.pc)
	check := random.IntN(3)
	r.traits = append(r.traits, fmt.Sprint("rp_filter ", check))
	r.member.Plug(lan, r.lan+".50/24").Shell(fmt.Sprintf("ip link del eth0; echo %d >/proc/sys/net/ipv4/conf/all/rp_filter", check))
	filterBridges(t, r.member.Host)
	if r.draws("a bridged guest") {
		r.addGuest()
	}
	r.addAddress()
	resolver := r.addResolver()
	r.expect(r.member.Host, webAddress+servicePort, r.lan+".50"+servicePort, resolver)
	r.expect(r.pc, r.lan+".50"+servicePort)
	if r.draws("containers") {
		r.addContainers(resolver)
	}
	if r.draws("a router") {
		r.addDownstream()
	}
	if r.draws("a second uplink") {
		r.addUplink()
	}
	if r.atClinic = slices.Contains(r.routed, r.lan) && random.IntN(2) == 0; r.atClinic {
		r.traits = append(r.traits, "the LAN is the clinic's")
		r.m.Gateway.Plug(lan, r.lan+".2/24")
	}
	return r
}

func (r *randomHost) addGuest() {
	r.uplink = "br0"
	r.member.Shell("ip addr flush dev eth1; ip link add br0 type bridge; ip link set eth1 master br0; ip link set br0 up; ip addr add " + r.lan + ".50/24 dev br0")
	guest := attach(r.t, r.member.Host, "br0", "guest", r.lan+".60", r.lan+".1")
	guest.Echo(r.lan + ".60" + servicePort)
	r.expect(guest, webAddress+servicePort, r.lan+".9"+servicePort, r.lan+".50"+servicePort)
	r.expect(r.pc, r.lan+".60"+servicePort)
}

func (r *randomHost) addAddress() {
	clients := slices.Sorted(maps.Keys(dhcpClients))
	if client := clients[r.random.IntN(len(clients))]; r.draws(client) {
		serveLAN(r.t, r.router, r.lan+".50", "--port=0")
		r.renewed = renewals(r.router, r.lan+".1")
		startDHCP(r.t, r.member.Host, client, r.uplink)
	} else {
		r.member.Shell("ip route add default via " + r.lan + ".1")
	}
	r.member.Echo(r.lan + ".50" + servicePort)
}

func (r *randomHost) addResolver() (address string) {
	address = r.lan + ".1"
	if r.draws("a resolver beyond the router") {
		address = r.numbers("192.168.3", "the resolver") + ".1"
		r.router.Shell("ip addr add " + address + "/32 dev lo")
	}
	r.router.Echo(address + ":53")
	r.member.Write("resolv.conf", "nameserver "+address+"\n")
	return address + ":53"
}

// addContainers does as Docker does, with one port published.
func (r *randomHost) addContainers(resolver string) {
	network := r.numbers("172.17.0", "the containers' network")
	r.member.Shell(masquerades("ip saddr "+network+".0/24 oifname != docker0") + fmt.Sprintf(`
		ip link add docker0 type bridge; ip addr add %s.1/24 dev docker0; ip link set docker0 up
		nft 'table ip nat { chain pre { type nat hook prerouting priority -100; fib daddr type local meta l4proto { tcp, udp } th dport 8007 dnat to %[1]s.2%s; }; }'`, network, servicePort))
	first, second := attach(r.t, r.member.Host, "docker0", "first", network+".2", network+".1"), attach(r.t, r.member.Host, "docker0", "second", network+".3", network+".1")
	first.Echo(network + ".2" + servicePort)
	r.member.Echo(network + ".1" + servicePort)
	r.expect(second, webAddress+servicePort, network+".1"+servicePort, network+".2"+servicePort, resolver)
	r.expect(r.pc, r.lan+".50:8007")
	r.senders = append(r.senders, second)
}

func (r *randomHost) addDownstream() {
	network, lan := r.numbers("192.168.2", "the routed LAN"), ns.NewSwitch(r.t)
	r.member.Plug(lan, network+".1/24").Shell(forwards)
	r.member.Echo(network + ".1" + servicePort)
	scanner := ns.NewHost(r.t, "scanner").Plug(lan, network+".9/24")
	scanner.Shell("ip route add default via " + network + ".1")
	scanner.Echo(network + ".9" + servicePort)
	if r.draws("with NAT") {
		r.member.Shell(masquerades("ip saddr " + network + ".0/24"))
	} else {
		r.router.Shell("ip route add " + network + ".0/24 via " + r.lan + ".50")
		r.flows = append(r.flows, flow{r.router, "tcp", network + ".9" + servicePort})
		if !slices.Contains(r.routed, r.lan) { // otherwise an answer cannot be told from a datagram for the mesh
			r.flows = append(r.flows, flow{r.router, "udp", network + ".9" + servicePort})
		}
	}
	r.expect(scanner, webAddress+servicePort, network+".1"+servicePort)
	r.witnesses, r.stranger = append(r.witnesses, scanner), scanner
}

// addUplink gives the member a modem, by which alone it reaches one address.
func (r *randomHost) addUplink() {
	network := r.numbers("192.168.8", "the modem's LAN")
	modem, lan := r.newRouter("modem", network)
	modem.Shell("ip addr add 203.0.113.1/32 dev lo")
	modem.Echo("203.0.113.1" + servicePort)
	r.member.Plug(lan, network+".2/24").Shell(fmt.Sprintf("ip route add default via %s.1 metric 5000; ip route add 203.0.113.1 via %[1]s.1", network))
	r.member.Echo(network + ".2" + servicePort)
	r.expect(r.member.Host, "203.0.113.1"+servicePort)
	r.expect(modem, network+".2"+servicePort)
}

// claimOwnAddress has the owner say that a routed address is the member's. Until then the member must not answer in the clinic's machine's place.
func (r *randomHost) claimOwnAddress() {
	if !slices.Contains(r.routed, r.lan) || r.atClinic {
		return
	}
	r.member.Status() // which waits for the guards
	rig.MustNotEcho(r.t, r.member.Host, "tcp", r.lan+".50"+servicePort)
	r.member.Qmesh("local", "subnet", r.lan+".50/32", r.uplink)
	r.member.Status()
}

// failures tries every flow at once.
func (r *randomHost) failures() error {
	var running sync.WaitGroup
	failed := make([]string, len(r.flows))
	for i, f := range r.flows {
		running.Go(func() {
			if err := rig.Echoes(f.from, f.network, f.address, 100); err != nil {
				failed[i] = fmt.Sprintf("\n%s to %s/%s: %v", f.from.Name, f.network, f.address, err)
			}
		})
	}
	running.Wait()
	if all := strings.Join(failed, ""); all != "" {
		return fmt.Errorf("%s", all)
	}
	return nil
}

// tryTheMesh sends to a member and to a machine of each routed subnet.
func (r *randomHost) tryTheMesh() {
	if r.stranger != nil {
		sendFrom(r.stranger, 0, r.m.Gateway.Addr+":105")
	}
	for _, sender := range r.senders {
		_, _ = ns.Inside(sender, func() (none int, _ error) {
			targets := []string{r.m.Gateway.Addr}
			for _, network := range r.routed {
				if network != r.lan || !r.atClinic {
					targets = append(targets, network+".9")
				}
			}
			for _, host := range targets {
				datagram(nil, host+":104", "a result")
				for _, port := range []int{41819, 41820} {
					datagram(&net.UDPAddr{Port: port}, host+":104", "from one of the daemon's ports")
				}
				datagram(&net.UDPAddr{IP: net.ParseIP(r.lan + ".50")}, host+":104", "from the LAN address")
				if c, err := net.DialTimeout("tcp4", host+":104", 20*time.Millisecond); err == nil {
					c.Close()
				}
			}
			return none, nil
		})
	}
}

func TestOnRandomHostsTheGuardsStopTheMeshsPacketsAndNoOthers(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	seed, program := guardSeed(t), ns.Build(t, "qmesh/cmd/qmesh")
	for i := range uint64(6) {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			r := newRandomHost(t, program, rand.New(rand.NewPCG(seed, i)))
			t.Logf("seed %d, %d flows: %s", seed, len(r.flows), strings.Join(r.traits, ", "))
			ns.Eventually(t, "the flows without qmesh", r.failures)
			var counters []func() int
			for _, w := range r.witnesses {
				counters = append(counters, rig.Counter(w, "prerouting", "meta l4proto { tcp, udp } th dport 104"))
			}
			counters = append(counters, rig.Counter(r.m.Gateway.Host, "prerouting", "iifname qmesh0 udp dport 105"))
			leaks := func() (n int) {
				r.tryTheMesh()
				for _, count := range counters {
					n += count()
				}
				return n
			}
			always := r.flows
			holds := func(when string, kept bool) {
				t.Helper()
				if r.flows = slices.Clip(always); kept && r.atClinic {
					for _, sender := range r.senders {
						r.expect(sender, r.lan+".9"+servicePort)
					}
				}
				if err := r.failures(); err != nil {
					t.Errorf("%s:%v", when, err)
				}
				if n := leaks(); n > 0 {
					t.Fatalf("%s: %d packets left in the clear", when, n)
				}
			}
			r.m.Forget(r.member)
			for _, network := range r.routed {
				r.m.Change("route", "add", "gateway", network+".0/24")
			}
			r.m.Devices = append(r.m.Devices, r.member)
			rig.AdmitPlugged(r.m, r.member)
			r.member.Qmesh("local", "dns", "192.168.0.0/16")
			awaitFenced(r.member, "192.168.77.0")
			rig.RoutedToMesh(t, r.member.Host, "192.168.77.9")
			if r.atClinic {
				awaitFenced(r.member, "proofs")
			}
			r.claimOwnAddress()
			holds("with the daemon", true)
			r.m.Gateway.Daemon.Stop(os.Kill)
			r.renewed(t)
			holds("with no gateway", true)
			r.member.Daemon.Stop(os.Kill)
			holds("with no process", false)
			r.member.Qmesh("guard", "--remove")
			watch := startWatch(t, r.member)
			r.member.Shell("until ip route show table 115 | grep -q 192.168.77.0; do sleep 0.02; done")
			holds("with the watch", true)
			r.renewed(t)
			watch.Stop(os.Kill)
			if r.member.Qmesh("guard", "--remove"); leaks() == 0 {
				t.Error("nothing leaked with no guard, so the test shows nothing")
			}
		})
	}
}
