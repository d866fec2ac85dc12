package tunnel

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/device/tunnel/ippacket"
	"qmesh/internal/device/tunnel/session"
	"qmesh/internal/device/tunnel/shaper"
	"qmesh/internal/network/packet"
)

// shaping runs package shaper. A packet that it holds back has passed the gate, and is judged again when it leaves.
type shaping struct {
	*shaper.Shaper[session.Staged]
	// sooner wakes serveShaper.
	sooner chan struct{}
	crowd  shaper.Crowd
}

// shapes reports whether packets for p must take their turn. While no rate is given or learnt, it costs one load.
func (t *Tunnel) shapes(p *session.Peer) bool {
	return (p.Shaped.Limited() || t.cfg.Uplink.Rate > 0) && !t.cfg.Mux.Way(p.Remote()).Local
}

func (t *Tunnel) enqueue(p *session.Peer, c session.Staged, now time.Duration) {
	if t.shaping.Enqueue(now, &p.Shaped, c.Packet, c) {
		wait.Signal(t.shaping.sooner)
	}
}

// serveShaper sends the packets whose turn has come. It wakes only while some wait.
func (t *Tunnel) serveShaper() {
	var room []session.Staged
	for timer := time.NewTimer(pace.Never); ; {
		select {
		case <-t.ctx.Done():
			return
		case <-t.shaping.sooner:
		case <-timer.C:
		}
		if room == nil {
			room = make([]session.Staged, t.stack.BatchSize())
		}
		r := t.shaping.Dequeue(t.sessions.Uptime(), room)
		t.counts.drop(session.ErrCongested, r.Dropped)
		t.sendShaped(r.Parcels)
		clear(r.Parcels)
		timer.Reset(r.Next - t.sessions.Uptime())
	}
}

// sendShaped judges, seals and sends one batch at once.
func (t *Tunnel) sendShaped(staged []session.Staged) {
	d := t.departures.Get().(*departure)
	d.judge(d.unpack(staged), staged, false)
	d.seal()
	d.send()
}

// meter counts packets behind headroom that are about to leave for p, and sends a probe ahead of them if one is due.
func (t *Tunnel) meter(p *session.Peer, bufs [][]byte) {
	if t.cfg.Uplink.Off || !p.Offers(envelope.Echoes) {
		return
	}
	now, tcp := t.sessions.Uptime(), header.IPv4(bufs[0][ippacket.Headroom:]).Protocol() == policy.TCP
	if before, due := p.Shaped.Sending(now, len(bufs), shaper.Size(bufs), tcp); due {
		if way := t.cfg.Mux.Way(p.Remote()); !way.Local && t.mayProbe(p, now) {
			probe := envelope.EchoRequest{Life: p.Life(), Echo: envelope.Echo{Sent: now, SentBytes: before, Route: way.Serial}}
			if trip := p.Repair.Trip(now); trip > 0 {
				probe.RepairTrip, probe.Keeps = uint16(trip.Milliseconds()), p.Repair.Keeps(now)
			}
			t.cfg.Mux.Send(p.Remote().Key, packet.Echoes, probe.Encode())
		}
	}
}

// mayProbe lets a tunnel that steers by its probes send them all. The others share a budget.
func (t *Tunnel) mayProbe(p *session.Peer, now time.Duration) bool {
	return p.Shaped.Limited() || p.Repair.Wanted() || t.shaping.crowd.Admits(now, &p.Shaped.Meter)
}

// answerEcho runs on the Mux's reader, so that no queue of this device's adds to the delay.
func (t *Tunnel) answerEcho(from wire.Key, m envelope.EchoRequest) {
	p, now := t.sessions.Known(from), t.sessions.Uptime()
	if p == nil || t.filter.Refuses(from) != "" {
		return
	}
	t.takeOffer(p, m, now)
	if received, ok := p.Shaped.Answer(); ok {
		m.Echo.Arrived, m.Echo.ArrivedBytes = now, received
		t.cfg.Mux.Send(from, packet.Echoes, envelope.EchoReply{Life: m.Life, Echo: m.Echo}.Encode())
	}
}

func (t *Tunnel) observeEcho(from wire.Key, m envelope.EchoReply) {
	p, now := t.sessions.Known(from), t.sessions.Uptime()
	if p == nil || m.Life != p.Life() || t.cfg.Uplink.Off {
		return
	}
	free := !p.Shaped.Limited()
	if t.shaping.Observe(now, t.cfg.Clock.Now().Wall, from, &p.Shaped, shaper.Echo(m.Echo)); free && p.Shaped.Limited() {
		t.cfg.Logger.Debug("a tunnel has learnt its path's rate", "peer", from.Short(), "kbit", int(t.shaping.Rate(&p.Shaped)/shaper.Kbit))
	}
	p.Repair.Measured(t.shaping.RoundTrip(&p.Shaped))
}
