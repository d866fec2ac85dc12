package tunnel

import (
	"net/netip"

	"golang.zx2c4.com/wireguard/device"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/names"
	"qmesh/internal/policy"
	"qmesh/internal/view"
	"qmesh/internal/wire"
)

// headroom is the space that a TUN device wants in front of a packet.
const headroom = device.MessageTransportHeaderSize

func ip(a tcpip.Address) netip.Addr { return netip.AddrFrom4(a.As4()) }

// payload returns what follows the header of a whole IPv4 packet of one protocol.
func payload(packet []byte, proto uint8, least int) ([]byte, bool) {
	h := header.IPv4(packet)
	if !h.IsValid(len(packet)) || h.Protocol() != proto || h.FragmentOffset() != 0 || len(h.Payload()) < least {
		return nil, false
	}
	return h.Payload(), true
}

func udpFrom(packet []byte, port uint16) bool {
	if packet[9] != policy.UDP {
		return false
	}
	body, ok := payload(packet, policy.UDP, header.UDPMinimumSize)
	return ok && header.UDP(body).SourcePort() == port
}

// newPacket returns an IPv4 packet behind headroom, and its payload to fill in.
func newPacket(src, dst tcpip.Address, proto uint8, size int) (buf, body []byte) {
	buf = make([]byte, headroom+header.IPv4MinimumSize+size)
	h := header.IPv4(buf[headroom:])
	h.Encode(&header.IPv4Fields{TotalLength: uint16(len(h)), TTL: 64, Protocol: proto, SrcAddr: src, DstAddr: dst})
	h.SetChecksum(^h.CalculateChecksum())
	return buf, h[header.IPv4MinimumSize:]
}

// newReply is newPacket back to the sender of request. It also returns the sum of the pseudo-header.
func newReply(request header.IPv4, size int) (buf, body []byte, sum uint16) {
	src, dst := request.DestinationAddress(), request.SourceAddress()
	buf, body = newPacket(src, dst, request.Protocol(), size)
	return buf, body, header.PseudoHeaderChecksum(request.TransportProtocol(), src, dst, uint16(size))
}

// refuseLocal disposes of a packet from this device's stack that cannot leave.
func (t *Tunnel) refuseLocal(v *view.View, packet []byte, refusal wire.Refusal) {
	var reply []byte
	switch refusal {
	case policy.ErrNotMember:
		reply = answerQuery(v, packet)
	case policy.ErrEnded, policy.ErrNoRule:
		reply = reset(packet, refusal)
	case wire.ErrBarred, policy.ErrNoGateway:
		if t.cfg.Userspace { // on TUN, where others watch, nothing may seem to come from a removed device
			reply = reset(packet, refusal)
		}
	}
	// The kernel's IPv6 chatter on every new interface is not worth counting.
	if (refusal != policy.ErrNotMember || reply == nil) && header.IPVersion(packet) != header.IPv6Version {
		t.counts.drop(refusal, 1)
	}
	if reply != nil {
		_, _ = t.stack.Write([][]byte{reply}, headroom) // as good as lost on the way
	}
}

// reset returns the RST that ends a forbidden TCP connection at once, so that
// the program does not hang. A stray segment of an unknown flow gets none: after
// a restart its connection lives on, once the end that opened it speaks.
func reset(packet []byte, refusal wire.Refusal) []byte {
	body, ok := payload(packet, policy.TCP, header.TCPMinimumSize)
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
	case refusal == policy.ErrNoRule:
		return nil
	default:
		fields.Flags, fields.SeqNum = header.TCPFlagRst, segment.AckNumber()
	}
	buf, reply, sum := newReply(packet, header.TCPMinimumSize)
	sealTCP(reply, sum, fields)
	return buf
}

// endConnections makes this end of each connection that the rules now forbid
// speak, and so draw a reset. Otherwise a program that is waiting to read would
// hang. Any stack answers a segment that is out of sequence.
func (t *Tunnel) endConnections() {
	pass := t.policy.Begin(t.cfg.View(), t.cfg.Clock.Now())
	for _, c := range pass.Ended() {
		src, dst := tcpip.AddrFrom4(c.Remote.Addr().As4()), tcpip.AddrFrom4(c.Local.Addr().As4())
		buf, segment := newPacket(src, dst, policy.TCP, header.TCPMinimumSize)
		sealTCP(segment, header.PseudoHeaderChecksum(header.TCPProtocolNumber, src, dst, header.TCPMinimumSize),
			header.TCPFields{SrcPort: c.Remote.Port(), DstPort: c.Local.Port(), Flags: header.TCPFlagAck})
		_, _ = t.stack.Write([][]byte{buf}, headroom) // as good as lost on the way
	}
}

func sealTCP(segment header.TCP, sum uint16, fields header.TCPFields) {
	fields.DataOffset = header.TCPMinimumSize
	segment.Encode(&fields)
	segment.SetChecksum(^checksum.Checksum(segment, sum))
}

// answerQuery answers a DNS query from this device to the resolver's address.
// No socket listens there, so nothing outside the device can ask.
func answerQuery(v *view.View, packet []byte) []byte {
	body, ok := payload(packet, policy.UDP, header.UDPMinimumSize)
	self, admitted := v.Member(v.Self)
	if !ok || !admitted {
		return nil
	}
	h, query := header.IPv4(packet), header.UDP(body)
	if query.DestinationPort() != names.Port || ip(h.SourceAddress()) != self.Addr ||
		ip(h.DestinationAddress()) != policy.PoolOf(v.Roster, self).Resolver() {
		return nil
	}
	answer := names.Answer(v, query.Payload())
	if answer == nil {
		return nil
	}
	buf, reply, sum := newReply(h, header.UDPMinimumSize+len(answer))
	header.UDP(reply).Encode(&header.UDPFields{SrcPort: names.Port, DstPort: query.SourcePort(), Length: uint16(len(reply))})
	copy(reply[header.UDPMinimumSize:], answer)
	header.UDP(reply).SetChecksum(^checksum.Checksum(reply, sum))
	return buf
}
