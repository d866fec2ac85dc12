package bench

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	ns "qmesh/internal/proof/netnstest"
)

var crowdSize = flag.Int("crowd", 200, "the clients of BenchmarkCrowd's gateway, up to 250")

// BenchmarkRelay compares relays. The three daemons and the traffic each have a quarter of the cores.
//
//	go test ./e2e/bench -run - -bench Relay$ -benchtime 5x -tun.peer nebula=nebula:/usr/bin/nebula
func BenchmarkRelay(b *testing.B) {
	ns.Need(b, "ping", "bridge", "taskset")
	cores, rounds := allowedCores(b), countRounds(b)
	each := max(len(cores)/4, 1)
	quarter := func(i int) []int { return cores[i*each%len(cores):][:each] }
	plug := func(f *fleet, host int) {
		f.hosts[host].Plug(f.wire, fmt.Sprintf("10.0.0.%d/24", host+1))
		f.wire.Shell(fmt.Sprintf("bridge link set dev port%d isolated on", host))
	}
	var trials []*trial
	for _, peer := range everyPeer(b) {
		f := newFleet(b, peer, plan{size: 3, relayed: true, plug: plug, cores: quarter})
		f.reach(2, 1)
		t := &trial{contender: &contender{name: f.name, server: f.addrs[1], hosts: [2]*ns.Host(f.hosts[1:])}, b: b, daemons: f.daemons, spare: quarter(3)}
		t.measure(load{"cubic", 1}, 500*time.Millisecond) // so that it has found the path's MTU
		trials = append(trials, t)
	}
	results := row{load: load{"cubic", 1}}.pair(trials, rounds)
	fmt.Println(tunHeading)
	for i, t := range trials {
		fmt.Printf("relay %s\t%s\n", t.name, describe(results[i], results[0]))
	}
	b.ReportMetric(0, "ns/op")
}

// BenchmarkCrowd has a gateway on one core serve clients that each have a LAN of their own. The client of rank r
// fetches 2 MiB / r at a time, and at least 10 KiB. The "ping" is the time of a fetch by the lighter half.
//
//	go test ./e2e/bench -run - -bench Crowd -benchtime 5x -tun.period 2s -tun.peer nebula=nebula:/usr/bin/nebula
func BenchmarkCrowd(b *testing.B) {
	ns.Need(b, "ping", "taskset")
	cores, rounds := allowedCores(b), countRounds(b)
	if len(cores) < 2 {
		b.Skip("needs two cores")
	}
	var crowds []*crowd
	for _, peer := range everyPeer(b) {
		crowds = append(crowds, newCrowd(b, peer, cores))
	}
	results := make([][]result, len(crowds))
	for range rounds {
		for _, i := range rand.Perm(len(crowds)) {
			results[i] = append(results[i], crowds[i].measure())
		}
	}
	fmt.Println(tunHeading)
	for i, c := range crowds {
		fmt.Printf("crowd %s\t%s\n", c.name, describe(results[i], results[0]))
	}
	b.ReportMetric(0, "ns/op")
}

// A crowd is a fleet in which each client has a connection to the anchor.
type crowd struct {
	*fleet
	router *ns.Host
	conns  []net.Conn
}

func fetchSize(client int) int { return max(2<<20/(client+1), 10<<10) }

func newCrowd(b *testing.B, peer string, cores []int) *crowd {
	c := new(crowd)
	c.fleet = newFleet(b, peer, plan{
		size: 1 + *crowdSize,
		plug: func(f *fleet, host int) { c.plugClient(f, host, cores) },
		cores: func(host int) []int {
			if host == 0 {
				return cores[:1]
			}
			return cores[1+host%(len(cores)-1):][:1]
		},
	})
	listener, err := ns.Inside(c.hosts[0], func() (net.Listener, error) {
		config := net.ListenConfig{Control: useCongestion("cubic")}
		config.SetMultipathTCP(false)
		return config.Listen(context.Background(), "tcp4", fmt.Sprint(":", loadPort))
	})
	if err != nil {
		b.Fatal(err)
	}
	defer listener.Close()
	for i, h := range c.hosts[1:] {
		c.reach(i+1, 0)
		client, err := h.Dial("tcp4", fmt.Sprint(c.addrs[0], ":", loadPort), 20*time.Second)
		if err != nil {
			b.Fatal(err)
		}
		server, err := listener.Accept()
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { client.Close(); server.Close() })
		go answer(server, make([]byte, fetchSize(i)))
		c.conns = append(c.conns, client)
	}
	return c
}

