package tunnel

import (
	"net/netip"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/device/gateway/pair"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/transport"
)

// Seat returns this device's part in a pair of a gateway and its standby.
func (t *Tunnel) Seat() *pair.Seat { return t.seat }

func (t *Tunnel) attachToPairs() {
	send := func(to wire.Key, m envelope.Message) { t.cfg.Mux.Send(to, packet.Handshakes, m.Encode()) }
	cfg := pair.Config{
		Filter: t.filter, Send: send, Phones: t.sessions, Dir: t.cfg.Dir, Port: t.port, Logger: t.cfg.Logger,
		ARP: pair.ARP{}, Forwards: func() bool { return t.host == nil || t.host.Forwards() }, Advertised: t.cfg.Advertised,
		Strayed: t.strayed, TookLead: t.tookLead, Stamps: t.stamps, ReachesAfar: func(wire.Key) bool { return false },
		Received: t.counts.rx.packets.Load, Assignments: pair.Assignments, IsHome: t.isHome, LeadsTo: t.leadsTo, AnswerFrom: func(netip.Addr, int, netip.AddrPort) {},
	}
	if mux, ok := t.cfg.Mux.(*transport.Mux); ok {
		cfg.AnswerFrom = mux.AnswerFrom
		cfg.ReachesAfar = func(key wire.Key) bool {
			kind := mux.Route(key).Kind
			return kind == route.Direct || kind == route.TCP
		}
	}
	t.seat, t.finder = pair.NewSeat(cfg), pair.NewFinder(t.filter, send)
	t.running.Go(func() { t.seat.Run(t.ctx) })
	t.running.Go(func() { t.finder.Run(t.ctx) })
}

func (t *Tunnel) mayReset(verdict policy.Verdict) bool {
	return verdict.Certain || verdict.Over && !t.seat.Unsure()
}

// tookLead sends the resets that were left to the partner.
func (t *Tunnel) tookLead() { t.running.Go(t.reaper.ResetEnded) }

// strayed has the guards follow the seat at once, even while a save of the fence hangs.
func (t *Tunnel) strayed() {
	if t.host != nil {
		t.host.Refresh()
	}
}

// isHome reports whether a link is the one that some served hosts are on.
func (t *Tunnel) isHome(link int, hosts netip.Prefix) bool {
	if t.host != nil {
		return t.host.IsHome(link, hosts)
	}
	return t.ways != nil && t.ways.IsHome(link, hosts)
}

func (t *Tunnel) leadsTo(link int, hosts netip.Prefix) bool {
	if t.host != nil {
		return t.host.LeadsTo(link, hosts)
	}
	return t.isHome(link, hosts)
}

// vouchesFor is isHome for a proof, which a machine that may be on the wrong LAN must not give.
func (t *Tunnel) vouchesFor(link int, hosts netip.Prefix) bool {
	return t.seat.Vouches() && t.isHome(link, hosts)
}

// A leaderMux sends to phones only while this device may.
type leaderMux struct {
	Mux
	t *Tunnel
}

func (m leaderMux) SendTunnel(to packet.Remote, tos packet.TOS, packets ...[]byte) {
	if !to.Addr.IsValid() {
		m.Mux.SendTunnel(to, tos, packets...)
	} else if !m.t.seat.Mute() {
		m.t.phones.roaming.SendTunnel(to, tos, packets...)
	}
}
