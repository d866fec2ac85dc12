package tunnel_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/base/batch"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/device/tunnel/ippacket"
	"qmesh/internal/device/tunnel/repair"
	"qmesh/internal/device/tunnel/shaper"
	. "qmesh/internal/device/tunnel/tunneltest"
	"qmesh/internal/device/tunnel/wg"
)

// newWorld is what the gate's tests call.
var newWorld = NewWorld

func TestTheGateHoldsWithRepairForcedOn(t *testing.T) {
	defer func() { newWorld = NewWorld }()
	var parity uint64
	newWorld = func(t testing.TB, names ...string) *World {
		w := NewWorld(t, names...)
		w.ForceRepair()
		t.Cleanup(func() {
			for _, n := range w.Nodes() {
				parity += n.Stats().Parity
			}
		})
		return w
	}
	for name, test := range map[string]func(*testing.T){
		"views": TestPublishingAViewClosesTheGate, "lapses": TestLapseAndWake, "sources": TestSourceMustBeTheSenders,
		"phones": TestRemovingAPhoneKeepsItsGatewaysTunnels, "batches": TestNoBatchOutlastsABarALapseOrASleep,
		"the shaper": TestNoQueuedPacketOutlastsARemovalOrALapse,
	} {
		if parity = 0; t.Run(name, test) && parity == 0 {
			t.Errorf("%s: no parity was sent", name)
		}
	}
	t.Run("handshakes", TestHeldPacketsAreJudgedAgain) // in which nothing leaves
}

// An upload is a TCP connection from a to b, 600 ms apart.
type upload struct {
	w    *World
	a, b *Node
	sent uint32
	// got lists the numbers of the segments that b's stack was given.
	got []uint32
	mu  sync.Mutex
	// The line loses the next losing segments. It loses all parity or all requests while those are set.
	losing               atomic.Int32
	noParity, noRequests atomic.Bool
}

const segmentSize = 1000

func newUpload(t *testing.T, sender tunnel.Config) *upload {
	u := &upload{w: NewWorld(t, "gateway", "a", "b")}
	u.w.Delay = 300 * time.Millisecond
	u.a, u.b = u.w.UpWith("a", sender), u.w.Up("b")
	u.a.Far.Store(true)
	u.a.Host.Out <- TCPSegment(u.a.Member.Addr, u.b.Member.Addr, header.TCPFlagSyn)
	time.Sleep(2 * time.Second)
	u.w.SetLoss(u.loses)
	synctest.Wait()
	u.b.Host.Written = func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.got = append(u.got, header.TCP(u.b.Host.Writing().Payload()).SequenceNumber()/segmentSize)
	}
	u.send(30)
	return u
}

func (u *upload) loses(from, _ *Node, body []byte) bool {
	switch {
	case wg.KindOf(body) != wg.Transport:
		m, _ := envelope.Decode(body)
		_, request := m.(envelope.Missed)
		return request && u.noRequests.Load()
	case repair.IsParity(body):
		return u.noParity.Load()
	case from != u.a || len(body) < segmentSize:
		return false
	}
	return u.losing.Add(-1) >= 0
}

func (u *upload) send(segments int) {
	for range segments {
		source, target := tcpip.AddrFrom4(u.a.Member.Addr.As4()), tcpip.AddrFrom4(u.b.Member.Addr.As4())
		buf, body := ippacket.New(source, target, policy.TCP, header.TCPMinimumSize+segmentSize)
		ippacket.EncodeTCP(body, 0, header.TCPFields{SrcPort: 7, DstPort: 7, Flags: header.TCPFlagAck, SeqNum: 1 + u.sent*segmentSize, AckNum: 1})
		u.a.Host.Out <- buf[ippacket.Headroom:]
		u.sent++
		time.Sleep(2 * time.Millisecond)
	}
}

// startParity loses one segment, and waits for its repair.
func (u *upload) startParity() {
	u.losing.Store(1)
	u.send(30)
	time.Sleep(1500 * time.Millisecond)
}

// settled waits for all that may still come, and returns what has.
func (u *upload) settled() []uint32 {
	time.Sleep(3 * time.Second)
	return u.arrived()
}

func (u *upload) arrived() []uint32 {
	synctest.Wait()
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Clone(u.got)
}

