package tunnel

import (
	"fmt"

	"qmesh/internal/base/batch"
	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/wg"
)

// A departure is a batch on its way out. It is read and judged in order, sealed beside others, and sent in each flow's order.
type departure struct {
	t      *Tunnel
	ticket batch.Ticket
	flows  batch.Flows
	// slots lie end to end, so that full packets do too once they are sealed.
	slots [][]byte
	sizes []int
	// passed holds the packets that are to leave, and then their messages. stretches divides it.
	passed    [][]byte
	stretches []stretch
	// These are its own methods, bound once.
	sealing, sending func()
}

// A stretch is a part of a batch that has one verdict.
type stretch struct {
	clearance
	session    *session
	start, end int
}

func (t *Tunnel) newDeparture() *departure {
	n, room := t.stack.BatchSize(), wg.Room(t.cfg.MTU, t.cfg.MTU)
	d := &departure{t: t, slots: make([][]byte, n), sizes: make([]int, n)}
	space := make([]byte, n*room)
	for i := range d.slots {
		d.slots[i] = space[i*room:][:headroom+t.cfg.MTU]
	}
	d.sealing, d.sending = d.seal, d.send
	return d
}

// serveStack sends the stack's packets until it is closed.
func (t *Tunnel) serveStack() {
	batch.Serve(func() batch.Read { return t.readStack })
}

func (t *Tunnel) readStack() (rest func(), ok bool) {
	d := t.departures.Get().(*departure)
	if parcels := t.gate.take(len(d.slots)); len(parcels) > 0 {
		d.judge(d.unpack(parcels), parcels)
	} else if n, err := t.stack.Read(d.slots, d.sizes, headroom); err != nil {
		t.cancel(fmt.Errorf("the TUN interface failed: %w", err))
		return nil, false
	} else if n > 0 {
		d.judge(d.slots[:n], nil)
	}
	if len(d.passed) == 0 {
		t.departures.Put(d)
		return nil, true
	}
	d.flows = flowsOf(d.passed)
	d.ticket = t.outbound.Take(d.flows)
	return d.sealing, true
}

// unpack returns buffers that hold the parcels. One that is relayed may exceed this device's MTU.
func (d *departure) unpack(parcels []parcel) (bufs [][]byte) {
	for i, c := range parcels {
		buf := d.slots[i]
		if mtu := d.t.cfg.MTU; len(c.packet) > mtu {
			buf = make([]byte, wg.Room(len(c.packet), mtu))
		}
		bufs, d.sizes[i] = append(bufs, buf), copy(buf[headroom:], c.packet)
	}
	return bufs
}

// judge asks the gate about each packet. They come from the stack, unless parcels is set.
func (d *departure) judge(bufs [][]byte, parcels []parcel) {
	t, origin := d.t, policy.Origin(policy.Local)
	if parcels != nil {
		origin = checkedBefore
	}
	v, now := t.cfg.View(), t.uptime()
	pass := t.policy.Begin(v, t.cfg.Clock.Now())
	var last policy.Verdict
	var p *peer
	var s *session
	for i, buf := range bufs {
		buf = buf[:headroom+d.sizes[i]]
		packet := buf[headroom:]
		if parcels != nil && parcels[i].expired(pass.Now()) {
			t.counts.drop(ErrNoSession, 1)
			continue
		}
		verdict := pass.Check(packet, origin)
		if verdict.Refusal == "" && !t.cfg.Userspace && t.looped(packet) {
			verdict.Refusal = ErrLoop
		}
		if verdict.Over && parcels == nil {
			t.counts.drop(verdict.Refusal, 1)
			t.resetSender(nil, packet)
			t.resetReceiver(&pass, verdict, packet)
			continue
		}
		if verdict.Refusal != "" || verdict.To == nil {
			t.refuseLocal(v, packet, verdict.Refusal)
			continue
		}
		if verdict != last {
			last, p = verdict, t.ensure(verdict.To)
			if s = p.live(now); s != nil {
				t.sending(s, now)
				d.stretches = append(d.stretches, stretch{clearanceOf(packet), s, len(d.passed), 0})
			}
		}
		switch {
		case s != nil:
			verdict.Translate(packet)
			d.passed = append(d.passed, buf)
			d.stretches[len(d.stretches)-1].end = len(d.passed)
		case parcels != nil:
			t.gate.hold(p, parcels[i], now)
		default:
			t.gate.hold(p, newParcel(&pass, packet), now)
		}
	}
}

func (d *departure) seal() {
	d.t.counts.tx.add(d.passed)
	for _, s := range d.stretches {
		s.session.Seal(d.passed[s.start:s.end], d.t.cfg.MTU)
	}
	d.t.outbound.Finish(d.ticket, d.flows, d.sending)
}

func (d *departure) send() {
	t := d.t
	for _, s := range d.stretches {
		if messages := d.passed[s.start:s.end]; t.stands(s.clearance, len(messages)) {
			t.cfg.Mux.SendTunnel(*s.session.peer.remote.Load(), messages...)
		}
	}
	clear(d.stretches)
	d.passed, d.stretches = d.passed[:0], d.stretches[:0]
	t.departures.Put(d)
}