// answer sends the data for each byte that it reads.
func answer(conn net.Conn, data []byte) {
	for _, err := conn.Read(data[:1]); err == nil; _, err = conn.Read(data[:1]) {
		_, _ = conn.Write(data) // the next read fails too
	}
}

// plugClient fixes the neighbours on each cable, since the kernel's table of those that it learns is shared and small.
func (c *crowd) plugClient(f *fleet, host int, cores []int) {
	if c.router == nil {
		c.router = ns.NewHost(f.tb, "router").Plug(f.wire, "10.0.0.254/24")
		c.router.Shell("echo 1 > /proc/sys/net/ipv4/ip_forward")
		f.hosts[0].Shell("ip route add 192.168.0.0/16 via 10.0.0.254")
		steer(f.wire, "port0", cores[1:])
		steer(f.hosts[0], "eth0", cores[:1])
	}
	const end = `echo 1 > /proc/sys/net/ipv6/conf/%[4]s/disable_ipv6; ip addr add 192.168.%[1]d.%[2]d/24 dev %[4]s; ip link set %[4]s up
		ip neigh add 192.168.%[1]d.%[3]d lladdr 02:00:00:00:00:0%[3]d dev %[4]s nud permanent;`
	cable := fmt.Sprint("c", host)
	c.router.Shell(fmt.Sprintf("ip link add %s address 02:00:00:00:00:01 type veth peer name eth0 address 02:00:00:00:00:02 netns %s;", cable, f.hosts[host].PID()) + fmt.Sprintf(end, host, 1, 2, cable))
	f.hosts[host].Shell(fmt.Sprintf(end, host, 2, 1, "eth0") + fmt.Sprintf("ip route add default via 192.168.%d.1", host))
}

// steer has some cores run the kernel's receive path for a link, as with a card. Otherwise veth runs that on the sender's.
func steer(h *ns.Host, link string, cores []int) {
	var mask uint32
	for _, core := range cores {
		mask |= 1 << core
	}
	h.Shell(fmt.Sprintf("mkdir -p sys; mount -t sysfs none sys; echo %x > sys/class/net/%s/queues/rx-0/rps_cpus; umount sys", mask, link))
}

func (c *crowd) measure() (r result) {
	var clients sync.WaitGroup
	var arrived atomic.Int64
	var ended atomic.Bool
	fetches := make([][]float64, len(c.conns))
	for i, conn := range c.conns {
		clients.Go(func() {
			for buf := make([]byte, fetchSize(i)); !ended.Load(); arrived.Add(int64(len(buf))) {
				began := time.Now()
				_ = conn.SetDeadline(began.Add(20 * time.Second))
				_, _ = conn.Write(buf[:1]) // the read fails too
				if _, err := io.ReadFull(conn, buf); err != nil {
					c.tb.Error(c.name, err)
					return
				}
				fetches[i] = append(fetches[i], time.Since(began).Seconds()*1e3)
			}
		})
	}
	time.Sleep(*tunPeriod / 2)
	gateway := trial{daemons: c.daemons[:1]}
	before, _ := gateway.usage()
	early, began := arrived.Load(), time.Now()
	time.Sleep(*tunPeriod)
	bytes, seconds := float64(arrived.Load()-early), time.Since(began).Seconds()
	after, peak := gateway.usage()
	ended.Store(true)
	clients.Wait()
	for _, light := range fetches[len(fetches)/2:] {
		r.pings = append(r.pings, light...)
	}
	r.rate, r.cost, r.mib = 8e-6*bytes/seconds, 1e9*(after-before)/bytes, peak
	return r
}
