package tunnel

import (
	"net/netip"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/base/batch"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
)

// A delivery is a batch on its way in. It is opened beside others, and then judged and written in each flow's order.
type delivery struct {
	t      *Tunnel
	ticket batch.Ticket
	run    packet.Run
	// opened lies in space, and sessions holds the one that each came on.
	space    []byte
	opened   [][]byte
	sessions []*session
	// These are its own methods, bound once.
	opening, delivering func()
}

func (t *Tunnel) newDelivery() *delivery {
	d := &delivery{t: t}
	d.opening, d.delivering = d.open, d.deliver
	return d
}

// receive is the Mux's handler.
func (t *Tunnel) receive(run packet.Run) (rest func()) {
	if t.ctx.Err() != nil {
		return nil
	}
	d := t.deliveries.Get().(*delivery)
	d.run, d.ticket = run, t.inbound.Take(batch.AllFlows)
	return d.opening
}

func (d *delivery) open() {
	t, now := d.t, d.t.uptime()
	d.space = slices.Grow(d.space[:0], len(d.run.Data))
	space := d.space[:len(d.run.Data)]
	var s *session
	for message := range d.run.Bodies() {
		var refusal wire.Refusal
		switch wg.KindOf(message) {
		case wg.Malformed:
			refusal = wire.ErrMalformed
		case wg.Transport:
			if index := wg.Receiver(message); s == nil || s.Local != index {
				s = t.peers.findByIndex(index).session
			}
			refusal, space = d.openOne(s, space[:len(message)], message, now), space[len(message):]
		default:
			refusal = t.queueBare(message, d.run.From)
		}
		if refusal != "" {
			t.counts.drop(refusal, 1)
		}
	}
	d.run.Data = nil
	t.inbound.Finish(d.ticket, flowsOf(d.opened), d.delivering)
}

func (d *delivery) openOne(s *session, buf, message []byte, now time.Duration) wire.Refusal {
	if s == nil || now >= s.ends() {
		if len(message) > wg.Overhead {
			d.t.stray(d.run.From.Key, now)
		}
		return ErrNoSession
	}
	opened, ok := s.Open(buf, message)
	if !ok {
		return wire.ErrForged
	}
	d.opened, d.sessions = append(d.opened, opened), append(d.sessions, s)
	return ""
}

// stray takes a packet on a session that we lack, as after a restart, for a sign that its sender wants one.
// Anyone can forge that, so it starts a handshake only with a daemon that has no session.
func (t *Tunnel) stray(from wire.Key, now time.Duration) {
	if m, ok := t.cfg.View().Member(from); ok && !m.Phone() && t.refuses(from) == "" {
		if p := t.ensure(m); p.current.Load() == nil {
			t.want(p, now)
		}
	}
}

func (d *delivery) deliver() {
	for start, end := 0, 0; start < len(d.opened); start = end {
		for end < len(d.opened) && d.sessions[end] == d.sessions[start] {
			end++
		}
		d.t.accept(d.sessions[start], d.opened[start:end], d.run.From)
	}
	clear(d.sessions)
	d.opened, d.sessions = d.opened[:0], d.sessions[:0]
	d.t.deliveries.Put(d)
}

// accept takes authentic messages, and passes on the packets in those that are new.
func (t *Tunnel) accept(s *session, opened [][]byte, from packet.Remote) {
	fresh := s.Fresh(opened)
	if t.counts.drop(wire.ErrReplayed, len(opened)-len(fresh)); len(fresh) == 0 {
		return
	}
	bufs := fresh[:0]
	for _, buf := range fresh {
		if len(buf) > headroom {
			bufs = append(bufs, unpadded(buf))
		}
	}
	// Daemons roam beneath the Mux.
	if p := s.peer; p.phone && *p.remote.Load() != from {
		if p.remote.Store(&packet.Remote{Key: from.Key, Addr: from.Addr}); s.ours {
			t.act(p, func(time.Duration) { t.sight(p, from) })
		}
	}
	now := t.uptime()
	if t.heard(s, now, len(bufs) > 0); len(bufs) > 0 {
		t.admit(s.peer, bufs, now)
	}
}

// unpadded leaves a packet with a wrong length for the gate to refuse.
func unpadded(buf []byte) []byte {
	if len(buf) < headroom+header.IPv4MinimumSize {
		return buf
	}
	return buf[:min(len(buf), headroom+int(header.IPv4(buf[headroom:]).TotalLength()))]
}

// admit asks the gate about each of a peer's packets.
func (t *Tunnel) admit(p *peer, bufs [][]byte, now time.Duration) {
	v := t.cfg.View()
	pass := t.policy.Begin(v, t.cfg.Clock.Now())
	origin := func(from *roster.Member, _ netip.Prefix) bool { return from != nil && from.Key == p.key }
	var last policy.Verdict
	var cleared clearance
	local := bufs[:0]
	for i, buf := range bufs {
		packet := buf[headroom:]
		verdict := pass.Check(packet, origin)
		if verdict.Refusal != "" {
			t.counts.drop(verdict.Refusal, 1)
			if verdict.Refusal == policy.ErrLapsed && !p.phone && opensConnection(packet) {
				t.decline(v, p.key, packet)
			} else if verdict.Over {
				t.resetSender(p, packet)
				t.resetReceiver(&pass, verdict, packet)
				t.noteStray(verdict, packet)
			}
			continue
		}
		if verdict != last {
			t.write(local, cleared)
			last, cleared, local = verdict, clearanceOf(packet), local[:0]
			p.used.set(now)
			t.accepted.note(v.Roster, verdict, pass.Now().Wall)
		}
		switch {
		case verdict.To != nil:
			t.counts.rx.add(bufs[i : i+1])
			t.gate.resubmit(newParcel(&pass, packet))
		case t.pings.answer(packet):
			t.counts.rx.add(bufs[i : i+1])
		default:
			verdict.Translate(packet)
			local = append(local, buf)
		}
	}
	t.write(local, cleared)
}

func (t *Tunnel) write(bufs [][]byte, c clearance) {
	t.counts.rx.add(bufs)
	for len(bufs) > 0 && t.stands(c, len(bufs)) {
		n, err := t.stack.Write(bufs, headroom)
		if err != nil {
			return
		}
		bufs = bufs[n:]
	}
}
