package tunnel

import (
	"bytes"
	"net"
	"net/netip"
	"time"

	"golang.org/x/net/icmp"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/core/policy"
)

// Limits on the echoes that a gateway in userspace has asked of the machines in its subnets.
const (
	maxRelayedEchoes = 64
	echoPatience     = 2 * time.Second
)

// listenICMP opens a socket for echoes to one address, and returns that in the socket's terms.
// The first kind needs CAP_NET_RAW, and the second leave from ping_group_range.
func listenICMP(from, to netip.Addr) (*icmp.PacketConn, net.Addr, error) {
	if c, err := icmp.ListenPacket("ip4:icmp", from.String()); err == nil {
		return c, &net.IPAddr{IP: to.AsSlice()}, nil
	}
	c, err := icmp.ListenPacket("udp4", from.String())
	return c, &net.UDPAddr{IP: to.AsSlice()}, err
}

// relayEcho repeats an echo request to a machine behind this device, and answers in its name only if it answers.
func (t *Tunnel) relayEcho(packet []byte) {
	body, ok := payload(packet, policy.ICMP, header.ICMPv4MinimumSize)
	if !ok || header.ICMPv4(body).Type() != header.ICMPv4Echo || header.IPv4(packet).More() {
		return
	}
	if t.pings.relayed.Add(1) > maxRelayedEchoes {
		t.pings.relayed.Add(-1)
		t.counts.drop(ErrQueueFull, 1)
		return
	}
	request := header.IPv4(bytes.Clone(packet))
	go func() {
		defer t.pings.relayed.Add(-1)
		if t.echoes(ip(request.DestinationAddress()), request.Payload()) {
			t.answerEcho(request)
		}
	}()
}

func (t *Tunnel) echoes(host netip.Addr, request header.ICMPv4) bool {
	if _, err := t.ways.To(host); err != nil {
		return false
	}
	c, target, err := listenICMP(netip.IPv4Unspecified(), host)
	if err != nil {
		t.warn("echo", []string{"this device passes no ping on to its subnets, since it may not send one: add its group to the sysctl net.ipv4.ping_group_range"})
		return false
	}
	defer c.Close()
	t.warn("echo", nil)
	_ = c.SetDeadline(time.Now().Add(echoPatience)) // the socket is open
	_, err = c.WriteTo(request, target)
	const afterID = 6 // the second kind of socket chooses its own
	for reply := make([]byte, header.IPv4MaximumHeaderSize+len(request)); err == nil; {
		var n int
		var from net.Addr
		if n, from, err = c.ReadFrom(reply); n == len(request) && from.String() == target.String() {
			if header.ICMPv4(reply).Type() == header.ICMPv4EchoReply && bytes.Equal(reply[afterID:n], request[afterID:]) {
				return true
			}
		}
	}
	return false
}

func (t *Tunnel) answerEcho(request header.IPv4) {
	buf, body, _ := newReply(request, len(request.Payload()))
	copy(body, request.Payload())
	reply := header.ICMPv4(body)
	reply.SetType(header.ICMPv4EchoReply)
	reply.SetChecksum(0)
	reply.SetChecksum(^checksum.Checksum(reply, 0))
	if pass := t.pass(); pass.Check(buf[headroom:], policy.Local).Refusal == "" {
		t.gate.resubmit(newParcel(&pass, buf[headroom:]))
	}
}
