package teardown

import (
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/tunnel/ippacket"
)

// ResetEnded resets the ends that have not been told yet.
func (r *Reaper) ResetEnded() {
	pass, repeated := r.cfg.Pass(), map[wire.Key][]policy.Reset{}
	for _, c := range pass.Ended() {
		if c.Via != nil && (c.Via.Phone() || c.Unforeseen) {
			repeated[c.Via.Key] = append(repeated[c.Via.Key], c)
		} else {
			r.send(c.Via, resetSegments(c)...)
		}
	}
	r.retransmitters.wakeAll()
	for key, resets := range repeated {
		r.startRetransmitting(retransmission{key, resets, resetSegments, repeatResetsFor})
	}
}

// resetSegments returns the reset, or the prompts for an end whose numbers are not known. Any TCP answers an acknowledgement that is out of its window,
// but a firewall that tracks connections drops one. That lets the handshake's segment come again, whatever its numbers, and RFC 5961 has it answered too.
func resetSegments(c policy.Reset) (bufs [][]byte) {
	if c.BySuccessor {
		return [][]byte{
			bareSegment(c, header.TCPFields{Flags: header.TCPFlagAck, SeqNum: c.Expects, AckNum: c.Acks}),
			bareSegment(c, header.TCPFields{Flags: header.TCPFlagRst, SeqNum: c.Expects}),
		}
	}
	kinds := []header.TCPFlags{header.TCPFlagRst}
	if c.Unheard && c.Opener {
		kinds = []header.TCPFlags{header.TCPFlagAck, header.TCPFlagSyn | header.TCPFlagAck}
	} else if c.Unheard {
		kinds = []header.TCPFlags{header.TCPFlagAck, header.TCPFlagSyn}
	}
	for _, flags := range kinds {
		bufs = append(bufs, bareSegment(c, header.TCPFields{Flags: flags, SeqNum: c.Expects}))
	}
	return bufs
}

func bareSegment(c policy.Reset, fields header.TCPFields) []byte {
	src, dst := tcpip.AddrFrom4(c.From.Addr().As4()), tcpip.AddrFrom4(c.To.Addr().As4())
	buf, segment := ippacket.New(src, dst, policy.TCP, header.TCPMinimumSize)
	fields.SrcPort, fields.DstPort = c.From.Port(), c.To.Port()
	ippacket.EncodeTCP(segment, header.PseudoHeaderChecksum(header.TCPProtocolNumber, src, dst, header.TCPMinimumSize), fields)
	return buf
}

// resetReceiver tells the other end of an abandoned connection, which may only be waiting to read. If that end expects
// a later number than the segment's it answers the keepalive, and if an earlier one the reset. Its answer draws the right reset.
func (r *Reaper) resetReceiver(pass *policy.Pass, verdict policy.Verdict, packet []byte) {
	acks := header.TCP(header.IPv4(packet).Payload()).AckNumber()
	packets := func(c policy.Reset) [][]byte {
		keepalive := header.TCPFields{Flags: header.TCPFlagAck, SeqNum: c.Expects - 1, AckNum: acks}
		return [][]byte{bareSegment(c, keepalive), bareSegment(c, header.TCPFields{Flags: header.TCPFlagRst, SeqNum: c.Expects})}
	}
	var bufs [][]byte
	resets := pass.Receivers(packet, verdict)
	for _, c := range resets {
		bufs = append(bufs, packets(c)...)
	}
	if to := verdict.To; to == nil || r.cfg.Sessions.Connected(to.Key) {
		r.send(to, bufs...)
	} else if r.retransmitters.count(to.Key) < maxUntracked {
		r.startRetransmitting(retransmission{to.Key, resets, packets, repeatUntrackedFor})
	}
}

// send takes segments for the ends that a neighbour leads to, or with nil for this device's stack.
func (r *Reaper) send(via *roster.Member, bufs ...[]byte) {
	if via != nil {
		r.cfg.Sessions.SendUnfiltered(via.Key, bufs...)
		return
	}
	for _, buf := range bufs {
		r.cfg.Deliver(buf)
	}
}
