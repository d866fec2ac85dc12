package route

import (
	"net/netip"

	"qmesh/internal/base/wire"
)

// AddressesOf returns the endpoints that a device announces, and the addresses that it has found for itself, its interfaces' first.
func (n *Node) AddressesOf(key wire.Key) (announced []string, own []netip.AddrPort) {
	if key == n.cfg.Key {
		return n.cfg.Advertise, n.localAddrs()
	}
	if l := n.dir.Location(key); l != nil {
		return l.Advertised, l.Addrs
	}
	return n.dir.Endpoints(key), nil
}
