package bench

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

var (
	lineNames = flag.String("line", "", "the `LINES` for TestLine, each as MBIT/RTT/LOSS and any of /queue=MS, /bbr, /relay, /rival, /again, /clear, /turns, /narrow and /known. "+
		"LOSS is a percentage each way: 1 for single packets, 1x5 for runs that average five, or 1x20ms for outages that long")
	lineRounds = flag.Int("line.rounds", 3, "how often each program crosses each line")
	lineTrace  = flag.Bool("line.trace", false, "print the sender's TCP state for each second")
	lineLimit  = flag.Duration("line.limit", time.Minute, "when an upload is given up")
)

const studySize = 24 << 20

// TestLine is a benchmark, whose cases run side by side. Each times the first byte on a new tunnel, and then an upload of 24 MiB,
// beside a call. With rival, a flow outside the mesh has a start of 15 s. With again, the study is timed on its second upload.
// With clear, that is so too, and the losses begin only in a pause of 2 s between the two. With turns, they begin 8 s into the upload.
// With narrow, the line drops full packets from 8 s on, and says nothing of that.
// With known, the first byte and the upload go to the gateway, whose address the sender already has.
//
//	go test ./e2e/bench -run Line -v -parallel 12 -line '20/600/1 20/600/1x5' -line.limit 10m -tun.peer nebula=nebula:/usr/bin/nebula
func TestLine(t *testing.T) {
	if *lineNames == "" {
		t.Skip("needs -line")
	}
	ns.Need(t, "tc", "taskset")
	peers := everyPeer(t)
	for _, name := range strings.Fields(*lineNames) {
		for round := range *lineRounds {
			for _, peer := range peers {
				t.Run("", func(t *testing.T) {
					t.Parallel()
					newCrossing(t, name, round).measure(t, peer)
				})
			}
		}
	}
}

// A crossing is one upload over one line, from host 2 behind the modem to host 1.
type crossing struct {
	rig.Line
	name, options string
	// lossy is set once the tunnel is up. carried counts the bytes that have gone up the line since.
	lossy, narrow atomic.Bool
	carried       atomic.Int64
}

var linePattern = regexp.MustCompile(`^([0-9.]+)/(\d+)/([0-9.]+)(?:x(\d+)(ms)?)?(?:/queue=(\d+))?((?:/(?:bbr|relay|rival|again|clear|turns|narrow|known))*)$`)

func newCrossing(t *testing.T, name string, round int) *crossing {
	part := linePattern.FindStringSubmatch(name)
	if part == nil {
		t.Fatalf("cannot read the line %q", name)
	}
	milliseconds := func(text string) time.Duration { return time.Duration(number(cmp.Or(text, "0"))) * time.Millisecond }
	loss := func(way uint64) func() bool {
		random, share := rand.New(rand.NewPCG(uint64(round), way)), number(part[3])/100
		if part[5] != "" {
			return outages(random, share, milliseconds(part[4]))
		}
		return runs(random, share, number(cmp.Or(part[4], "1")))
	}
	c, up, down := &crossing{name: name, options: part[7]}, loss(0), loss(1)
	c.Line = rig.Line{Rate: part[1] + "mbit", RTT: milliseconds(part[2]), Queue: milliseconds(part[6])}
	c.LosesDown = func([]byte) bool { return c.lossy.Load() && down() }
	c.LosesUp = func(ip []byte) bool {
		c.carried.Add(int64(len(ip)))
		return c.lossy.Load() && up() || c.narrow.Load() && len(ip) > 1300
	}
	return c
}

// runs is Gilbert's model: it loses a share of the packets, in runs of a mean length.
func runs(random *rand.Rand, share, length float64) func() bool {
	losing := false
	return func() bool {
		losing = losing && random.Float64() >= 1/length || random.Float64() < share/length
		return losing
	}
}

// outages loses everything for a share of the time, in spells of one length.
func outages(random *rand.Rand, share float64, length time.Duration) func() bool {
	var begins time.Time
	return func() bool {
		now := time.Now()
		for begins = cmp.Or(begins, now.Add(-2*length)); now.After(begins.Add(length)); {
			begins = begins.Add(time.Duration(random.ExpFloat64() * float64(length) / share))
		}
		return now.After(begins)
	}
}

func (c *crossing) has(option string) bool { return strings.Contains(c.options, option) }

func (c *crossing) plug(f *fleet, host int) {
	if host == 1 {
		f.hosts[1].Plug(f.wire, "10.0.0.2/24")
		return
	}
	modem, lan := c.Lay(f.tb, f.wire)
	f.hosts[2].Plug(lan, "192.168.1.2/24").Shell("ip route add default via 192.168.1.1")
	for _, h := range f.hosts[:2] {
		h.Shell("ip route add 192.168.1.0/24 via 10.0.0.254")
	}
	if c.has("relay") {
		modem.Run("nft", "table ip wall { chain c { type filter hook forward priority 0; ip daddr 10.0.0.2 drop; ip saddr 10.0.0.2 drop; }; }")
	}
}

