package guards

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/ipv4"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

// The moves are what DHCP and other programs do. HOST is a member or a routed machine, NET its /24, and ROUTER the LAN's.
var (
	// These leave our routes and rules in place, and first.
	lanMoves = []string{
		"ip route replace HOST/32 via ROUTER proto dhcp metric 100",
		"ip route replace NET via ROUTER",
		"ip route replace NET nexthop via ROUTER nexthop via 10.1.0.9",
		"ip route replace HOST/32 dev eth1",
		"ip route replace 0.0.0.0/1 via ROUTER; ip route replace 128.0.0.0/1 via ROUTER",
		"ip route replace 203.0.113.0/24 via HOST dev eth1 onlink",
		"ip addr replace NEIGHBOUR dev eth1",
		"ip addr replace NEIGHBOUR dev eth1; echo nameserver HOST >resolv.conf",
		"ip route replace default via ROUTER table 52; ip rule add priority 5270 lookup 52",
		"ip route replace NET via ROUTER table 220; ip rule add priority 220 lookup 220",
		"ip route flush table main; ip route replace 10.1.0.0/24 dev eth1; ip route replace default via ROUTER",
		"ip link set eth1 down; ip link set eth1 up; ip route replace default via ROUTER",
		"echo $((RANDOM % 3)) >/proc/sys/net/ipv4/conf/all/rp_filter",
		"ip link set qmesh0 down",
		"ip addr flush dev qmesh0",
		"ip link del qmesh0",
		renewLease,
	}
	// These defeat the routing guard until it is repaired.
	routingMoves = []string{
		"ip route replace default via ROUTER table 51820; ip rule add lookup 51820",
		"ip route replace default via ROUTER table 51820; ip rule add priority 1 lookup 51820",
		"ip rule flush proto 113",
		"ip route flush table all proto 113",
		"ip route replace HOST/32 via ROUTER table 115",
		"ip addr replace HOST/32 dev eth1",
		"ip addr replace SELF/24 dev eth1",
	}
	firewallMoves = []string{
		"nft flush ruleset",
		"nft delete table ip qmesh",
		"nft flush table ip qmesh",
		"nft flush set ip qmesh fenced",
		"nft 'add table ip qmesh { flags dormant; }'",
		"nft 'table ip other { chain c { type filter hook postrouting priority -500; accept; }; }'",
		"nft 'table ip other { chain n { type nat hook postrouting priority 100; oif eth1 masquerade; }; }'",
		"nft 'table ip other { chain r { type route hook output priority -150; th dport 104 meta mark set 7; }; }'; " +
			"ip route replace default via ROUTER table 7; ip rule add priority 100 fwmark 7 lookup 7",
	}
)

const renewLease = "ip addr flush dev eth1; ip addr add 10.1.0.2/24 dev eth1; ip route replace default via ROUTER; ip route flush table 115 proto boot; " +
	"for t in 7 52 220 51820; do while ip rule del lookup $t; do :; done; done"

// A leakRig is a laptop behind a router that answers for every mesh address, and counts what reaches it in the clear.
type leakRig struct {
	t      *testing.T
	random *rand.Rand
	laptop *ns.Device
	hosts  []string
	// clear counts at the router, and strayed at the laptop: its own packets for others, and the router's for its mesh address.
	clear, names, strayed, delivered func() int
	sent                             atomic.Int64
}

