package tunnel

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/batch"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/device/tunnel/ippacket"
	"qmesh/internal/device/tunnel/repair"
	"qmesh/internal/device/tunnel/session"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
)

// A delivery is a batch on its way in. It is opened beside others, and then judged and written in each flow's order.
type delivery struct {
	t      *Tunnel
	ticket batch.Ticket
	flows  batch.Flows
	runs   []packet.Run
	// opened lies in space, and parts divides it.
	space   []byte
	opened  [][]byte
	parts   []part
	grouper ippacket.Grouper
	// These are its own methods, bound once.
	opening, delivering func()
}

// A part is the packets up to end, which came on one session from one place.
type part struct {
	session *session.Session
	from    packet.Remote
	end     int
	// mender is the peer's, if it has one. sealed holds the copies of messages that it wants.
	mender *mender
	sealed [][]byte
}

func (t *Tunnel) newDelivery() *delivery {
	d := &delivery{t: t}
	d.opening, d.delivering = d.open, d.deliver
	return d
}

// receive is the Mux's handler.
func (t *Tunnel) receive(runs ...packet.Run) (rest func()) {
	if t.ctx.Err() != nil {
		return nil
	}
	d := t.deliveries.Get().(*delivery)
	d.runs, d.ticket = runs, t.inbound.Take(batch.AllFlows)
	return d.opening
}

func (d *delivery) open() {
	size, now := 0, d.t.sessions.Uptime()
	for i := range d.runs {
		size += len(d.runs[i].Data)
	}
	d.space = slices.Grow(d.space[:0], size)
	space := d.space[:size]
	for i := range d.runs {
		d.openRun(&d.runs[i], space, now)
		space = space[len(d.runs[i].Data):]
	}
	d.runs = nil
	d.flows = ippacket.Flows(d.opened)
	if slices.ContainsFunc(d.parts, func(p part) bool { return p.sealed != nil }) { // parity may rebuild any flow's
		d.flows = batch.AllFlows
	}
	d.t.inbound.Finish(d.ticket, d.flows, d.delivering)
}

func (d *delivery) openRun(run *packet.Run, space []byte, now time.Duration) {
	t := d.t
	var s *session.Session
	for message := range run.Bodies() {
		var refusal wire.Refusal
		switch wg.KindOf(message) {
		case wg.Malformed:
			refusal = wire.ErrMalformed
		case wg.Transport:
			if index := wg.Receiver(message); s == nil || s.Local != index {
				s = t.sessions.Find(index)
			}
			refusal = d.openMessage(s, space[:len(message)], message, run, now)
			space = space[len(message):]
		default:
			refusal = t.sessions.ReceiveBare(message, run.From)
		}
		if refusal != "" {
			t.counts.drop(refusal, 1)
		}
	}
}

func (d *delivery) openMessage(s *session.Session, space, message []byte, run *packet.Run, now time.Duration) wire.Refusal {
	if repair.IsParity(message) && s != nil && s.Peer().Offers(envelope.Repairs) {
		d.partFor(s, run.From).collect(message)
		return ""
	}
	opened, refusal := d.t.sessions.Decrypt(s, space, message, run, now)
	if refusal == "" {
		p := d.partFor(s, run.From)
		d.opened = append(d.opened, opened)
		p.end = len(d.opened)
		p.collect(message)
	}
	return refusal
}

func (d *delivery) partFor(s *session.Session, from packet.Remote) *part {
	if n := len(d.parts); n == 0 || d.parts[n-1].session != s || d.parts[n-1].from != from {
		d.parts = append(d.parts, part{session: s, from: from, end: len(d.opened), mender: d.t.menderOf(s.Peer())})
	}
	return &d.parts[len(d.parts)-1]
}

func (p *part) collect(message []byte) {
	if p.mender != nil && p.mender.wantsSealed.Load() {
		p.sealed = append(p.sealed, bytes.Clone(message))
	}
}

func (d *delivery) deliver() {
	start, now := 0, d.t.sessions.Uptime()
	for _, p := range d.parts {
		admit := func(bufs [][]byte) {
			if d.flows.Several() {
				d.grouper.Group(bufs)
			}
			if len(bufs) > 0 {
				d.t.admit(p.session, bufs, now)
			}
		}
		if opened := d.opened[start:p.end]; p.mender == nil || !p.mender.deliver(p, opened, admit) {
			admit(p.session.Accept(opened, p.from, now))
		}
		start = p.end
	}
	clear(d.parts)
	d.opened, d.parts = d.opened[:0], d.parts[:0]
	d.t.deliveries.Put(d)
}

// admit asks the gate about each of a peer's packets, or each train of them.
func (t *Tunnel) admit(s *session.Session, bufs [][]byte, now time.Duration) {
	v, peer := t.cfg.View(), s.PeerKey()
	flows := t.visits.Begin(t.filter.Gate.Begin(v, t.cfg.Clock.Now()))
	pass, local := &flows.Pass, bufs[:0]
	origin := func(from *roster.Member, _ netip.Prefix) bool { return from != nil && from.Key == peer }
	var last policy.Verdict
	var cleared clearance
	for i, n := 0, 1; i < len(bufs); i, n = i+n, 1 {
		packet := bufs[i][ippacket.Headroom:]
		verdict := pass.Check(packet, origin)
		if verdict.Refusal == "" && t.loopedByPhone(&verdict, packet) {
			verdict.Refusal = ErrLoop
		}
		if verdict.Refusal != "" {
			if t.phones.names.Take(peer, packet) {
				continue
			}
			t.counts.drop(verdict.Refusal, 1)
			flows.Refused(peer, &verdict, len(packet))
			if verdict.Refusal == policy.ErrLapsed {
				s.Decline(packet)
			} else if t.mayReset(verdict) {
				t.reaper.RefuseInbound(peer, pass, verdict, packet)
			}
			continue
		}
		size := len(packet)
		if verdict.To == nil && (packet[9] == policy.TCP || !verdict.From.Phone()) { // loopedByPhone reads a datagram's payload
			n, size = policy.Train(bufs[i:], ippacket.Headroom)
		}
		flows.Passed(&verdict, n, size)
		if verdict != last {
			t.write(local, cleared)
			last, cleared, local = verdict, clearanceOf(packet), local[:0]
			s.Admitted(now)
			t.accepted.record(v.Roster, verdict, pass.Now().Wall)
			if verdict.Pair != (wire.Key{}) && !verdict.From.Phone() {
				t.finder.Received(verdict.Pair, peer, pass.Now().Boot)
			}
		}
		switch {
		case verdict.To != nil:
			t.counts.rx.add(bufs[i : i+1])
			t.resubmit(session.NewStaged(pass, packet))
		case t.prober.TakeReply(packet):
			t.counts.rx.add(bufs[i : i+1])
		default:
			verdict.TranslateTrain(bufs[i:i+n], ippacket.Headroom)
			local = append(local, bufs[i:i+n]...)
		}
	}
	flows.End()
	t.write(local, cleared)
}

func (t *Tunnel) write(bufs [][]byte, c clearance) {
	t.counts.rx.add(bufs)
	for len(bufs) > 0 && t.stands(c, len(bufs)) {
		n, err := t.stack.Write(bufs, ippacket.Headroom)
		if err != nil {
			return
		}
		bufs = bufs[n:]
	}
}
