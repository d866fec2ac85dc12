package transport

import (
	"log/slog"
	"net/netip"
	"testing"

	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/udp"
)

func TestADeviceWithNoDSCPIsSentNoMarks(t *testing.T) {
	open := func(noDSCP bool) (*Mux, *systemPort) {
		socket, err := newSystem(false, slog.New(slog.DiscardHandler)).ListenUDP(netip.MustParseAddrPort("127.0.0.1:0"))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { socket.Close() })
		return &Mux{socket: socket, config: Config{NoDSCP: noDSCP}}, socket.(*systemSocket).main
	}
	hub, hubsPort := open(false)
	laptop, laptopsPort := open(true)
	check := make([]byte, packet.Overhead+1)
	check[0], check[packet.MarkOffset] = packet.FirstSealed, packet.Mark+byte(packet.LeaseLane)
	arrived := make(chan packet.TOS, 1)
	for _, conn := range laptopsPort.Conns {
		go readUDP(conn, 256, func(d datagram) { arrived <- d.tos })
	}
	const call = 46<<2 | packet.ECT0
	marks := func() [2]packet.TOS {
		hub.socket.SendEach([]udp.Datagram{{Data: check, To: laptopsPort.local}})
		ofCheck := <-arrived
		hub.socket.SendBatch([][]byte{{0: tunnelData, 63: 0}}, laptopsPort.local, call)
		return [2]packet.TOS{ofCheck, <-arrived}
	}
	if got := marks(); got[1] != call {
		t.Fatalf("unasked, the hub sent the marks %v", got)
	}
	sends := laptop.withRequests([]route.Send{{Hop: route.Hop{Addr: hubsPort.local}, Packet: packet.Packet{Type: packet.Message}}})
	if len(sends) != 2 {
		t.Fatalf("the laptop sends %d packets, want a request too", len(sends))
	}
	hub.take(sends[0].Packet, route.Hop{Addr: laptopsPort.local})
	if got := marks(); got != [2]packet.TOS{0, packet.ECT0} {
		t.Errorf("once asked, the hub sent the marks %v", got)
	}
}
