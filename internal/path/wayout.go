package path

import (
	"net/netip"
	"slices"

	"qmesh/internal/wire"
)

// OwnWayOut reports whether this machine reaches other sites by another IPv4 network than the one
// that it shares with its gateway, such as a mobile network. It asks the routing table, and sends nothing.
func (m *Mux) OwnWayOut() bool {
	outside, elsewhere := m.wayOut()
	return outside.IsValid() && slices.Contains(elsewhere, m.config.Network.Source(outside))
}

// wayOut returns another site's address, and this machine's addresses on subnets that have no
// gateway. It returns neither unless there are such subnets, and one with a gateway too.
func (m *Mux) wayOut() (outside netip.AddrPort, elsewhere []netip.Addr) {
	m.lock()
	defer m.mu.Unlock()
	subnets := slices.DeleteFunc(slices.Clone(m.self.prefixes), func(p netip.Prefix) bool { return !p.Addr().Is4() })
	if len(subnets) < 2 {
		return outside, nil
	}
	for _, subnet := range subnets {
		if !slices.ContainsFunc(m.self.anchors, func(key wire.Key) bool {
			near, _ := m.lan.addr(key)
			return subnet.Contains(near.Addr())
		}) {
			elsewhere = append(elsewhere, subnet.Addr())
		}
	}
	if len(elsewhere) == 0 || len(elsewhere) == len(subnets) {
		return outside, nil
	}
	for _, p := range slices.Concat(m.openVouchers(), m.self.hinted) {
		for _, addr := range m.candidates(p) {
			if addr.Addr().Is4() && !m.onLink(addr) {
				return addr, elsewhere
			}
		}
	}
	return outside, nil
}
