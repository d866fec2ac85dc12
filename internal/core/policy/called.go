package policy

import (
	"net/netip"
	"slices"
)

const maxCalled = 64

// Called adds to a list the routed machines that this device has called by their plain addresses since it was last asked.
func (g *Gate) Called(earlier []netip.Addr) []netip.Addr {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, host := range g.table.called {
		earlier = withCalled(earlier, host)
	}
	g.table.called = nil
	return earlier
}

// noteCall follows the first packet of a flow.
func (p *Pass) noteCall(h *header, from, to End) {
	if host := addr(h.dst); h.proto != ICMP && p.isSelf(from) && to.Routed() && to.Hosts.Contains(host) && !p.layout.Holds(to) {
		p.gate.table.called = withCalled(p.gate.table.called, host)
	}
}

// withCalled keeps the newest of a full list, and never writes into it.
func withCalled(hosts []netip.Addr, host netip.Addr) []netip.Addr {
	if slices.Contains(hosts, host) {
		return hosts
	}
	return append(slices.Clip(hosts[max(len(hosts)+1-maxCalled, 0):]), host)
}
