package tunnel

import (
	"runtime"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/ippacket"
	"qmesh/internal/device/tunnel/wg"
)

// looped reports whether a packet that has passed the gate comes from the daemon's own socket.
func (t *Tunnel) looped(packet []byte) bool {
	if packet[9] != policy.UDP {
		return false
	}
	body, ok := ippacket.Payload(packet, policy.UDP, header.UDPMinimumSize)
	return ok && header.UDP(body).SourcePort() == t.port && ippacket.Addr(header.IPv4(packet).SourceAddress()) == t.filter.Self()
}

// loopedByPhone reports whether a packet that has passed the gate is one that a phone has sealed twice, because its
// route to this daemon's port, or its partner's, leads into its own tunnel. The answer would go to its mesh address by the router.
func (t *Tunnel) loopedByPhone(verdict *policy.Verdict, packet []byte) bool {
	if verdict.To != nil || !verdict.From.Phone() {
		return false
	}
	body, ok := ippacket.Payload(packet, policy.UDP, header.UDPMinimumSize)
	if !ok || header.UDP(body).DestinationPort() != t.port {
		return false
	}
	// A routed address may be this machine's, or that of a server with another use for the port.
	return ippacket.Addr(header.IPv4(packet).DestinationAddress()) == t.filter.Self() || wg.KindOf(header.UDP(body).Payload()) != wg.Malformed
}

// refuseLocal disposes of a packet from this device's stack that cannot leave.
func (t *Tunnel) refuseLocal(v *view.View, packet []byte, refusal wire.Refusal) {
	// The kernel's IPv6 chatter on every new interface is not worth counting.
	if header.IPVersion(packet) == header.IPv6Version || refusal == policy.ErrNotMember && t.resolver.Take(v, packet) {
		return
	}
	t.counts.drop(refusal, 1)
	// An answer to a stranger whose packet was routed in here would take a mesh address out by another link.
	if t.host != nil && refusal != wire.ErrMalformed && !t.host.Owns(ippacket.Addr(header.IPv4(packet).SourceAddress())) {
		return
	}
	if reply := t.rejection(v, packet, refusal); reply != nil {
		t.deliver(reply)
	}
}

// deliver gives this device's stack a packet that lies behind headroom.
func (t *Tunnel) deliver(buf []byte) {
	_, _ = t.stack.Write([][]byte{buf}, ippacket.Headroom) // as good as lost on the way
}

// rejection returns the packet that makes the sender fail at once, and not hang, or nil.
func (t *Tunnel) rejection(v *view.View, packet []byte, refusal wire.Refusal) []byte {
	switch refusal {
	case wire.ErrMalformed, policy.ErrSpoofed, policy.ErrUnrelated, ErrLoop:
		return nil
	case policy.ErrNoGateway, wire.ErrBarred:
		if pass := t.filter.Pass(); pass.Gone(ippacket.Addr(header.IPv4(packet).DestinationAddress())) == "" { // it may be replaced in a moment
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
		return ippacket.Reset(packet, refusal)
	}
	return prohibition(v, packet)
}

// prohibition returns an ICMP error from the mesh's own address on this device, the resolver's.
// An established TCP connection ignores it, and so outlives a short lapse.
func prohibition(v *view.View, packet []byte) []byte {
	h := header.IPv4(packet)
	if h.FragmentOffset() != 0 || !ippacket.Addr(h.DestinationAddress()).IsGlobalUnicast() {
		return nil
	}
	if body, ok := ippacket.Payload(packet, policy.ICMP, 1); ok && header.ICMPv4(body).Type() != header.ICMPv4Echo {
		return nil
	}
	quoted := packet[:min(len(packet), header.IPv4MinimumSize+header.TCPMinimumSize)]
	from := h.DestinationAddress() // for a device that has been removed, or has lost its log
	if self, ok := v.Roster.Member(v.Self); ok {
		from = tcpip.AddrFrom4(policy.PoolOf(v.Roster, self).Resolver().As4())
	}
	buf, body := ippacket.New(from, h.SourceAddress(), policy.ICMP, header.ICMPv4MinimumSize+len(quoted))
	message := header.ICMPv4(body)
	message.SetType(header.ICMPv4DstUnreachable)
	message.SetCode(header.ICMPv4AdminProhibited)
	copy(message.Payload(), quoted)
	message.SetChecksum(^checksum.Checksum(message, 0))
	return buf
}
