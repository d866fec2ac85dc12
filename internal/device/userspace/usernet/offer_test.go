package usernet

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func TestAServiceThatHangsHoldsUpNoOtherPort(t *testing.T) {
	self, caller := netip.MustParseAddr("10.0.0.1"), tcpip.AddrFrom4([4]byte{10, 0, 0, 2})
	s := New(Config{MTU: 1280, Self: func() netip.Addr { return self }})
	defer s.Close()
	dialled, released := make(chan uint16, 2*openingShare), make(chan struct{})
	defer close(released)
	for _, port := range []uint16{104, 200} {
		if err := s.Offer(port, func(func() (net.Conn, error)) { dialled <- port; <-released }); err != nil {
			t.Fatal(err)
		}
	}
	call := func(from, to uint16) {
		const headroom, size = 64, header.IPv4MinimumSize + header.TCPMinimumSize
		buf, own := make([]byte, headroom+size), tcpip.AddrFrom4(self.As4())
		ip, segment := header.IPv4(buf[headroom:]), header.TCP(buf[headroom+header.IPv4MinimumSize:])
		ip.Encode(&header.IPv4Fields{TotalLength: size, TTL: 64, Protocol: uint8(header.TCPProtocolNumber), SrcAddr: caller, DstAddr: own})
		ip.SetChecksum(^ip.CalculateChecksum())
		segment.Encode(&header.TCPFields{SrcPort: from, DstPort: to, DataOffset: header.TCPMinimumSize, Flags: header.TCPFlagSyn, WindowSize: 1000})
		segment.SetChecksum(^checksum.Checksum(segment, header.PseudoHeaderChecksum(header.TCPProtocolNumber, caller, own, header.TCPMinimumSize)))
		if _, err := s.Write([][]byte{buf}, headroom); err != nil {
			t.Fatal(err)
		}
		select {
		case <-dialled:
		case <-time.After(time.Minute):
			t.Fatalf("port %d was not dialled", to)
		}
	}
	for i := range uint16(openingShare) {
		call(1000+i, 200)
	}
	call(999, 104)
}
