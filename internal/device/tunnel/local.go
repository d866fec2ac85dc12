package tunnel

import (
	"net/netip"
	"runtime"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/wg"
)

// headroom is the space in front of a packet, for WireGuard's header or the TUN interface's.
const headroom = wg.HeaderSize

func ip(a tcpip.Address) netip.Addr { return netip.AddrFrom4(a.As4()) }

// payload returns what follows the header of a whole IPv4 packet of one protocol.
func payload(packet []byte, proto uint8, least int) ([]byte, bool) {
	h := header.IPv4(packet)
	if !h.IsValid(len(packet)) || h.Protocol() != proto || h.FragmentOffset() != 0 || len(h.Payload()) < least {
		return nil, false
	}
	return h.Payload(), true
}

// looped reports whether a packet that has passed the gate comes from the daemon's own socket.
func (t *Tunnel) looped(packet []byte) bool {
	if packet[9] != policy.UDP {
		return false
	}
	body, ok := payload(packet, policy.UDP, header.UDPMinimumSize)
	return ok && header.UDP(body).SourcePort() == t.port && ip(header.IPv4(packet).SourceAddress()) == t.self()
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
	// The kernel's IPv6 chatter on every new interface is not worth counting.
	if header.IPVersion(packet) == header.IPv6Version || refusal == policy.ErrNotMember && t.serveNames(v, packet) {
		return
	}
	t.counts.drop(refusal, 1)
	if reply := t.rejection(v, packet, refusal); reply != nil {
		t.deliver(reply)
	}
}

// deliver gives this device's stack a packet that lies behind headroom.
func (t *Tunnel) deliver(buf []byte) {
	_, _ = t.stack.Write([][]byte{buf}, headroom) // as good as lost on the way
}

// rejection returns the packet that makes the sender fail at once, and not hang, or nil.
func (t *Tunnel) rejection(v *view.View, packet []byte, refusal wire.Refusal) []byte {
	switch refusal {
	case wire.ErrMalformed, policy.ErrSpoofed, policy.ErrUnrelated, ErrLoop:
		return nil
	case policy.ErrNoGateway:
		if pass := t.pass(); pass.Gone(ip(header.IPv4(packet).DestinationAddress())) == "" { // it may be replaced in a moment
			return prohibition(v, packet)
		}
	case policy.ErrLapsed:
		if !v.Settled(t.cfg.Clock.Now()) { // the lease may be a moment away, and the sender tries again
			return nil
		}
	}
	// Only Linux fails a connection on an ICMP error. There it is the better answer, because
	// others watch the interface, and nothing may seem to come from a device that is cut off.
	heedsICMP := !t.cfg.Userspace && runtime.GOOS == "linux"
	byRule := refusal == policy.ErrEnded || refusal == policy.ErrNoRule || refusal == policy.ErrAmbiguous
	if header.IPv4(packet).Protocol() == policy.TCP && (byRule || !heedsICMP) {
		return reset(packet, refusal)
	}
	return prohibition(v, packet)
}

// prohibition returns an ICMP error from the mesh's own address on this device, the resolver's.
// An established TCP connection ignores it, and so outlives a short lapse.
func prohibition(v *view.View, packet []byte) []byte {
	h := header.IPv4(packet)
	if h.FragmentOffset() != 0 || !ip(h.DestinationAddress()).IsGlobalUnicast() {
		return nil
	}
	if body, ok := payload(packet, policy.ICMP, 1); ok && header.ICMPv4(body).Type() != header.ICMPv4Echo {
		return nil
	}
	quoted := packet[:min(len(packet), header.IPv4MinimumSize+header.TCPMinimumSize)]
	from := h.DestinationAddress() // for a device that has been removed, or has lost its log
	if self, ok := v.Roster.Member(v.Self); ok {
		from = tcpip.AddrFrom4(policy.PoolOf(v.Roster, self).Resolver().As4())
	}
	buf, body := newPacket(from, h.SourceAddress(), policy.ICMP, header.ICMPv4MinimumSize+len(quoted))
	message := header.ICMPv4(body)
	message.SetType(header.ICMPv4DstUnreachable)
	message.SetCode(header.ICMPv4AdminProhibited)
	copy(message.Payload(), quoted)
	message.SetChecksum(^checksum.Checksum(message, 0))
	return buf
}

// reset returns the RST that ends a forbidden TCP connection at once, so that
// the program does not hang. An open connection gets none until the gate has found
// that it is over: a renewal revives it after a lapse, and so may the entries that a device has yet to fetch.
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
	case refusal == policy.ErrNoRule, refusal == policy.ErrLapsed:
		return nil
	default:
		fields.Flags, fields.SeqNum = header.TCPFlagRst, segment.AckNumber()
	}
	buf, reply, sum := newReply(packet, header.TCPMinimumSize)
	sealTCP(reply, sum, fields)
	return buf
}

func sealTCP(segment header.TCP, sum uint16, fields header.TCPFields) {
	fields.DataOffset = header.TCPMinimumSize
	segment.Encode(&fields)
	segment.SetChecksum(^checksum.Checksum(segment, sum))
}
