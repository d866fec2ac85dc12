package improve

import (
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/network/column"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/liveness"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/route/probe"
	"qmesh/internal/network/route/rank"
	"qmesh/internal/network/route/search"
	"qmesh/internal/network/route/send"
	"qmesh/internal/network/timing"
)

// Overload drops data before probes too, so a device moves few tunnels at a time onto the relays.
const shunEvery, shunBurst = 5 * time.Second, 16

// A Watch blames the paths that pass probes and withhold a tunnel's data: a relay that lies, or a firewall that knows
// WireGuard by sight. Only the tunnel can tell its peer's packets from replays and forgeries, so it has the last word on that.
type Watch struct {
	ev       *event.Context
	peers    *peers.Table
	timeouts *liveness.Timeouts
	ranking  *rank.Ranking
	prober   *probe.Prober
	lookups  *send.Lookups
	search   Search
	upgrader *Upgrader

	tunnels *column.Column[starving]
	trials  *column.Column[trial]
	shuns   *rate.Limiter
}

// starving counts a tunnel's packets that no other has answered.
type starving struct {
	count int
	// since is when the first of them left. ofData is set if data is among them: the peer may then owe nothing for longer.
	since  time.Duration
	ofData bool
	// excusedAt is when the LAN was last kept in spite of a complaint.
	excusedAt time.Duration
}

// NewWatch returns one that blames no path, and has an Upgrader find the next.
func NewWatch(u *Upgrader, lookups *send.Lookups) *Watch {
	return &Watch{
		ev: u.ev, peers: u.peers, timeouts: u.timeouts, ranking: u.ranking, prober: u.prober, lookups: lookups, search: u.search, upgrader: u,
		tunnels: column.New(&u.peers.Slots, starving{}), trials: column.New(&u.peers.Slots, trial{asked: trialProbes}),
		shuns: rate.NewLimiter(rate.Every(shunEvery), shunBurst),
	}
}

// Sent follows a tunnel's packet that went by relays or by TCP. Relays are left if such packets get no answer.
func (w *Watch) Sent(p *peers.Peer, pkt *packet.Packet) {
	s := w.tunnels.Edit(p.Slot)
	if !pkt.Keepalive() {
		s.ofData = s.ofData && s.count > 0 || pkt.Type == packet.Tunnel
		s.count++
	}
	if s.count <= search.DoubtAfter {
		s.since = w.ev.Now
	}
	patience := timing.Early + 2*w.timeouts.Of(p)
	if s.ofData {
		patience += timing.TunnelReply
	}
	if withheld := w.ev.Now-s.since > patience; withheld && p.Path.Relayed() {
		w.blameRelays(p)
	}
}

// Heard follows a tunnel's packet from a peer.
func (w *Watch) Heard(p *peers.Peer) {
	if s := w.tunnels.Find(p.Slot); s != nil {
		s.count = 0
	}
}

// Withheld says that a tunnel gets no answers. With onlyData its peer has just answered a handshake.
// Otherwise the peer may be unwilling, and a direct path, which cannot tell handshakes from probes, is not blamed.
func (w *Watch) Withheld(p *peers.Peer, onlyData bool) {
	switch {
	case w.ev.Loopback, w.search.Unreached(p):
	case p.Path.Relayed():
		w.blameRelays(p)
		w.upgrader.Try(p)
	case !onlyData:
	case w.excusesLAN(p):
		w.tunnels.Edit(p.Slot).excusedAt = w.ev.Now
		w.prober.PingPath(p) // so that the next complaint is judged by a fresh round trip
	case p.Path.UDP() && w.ev.Take(w.shuns):
		w.shun(p)
	}
}

// excusesLAN reports whether a peer is a neighbour that is more likely starved than behind a switch that filters. Relays would not help it.
func (w *Watch) excusesLAN(p *peers.Peer) bool {
	slow := time.Duration(p.RTT) > timing.Stall
	return w.peers.OnLAN(p.Path) && (slow || w.ev.Now-w.tunnels.Read(p.Slot).excusedAt > timing.Upgrade)
}

func (w *Watch) shun(p *peers.Peer) {
	w.ranking.Shun(p)
	w.upgrader.Hasten(p)
	w.lookups.LookUp(p)
	w.upgrader.Try(p)
}

func (w *Watch) blameRelays(p *peers.Peer) {
	w.ranking.Avoid(p)
	w.Heard(p) // the next path starts afresh
	w.upgrader.Hasten(p)
	w.lookups.LookUp(p) // it may have more ways by now
}

// StaysAway reports whether an answer by r is to be passed over, as r is shunned and the peer has another path. That one must then
// answer too: the peer may have had to leave it, and its packets would hide that.
func (w *Watch) StaysAway(p *peers.Peer, r peers.Path) bool {
	switch {
	case !r.UDP(), !w.ranking.Shuns(p):
		return false
	case p.Path.None(), p.Path.UDP(), w.search.Unreached(p): // it has no other
		return false
	}
	w.search.Doubt(p, 2*w.timeouts.Of(p))
	return true
}
