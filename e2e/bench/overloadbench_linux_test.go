package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"qmesh/internal/network/packet"
	ns "qmesh/internal/proof/netnstest"
)

var (
	overloadProgram = flag.String("overload.program", "", "another qmesh `PROGRAM` for BenchmarkOverload to run")
	overloadRate    = flag.Int("overload.rate", 100_000, "the `PACKETS` a second that BenchmarkOverload offers")
)

// BenchmarkOverload offers a server on TUN far more than it can carry with a tenth of a core. Meanwhile
// a nurse's laptop sends it 50 packets a second, and each round removes a thief that does the same.
//
//	go test ./e2e/bench -run - -bench Overload -benchtime 1x
func BenchmarkOverload(b *testing.B) {
	ns.Need(b)
	program := *overloadProgram
	if program == "" {
		program = ns.Build(b, "qmesh/cmd/qmesh")
	}
	for _, c := range []struct {
		name string
		load func(*siege, context.Context)
	}{
		{"members", (*siege).fromMembers},
		{"outbound", (*siege).fromServer},
		{"thief", (*siege).fromThief},
		{"stranger", func(s *siege, ctx context.Context) { s.fromStranger(ctx, 1) }},
		{"strangers", func(s *siege, ctx context.Context) { s.fromStranger(ctx, 500) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				newSiege(b, program).run(c.load)
			}
		})
	}
}

// A stream is one kind of traffic, on a port of its own.
type stream struct {
	address          string
	sent, got        atomic.Int64
	latest, lastSeen atomic.Int64
}

type siege struct {
	*ns.Mesh
	b                *testing.B
	server, nurse    *ns.Device
	members, thieves []*ns.Device
	load             *stream
	running          sync.WaitGroup
}

func newSiege(b *testing.B, program string) *siege {
	s := &siege{Mesh: ns.NewMeshOf(b, program, 1, "--lease", "20s"), b: b}
	s.Gateway.Daemon.Stop(syscall.SIGINT)
	s.Gateway.Up("--json")
	s.server, s.nurse = s.Join("server", "clinic"), s.Join("nurse", "clinic")
	s.server.Daemon.Stop(syscall.SIGINT)
	s.server.Env = []string{"GOMAXPROCS=1"}
	s.server.Up("--json")
	for i := range 5 {
		s.members, s.thieves = append(s.members, s.Join(fmt.Sprint("member", i), "clinic")), append(s.thieves, s.Join(fmt.Sprint("thief", i), "clinic"))
	}
	s.load = s.listen(s.server, 7000)
	return s
}

func (s *siege) listen(d *ns.Device, port int) *stream {
	conn, err := ns.Inside(d.Host, func() (*net.UDPConn, error) { return net.ListenUDP("udp", &net.UDPAddr{Port: port}) })
	if err != nil {
		s.b.Fatal(err)
	}
	s.b.Cleanup(func() { conn.Close() })
	_ = conn.SetReadBuffer(4 << 20)
	t := &stream{address: fmt.Sprint(d.Addr, ":", port)}
	go func() {
		buf := make([]byte, 2000)
		for _, err := conn.Read(buf); err == nil; _, err = conn.Read(buf) {
			now := time.Now().UnixNano()
			t.got.Add(1)
			t.lastSeen.Store(now)
			t.latest.Store(max(t.latest.Load(), now-int64(binary.BigEndian.Uint64(buf))))
		}
	}()
	return t
}

// pour writes what next returns, at a rate, from some ports in turn.
func (s *siege) pour(ctx context.Context, from *ns.Host, to string, ports, rate int, next func() []byte) {
	conns := make([]net.Conn, ports)
	for i := range conns {
		var err error
		if conns[i], err = from.Dial("udp", to, time.Second); err != nil {
			s.b.Fatal(err)
		}
		s.b.Cleanup(func() { conns[i].Close() })
	}
	s.running.Go(func() {
		for began, sent := time.Now(), 0; ctx.Err() == nil; sent++ {
			if early := time.Duration(sent)*time.Second/time.Duration(rate) - time.Since(began); early > time.Millisecond {
				time.Sleep(early)
			}
			_, _ = conns[sent%ports].Write(next())
		}
	})
}

func (s *siege) send(ctx context.Context, from *ns.Device, t *stream, rate int) {
	buf := make([]byte, 200)
	s.pour(ctx, from.Host, t.address, 1, rate, func() []byte {
		t.sent.Add(1)
		binary.BigEndian.PutUint64(buf, uint64(time.Now().UnixNano()))
		return buf[:8+rand.N(len(buf)-8)] // so that few can be joined
	})
}

