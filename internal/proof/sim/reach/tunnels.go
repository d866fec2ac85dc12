package reach

import (
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/timing"
)

// A request is answered with a response, and a report with nothing.
const request, response, report = 0, 1, 2

var tunnelPackets = [...][]byte{request: tunnelPacket(request), response: tunnelPacket(response), report: tunnelPacket(report)}

func tunnelPacket(kind byte) []byte { return append([]byte{4, kind}, make([]byte, 126)...) }

// keepalive is an acknowledgement.
var keepalive = tunnelPackets[report][:32]

// A session stands in for the daemon's with one peer, and for what its port keeps of that.
type session struct {
	// ackAt is when the peer's data draws a keepalive, or 0 if data has been sent since its last.
	ackAt time.Duration
	// last is the data that was last sent, at some time.
	last   []byte
	sentAt time.Duration
}

func (d *stack) Carry(to *Seat) {
	if d.world.OneWay {
		d.sendData(to.Key, tunnelPackets[report])
	} else {
		d.sendData(to.Key, tunnelPackets[request])
	}
	d.settle()
}

func (d *stack) sendData(to wire.Key, body []byte) {
	d.sessions[to] = session{last: body, sentAt: d.now()}
	d.sendTunnel(to, body)
}

func (d *stack) sendTunnel(to wire.Key, body []byte) {
	d.routes.SendPacket(d.now(), to, packet.Packet{Type: packet.Tunnel, Body: body})
}

func (d *stack) resend(r route.Resend) {
	if s := d.sessions[r.Key]; s.last != nil && d.now()-s.sentAt <= r.Within {
		d.sendTunnel(r.Key, s.last)
	}
}

func (d *stack) receiveTunnel(p packet.Packet) {
	if p.Keepalive() && p.Body[1] == report {
		d.routes.Acknowledged(d.now(), p.From)
		return
	}
	d.Carried()
	d.overlay.Carrying(d.now())
	d.consultAt = min(d.consultAt, d.now()+time.Second)
	switch p.Body[1] {
	case request:
		d.sendData(p.From, tunnelPackets[response])
	case response:
		d.Answered()
	case report:
		d.acknowledge(p.From)
		d.world.seatOf(p.From).Answered()
	}
}

func (d *stack) acknowledge(from wire.Key) {
	s := d.sessions[from]
	switch {
	case s.ackAt == 0:
		s.ackAt = d.now() + timing.Ack/2
	case d.now() >= s.ackAt:
		s.ackAt = d.now() + timing.Ack
		d.sendTunnel(from, keepalive)
	}
	d.sessions[from] = s
}

func (w *world) seatOf(key wire.Key) *Seat {
	if w.seatsByKey == nil {
		w.seatsByKey = map[wire.Key]*Seat{}
		for _, s := range w.seats {
			w.seatsByKey[s.Key] = s
		}
	}
	return w.seatsByKey[key]
}
