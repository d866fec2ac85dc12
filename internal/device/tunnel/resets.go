package tunnel

import (
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/wg"
)

// A TCP connection that is over is reset at both ends, whichever gate finds that out: at once,
// so that a program which waits to read does not hang, and again for each segment that still comes.

// endConnections resets the ends that have not been told yet.
func (t *Tunnel) endConnections() {
	pass, owed := t.pass(), map[wire.Key][]policy.Reset{}
	for _, c := range pass.Ended() {
		if c.Via == nil {
			for _, buf := range endings(c) {
				t.deliver(buf)
			}
		} else if c.Via.Phone() || c.Unforeseen {
			owed[c.Via.Key] = append(owed[c.Via.Key], c)
		} else if p := t.peers.find(c.Via.Key); p != nil {
			t.sendReset(p, endings(c)...)
		}
	}
	t.owed.wakeAll()
	for key, resets := range owed {
		t.owe(debt{key, resets, endings, repeatResetsFor})
	}
}

// endings returns the reset, or the prompts for an end whose numbers are not known. Any TCP answers an acknowledgement that is out of its window,
// but a firewall that tracks connections drops one. That lets the handshake's segment come again, whatever its numbers, and RFC 5961 has it answered too.
func endings(c policy.Reset) (bufs [][]byte) {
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
	buf, segment := newPacket(src, dst, policy.TCP, header.TCPMinimumSize)
	fields.SrcPort, fields.DstPort = c.From.Port(), c.To.Port()
	sealTCP(segment, header.PseudoHeaderChecksum(header.TCPProtocolNumber, src, dst, header.TCPMinimumSize), fields)
	return buf
}

// resetReceiver tells the other end of an abandoned connection, which may only be waiting to read. If that end expects
// a later number than the segment's it answers the keepalive, and if an earlier one the reset. Its answer draws the right reset.
func (t *Tunnel) resetReceiver(pass *policy.Pass, verdict policy.Verdict, packet []byte) {
	if !verdict.Abandoned {
		return
	}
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
	if verdict.To == nil {
		for _, buf := range bufs {
			t.deliver(buf)
		}
	} else if p := t.ensure(verdict.To); p.usable(t.uptime()) {
		t.sendReset(p, bufs...)
	} else if t.owed.count(p.key) < maxOwedForStrays {
		t.owe(debt{p.key, resets, packets, repeatForStrays})
	}
}

// resetSender answers a segment that came from a peer, or with nil from this device's stack.
func (t *Tunnel) resetSender(p *peer, packet []byte) {
	switch buf := reset(packet, policy.ErrEnded); {
	case buf == nil:
	case p == nil:
		t.deliver(buf)
	default:
		t.sendReset(p, buf)
	}
}

// sendReset goes round the gate, which would refuse it. It carries no data, and needs a tunnel that may be used.
func (t *Tunnel) sendReset(p *peer, bufs ...[]byte) {
	for _, buf := range bufs {
		if s := p.live(t.uptime()); s != nil && t.ctx.Err() == nil && t.refuses(p.key) == "" {
			message := [][]byte{append(make([]byte, 0, wg.Room(len(buf)-headroom, t.cfg.MTU)), buf...)}
			s.Seal(message, t.cfg.MTU)
			t.cfg.Mux.SendTunnel(*p.remote.Load(), message...)
		}
	}
}
