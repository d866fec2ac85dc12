package bench

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	ns "qmesh/internal/proof/netnstest"
)

var (
	tunRows = flag.String("tun.rows", "veth/1/cubic1 veth/1/requests1 veth/1/udp1 veth/1/udp3 veth/2/idle0 veth/3/cubic1 veth/3/cubic4 veth/4/cubic1 veth/4/bbr1 veth/4/cubic4 "+
		"wire/2/cubic1 wire/4/cubic4 nogro/1/cubic1",
		"the `ROWS` to measure, each as LINK/CORES/LOAD. LINK is veth, wire or nogro, and CORES are for each end. LOAD is cubic, bbr, udp, requests or idle, and a number of flows")
	tunPeriod = flag.Duration("tun.period", 300*time.Millisecond, "how long each load is timed in a round")
)

// offloads has the settings of each kind of link. veth passes large packets whole. On a wire the kernel cuts them and joins
// them again. With no GRO they arrive one by one, as they do from a slow link.
var offloads = map[string]string{
	"veth":  "tx-udp-segmentation on tso on gro off",
	"wire":  "tx-udp-segmentation off tso off gro on",
	"nogro": "tx-udp-segmentation off tso off gro off",
}

// A setting is a kind of link, and the cores that each end has to itself.
type setting struct {
	link  string
	cores int
}

type row struct {
	name string
	setting
	load
}

func parseRows(b *testing.B) (rows []row) {
	for _, name := range strings.Fields(*tunRows) {
		part := regexp.MustCompile(`^(\w+)/([1-9])/(cubic|bbr|udp|requests|idle)(\d+)$`).FindStringSubmatch(name)
		if part == nil || offloads[part[1]] == "" {
			b.Fatalf("cannot read the row %q", name)
		}
		rows = append(rows, row{name, setting{part[1], int(number(part[2]))}, load{part[3], int(number(part[4]))}})
	}
	return rows
}

func quantile(values []float64, share float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[int(share*float64(len(values)))]
}

func middle(values []float64) float64 { return quantile(values, 0.5) }

func pinTo(cores []int) []string {
	return []string{"taskset", "-c", strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ","), "env"}
}

func allowedCores(b testing.TB) (cores []int) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		b.Fatal(err)
	}
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

func (c *contender) plug(link string) {
	c.hosts[0].Shell("ip link add eth0 type veth peer name eth0 netns " + c.hosts[1].PID())
	for end, h := range c.hosts {
		h.Shell(fmt.Sprintf("ip addr add 10.0.0.%d/24 dev eth0; ip link set eth0 up; ethtool -K eth0 %s", end+1, offloads[link]))
	}
}

func (c *contender) start(b *testing.B, cores []int, s setting) *trial {
	c.plug(s.link)
	t := &trial{contender: c, b: b, spare: cores[2*s.cores:]}
	for end := range c.hosts {
		t.daemons = append(t.daemons, c.up(end, pinTo(cores[end*s.cores:][:s.cores]), s.cores))
	}
	ns.Eventually(b, c.name, func() error { _, err := c.hosts[1].Try("ping", "-c1", "-W0.2", c.server); return err })
	t.measure(load{"cubic", 1}, 200*time.Millisecond) // so that it has found the path's MTU
	return t
}

func (t *trial) end() {
	for _, p := range t.daemons {
		p.Stop(os.Interrupt)
	}
	t.hosts[0].Shell("ip link del eth0")
}

// pair loads the trials in a random order in each round, so that the machine's drift cancels out of their ratios.
func (r row) pair(trials []*trial, rounds int) (results [][]result) {
	results = make([][]result, len(trials))
	for range rounds {
		for _, i := range rand.Perm(len(trials)) {
			results[i] = append(results[i], trials[i].measure(r.load, *tunPeriod))
		}
	}
	return results
}

const tunHeading = "medians: Mbit/s or kpps (range), the first's rate over this one's [quartiles], CPU s/GB or µs/packet, a ping's p50 and p99 in ms, peak RSS in MiB"

func describe(results, first []result) string {
	var rates, ratios, costs, pings []float64
	for round, r := range results {
		rates, costs, pings = append(rates, r.rate), append(costs, r.cost), append(pings, r.pings...)
		if r.rate > 0 {
			ratios = append(ratios, first[round].rate/r.rate)
		}
	}
	return fmt.Sprintf("%.1f (%.0f-%.0f)\t%.2f [%.2f-%.2f]\t%.2f\t%.2f %.1f\t%.0f", middle(rates), slices.Min(rates), slices.Max(rates),
		middle(ratios), quantile(ratios, 0.25), quantile(ratios, 0.75), middle(costs), middle(pings), quantile(pings, 0.99), results[len(results)-1].mib)
}

// program returns the build that QMESH names, or else makes one.
func program(b testing.TB) string {
	if name := os.Getenv("QMESH"); name != "" {
		return name
	}
	return ns.Build(b, "qmesh/cmd/qmesh")
}

// everyPeer returns this qmesh, and then those of -tun.peer.
func everyPeer(tb testing.TB) []string {
	return append([]string{"qmesh=qmesh:" + program(tb)}, tunPeers...)
}

func countRounds(b *testing.B) (rounds int) {
	for b.Loop() {
		if rounds++; rounds > 1000 {
			b.Fatal("give the number of rounds, as in -benchtime 11x")
		}
	}
	return rounds
}

// BenchmarkTUN compares tunnels between two namespaces. It leaves out a row unless it has one core more than both ends take.
//
//	go test ./e2e/bench -run - -bench 'TUN$' -benchtime 11x -timeout 1h -tun.peer wg=wireguard:/usr/bin/wireguard-go -tun.peer nebula=nebula:/usr/bin/nebula
func BenchmarkTUN(b *testing.B) {
	ns.Need(b, "ping", "ethtool", "taskset")
	cores, rounds := allowedCores(b), countRounds(b)
	var contenders []*contender
	for _, peer := range everyPeer(b) {
		contenders = append(contenders, newContender(b, peer))
	}
	fmt.Println(tunHeading)
	rows := slices.DeleteFunc(parseRows(b), func(r row) bool { return 2*r.cores >= len(cores) })
	for len(rows) > 0 {
		s := rows[0].setting
		var trials []*trial
		for _, c := range contenders {
			trials = append(trials, c.start(b, cores, s))
		}
		for ; len(rows) > 0 && rows[0].setting == s; rows = rows[1:] {
			results := rows[0].pair(trials, rounds)
			for i, t := range trials {
				fmt.Printf("%s %s\t%s\n", rows[0].name, t.name, describe(results[i], results[0]))
			}
		}
		for _, t := range trials {
			t.end()
		}
	}
	b.ReportMetric(0, "ns/op")
}
