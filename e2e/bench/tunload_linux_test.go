package bench

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	ns "qmesh/internal/proof/netnstest"
)

const loadPort = 5201

// A load is what the client sends: TCP streams with a congestion control, flows of 64-byte datagrams, requests, or nothing.
type load struct {
	kind  string // cubic, bbr, udp, requests or idle
	flows int
}

// A trial is a contender that is running.
type trial struct {
	*contender
	b       *testing.B
	daemons []*ns.Process
	// spare holds the cores for the traffic's own threads.
	spare []int
}

// A result is Mbit/s and CPU seconds a GB, or else thousands of packets or replies a second and CPU µs for each.
type result struct {
	rate, cost, mib float64
	pings           []float64
}

// traffic is a load that is flowing.
type traffic struct {
	*trial
	threads sync.WaitGroup
	ended   atomic.Bool
	// arrived counts bytes, datagrams or replies.
	arrived atomic.Int64
	// streams are blocking sockets, which Go's poller does not watch.
	streams []int
	flows   []net.Conn
}

// measure lets a load settle for half of period, and then times it for period. A ping runs beside it.
func (t *trial) measure(l load, period time.Duration) (r result) {
	f := &traffic{trial: t}
	toRate, toCost := 8e-6, 1e9
	switch l.kind {
	case "idle":
	case "udp":
		f.startDatagrams(l.flows)
		toRate, toCost = 1e-3, 1e6
	case "requests":
		f.startRequests(l.flows)
		toRate, toCost = 1e-3, 1e6
	default:
		f.startStreams(l.kind, l.flows)
	}
	time.Sleep(period / 2)
	ping := t.hosts[1].Start(append(pinTo(t.spare), "ping", "-n", fmt.Sprint("-i", max(0.004, period.Seconds()/300)), t.server)...)
	before, _ := t.usage()
	early, began := f.arrived.Load(), time.Now()
	time.Sleep(period)
	arrived, took := float64(f.arrived.Load()-early), time.Since(began)
	after, peak := t.usage()
	for _, match := range regexp.MustCompile(`time=([0-9.]+)`).FindAllStringSubmatch(ping.Stop(os.Interrupt), -1) {
		r.pings = append(r.pings, number(match[1]))
	}
	f.stop()
	if r.mib = peak; arrived > 0 {
		r.rate, r.cost = toRate*arrived/took.Seconds(), toCost*(after-before)/arrived
	}
	return r
}

func number(text string) float64 {
	value, _ := strconv.ParseFloat(text, 64)
	return value
}

func (t *trial) usage() (cpuSeconds, peakMiB float64) {
	for _, p := range t.daemons {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", p.PID))
		for _, thread := range threads {
			stat, _ := os.ReadFile(thread)
			nanoseconds, _, _ := strings.Cut(string(stat), " ")
			cpuSeconds += number(nanoseconds) / 1e9
		}
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID))
		_, peak, _ := strings.Cut(string(status), "VmHWM:")
		peakMiB = max(peakMiB, number(strings.Fields(peak)[0])/1024)
	}
	return cpuSeconds, peakMiB
}

func (t *trial) must(errs ...error) {
	if err := errors.Join(errs...); err != nil {
		t.b.Fatal(t.name, ": ", err)
	}
}

// repeat runs step on a thread of its own, on the spare cores, until the traffic stops.
func (f *traffic) repeat(step func()) {
	f.threads.Go(func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		var before, spare unix.CPUSet
		for _, core := range f.spare {
			spare.Set(core)
		}
		err := errors.Join(unix.SchedGetaffinity(0, &before), unix.SchedSetaffinity(0, &spare))
		for !f.ended.Load() {
			step()
		}
		if err := errors.Join(err, unix.SchedSetaffinity(0, &before)); err != nil {
			f.b.Error(err)
		}
	})
}

func (f *traffic) target() string {
	return netip.AddrPortFrom(netip.MustParseAddr(f.server), loadPort).String()
}

func useCongestion(name string) func(_, _ string, raw syscall.RawConn) error {
	return func(_, _ string, raw syscall.RawConn) (err error) {
		closed := raw.Control(func(fd uintptr) {
			err = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
		})
		return errors.Join(closed, err)
	}
}

