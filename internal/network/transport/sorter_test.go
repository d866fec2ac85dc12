package transport

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/udp"
)

func TestTheProgramSortsPacketsAsLaneOfDoes(t *testing.T) {
	s := newSorter(nil, 0)
	rapid.Check(t, func(t *rapid.T) {
		var data []byte
		first := rapid.SampledFrom([]byte{1, 4, packet.FirstSealed, 0x11, 0x12, packet.FirstPiece, 0x40, 0xff}).Draw(t, "first")
		for _, kind := range rapid.SliceOfN(rapid.ByteRange(packet.Forward, packet.Forwarded), 0, packet.MaxRelays).Draw(t, "relays") {
			if first != packet.FirstPiece {
				data = packet.Header{Kind: kind}.Append(data)
			}
		}
		body := make([]byte, packet.LongestCheck+rapid.IntRange(0, 1).Draw(t, "longer"))
		body[0], body[1], body[6] = first, rapid.Byte().Draw(t, "serial"), 2
		body[packet.MarkOffset] = rapid.OneOf(rapid.Byte(), rapid.ByteRange(packet.Mark-1, packet.Mark+4)).Draw(t, "mark")
		data = append(data, body...)
		want, pkt := int(packet.LaneOf(data)), packet.Parse(data, nil)
		switch {
		case pkt.Type == packet.Link && want != int(packet.SetupLane): // by which it is sent, split and queued on TCP
			t.Fatalf("a link's packet is in lane %d", want)
		case pkt.Type == packet.Link:
			want = linkQueue
		case pkt.IsRemoval(), packet.IsPiece(data) && want == int(packet.OrderLane):
			want = RemovalQueue
		}
		if got := s.queueOf(data); got != want {
			t.Fatalf("queue %d and not %d", got, want)
		}
	})
}

// picky is a Receiver that never finishes with a packet unless its last byte is wanted.
type picky struct {
	regulars []Regular
	heard    chan struct{}
	done     <-chan struct{}
}

const wanted = 0x40

func (picky) Moved()                {}
func (p picky) Regulars() []Regular { return p.regulars }

func (p picky) Origin(data []byte, _ netip.AddrPort) Origin {
	if slices.ContainsFunc(p.regulars, func(r Regular) bool { return r.Ticket == packet.TicketOf(data) }) {
		return FromMember
	}
	return Unproven
}

func (p picky) Receive(data []byte, _ int, _ netip.AddrPort) {
	if data[len(data)-1] == wanted {
		p.heard <- struct{}{}
	} else {
		<-p.done
	}
}

func sealedBy(r Regular, lane packet.Lane, size int, last byte) []byte {
	data := append(append([]byte{packet.FirstSealed}, r.Key[:]...), packet.Mark+byte(lane))
	data = binary.BigEndian.AppendUint16(data, uint16(r.Ticket))
	return append(append(data, make([]byte, size-len(data)-1)...), last)
}

// eachSorter runs a test with a port that the kernel sorts where it can, and with one that is sorted as on other systems.
func eachSorter(t *testing.T, regulars []Regular, test func(t *testing.T, s *Sorter, send, expect func(data ...[]byte))) {
	for name, sorter := range map[string]func(*udp.Conn, uint32) *Sorter{"native": NewSorter, "by hand": newSorter} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			system := newSystem(false, slog.Default())
			system.newSorter = sorter
			socket, err := system.ListenUDP(netip.MustParseAddrPort("127.0.0.1:0"))
			if err != nil {
				t.Fatal(err)
			}
			defer socket.Close()
			port, r := socket.(*systemSocket).main, picky{regulars, make(chan struct{}), t.Context().Done()}
			if second, err := newSystem(false, slog.Default()).ListenUDP(port.local); err == nil {
				second.Close()
				t.Error("a second daemon can share the port")
			}
			go socket.Serve(r)
			conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(port.local))
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			send := func(all ...[]byte) {
				for _, data := range all {
					_, _ = conn.Write(data)
				}
			}
			test(t, port.Sorter, send, func(all ...[]byte) {
				t.Helper()
				for _, data := range all {
					send(data)
					select {
					case <-r.heard:
					case <-time.After(15 * time.Second):
						t.Fatalf("a packet of %d bytes that starts with %#x is stuck", len(data), data[0])
					}
				}
			})
		})
	}
}

