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

// This passes while the bug shows. The port is one socket, as on Windows and macOS, and a flood fills it before its reader has a turn.
func TestKnownIssueAFloodDropsARemovalWhereThePortIsOneSocket(t *testing.T) {
	t.Parallel()
	system := newSystem(false, slog.Default())
	system.newSorter = newSorter
	socket, err := system.ListenUDP(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	port := socket.(*systemSocket).main
	for _, conn := range port.Conns {
		if err := conn.SetReadBuffer(10 << 10); err != nil {
			t.Fatal(err)
		}
	}
	sender, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(port.local))
	if err != nil {
		t.Fatal(err)
	}
	defer sender.Close()
	for range 200 {
		_, _ = sender.Write(bytes.Repeat([]byte{tunnelData}, 500))
	}
	if _, err := sender.Write(sealedBy(Regular{}, packet.OrderLane, 500, wanted)); err != nil {
		t.Fatal(err)
	}
	r := picky{nil, make(chan struct{}), t.Context().Done()}
	go socket.Serve(r)
	select {
	case <-r.heard:
		t.Error("the removal came")
	case <-time.After(2 * time.Second):
	}
}
