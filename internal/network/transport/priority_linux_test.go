package transport

import (
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/net/bpf"
	"pgregory.net/rapid"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
)

func TestTheKernelSortsPacketsAsLaneOfDoes(t *testing.T) {
	vm, err := bpf.NewVM(laneProgram())
	if err != nil {
		t.Fatal(err)
	}
	rapid.Check(t, func(t *rapid.T) {
		var data []byte
		first := rapid.SampledFrom([]byte{1, 4, packet.FirstSealed, 0x11, 0x12, packet.FirstPiece, 0x40, 0xff}).Draw(t, "first")
		for _, kind := range rapid.SliceOfN(rapid.ByteRange(packet.Forward, packet.Forwarded), 0, packet.MaxRelays).Draw(t, "relays") {
			if first != packet.FirstPiece {
				data = packet.Header{Kind: kind}.Append(data)
			}
		}
		body := make([]byte, 100)
		body[0], body[1], body[6] = first, rapid.Byte().Draw(t, "serial"), 2
		body[packet.MarkOffset] = rapid.OneOf(rapid.Byte(), rapid.ByteRange(packet.Mark-1, packet.Mark+4)).Draw(t, "mark")
		data = append(data, body...)
		want := uint32(packet.LaneOf(data))
		if packet.TypeOf(body) == packet.Link {
			if want != uint32(packet.SetupLane) { // by which it is sent, split and queued on TCP
				t.Fatalf("a link's packet is in lane %d", want)
			}
			want = linkSocket
		}
		if got, err := vm.Run(data); err != nil || uint32(got) != want {
			t.Fatalf("socket %d and not %d: %v", got, want, err)
		}
	})
}

// stuck is a Receiver that never finishes with a tunnel's packet or a handshake.
type stuck struct {
	heard chan packet.Lane
	done  <-chan struct{}
}

func (stuck) Moved() {}

func (s stuck) Receive(data []byte, _ int, _ netip.AddrPort) {
	if lane := packet.LaneOf(data); lane <= packet.LeaseLane {
		s.heard <- lane
	} else {
		<-s.done
	}
}

func TestOrdersAndLeasesPassAFullSocket(t *testing.T) {
	t.Parallel()
	socket, err := newSystem(false, slog.Default()).ListenUDP(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	addr, r := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), socket.Port()), stuck{make(chan packet.Lane, 2), t.Context().Done()}
	if second, err := newSystem(false, slog.Default()).ListenUDP(addr); err == nil {
		second.Close()
		t.Error("a second daemon can share the port")
	}
	go socket.Serve(r)
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(addr))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	key := wire.KeyFromSeed([32]byte{1})
	pair, _ := packet.NewPair(key.Exchange(), key.Public(), key.Public(), wire.Hash{})
	send := func(p packet.Packet, count int) {
		p = p.Wrap(packet.Forward, key.Public())
		for data := p.Append(nil, pair); count > 0; count-- {
			_, _ = conn.Write(data)
		}
	}
	send(packet.Packet{Type: packet.Tunnel, Body: append([]byte{4}, make([]byte, 30_000)...)}, 1000)
	send(packet.Packet{Type: packet.Message, Channel: packet.Handshakes, Body: make([]byte, 30_000)}, 1000)
	for _, channel := range []packet.Channel{packet.Urgent, packet.Replica} {
		send(packet.Packet{Type: packet.Message, Channel: channel}, 1)
		select {
		case <-r.heard:
		case <-time.After(15 * time.Second):
			t.Fatalf("a message on channel %d is stuck", channel)
		}
	}
}