func TestLostSegmentsArriveInOrder(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		u := newUpload(t, tunnel.Config{})
		if u.settled(); u.a.Stats().Parity+u.a.Stats().Repeated > 0 || len(u.b.Losses()) > 0 {
			t.Fatalf("on a clean line: %+v", u.a.Stats())
		}
		u.send(30)
		u.startParity()
		for _, run := range []int32{1, 2, 40} {
			u.noRequests.Store(run < 40)
			u.losing.Store(run)
			u.send(100)
			time.Sleep(time.Second)
		}
		if got := u.settled(); len(got) != int(u.sent) || !slices.IsSorted(got) {
			t.Errorf("of %d segments these came: %v", u.sent, got)
		}
		if s := u.b.Stats(); s.Repairs.Lost != 44 || s.Repairs.Repaired != 44 || len(s.Drops) > 0 || len(u.b.Losses()) != 1 {
			t.Errorf("%+v, and %v", s, u.b.Losses())
		}
	})
}

func TestRepairsGoOnThroughARekey(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		u := newUpload(t, tunnel.Config{})
		for began := time.Now(); time.Since(began) < wg.RekeyAfterTime+5*time.Second; time.Sleep(time.Second) {
			u.send(10)
			u.losing.Store(1)
			u.send(30)
		}
		if got := u.settled(); len(got) != int(u.sent) || !slices.IsSorted(got) || u.a.Stats().Handshakes != 2 {
			t.Errorf("%d of %d segments came, after %d handshakes", len(got), u.sent, u.a.Stats().Handshakes)
		}
	})
}

// gVisor's stack cannot run in simulated time.
func TestUserspaceStacksAreRepairedBothWays(t *testing.T) {
	w := NewWorld(t, "gateway", "archive", "laptop")
	w.Delay = 50 * time.Millisecond
	archive, laptop, full := w.UpUserspace("archive", tunnel.Config{}), w.UpUserspace("laptop", tunnel.Config{}), map[*Node]int{}
	archive.Far.Store(true)
	laptop.Far.Store(true)
	w.SetLoss(func(from, _ *Node, body []byte) bool {
		full[from] += len(body) / tunnel.DefaultMTU
		return len(body) > tunnel.DefaultMTU && full[from]%60 == 0
	})
	go EchoStreams(Must(archive.Listen(104)))
	conn := Must(laptop.Dial(t.Context(), "tcp", "archive:104"))
	defer conn.Close()
	for sent := 0; min(archive.Stats().Repairs.Repaired, laptop.Stats().Repairs.Repaired) < 3; sent++ {
		if err := Exchange(conn, 200_000); err != nil || sent == 50 {
			t.Fatalf("%v, after %+v and %+v", err, archive.Stats(), laptop.Stats())
		}
	}
}

func TestUplinkOffRepairsNothing(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		u := newUpload(t, tunnel.Config{Uplink: shaper.Uplink{Off: true}})
		if u.startParity(); len(u.settled()) != int(u.sent)-1 {
			t.Errorf("%d of %d segments came", len(u.arrived()), u.sent)
		}
	})
}

func TestRepairsCountAgainstTheUplinksRate(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		u := newUpload(t, tunnel.Config{Uplink: shaper.Uplink{Rate: 2 * shaper.Mbit}})
		time.Sleep(time.Second)
		bytes := 0
		u.w.SetLoss(func(from, _ *Node, body []byte) bool {
			if from == u.a && wg.KindOf(body) == wg.Transport {
				bytes += len(body) - wg.Overhead + shaper.Overhead
			}
			return false
		})
		u.a.TakeEnvelope(u.b.Member.Key, envelope.Missed{Parity: repair.MaxParity}.Encode())
		u.send(2500)
		u.w.SetLoss(nil)
		if rate := shaper.Rate(bytes * 8 / 5); rate > 2*shaper.Mbit || u.a.Stats().Parity < 100 {
			t.Errorf("%.0f bit/s left, with %d messages of parity", rate, u.a.Stats().Parity)
		}
	})
}