func TestNoQueueWaitsBehindAnother(t *testing.T) {
	eachSorter(t, nil, func(_ *testing.T, _ *Sorter, send, expect func(...[]byte)) {
		relayed := func(data []byte) []byte { return append(packet.Header{Kind: packet.Forward}.Append(nil), data...) }
		order := sealedBy(Regular{}, packet.OrderLane, 500, wanted)
		for range 1000 { // which is more than their buffers hold
			send(relayed(append([]byte{tunnelData}, make([]byte, 30_000)...)), relayed(sealedBy(Regular{}, packet.SetupLane, 30_000, 0)))
			expect(relayed(sealedBy(Regular{}, packet.LeaseLane, 100, wanted)))
		}
		expect(sealedBy(Regular{}, packet.OrderLane, 80, wanted))
		send(sealedBy(Regular{}, packet.LeaseLane, 100, 0), sealedBy(Regular{}, packet.OrderLane, 80, 0))
		// QUIC's handshake, and any large message before the path has been measured, comes in pieces.
		expect([]byte{0x40, 0, 0, wanted})
		expect(packet.Split(bytes.Repeat([]byte{wanted}, 1200), packet.SafeSize, 0)...)
		send([]byte{0x40, 0, 0, 0})
		expect(order, relayed(order))
		expect(packet.Split(append(order, bytes.Repeat([]byte{wanted}, 2000)...), packet.SafeSize, 0)...)
	})
}

func regularsOf(count int) (all []Regular) {
	for i := range count {
		all = append(all, Regular{Key: wire.Key{0xff, byte(i)}, Ticket: packet.Ticket(1000 + i)})
	}
	return all
}

// flood returns how many of a sender's packets were taken before the rest were shut out.
func flood(s *Sorter, data []byte, r Receiver) (taken int) {
	for range 100 * removalBurst {
		if s.Admit(data, len(data), netip.AddrPort{}, r) {
			taken++
		}
	}
	return taken
}

func TestAFloodOfFalseOrdersLeavesTheQueueToTheRegulars(t *testing.T) {
	regulars := regularsOf(maxRegulars)
	hub, thief, stranger := regulars[0], regulars[1], Regular{Key: wire.Key{1}, Ticket: 1}
	for name, flooder := range map[string]Regular{"stranger": stranger, "regular": thief, "forger of the hub's key": {Key: hub.Key, Ticket: 3}} {
		t.Run(name, func(t *testing.T) {
			eachSorter(t, regulars, func(t *testing.T, s *Sorter, send, expect func(...[]byte)) {
				junk := sealedBy(flooder, packet.OrderLane, 500, 0)
				if taken := flood(s, junk, picky{regulars: regulars}); taken > 4*removalBurst {
					t.Errorf("%d were taken", taken)
				}
				send(junk) // which holds up the reader that gets it
				large := append(sealedBy(hub, packet.OrderLane, 500, wanted), bytes.Repeat([]byte{wanted}, 2000)...)
				expect(large, sealedBy(regulars[2], packet.OrderLane, 500, wanted))
				expect(packet.Split(large, packet.SafeSize, packet.RemovalSerial(7, hub.Ticket))...)
			})
		})
	}
}

func TestASenderThatIsShutOutIsStillHeardAmongTheChecks(t *testing.T) {
	regulars := regularsOf(maxRegulars)
	eachSorter(t, regulars, func(_ *testing.T, s *Sorter, _, expect func(...[]byte)) {
		order := sealedBy(Regular{}, packet.OrderLane, 500, wanted)
		flood(s, order, picky{regulars: regulars})
		expect(order)
	})
}

func TestAFloodedQueueFollowsTheRegularsAndOpensAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, all := newSorter(nil, 0), regularsOf(2)
		r := &changing{picky: picky{heard: make(chan struct{})}, before: all[:1], after: all[1:]}
		admitted := func() (keys []Regular) {
			return slices.DeleteFunc(slices.Clone(all), func(r Regular) bool { return s.queueOf(sealedBy(r, packet.OrderLane, 500, 0)) != RemovalQueue })
		}
		flood(s, sealedBy(Regular{}, packet.OrderLane, 500, 0), r)
		first := admitted()
		close(r.heard)
		time.Sleep(2 * time.Second)
		second := admitted()
		time.Sleep(shutFor)
		if !slices.Equal(first, r.before) || !slices.Equal(second, r.after) || !slices.Equal(admitted(), all) {
			t.Errorf("admitted %d, then %d, then %d", len(first), len(second), len(admitted()))
		}
	})
}

// changing has other regulars once heard is closed.
type changing struct {
	picky
	before, after []Regular
}

func (c *changing) Regulars() []Regular {
	select {
	case <-c.heard:
		return c.after
	default:
		return c.before
	}
}

// Each caller of a late hub may repeat an order, and so may every other hub.
func TestThousandsOfMembersSendAnOrderAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, r := newSorter(nil, 0), picky{regulars: regularsOf(mostBudgets + 100)}
		for _, member := range slices.Repeat(r.regulars, 3) {
			if order := sealedBy(member, packet.OrderLane, 700, 0); !s.Admit(order, len(order), netip.AddrPort{}, r) {
				t.Fatalf("the member with ticket %d was shut out", member.Ticket)
			}
		}
	})
}
