package route

import (
	"maps"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/network/timing"
)

// A caller cannot tell a hub that is late from a firewall that drops UDP, so it dials. Those handshakes would take what little
// bandwidth or processor time the hub has left. But the hub can tell, since it hears the caller's datagrams. So past a
// few, it keeps such handshakes waiting, and their callers hang up as soon as an answer reaches them by UDP.

// So many needless handshakes are made at once, and then so many a second.
const needlessBurst, needlessRate = 8, 2

// callers holds when a member's datagram last came from each address.
type callers struct {
	heard    map[netip.Addr]time.Duration
	needless *rate.Limiter
	// crowdedAt is when a handshake last had to wait.
	crowdedAt time.Duration
}

func newCallers() callers {
	return callers{heard: map[netip.Addr]time.Duration{}, needless: rate.NewLimiter(needlessRate, needlessBurst)}
}

func (n *Node) noteCaller(p *peer, from netip.AddrPort) {
	if n.self.open && n.view.Known(p.key) {
		n.callers.heard[from.Addr()] = n.now
	}
}

func (n *Node) forgetCallers() {
	maps.DeleteFunc(n.callers.heard, func(_ netip.Addr, at time.Duration) bool { return n.now-at > timing.Idle })
}

// HandshakeWait returns how long a connection from an address is to wait for its handshake. Ask again after that, with waited set.
// A caller that is still there may be one whose firewall drops only the answers, so it has its turn unless the uplink is full.
func (n *Node) HandshakeWait(now time.Duration, from netip.Addr, waited bool) time.Duration {
	n.begin(now)
	congested := n.limits.budgets[n.cfg.Key] != nil
	if waited && !congested {
		return 0
	}
	lately := 2 * timing.MinTimeout                                 // no caller dials sooner after losing its UDP
	if congested || n.now-n.callers.crowdedAt < timing.MaxTimeout { // it may be losing their datagrams
		lately = timing.Idle
	}
	if at, heard := n.callers.heard[from]; !heard || n.now-at > lately || n.callers.needless.AllowN(n.clock(), 1) {
		return 0
	}
	n.callers.crowdedAt = n.now
	return timing.Persist
}
