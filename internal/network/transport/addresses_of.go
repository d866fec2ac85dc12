package transport

import (
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/route"
)

// AddressesOf is route.Node's.
func (m *Mux) AddressesOf(key wire.Key) (announced []string, own []netip.AddrPort) {
	m.lock(otherWork)
	defer m.mu.Unlock()
	announced, own = m.node.At(m.now()).AddressesOf(key)
	return slices.Clone(announced), slices.Clone(own)
}

// Beaconed is route.Node's.
func (m *Mux) Beaconed(key wire.Key) netip.Addr {
	return ask(m, func(n *route.Node) netip.Addr { return n.Beaconed(key) })
}

// FetchRecord is route.Node's.
func (m *Mux) FetchRecord(hub wire.Key) (asked bool) {
	m.step(func(now time.Duration) { asked = m.node.FetchRecord(now, hub) })
	return asked
}