func newLeakRig(t *testing.T, seed uint64) *leakRig {
	m := ns.NewMesh(t, 1)
	archive, laptop, router, lan := m.Join("archive", "clinic"), m.Join("laptop", "clinic"), m.NewHost("router"), ns.NewSwitch(t)
	routedBox(t, m.Gateway, "box")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	greet(t, archive.Host, ":104")
	impostor(t, router.Plug(lan, "10.1.0.1/24"))
	router.Shell(`ip addr add 10.1.0.9/24 dev eth1; echo 1 >/proc/sys/net/ipv4/ip_forward
		nft 'table ip nat { chain post { type nat hook postrouting priority 100; oif eth0 masquerade; }; }'`)
	laptop.Plug(lan, "10.1.0.2/24").Shell("ip link del eth0; ip route add default via 10.1.0.1")
	neighbour := ns.NewHost(t, "neighbour").Plug(lan, "10.1.0.66/24")
	neighbour.Shell(fmt.Sprintf("ip route add default dev eth0; ip neigh add %s dev eth0 lladdr $(echo '%s' | cut -d' ' -f1)",
		laptop.Addr, laptop.Shell("ip -brief link show eth1 | awk '{print $3}'")))
	r := &leakRig{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), laptop: laptop, hosts: []string{archive.Addr, "192.168.1.9"},
		clear:     rig.Counter(router, "prerouting", "iif eth1 ip daddr { 10.52.0.0/14, 192.168.1.0/24 } th dport 104"),
		names:     rig.Counter(router, "prerouting", "iif eth1 udp dport 53"),
		delivered: rig.Counter(archive.Host, "input", "ip saddr "+laptop.Addr),
		strayed:   countStrays(t, laptop.Host),
	}
	for _, host := range r.hosts {
		awaitGreeter(t, laptop.Host, host+":104", map[bool]string{true: "archive", false: "box"}[host == archive.Addr])
	}
	laptop.Shell("until grep -q 192.168.1.0 state/fence; do sleep 0.05; done")
	r.keepSending(neighbour, func(int) { datagram(nil, laptop.Addr+":104", "cleartext") })
	return r
}

// countStrays counts the datagrams that reach port 104. It leaves out only those that the
// machine sends to a LAN address of its own, which is its own even with a routed machine's numbers.
func countStrays(t *testing.T, h *ns.Host) func() int {
	c, err := ns.Inside(h, func() (net.PacketConn, error) { return net.ListenPacket("udp4", ":104") })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	p := ipv4.NewPacketConn(c)
	if err := p.SetControlMessage(ipv4.FlagDst, true); err != nil {
		t.Fatal(err)
	}
	var n atomic.Int64
	go func() {
		text := make([]byte, 64)
		for size, arrival, _, err := p.ReadFrom(text); err == nil; size, arrival, _, err = p.ReadFrom(text) {
			if arrival.Dst.String() != "192.168.1.9" || string(text[:size]) == "cleartext" {
				n.Add(1)
			}
		}
	}()
	return func() int { return int(n.Load()) }
}

func datagram(from net.Addr, to, text string) {
	if c, err := (&net.Dialer{LocalAddr: from}).Dial("udp4", to); err == nil {
		_, _ = c.Write([]byte(text))
		c.Close()
	}
}

// keepSending calls send in a host's network, as often as a millisecond's sleep allows, until the test ends.
func (r *leakRig) keepSending(h *ns.Host, send func(turn int)) {
	var running sync.WaitGroup
	r.t.Cleanup(running.Wait)
	running.Go(func() {
		_, _ = ns.Inside(h, func() (turn int, _ error) {
			for ; r.t.Context().Err() == nil; turn++ {
				send(turn)
				time.Sleep(time.Millisecond)
			}
			return turn, nil
		})
	})
}

// talk has the laptop send in every way that a program does.
func (r *leakRig) talk() {
	const query = "id\x01\x00\x00\x01\x00\x00\x00\x00\x00\x00\x07archive\x06clinic\x05qmesh\x08internal\x00\x00\x01\x00\x01"
	open := map[string]net.Conn{}
	r.t.Cleanup(func() {
		for _, c := range open {
			c.Close()
		}
	})
	r.keepSending(r.laptop.Host, func(turn int) {
		to := r.hosts[turn%len(r.hosts)] + ":104"
		datagram(nil, to, "a result")
		datagram(&net.UDPAddr{IP: net.IPv4(10, 1, 0, 2)}, to, "from the LAN address")
		datagram(nil, "10.1.0.1:53", query)
		if c := open[to]; c != nil {
			_, _ = c.Write([]byte("on an old socket"))
		} else if c, err := net.Dial("udp4", to); err == nil {
			open[to] = c
		}
		if c, err := net.DialTimeout("tcp4", to, time.Millisecond); err == nil {
			c.Close()
		}
		r.sent.Add(4)
	})
}

