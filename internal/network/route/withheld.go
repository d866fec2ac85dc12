package route

import (
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/timing"
)

// A path may pass probes and withhold a tunnel's data: a relay that lies, or a firewall that knows WireGuard by sight.
// Only the tunnel can tell its peer's packets from replays and forgeries, so it has the last word on that.

// shunning says whether UDP straight to a peer is the last resort.
type shunning struct {
	// shun ends at its At. Each lasts twice as long as the one before, since to try again may cost the tunnel its packets.
	shun timing.Backoff
	// shunned is what the peer last said of its own. Its packets may be those that are lost.
	shunned bool
	// excusedAt is when the LAN was last kept in spite of a complaint.
	excusedAt time.Duration
	// trial is nil until the tunnel has been Lossy.
	trial *trial
}

// straight stands in a probe's Avoid for the path that has no relays.
const straight packet.ID = 0

// Withheld says that a tunnel gets no answers. With onlyData its peer has just answered a handshake.
// Otherwise the peer may be unwilling, and a direct path, which cannot tell handshakes from probes, is not blamed.
func (n *Node) Withheld(now time.Duration, key wire.Key, onlyData bool) {
	n.begin(now)
	p := n.find(key)
	switch {
	case p == nil, n.loopback, p.unreached():
		return
	case onlyData && n.excusesLAN(p):
		p.excusedAt = n.now
		n.ping(p, p.path, probe{}) // so that the next complaint is judged by a fresh round trip
		return
	case p.path.relayed():
		n.blameRelays(p)
	case onlyData && p.path.udp() && n.limits.shuns.AllowN(n.clock(), 1):
		n.shunDirect(p)
	default:
		return
	}
	n.tryOthers(p)
}

// excusesLAN reports whether p is a neighbour that is more likely starved than behind a switch that filters. Relays would not help it.
func (n *Node) excusesLAN(p *peer) bool {
	slow := time.Duration(p.rtt) > timing.Stall
	return n.onLAN(p.path) && (slow || n.now-p.excusedAt > timing.Upgrade)
}

// blameless reports whether a tunnel to p that loses part of its data would gain nothing by another path.
func (n *Node) blameless(p *peer) bool { return n.loopback || n.onLAN(p.path) }

func (n *Node) shunDirect(p *peer) {
	p.shun.Take(n.now, timing.Linger, timing.MemberIdle)
	p.upgrade = timing.Backoff{}
	n.lookUp(p)
}

func (n *Node) blameRelays(p *peer) {
	others := slices.DeleteFunc(slices.Clone(p.avoid), func(name packet.ID) bool { return name == p.path.name() })
	p.avoid = append(others[max(0, len(others)-maxAvoided+1):], p.path.name())
	p.starving, p.upgrade = 0, timing.Backoff{}
	n.lookUp(p) // it may have more ways by now
}

// shuns reports whether either end has found that UDP straight to the other withholds data.
func (n *Node) shuns(p *peer) bool { return p.shunned || n.now < p.shun.At }

// staysAway reports whether an answer by r is to be passed over, as r is shunned and p has another path. That one must then
// answer too: p may have had to leave it, and its packets would hide that.
func (n *Node) staysAway(p *peer, r path) bool {
	hasOther := p.path != path{} && !p.path.udp() && !p.unreached()
	if !r.udp() || !n.shuns(p) || !hasOther {
		return false
	}
	n.doubtPath(p, 2*n.timeout(p))
	return true
}

// doubtPath starts a search that only an answer by p's path can end in time, whatever else is heard.
func (n *Node) doubtPath(p *peer, within time.Duration) {
	if !p.searching() {
		p.search = nil
		n.seek(p, within)
		p.search.rounds = 1
		n.ping(p, p.path, probe{})
	}
}

// unreached reports whether p's path has left a round of probes unanswered.
func (p *peer) unreached() bool { return p.search != nil && p.search.rounds > 1 }
