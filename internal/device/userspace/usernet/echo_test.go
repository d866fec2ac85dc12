package usernet

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/device/tunnel/ippacket"
)

func TestAnEchoOfAnySizeForAHostIsHandedOnWhole(t *testing.T) {
	const mtu = 1280
	var requests []header.IPv4
	s := New(Config{MTU: mtu, Self: func() netip.Addr { return netip.MustParseAddr("10.0.0.1") }, Echo: func(request header.IPv4) { requests = append(requests, request) }})
	defer s.Close()
	laptop, scanner := tcpip.AddrFrom4([4]byte{10, 0, 0, 2}), tcpip.AddrFrom4([4]byte{192, 168, 1, 9})
	for _, size := range []int{8, 1256, 1257, 1408, 65515} {
		buf, body := ippacket.New(laptop, scanner, uint8(header.ICMPv4ProtocolNumber), size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(body[4:])
		header.ICMPv4(body).SetType(header.ICMPv4Echo)
		header.ICMPv4(body).SetChecksum(^checksum.Checksum(body, 0))
		requests = nil
		for _, fragment := range slices.Backward(ippacket.Fragments(buf[ippacket.Headroom:], mtu)) {
			if _, err := s.Write([][]byte{append(make([]byte, ippacket.Headroom), fragment...)}, ippacket.Headroom); err != nil || len(fragment) > mtu {
				t.Fatalf("a fragment of %d bytes: %v", len(fragment), err)
			}
		}
		if len(requests) != 1 || requests[0].DestinationAddress() != scanner || !bytes.Equal(requests[0].Payload()[4:], body[4:]) {
			t.Errorf("a request of %d bytes was handed on %d times, or wrongly", size, len(requests))
		}
	}
	if !s.outbox.empty() {
		t.Error("the stack answered in the host's name")
	}
}
