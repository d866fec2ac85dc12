package transport

import (
	"bytes"
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"time"

	"qmesh/internal/network/packet"
)

// linksOnly is a Receiver that never finishes with anything but a link's packet.
type linksOnly struct {
	heard chan struct{}
	done  <-chan struct{}
}

func (linksOnly) Moved() {}

func (l linksOnly) Receive(data []byte, _ int, _ netip.AddrPort) {
	if packet.TypeOf(data) == packet.Link || packet.IsPiece(data) && data[len(data)-1] == 0x40 {
		l.heard <- struct{}{}
	} else {
		<-l.done
	}
}

// Signatures meet over the links, so those must not wait at a hub behind what tunnels ask of it.
func TestALinksPacketsWaitBehindNoOthers(t *testing.T) {
	t.Parallel()
	socket, err := newSystem(false, slog.Default()).ListenUDP(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	done := make(chan struct{})
	defer close(done)
	r := linksOnly{make(chan struct{}, 3), done}
	go socket.Serve(r)
	conn, err := net.DialUDP("udp", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(socket.Port())})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for lane := range packet.DataLane {
		message := make([]byte, packet.Overhead)
		message[0], message[packet.MarkOffset] = packet.FirstSealed, packet.Mark+byte(lane)
		_, _ = conn.Write(message)
	}
	_, _ = conn.Write([]byte{tunnelData, 0, 0, 0})
	_, _ = conn.Write([]byte{0x40, 0, 0, 0})
	// QUIC's handshake, and any large message before the path has been measured, comes in pieces.
	for _, piece := range packet.Split(bytes.Repeat([]byte{0x40}, 1200), packet.SafeSize, 0) {
		_, _ = conn.Write(piece)
	}
	for heard := range cap(r.heard) {
		select {
		case <-r.heard:
		case <-time.After(15 * time.Second):
			t.Fatalf("all but %d are stuck", heard)
		}
	}
}
