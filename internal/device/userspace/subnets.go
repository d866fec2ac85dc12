package userspace

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/device/tunnel/ippacket"
	"qmesh/internal/device/tunnel/session"
	"qmesh/internal/device/userspace/proxy"
)

// Limits on the echoes that a gateway in userspace has asked of the machines in its subnets.
const (
	maxRelayedEchoes = 64
	echoPatience     = 2 * time.Second
)

// relayToSubnet carries a flow that the gate has passed to a host behind this device.
func (s *Stack) relayToSubnet(proto string, target netip.AddrPort, accept func() (net.Conn, error)) {
	way, err := s.cfg.Ways.To(target.Addr())
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	defer context.AfterFunc(way.Deleted, cancel)()
	s.relay.Carry(ctx, proto, accept, proxy.OutsideBy(way.Link, proto, target.String()))
}

// relayEcho repeats an echo request to a machine behind this device, and answers in its name only if it answers.
func (s *Stack) relayEcho(request header.IPv4) {
	if s.relayedEchoes.Add(1) > maxRelayedEchoes {
		s.relayedEchoes.Add(-1)
		s.cfg.Dropped(session.ErrQueueFull, 1)
		return
	}
	go func() {
		defer s.relayedEchoes.Add(-1)
		if s.echoes(ippacket.Addr(request.DestinationAddress()), request.Payload()) {
			s.answerEcho(request)
		}
	}()
}

func (s *Stack) echoes(host netip.Addr, request header.ICMPv4) bool {
	if _, err := s.cfg.Ways.To(host); err != nil {
		return false
	}
	c, target, err := ippacket.ListenICMP(netip.IPv4Unspecified(), host)
	if err != nil {
		s.cfg.Warn("echo", []string{"this device passes no ping on to its subnets, since it may not send one: add its group to the sysctl net.ipv4.ping_group_range"})
		return false
	}
	defer c.Close()
	s.cfg.Warn("echo", nil)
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

func (s *Stack) answerEcho(request header.IPv4) {
	buf, body, _ := ippacket.NewReply(request, len(request.Payload()))
	copy(body, request.Payload())
	reply := header.ICMPv4(body)
	reply.SetType(header.ICMPv4EchoReply)
	reply.SetChecksum(0)
	reply.SetChecksum(^checksum.Checksum(reply, 0))
	whole := header.IPv4(buf[ippacket.Headroom:])
	whole.SetID(request.ID())
	for _, fragment := range ippacket.Fragments(whole, s.cfg.MTU) {
		_ = s.cfg.Inject(fragment) // the asker may have been cut off meanwhile
	}
}
