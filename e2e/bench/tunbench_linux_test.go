package bench

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	ns "qmesh/internal/proof/netnstest"
)

var tunOnly = flag.String("tun.only", "", "a `PATTERN` for the rows to measure, which are named like veth/2/tcp1")

const tunSeconds = 2

func middle(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

// A trial is a contender that is running.
type trial struct {
	*contender
	b       *testing.B
	daemons []*ns.Process
	// spare holds the cores for the traffic's own programs.
	spare []int
}

// A result is Gbit/s and CPU seconds a GB, or else thousands of packets a second and CPU µs a packet.
type result struct{ rate, cost, p99, mib float64 }

func pinTo(cores []int) []string {
	return []string{"taskset", "-c", strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ","), "env"}
}

// start gives each end n cores of its own, except that they share eight. A wire is given the real packets, and joins them again.
func (c *contender) start(b *testing.B, cores []int, n int, wire bool) *trial {
	t := &trial{contender: c, b: b, spare: cores}
	for end, h := range c.hosts {
		h.Shell("ethtool -K eth0 " + map[bool]string{false: "tx-udp-segmentation on tso on gro off", true: "tx-udp-segmentation off tso off gro on"}[wire])
		own := cores[:n]
		if n < 8 {
			own, t.spare = cores[end*n:][:n], cores[2*n:]
		}
		t.daemons = append(t.daemons, c.up(end, pinTo(own), n))
	}
	ns.Eventually(b, c.name, func() error { _, err := c.hosts[1].Try("ping", "-c1", "-W0.2", c.server); return err })
	return t
}

func number(text string) float64 {
	value, _ := strconv.ParseFloat(text, 64)
	return value
}

func (t *trial) usage() (cpuSeconds, peakMiB float64) {
	for _, p := range t.daemons {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.PID))
		fields := strings.Fields(string(stat))
		cpuSeconds += (number(fields[13]) + number(fields[14])) / 100
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID))
		_, peak, _ := strings.Cut(string(status), "VmHWM:")
		peakMiB = max(peakMiB, number(strings.Fields(peak)[0])/1024)
	}
	return cpuSeconds, peakMiB
}

// streams returns the gigabytes that arrived. A ping runs beside them.
func (t *trial) streams(n int) (gb, p99 float64) {
	run := func(line string, port int) []string {
		return append(pinTo(t.spare), strings.Fields(fmt.Sprint(line, " ", port))...)
	}
	for i := range n {
		defer t.hosts[0].Start(run("iperf3 -s -p", 5201+i)...).Stop(os.Kill)
	}
	t.hosts[0].Shell(fmt.Sprintf("until [ $(ss -Hltn 'sport >= 5201 and sport <= 5204' | wc -l) = %d ]; do sleep 0.01; done", n))
	ping := t.hosts[1].Start(run("ping -n -i0.004 "+t.server+" -w", tunSeconds)...)
	var clients errgroup.Group
	reports := make([]struct {
		End struct {
			Received struct{ Bytes float64 } `json:"sum_received"`
		}
	}, n)
	for i := range n {
		clients.Go(func() error {
			out, err := t.hosts[1].Try(run(fmt.Sprintf("iperf3 --json -t%d -c %s -p", tunSeconds, t.server), 5201+i)...)
			return errors.Join(err, json.Unmarshal([]byte(out), &reports[i]))
		})
	}
	if err := clients.Wait(); err != nil {
		t.b.Fatal(err)
	}
	for _, report := range reports {
		gb += report.End.Received.Bytes / 1e9
	}
	times := []float64{0}
	for _, match := range regexp.MustCompile(`time=([0-9.]+)`).FindAllStringSubmatch(ping.Stop(os.Interrupt), -1) {
		times = append(times, number(match[1]))
	}
	slices.Sort(times)
	return gb, times[len(times)*99/100]
}