// fromMembers has each send half as much as the one before.
func (s *siege) fromMembers(ctx context.Context) {
	for i, d := range s.members {
		s.send(ctx, d, s.load, *overloadRate>>(i+1))
	}
}

func (s *siege) fromServer(ctx context.Context) {
	s.load = s.listen(s.members[0], 7000)
	s.send(ctx, s.server, s.load, *overloadRate)
}

func (s *siege) fromThief(ctx context.Context) { s.send(ctx, s.thieves[2], s.load, *overloadRate) }

// fromStranger sends junk of every kind that the port sorts.
func (s *siege) fromStranger(ctx context.Context, ports int) {
	junk := [][]byte{bytes.Repeat([]byte{4}, 100), bytes.Repeat([]byte{packet.LinkBits}, 100)}
	for _, size := range []int{100, 500} {
		for lane := range packet.DataLane {
			data := bytes.Repeat([]byte{packet.FirstSealed}, size)
			data[packet.MarkOffset] = packet.Mark + byte(lane)
			junk = append(junk, data)
		}
	}
	s.pour(ctx, s.NewHost("stranger"), "10.0.0.2:41820", ports, *overloadRate, func() []byte { return junk[rand.N(len(junk))] })
}

// starve lets the server's daemon run for 2 ms in every 20.
func (s *siege) starve(ctx context.Context) {
	for ctx.Err() == nil {
		_ = syscall.Kill(s.server.Daemon.PID, syscall.SIGSTOP)
		time.Sleep(18 * time.Millisecond)
		_ = syscall.Kill(s.server.Daemon.PID, syscall.SIGCONT)
		time.Sleep(2 * time.Millisecond)
	}
}

// eventsOf returns the times of a daemon's events of one kind, by the device that they name.
func eventsOf(d *ns.Device, kind string) map[string]time.Time {
	times := map[string]time.Time{}
	for line := range strings.Lines(d.Daemon.Output()) {
		var e struct {
			Time        time.Time
			Msg, Device string
		}
		if json.Unmarshal([]byte(line), &e) == nil && e.Msg == kind {
			times[e.Device] = e.Time
		}
	}
	return times
}

func (s *siege) run(load func(*siege, context.Context)) {
	defer s.running.Wait()
	ctx, end := context.WithCancel(s.b.Context())
	defer end()
	nurse, stolen := s.listen(s.server, 7001), map[string]*stream{}
	s.send(ctx, s.nurse, nurse, 50)
	for i, d := range s.thieves {
		stolen[d.Name] = s.listen(s.server, 7002+i)
		s.send(ctx, d, stolen[d.Name], 50)
	}
	s.running.Go(func() { s.starve(ctx) })
	time.Sleep(2 * time.Second)

	loaded, unload := context.WithCancel(ctx)
	began, sent, got := time.Now(), nurse.sent.Load(), nurse.got.Load()
	load(s, loaded)
	for _, d := range s.thieves {
		time.Sleep(4 * time.Second)
		s.Sign(0, "remove", d.Name)
	}
	time.Sleep(4 * time.Second)
	unload()
	took := time.Since(began).Seconds()
	s.b.ReportMetric(float64(s.load.sent.Load())/took, "offered/s")
	s.b.ReportMetric(float64(s.load.got.Load())/took, "carried/s")
	s.b.ReportMetric(100*float64(nurse.got.Load()-got)/float64(nurse.sent.Load()-sent), "nurse-%")
	time.Sleep(2 * time.Second)
	s.b.ReportMetric(float64(max(s.load.latest.Load(), nurse.latest.Swap(0)))/1e6, "latest-ms")
	time.Sleep(2 * time.Second)
	s.b.ReportMetric(float64(nurse.latest.Load())/1e6, "latest-after-ms")

	var worst time.Duration
	signed, barred := eventsOf(s.Gateway, "barred"), eventsOf(s.server, "barred")
	for name, t := range stolen {
		if barred[name].IsZero() || t.got.Load() == 0 {
			s.b.Fatalf("%s was never barred, or never heard", name)
		}
		worst = max(worst, barred[name].Sub(signed[name]), time.Unix(0, t.lastSeen.Load()).Sub(signed[name]))
	}
	s.b.ReportMetric(float64(worst)/1e6, "cut-off-ms")
	s.b.ReportMetric(float64(len(eventsOf(s.server, "lapsed"))), "lapsed")
}
