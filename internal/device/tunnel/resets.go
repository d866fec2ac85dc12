package tunnel

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/wg"
)

// A TCP connection that is over is reset at both ends, whichever gate finds that out: at once,
// so that a program which waits to read does not hang, and again for each segment that still comes.

// phoneRepeats are when a phone is sent a reset again. A daemon has a gate of its own to tell it.
var phoneRepeats = [...]time.Duration{time.Second, 5 * time.Second}

// endConnections resets the ends that have not been told yet.
func (t *Tunnel) endConnections() {
	pass := t.pass()
	for _, c := range pass.Ended() {
		flags := header.TCPFlagRst
		if c.Unheard {
			flags = header.TCPFlagAck
		}
		if buf := bareSegment(c, flags); c.Via == nil {
			if t.deliver(buf); c.Unheard && !t.cfg.Userspace {
				// A stateful firewall drops an acknowledgement with wrong numbers. It passes one of these, which draws the same answer (RFC 5961).
				t.deliver(bareSegment(c, header.TCPFlagSyn))
				t.deliver(bareSegment(c, header.TCPFlagSyn|header.TCPFlagAck))
			}
		} else if p := t.peers.find(c.Via.Key); p != nil {
			if t.sendReset(p, buf); p.phone {
				for _, later := range phoneRepeats {
					time.AfterFunc(later, func() { t.sendReset(p, buf) })
				}
			}
		}
	}
}

func bareSegment(c policy.Reset, flags header.TCPFlags) []byte {
	src, dst := tcpip.AddrFrom4(c.From.Addr().As4()), tcpip.AddrFrom4(c.To.Addr().As4())
	buf, segment := newPacket(src, dst, policy.TCP, header.TCPMinimumSize)
	fields := header.TCPFields{SrcPort: c.From.Port(), DstPort: c.To.Port(), Flags: flags, SeqNum: c.Expects}
	sealTCP(segment, header.PseudoHeaderChecksum(header.TCPProtocolNumber, src, dst, header.TCPMinimumSize), fields)
	return buf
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
func (t *Tunnel) sendReset(p *peer, buf []byte) {
	if s := p.live(t.uptime()); s != nil && t.ctx.Err() == nil && t.refuses(p.key) == "" {
		message := [][]byte{append(make([]byte, 0, wg.Room(len(buf)-headroom, t.cfg.MTU)), buf...)}
		s.Seal(message, t.cfg.MTU)
		t.cfg.Mux.SendTunnel(*p.remote.Load(), message...)
	}
}
