package transport

import (
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/udp"
)

// sluggish is a Receiver that takes a millisecond over each packet that is not wanted. Once stuck, it never finishes with one.
type sluggish struct {
	picky
	stuck atomic.Bool
}

func (s *sluggish) Receive(data []byte, segment int, from netip.AddrPort) {
	if s.stuck.Load() || data[len(data)-1] == wanted {
		s.picky.Receive(data, segment, from)
	}
	time.Sleep(time.Millisecond)
}

func TestAFloodDrownsNoOtherSender(t *testing.T) {
	through := func(origin byte, data []byte) []byte {
		return append(packet.Header{Kind: packet.Forwarded, Key: wire.Key{origin}}.Append(nil), data...)
	}
	check := func(last byte) []byte { return sealedBy(Regular{}, packet.OrderLane, 100, last) }
	for name, c := range map[string]struct {
		ip string
		// sources is how many the flood has. With none it comes from the regular's address.
		sources    int
		junk, good []byte
	}{
		"checks":                 {"127.0.0.1", 1, check(0), check(wanted)},
		"over IPv6":              {"::1", 1, check(0), check(wanted)},
		"from many addresses":    {"127.0.0.1", censusSize, check(0), check(wanted)},
		"the regular is relayed": {"127.0.0.1", censusSize, check(0), through(2, check(wanted))},
		"through a hub":          {"127.0.0.1", 0, through(1, check(0)), through(2, check(wanted))},
		"too short to sort":      {"127.0.0.1", 1, []byte{packet.FirstSealed}, check(wanted)},
		"false orders":           {"127.0.0.1", 1, sealedBy(Regular{Key: wire.Key{9}, Ticket: 9}, packet.OrderLane, 500, 0), check(wanted)},
		"leases":                 {"127.0.0.1", 1, sealedBy(Regular{}, packet.LeaseLane, 100, 0), sealedBy(Regular{}, packet.LeaseLane, 100, wanted)},
		"tunnels":                {"127.0.0.1", 2, []byte{tunnelData, 0, 0, 0}, []byte{tunnelData, 0, 0, wanted}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			socket, err := newSystem(false, slog.Default()).ListenUDP(netip.AddrPortFrom(netip.MustParseAddr(c.ip), 0))
			if err != nil {
				t.Skip(err)
			}
			defer socket.Close()
			port := socket.(*systemSocket).main
			for _, conn := range port.Conns {
				_ = conn.SetReadBuffer(100 << 10)
			}
			var conns []*net.UDPConn
			for range 1 + c.sources {
				conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(port.local))
				if err != nil {
					t.Fatal(err)
				}
				defer conn.Close()
				conns = append(conns, conn)
			}
			regular, flooders := conns[0], conns[min(c.sources, 1):]
			addr := regular.LocalAddr().(*net.UDPAddr).AddrPort()
			r := &sluggish{picky: picky{[]Regular{{Addr: addr, Relay: addr, Origin: packet.IDOf(wire.Key{2})}}, make(chan struct{}, 1000), t.Context().Done()}}
			go socket.Serve(r)
			random := rand.New(rand.NewPCG(1, 1))
			flood := func(count int) {
				for range count {
					_, _ = flooders[random.IntN(len(flooders))].Write(c.junk)
				}
			}
			spilled := func() bool {
				port.mu.Lock()
				defer port.mu.Unlock()
				return port.floods.any()
			}
			heard := func(within time.Duration) bool {
				_, _ = regular.Write(c.good)
				select {
				case <-r.heard:
					return true
				case <-time.After(within):
					return false
				}
			}
			for end := time.Now().Add(30 * time.Second); !spilled(); time.Sleep(10 * time.Millisecond) {
				if flood(censusSize); time.Now().After(end) {
					t.Fatal("the flood goes unnoticed")
				}
			}
			for !heard(time.Second) { // and so the queue holds no more of the flood
			}
			r.stuck.Store(true)
			for range 5 {
				if flood(1000); !heard(15 * time.Second) {
					t.Fatal("the other sender's packet is lost")
				}
			}
		})
	}
}

func TestTheKernelTakesTheLargestProgram(t *testing.T) {
	socket, err := newSystem(false, slog.Default()).ListenUDP(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	s, regulars := socket.(*systemSocket).main.Sorter, regularsOf(maxRegulars)
	for i := range regulars {
		regulars[i].Addr = netip.AddrPortFrom(netip.IPv6Loopback(), uint16(i))
	}
	s.list(regulars)
	for queue := range spills {
		for from := range sender(2 * mostHeavy) {
			s.floods.blame(queue, map[sender]int{^from: censusSize - 1, 7: 1}, time.Now())
		}
	}
	if err := attach(s.Conns[0], s.program()); err != nil || slices.Contains(s.floods.strangers[:], time.Time{}) {
		t.Errorf("%d instructions: %v", len(s.program()), err)
	}
	if s.floods.expire(time.Now().Add(time.Second)); s.floods.any() {
		t.Error("a sender is spilled for good")
	}
}

func TestATunnelKeepsItsQueueUntilAnotherNeedsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSorter(nil, 0)
		count := s.censusTaker(int(packet.DataLane), picky{})
		for i := range 1000 {
			if !count(udp.Message{From: netip.MustParseAddrPort("192.0.2.1:1")}, i) {
				t.Fatal("it was moved, which would reorder its packets for nobody's good")
			}
		}
		if count(udp.Message{From: netip.MustParseAddrPort("192.0.2.2:1")}, 1000); !s.spilling.Load() {
			t.Error("it was not moved")
		}
		if time.Sleep(2 * shutFor); s.spilling.Load() {
			t.Error("it was moved for good")
		}
	})
}