// flood sends 64-byte datagrams, faster than iperf3 can, and returns how many millions arrived.
func (t *trial) flood() float64 {
	sink, err := ns.Inside(t.hosts[0], func() (*net.UDPConn, error) { return net.ListenUDP("udp4", &net.UDPAddr{Port: 5201}) })
	source, dialErr := t.hosts[1].Dial("udp4", t.server+":5201", time.Second)
	if err := errors.Join(err, dialErr); err != nil {
		t.b.Fatal(err)
	}
	defer sink.Close()
	defer source.Close()
	raw, _ := sink.SyscallConn()
	_ = raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 7<<20) })
	var both errgroup.Group
	repeat := func(step func([]ipv4.Message)) {
		both.Go(func() error {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			var before, set unix.CPUSet
			for _, core := range t.spare {
				set.Set(core)
			}
			err := errors.Join(unix.SchedGetaffinity(0, &before), unix.SchedSetaffinity(0, &set))
			batch := slices.Repeat([]ipv4.Message{{Buffers: [][]byte{make([]byte, 64)}}}, 64)
			for began := time.Now(); time.Since(began) < tunSeconds*time.Second; {
				step(batch)
			}
			return errors.Join(err, unix.SchedSetaffinity(0, &before))
		})
	}
	from, to, count := ipv4.NewPacketConn(source.(*net.UDPConn)), ipv4.NewPacketConn(sink), 0
	repeat(func(batch []ipv4.Message) { _, _ = from.WriteBatch(batch, 0) })
	repeat(func(batch []ipv4.Message) {
		n, _ := to.ReadBatch(batch, unix.MSG_DONTWAIT)
		if count += max(n, 0); n < len(batch) {
			time.Sleep(time.Millisecond) // or the tunnel would pay for waking it
		}
	})
	if err := errors.Join(err, both.Wait()); err != nil {
		t.b.Fatal(err)
	}
	return float64(count) / 1e6
}

func (t *trial) measure(load string) (r result) {
	before, _ := t.usage()
	units, scale := 0.0, 8.0
	if load == "udp64" {
		units, scale = t.flood(), 1000
	} else {
		units, r.p99 = t.streams(int(number(load[len("tcp"):])))
	}
	after, peak := t.usage()
	r.rate, r.cost, r.mib = scale*units/tunSeconds, (after-before)/units, peak
	return r
}

func allowedCores(b *testing.B) (cores []int) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil || allowed.Count() < 8 {
		b.Skip("needs eight cores")
	}
	for core := 0; len(cores) < min(allowed.Count(), 10); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// BenchmarkTUN loads each tunnel in turn, once a round, on the first eight or more cores that it is allowed.
//
//	go test ./e2e/bench -run - -bench 'TUN$' -benchtime 3x -timeout 1h -tun.peer wg=wireguard:/usr/bin/wireguard-go -tun.peer nebula=nebula:/usr/bin/nebula
func BenchmarkTUN(b *testing.B) {
	ns.Need(b, "ping", "iperf3", "ethtool", "taskset")
	cores := allowedCores(b)
	var contenders []*contender
	for _, peer := range append([]string{"qmesh=qmesh:" + ns.Build(b, "qmesh/cmd/qmesh")}, tunPeers...) {
		contenders = append(contenders, newContender(b, peer))
	}
	wanted, results := regexp.MustCompile(*tunOnly), map[string][]result{}
	var rows []string
	for b.Loop() {
		for _, shape := range []string{"veth/1/", "veth/2/", "veth/8/", "wire/1/", "wire/2/", "wire/8/"} {
			loads := slices.DeleteFunc([]string{"tcp1", "tcp4", "udp64"}, func(load string) bool { return !wanted.MatchString(shape + load) })
			for _, c := range contenders[:min(len(loads), 1)*len(contenders)] {
				t := c.start(b, cores, int(number(shape[5:6])), shape[:4] == "wire")
				for _, load := range loads {
					results[shape+load+c.name] = append(results[shape+load+c.name], t.measure(load))
					rows = append(rows, shape+load)
				}
				for _, p := range t.daemons {
					p.Stop(os.Interrupt)
				}
			}
		}
	}
	fmt.Println("\nmedians: Gbit/s or kpps (range), CPU s/GB or µs/packet, a ping's p99 in ms, peak RSS in MiB")
	for _, row := range slices.Compact(slices.Sorted(slices.Values(rows))) {
		for _, c := range contenders {
			var rates, costs, p99s, mibs []float64
			for _, r := range results[row+c.name] {
				rates, costs, p99s, mibs = append(rates, r.rate), append(costs, r.cost), append(p99s, r.p99), append(mibs, r.mib)
			}
			fmt.Printf("%s %s\t%.1f (%.1f-%.1f)\t%.2f\t%.1f\t%.0f\n", row, c.name, middle(rates), slices.Min(rates), slices.Max(rates), middle(costs), middle(p99s), middle(mibs))
		}
	}
	b.ReportMetric(0, "ns/op")
}