func (c *crossing) measure(t *testing.T, peer string) {
	cores := allowedCores(t)
	f := newFleet(t, peer, plan{size: 3, relayed: c.has("relay"), plug: c.plug, cores: func(int) []int { return cores }})
	time.Sleep(8 * time.Second) // for addresses to spread
	began := time.Now()
	peerHost := 1
	if c.has("known") {
		peerHost = 0
	}
	source, sink := c.connect(t, f.hosts[2], f.hosts[peerHost], f.addrs[peerHost])
	firstByte := time.Since(began)
	f.hosts[1].Echo(":5202")
	c.lossy.Store(!c.has("clear") && !c.has("turns"))
	var outside atomic.Int64
	if c.has("rival") {
		source, sink := c.connect(t, f.hosts[2], f.hosts[0], "10.0.0.1")
		go flood(source, sink, &outside)
		time.Sleep(15 * time.Second)
	}
	if c.has("again") || c.has("clear") {
		if upload(t, source, sink); c.has("clear") {
			time.Sleep(2 * time.Second)
			c.lossy.Store(true)
		}
		source, sink = c.connect(t, f.hosts[2], f.hosts[1], f.addrs[1])
	}
	call, ends := placeCall(t, f.hosts[2], f.addrs[1]+":5202"), trial{daemons: f.daemons[1:]}
	before, _ := ends.usage()
	outside.Store(0)
	c.carried.Store(0)
	time.AfterFunc(8*time.Second, func() {
		c.narrow.Store(c.has("narrow"))
		c.lossy.Store(true)
	})
	watched := &watchedConn{Conn: sink, last: time.Now()}
	bytes, seconds := upload(t, source, watched)
	after, _ := ends.usage()
	waits := call.waits(c.RTT)
	fmt.Printf("%s %s\tfirst byte %.1f s\t%.1f MiB in %.1f s\t%.2f Mbit/s\toutside %.2f Mbit/s\tcall +%.0f, p95 +%.0f ms\t%.3f bytes a byte\t%.2f CPU s\tsilent %.1f s\n",
		c.name, f.name, firstByte.Seconds(), bytes/(1<<20), seconds, 8e-6*bytes/seconds, 8e-6*float64(outside.Load())/seconds,
		middle(waits), quantile(waits, 0.95), float64(c.carried.Load()-outside.Load())/bytes, after-before, watched.longest.Seconds())
}

// A watchedConn notes its longest wait for data.
type watchedConn struct {
	net.Conn
	last    time.Time
	longest time.Duration
}

func (c *watchedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.last, c.longest = time.Now(), max(c.longest, time.Since(c.last))
	return n, err
}

// connect returns the two ends of a connection, once a byte has gone each way.
func (c *crossing) connect(t *testing.T, from, to *ns.Host, address string) (source, sink net.Conn) {
	must := func(_ any, err error) {
		if err != nil {
			t.Fatal(c.name, err)
		}
	}
	listener, err := ns.Inside(to, func() (net.Listener, error) { return net.Listen("tcp4", fmt.Sprint(":", loadPort)) })
	must(nil, err)
	defer listener.Close()
	dialer := net.Dialer{Timeout: 30 * time.Second, Control: useCongestion("cubic")}
	if c.has("bbr") {
		dialer.Control = useCongestion("bbr")
	}
	source, err = ns.Inside(from, func() (net.Conn, error) { return dialer.Dial("tcp4", fmt.Sprint(address, ":", loadPort)) })
	must(nil, err)
	must(source.Write([]byte{0}))
	sink, err = listener.Accept()
	must(nil, err)
	t.Cleanup(func() { source.Close(); sink.Close() })
	must(io.CopyN(sink, sink, 1))
	must(source.Read([]byte{0}))
	return source, sink
}

// upload sends a study, checks what arrives, and returns how much that was and how long it took.
func upload(t *testing.T, source, sink net.Conn) (size, seconds float64) {
	study, got, began := make([]byte, studySize), make([]byte, studySize), time.Now()
	_, _ = rand.NewChaCha8([32]byte{}).Read(study) // it never fails
	go func() {
		for piece := range slices.Chunk(study, 64<<10) {
			_, _ = source.Write(piece) // the reader notices
		}
	}()
	if *lineTrace {
		defer trace(source.(*net.TCPConn))()
	}
	_ = sink.SetDeadline(began.Add(*lineLimit))
	n, _ := io.ReadFull(sink, got) // n tells
	if !bytes.Equal(got[:n], study[:n]) {
		t.Error("the study arrived damaged")
	}
	return float64(n), time.Since(began).Seconds()
}

// trace samples a connection until the function that it returns is called, which prints the samples.
func trace(conn *net.TCPConn) (stop func()) {
	raw, _ := conn.SyscallConn() // it is open
	stopped, text := make(chan struct{}), make(chan string)
	go func() {
		samples := "window/threshold/ms/retransmitted:"
		for ticks := time.Tick(time.Second); ; {
			select {
			case <-stopped:
				text <- samples
				return
			case <-ticks:
			}
			_ = raw.Control(func(fd uintptr) {
				if s, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
					samples += fmt.Sprintf(" %d/%d/%d/%d", s.Snd_cwnd, s.Snd_ssthresh%(1<<31-1), s.Rtt/1000, s.Total_retrans)
				}
			})
		}
	}()
	return func() { close(stopped); fmt.Println(<-text) }
}
