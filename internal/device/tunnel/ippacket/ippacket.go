// Package ippacket reads IPv4 packets, and builds those that the daemon sends itself.
package ippacket

import (
	"net"
	"net/netip"

	"golang.org/x/net/icmp"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/wg"
)

// Headroom is the space in front of a packet, for WireGuard's header or the TUN interface's.
const Headroom = wg.HeaderSize

// Addr converts an IPv4 address of gVisor's.
func Addr(a tcpip.Address) netip.Addr { return netip.AddrFrom4(a.As4()) }

// Payload returns what follows the header of a whole IPv4 packet of one protocol.
func Payload(packet []byte, proto uint8, least int) ([]byte, bool) {
	h := header.IPv4(packet)
	if !h.IsValid(len(packet)) || h.Protocol() != proto || h.FragmentOffset() != 0 || len(h.Payload()) < least {
		return nil, false
	}
	return h.Payload(), true
}

// New returns an IPv4 packet behind headroom, and its payload to fill in.
func New(src, dst tcpip.Address, proto uint8, size int) (buf, body []byte) {
	buf = make([]byte, Headroom+header.IPv4MinimumSize+size)
	h := header.IPv4(buf[Headroom:])
	h.Encode(&header.IPv4Fields{TotalLength: uint16(len(h)), TTL: 64, Protocol: proto, SrcAddr: src, DstAddr: dst})
	h.SetChecksum(^h.CalculateChecksum())
	return buf, h[header.IPv4MinimumSize:]
}

// NewReply is New back to the sender of request. It also returns the sum of the pseudo-header.
func NewReply(request header.IPv4, size int) (buf, body []byte, sum uint16) {
	src, dst := request.DestinationAddress(), request.SourceAddress()
	buf, body = New(src, dst, request.Protocol(), size)
	return buf, body, header.PseudoHeaderChecksum(request.TransportProtocol(), src, dst, uint16(size))
}

// Fragments cuts a packet or a fragment to an MTU, and leaves out its options.
func Fragments(whole header.IPv4, mtu int) (fragments []header.IPv4) {
	payload, room := whole.Payload(), (mtu-header.IPv4MinimumSize)&^7
	for offset := 0; offset < len(payload); offset += room {
		buf, body := New(whole.SourceAddress(), whole.DestinationAddress(), whole.Protocol(), min(room, len(payload)-offset))
		copy(body, payload[offset:])
		var flags uint8
		if offset+room < len(payload) || whole.More() {
			flags = header.IPv4FlagMoreFragments
		}
		h := header.IPv4(buf[Headroom:])
		h.SetID(whole.ID())
		h.SetFlagsFragmentOffset(flags, whole.FragmentOffset()+uint16(offset))
		h.SetChecksum(0)
		h.SetChecksum(^h.CalculateChecksum())
		fragments = append(fragments, h)
	}
	return fragments
}

// Reset returns the RST that ends a forbidden TCP connection at once, so that
// the program does not hang. An open connection gets none until the gate has found
// that it is over: a renewal revives it after a lapse, and so may the entries that a device has yet to fetch.
func Reset(packet []byte, refusal wire.Refusal) []byte {
	body, ok := Payload(packet, policy.TCP, header.TCPMinimumSize)
	if !ok {
		return nil
	}
	segment := header.TCP(body)
	fields := header.TCPFields{SrcPort: segment.DestinationPort(), DstPort: segment.SourcePort()}
	switch flags := segment.Flags(); {
	case flags.Contains(header.TCPFlagRst):
		return nil
	case !flags.Contains(header.TCPFlagAck):
		fields.Flags, fields.AckNum = header.TCPFlagRst|header.TCPFlagAck, segment.SequenceNumber()+1
	case refusal == policy.ErrNoRule, refusal == policy.ErrLapsed:
		return nil
	default:
		fields.Flags, fields.SeqNum = header.TCPFlagRst, segment.AckNumber()
	}
	buf, reply, sum := NewReply(packet, header.TCPMinimumSize)
	EncodeTCP(reply, sum, fields)
	return buf
}

// EncodeTCP fills in a header with no options, given the sum of the pseudo-header.
func EncodeTCP(segment header.TCP, sum uint16, fields header.TCPFields) {
	fields.DataOffset = header.TCPMinimumSize
	segment.Encode(&fields)
	segment.SetChecksum(^checksum.Checksum(segment, sum))
}

// ListenICMP opens a socket for echoes to one address, and returns that in the socket's terms.
// The first kind needs CAP_NET_RAW, and the second leave from ping_group_range.
func ListenICMP(from, to netip.Addr) (*icmp.PacketConn, net.Addr, error) {
	if c, err := icmp.ListenPacket("ip4:icmp", from.String()); err == nil {
		return c, &net.IPAddr{IP: to.AsSlice()}, nil
	}
	c, err := icmp.ListenPacket("udp4", from.String())
	return c, &net.UDPAddr{IP: to.AsSlice()}, err
}