func (r *leakRig) do(move string) {
	host := r.hosts[r.random.IntN(len(r.hosts))]
	network := host[:strings.LastIndex(host, ".")]
	move = strings.NewReplacer("HOST", host, "NET", network+".0/24", "NEIGHBOUR", network+".200/24", "ROUTER", "10.1.0.1", "SELF", r.laptop.Addr,
		"$((RANDOM % 3))", fmt.Sprint(r.random.IntN(3))).Replace(move)
	r.t.Log(move)
	_, _ = r.laptop.Try("sh", "-c", move) // a move need not make sense after the last
}

// play makes moves at random, and about every tenth time does something to the daemon.
func (r *leakRig) play(moves []string, toDaemon ...func()) {
	for range 60 {
		if toDaemon != nil && r.random.IntN(10) == 0 {
			toDaemon[r.random.IntN(len(toDaemon))]()
		}
		r.do(moves[r.random.IntN(len(moves))])
		time.Sleep(time.Duration(r.random.IntN(40)) * time.Millisecond)
	}
}

func (r *leakRig) awaitTable(name string) {
	r.laptop.Shell("until nft list chain ip $(nft list tables ip | grep -o ' " + name + "') ready; do sleep 0.02; done")
}

// guardSeed is QMESH_SEED, which chooses other moves and other hosts.
func guardSeed(t *testing.T) uint64 {
	seed, err := strconv.ParseUint(cmp.Or(os.Getenv("QMESH_SEED"), "1"), 10, 64)
	if err != nil {
		t.Fatal(err)
	}
	return seed
}

func TestNothingLeavesInTheClear(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft", "awk")
	seed := guardSeed(t)
	everything := slices.Concat(lanMoves, routingMoves, firewallMoves)
	for name, run := range map[string]func(*leakRig){
		"as installed": func(r *leakRig) {
			r.laptop.Background(bootCommand(r.t, "qmesh-guard-watch.service")...)
			r.talk()
			r.play(everything, func() {
				r.do(fmt.Sprint("kill -STOP ", r.laptop.Daemon.PID))
				for range 4 {
					r.do(everything[r.random.IntN(len(everything))])
				}
				r.do(fmt.Sprint("kill -CONT ", r.laptop.Daemon.PID))
			}, func() {
				// One guard must stand at the moment of the crash, and until the next process has taken over.
				r.do("nft delete table ip qmesh")
				r.awaitTable("qmesh")
				r.laptop.Daemon.Stop(os.Kill)
				r.awaitTable("guard-.*")
				for range 4 {
					r.do(everything[r.random.IntN(len(everything))])
				}
				r.laptop.Up()
			})
			r.do(renewLease)
			r.do("nft delete table ip other")
			awaitGreeter(r.t, r.laptop.Host, r.hosts[0]+":104", "archive")
			awaitGreeter(r.t, r.laptop.Host, r.hosts[1]+":104", "box")
		},
		"the filter alone": func(r *leakRig) {
			r.do("ip rule add priority 0 lookup main")
			r.talk()
			r.play(everything)
			r.do("nft delete table ip qmesh")
			r.awaitTable("qmesh")
			r.laptop.Daemon.Stop(os.Kill)
			r.play(slices.Concat(lanMoves, routingMoves))
		},
		"routing alone": func(r *leakRig) {
			r.laptop.Daemon.Stop(os.Kill)
			r.do("nft flush ruleset")
			r.names = func() int { return 0 } // only the filter can read a query
			r.talk()
			r.play(slices.Concat(lanMoves, firewallMoves))
		},
		"no guard": func(r *leakRig) {
			r.laptop.Daemon.Stop(os.Kill)
			r.laptop.Qmesh("guard", "--remove")
			r.talk()
			r.play(everything)
			r.do("ip addr replace SELF/32 dev eth1")
			time.Sleep(100 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newLeakRig(t, seed)
			run(r)
			leaks := []int{r.clear(), r.names(), r.strayed()}
			t.Logf("seed %d: %d tries, %d packets delivered; in the clear, names and strays: %v", seed, r.sent.Load(), r.delivered(), leaks)
			switch {
			case name == "no guard" && slices.Min(leaks) == 0:
				t.Error("a counter saw nothing, so the test shows nothing")
			case name != "no guard" && slices.Max(leaks) > 0:
				t.Error("the guards leaked")
			case r.sent.Load() < 400:
				t.Error("too little was sent to show anything")
			}
		})
	}
}
