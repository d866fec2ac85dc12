package route

import (
	"net/netip"

	"qmesh/internal/base/wire"
)

// NeighboursOffPort returns where the neighbours that use another port were last heard. Anyone on the LAN can add to them.
func (n *Node) NeighboursOffPort(usual uint16) map[wire.Key]netip.AddrPort {
	found := map[wire.Key]netip.AddrPort{}
	for _, key := range n.ev.Site.Nearby(n.ev.View) {
		if addr := n.ev.Site.Addr(key); addr.Port() != usual {
			found[key] = addr
		}
	}
	return found
}
