package load

import (
	"maps"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/timing"
)

// So many needless handshakes are made at once, and then so many a second.
const needlessBurst, needlessRate = 8, 2

// A hub that is behind has yet to read the datagrams of those who dial. So past so many callers that it has not heard,
// at once and in a second, each waits for doubt, and is then judged.
const (
	unheardBurst, unheardRate = 128, 50
	doubt                     = time.Second
)

// A caller that waits for an answer repeats its check several times in stillHeard. So one that has not been heard for that long has lost its UDP.
const stillHeard = 1500 * time.Millisecond

// Handshakes spares a hub those that it does not need.
//
// A caller cannot tell a hub that is late from a firewall that drops UDP, so it dials. Those handshakes would take what little
// bandwidth or processor time the hub has left. But the hub can tell, since it hears the caller's datagrams. So past a
// few, it keeps such handshakes waiting, and their callers hang up as soon as an answer reaches them by UDP.
type Handshakes struct {
	ev *event.Context
	// heard holds when a member's datagram last came from each address. served holds when each last had a handshake, or was heard on a connection.
	heard, served     map[netip.Addr]time.Duration
	needless, unheard *rate.Limiter
	// crowdedAt is when a handshake last had to wait.
	crowdedAt time.Duration
}

// NewHandshakes returns one that has heard nobody.
func NewHandshakes(ev *event.Context) *Handshakes {
	return &Handshakes{
		ev: ev, heard: map[netip.Addr]time.Duration{}, served: map[netip.Addr]time.Duration{},
		needless: rate.NewLimiter(needlessRate, needlessBurst), unheard: rate.NewLimiter(unheardRate, unheardBurst),
	}
}

// Heard notes a message from a key. byUDP is set if it came in a datagram, on a path that is not shunned.
func (h *Handshakes) Heard(key wire.Key, from event.Hop, byUDP bool) {
	switch {
	case !h.ev.Open, !h.ev.View.Known(key):
	case from.Stream != 0:
		h.served[from.Addr.Addr()] = h.ev.Now
	case byUDP:
		h.heard[from.Addr.Addr()] = h.ev.Now
	}
}

// Forget is a chore.
func (h *Handshakes) Forget() {
	old := func(_ netip.Addr, at time.Duration) bool { return h.ev.Now-at > timing.Idle }
	maps.DeleteFunc(h.heard, old)
	maps.DeleteFunc(h.served, old)
}

// Wait returns how much longer a connection from an address is to wait for its handshake. A caller that has waited
// for more than doubt and is still there may be one whose firewall drops only the answers, so it has its turn unless the uplink is congested.
func (h *Handshakes) Wait(from netip.Addr, waited time.Duration, congested bool) time.Duration {
	if waited > doubt && !congested {
		return 0
	}
	if h.isProxy(from) {
		return h.waitUnseen(waited, congested)
	}
	needless := h.hearsFrom(from, congested) || waited == doubt && h.ev.Within(doubt, h.served[from])
	switch {
	case needless && !h.ev.Take(h.needless):
		h.crowdedAt = h.ev.Now
		if congested {
			return timing.Queued
		}
		return timing.Persist - waited
	case congested:
		h.served[from] = h.ev.Now
	case !needless && waited == 0 && !h.ev.Take(h.unheard):
		h.crowdedAt = h.ev.Now
		return doubt
	}
	return 0
}

// isProxy reports whether an address passes on others' connections, as a web server that shares the port does. No neighbour dials.
func (h *Handshakes) isProxy(addr netip.Addr) bool {
	return addr.IsLoopback() || h.ev.Site.OnLink(netip.AddrPortFrom(addr, 0))
}

// waitUnseen is Wait for a caller whose site is not known. In a crowd it waits once, which lets it hang up if it has UDP after all.
func (h *Handshakes) waitUnseen(waited time.Duration, congested bool) time.Duration {
	allowance := h.unheard
	if congested {
		allowance = h.needless
	}
	if waited > 0 || h.ev.Take(allowance) {
		return 0
	}
	return doubt
}

// hearsFrom reports whether an address seems to have a way to this device already.
func (h *Handshakes) hearsFrom(addr netip.Addr, congested bool) bool {
	switch {
	case congested && h.ev.Within(timing.MaxTimeout, h.served[addr]): // one connection brings a whole site its orders
		return true
	case congested, h.ev.Within(timing.MaxTimeout, h.crowdedAt): // it may be losing some of their datagrams
		return h.ev.Now-h.heard[addr] <= stillHeard
	}
	return h.ev.Now-h.heard[addr] <= 2*timing.MinTimeout // no caller dials sooner after losing its UDP
}