// Each way sets up one segment that only a repair can still deliver, calls happen with the device whose gate is to stop that, and returns the segment.
var repairs = map[string]func(u *upload, happen func(judge, peer *Node)) uint32{
	"a repeat": func(u *upload, happen func(judge, peer *Node)) uint32 {
		u.noParity.Store(true)
		u.losing.Store(1)
		u.send(2)
		happen(u.a, u.b)
		return u.sent - 2
	},
	"parity": func(u *upload, happen func(judge, peer *Node)) uint32 {
		u.noRequests.Store(true)
		u.send(1)
		u.losing.Store(1)
		u.send(2)
		happen(u.a, u.b)
		return u.sent - 2
	},
	"a rebuilt segment": func(u *upload, happen func(judge, peer *Node)) uint32 {
		u.noRequests.Store(true)
		u.losing.Store(1)
		u.send(2)
		time.Sleep(u.w.Delay + 20*time.Millisecond)
		happen(u.b, u.a)
		return u.sent - 2
	},
	"a held segment": func(u *upload, happen func(judge, peer *Node)) uint32 {
		u.noRequests.Store(true)
		u.noParity.Store(true)
		u.losing.Store(1)
		u.send(2)
		time.Sleep(u.w.Delay + 20*time.Millisecond)
		happen(u.b, u.a)
		return u.sent - 1
	},
}

func TestNoRepairOutlastsTheGate(t *testing.T) {
	onlyPings := roster.Change{Networks: []roster.NetworkEdit{{Name: "clinic", Rules: &[]roster.Rule{{Proto: policy.ICMP}}}}}
	for name, c := range map[string]struct {
		happen func(judge, peer *Node)
		passes bool
	}{
		"a bar":              {happen: func(judge, peer *Node) { judge.Quietly(Bar(peer)) }},
		"a bar that is told": {happen: func(judge, peer *Node) { judge.Publish(Bar(peer)) }},
		"a lapse":            {happen: func(judge, _ *Node) { judge.Quietly(LeaseUntil(1)) }},
		"a sleep":            {happen: func(judge, peer *Node) { sleepBeside(judge.World, peer) }},
		"a new rule":         {happen: func(judge, _ *Node) { judge.World.Change(onlyPings, judge) }},
		"any other change":   {happen: func(judge, _ *Node) { judge.Quietly(LeaseUntil(time.Hour)) }, passes: true},
	} {
		for way, arrange := range repairs {
			SimulateCase(t, name+", "+way, func(t *testing.T) {
				u := newUpload(t, tunnel.Config{})
				u.startParity()
				segment := arrange(u, func(judge, peer *Node) {
					if slices.Contains(u.arrived(), u.sent-1) {
						t.Fatal("nothing is held")
					}
					c.happen(judge, peer)
				})
				if passed := slices.Contains(u.settled(), segment); passed != c.passes {
					t.Errorf("the segment passed: %v", passed)
				}
			})
		}
	}
}

// The segment has been sealed, and so has left a gap in the counters.
func TestWhatTheGateStoppedIsNotRepairedOnceItOpens(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		u := newUpload(t, tunnel.Config{})
		u.startParity()
		u.send(5)
		stopped, ahead := u.sent, u.a.Outbound().Take(batch.AllFlows)
		u.send(1)
		u.a.Quietly(Bar(u.b))
		u.a.Outbound().Finish(ahead, batch.AllFlows, func() {})
		u.a.Quietly(func(v *view.View) { v.Barred = nil })
		u.send(30)
		if got := u.settled(); slices.Contains(got, stopped) || len(got) != int(u.sent)-1 {
			t.Errorf("segment %d was stopped, and these came: %v", stopped, got)
		}
	})
}

func TestWhatArrivesDuringALapseDoesNotWaitForItsEnd(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		u := newUpload(t, tunnel.Config{})
		u.noRequests.Store(true)
		u.losing.Store(1)
		u.send(2)
		time.Sleep(100 * time.Millisecond)
		u.send(1)
		time.Sleep(u.w.Delay - 50*time.Millisecond)
		u.b.Quietly(LeaseUntil(1))
		time.Sleep(100 * time.Millisecond)
		u.b.Quietly(LeaseUntil(time.Hour))
		if got := u.settled(); slices.Contains(got, u.sent-1) {
			t.Errorf("these came: %v", got)
		}
	})
}
