package tunnel

import (
	"maps"
	"slices"
	"sync"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/wg"
)

// A TCP connection that is over is reset at both ends, whichever gate finds that out: at once,
// so that a program which waits to read does not hang, and again for each segment that still comes.

// resetRepeats are when an owed reset is sent again. Its end has no gate that would tell it, and may never send.
var resetRepeats = [...]time.Duration{time.Second, 2 * time.Second, 5 * time.Second, 10 * time.Second, 20 * time.Second, 30 * time.Second}

// maxOwedForStrays bounds what waits for one neighbour on account of segments that belong to no flow, which anyone may make up.
const maxOwedForStrays = 512

// An owedReset is the packets that tell one end.
type owedReset struct {
	policy.Reset
	bufs [][]byte
}

// owedResets are those that wait for a session, for however long, by the neighbour that they go to.
type owedResets struct {
	mu     sync.Mutex
	resets map[wire.Key][]owedReset
}

func (o *owedResets) add(to wire.Key, resets ...owedReset) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.resets == nil {
		o.resets = map[wire.Key][]owedReset{}
	}
	o.resets[to] = append(o.resets[to], resets...)
}

func (o *owedResets) take(to wire.Key) []owedReset {
	o.mu.Lock()
	defer o.mu.Unlock()
	defer delete(o.resets, to)
	return o.resets[to]
}

func (o *owedResets) count(to wire.Key) int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.resets[to])
}

func (o *owedResets) neighbours() []wire.Key {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Collect(maps.Keys(o.resets))
}

// endConnections resets the ends that have not been told yet.
func (t *Tunnel) endConnections() {
	pass := t.pass()
	for _, c := range pass.Ended() {
		if c.Via == nil {
			for _, buf := range endings(c) {
				t.deliver(buf)
			}
		} else if c.Via.Phone() || c.Unforeseen {
			t.owed.add(c.Via.Key, owedReset{c, endings(c)})
		} else if p := t.peers.find(c.Via.Key); p != nil {
			t.sendReset(p, endings(c)...)
		}
	}
	for _, key := range t.owed.neighbours() {
		m, _ := t.cfg.View().Member(key)
		if refusal := t.refuses(key); m == nil || final(refusal) {
			t.owed.take(key)
		} else if p, now := t.ensure(m), t.uptime(); p.usable(now) {
			t.sendOwed(p)
		} else if refusal == "" {
			t.want(p, now)
		}
	}
}

// sendOwed sends p its resets, if they can go now.
func (t *Tunnel) sendOwed(p *peer) {
	if !p.usable(t.uptime()) || t.refuses(p.key) != "" {
		return
	}
	owed := t.owed.take(p.key)
	if owed == nil {
		return
	}
	for _, c := range owed {
		t.sendReset(p, c.bufs...)
	}
	for _, later := range resetRepeats {
		time.AfterFunc(later, func() {
			for _, c := range owed {
				if !t.policy.Reopened(c.Reset) {
					t.sendReset(p, c.bufs...)
				}
			}
		})
	}
}

// endings returns the reset, or the prompts for an end whose numbers are not known. Any TCP answers an acknowledgement that is out of its window,
// but a firewall that tracks connections drops one. That lets the handshake's segment come again, whatever its numbers, and RFC 5961 has it answered too.
func endings(c policy.Reset) (bufs [][]byte) {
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
	var bufs [][]byte
	var resets []owedReset
	for _, c := range pass.Receivers(packet, verdict) {
		keepalive := header.TCPFields{Flags: header.TCPFlagAck, SeqNum: c.Expects - 1, AckNum: header.TCP(header.IPv4(packet).Payload()).AckNumber()}
		both := [][]byte{bareSegment(c, keepalive), bareSegment(c, header.TCPFields{Flags: header.TCPFlagRst, SeqNum: c.Expects})}
		bufs, resets = append(bufs, both...), append(resets, owedReset{c, both})
	}
	if verdict.To == nil {
		for _, buf := range bufs {
			t.deliver(buf)
		}
	} else if p, now := t.ensure(verdict.To), t.uptime(); p.usable(now) {
		t.sendReset(p, bufs...)
	} else if t.owed.count(p.key) < maxOwedForStrays {
		t.owed.add(p.key, resets...)
		t.want(p, now)
		t.sendOwed(p) // a session may have begun meanwhile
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
