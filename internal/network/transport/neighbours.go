package transport

import (
	"net/netip"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/route"
)

// NeighboursOffPort is route.Node's, for DefaultPort.
func (m *Mux) NeighboursOffPort() map[wire.Key]netip.AddrPort {
	return ask(m, func(n *route.Node) map[wire.Key]netip.AddrPort { return n.NeighboursOffPort(DefaultPort) })
}