// connect adds the two ends of each of n connections to the streams.
func (f *traffic) connect(congestion string, n int) {
	listener, err := ns.Inside(f.hosts[0], func() (*net.TCPListener, error) { return net.ListenTCP("tcp4", &net.TCPAddr{Port: loadPort}) })
	f.must(err)
	defer listener.Close()
	dialer := net.Dialer{Timeout: 10 * time.Second, Control: useCongestion(congestion)}
	for range n {
		from, err := ns.Inside(f.hosts[1], func() (net.Conn, error) { return dialer.Dial("tcp4", f.target()) })
		f.must(err, listener.SetDeadline(time.Now().Add(dialer.Timeout)))
		to, err := listener.Accept()
		f.must(err)
		f.streams = append(f.streams, f.detach(from), f.detach(to))
	}
}

// startRequests has each connection send 200 bytes, and wait for them to come back.
func (f *traffic) startRequests(n int) {
	f.connect("cubic", n)
	for ends := range slices.Chunk(f.streams, 2) {
		request, reply := make([]byte, 200), make([]byte, 200)
		f.repeat(func() {
			size, _ := unix.Read(ends[1], reply)
			_, _ = unix.Write(ends[1], reply[:max(size, 0)])
		})
		f.repeat(func() {
			_, _ = unix.Write(ends[0], request)
			if size, _ := unix.Read(ends[0], request); size > 0 {
				f.arrived.Add(1)
			}
		})
	}
}

func (f *traffic) startStreams(congestion string, n int) {
	f.connect(congestion, n)
	for ends := range slices.Chunk(f.streams, 2) {
		out, in := make([]byte, 128<<10), make([]byte, 128<<10)
		f.repeat(func() { _, _ = unix.Write(ends[0], out) })
		f.repeat(func() {
			size, _ := unix.Read(ends[1], in)
			f.arrived.Add(int64(max(size, 0)))
		})
	}
}

// detach turns a connection into a blocking socket, which resets the connection when it is closed.
func (f *traffic) detach(conn net.Conn) (socket int) {
	defer conn.Close()
	raw, err := conn.(*net.TCPConn).SyscallConn()
	f.must(err, conn.(*net.TCPConn).SetLinger(0))
	f.must(raw.Control(func(fd uintptr) { socket, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }))
	f.must(err, unix.SetNonblock(socket, false))
	return socket
}

// startDatagrams sends faster than iperf3 can.
func (f *traffic) startDatagrams(n int) {
	newBatch := func() []ipv4.Message { return slices.Repeat([]ipv4.Message{{Buffers: [][]byte{make([]byte, 64)}}}, 64) }
	sink, err := ns.Inside(f.hosts[0], func() (*net.UDPConn, error) { return net.ListenUDP("udp4", &net.UDPAddr{Port: loadPort}) })
	f.must(err)
	raw, _ := sink.SyscallConn()
	f.must(raw.Control(func(fd uintptr) { f.must(unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 7<<20)) }))
	f.flows = append(f.flows, sink)
	for range n {
		source, err := f.hosts[1].Dial("udp4", f.target(), time.Second)
		f.must(err)
		f.flows = append(f.flows, source)
		from, batch := ipv4.NewPacketConn(source.(*net.UDPConn)), newBatch()
		f.repeat(func() { _, _ = from.WriteBatch(batch, 0) })
	}
	to, batch := ipv4.NewPacketConn(sink), newBatch()
	f.repeat(func() {
		count, _ := to.ReadBatch(batch, unix.MSG_DONTWAIT)
		if f.arrived.Add(int64(max(count, 0))); count < len(batch) {
			time.Sleep(time.Millisecond) // or the tunnel would pay for waking it
		}
	})
}

// stop returns once the daemons have worked off their queues, so that the next contender has the cores to itself.
func (f *traffic) stop() {
	f.ended.Store(true)
	for _, socket := range f.streams {
		_ = unix.Shutdown(socket, unix.SHUT_RDWR) // which wakes its thread
	}
	f.threads.Wait()
	for _, socket := range f.streams {
		unix.Close(socket)
	}
	for _, conn := range f.flows {
		conn.Close()
	}
	for was, busy := 0.0, true; busy; time.Sleep(10 * time.Millisecond) {
		now, _ := f.usage()
		was, busy = now, now-was > 0.002
	}
}
