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
	heard map[netip.Addr]time.Duration
	// served holds when each last had a handshake, or was heard on a connection.
	served   map[netip.Addr]time.Duration
	needless *rate.Limiter
	// crowdedAt is when a handshake last had to wait.
	crowdedAt time.Duration
}

func newCallers() callers {
	return callers{heard: map[netip.Addr]time.Duration{}, served: map[netip.Addr]time.Duration{}, needless: rate.NewLimiter(needlessRate, needlessBurst)}
}

func (n *Node) noteCaller(p *peer, from path) {
	switch {
	case !n.self.open || !n.view.Known(p.key):
	case from.Stream != 0:
		n.callers.served[from.Addr.Addr()] = n.now
	case from.udp() && !n.shuns(p):
		n.callers.heard[from.Addr.Addr()] = n.now
	}
}

func (n *Node) forgetCallers() {
	old := func(_ netip.Addr, at time.Duration) bool { return n.now-at > timing.Idle }
	maps.DeleteFunc(n.callers.heard, old)
	maps.DeleteFunc(n.callers.served, old)
}

// HandshakeWait returns how long a connection from an address is to wait for its handshake. Ask again after that, with waited set.
// A caller that is still there may be one whose firewall drops only the answers, so it has its turn unless the uplink is full.
func (n *Node) HandshakeWait(now time.Duration, from netip.Addr, waited bool) time.Duration {
	n.begin(now)
	congested := n.limits.budgets[n.cfg.Key] != nil
	if waited && !congested {
		return 0
	}
	if n.hearsFrom(from, congested) && !n.callers.needless.AllowN(n.clock(), 1) {
		n.callers.crowdedAt = n.now
		if congested {
			return timing.Queued
		}
		return timing.Persist
	}
	if congested {
		n.callers.served[from] = n.now
	}
	return 0
}

// hearsFrom reports whether an address seems to have a way to this device already.
func (n *Node) hearsFrom(addr netip.Addr, congested bool) bool {
	c := &n.callers
	switch {
	case congested && n.now-c.served[addr] < timing.MaxTimeout: // one connection brings a whole site its orders
		return true
	case congested, n.now-c.crowdedAt < timing.MaxTimeout: // it may be losing their datagrams
		return n.now-c.heard[addr] <= timing.Idle
	}
	return n.now-c.heard[addr] <= 2*timing.MinTimeout // no caller dials sooner after losing its UDP
}
