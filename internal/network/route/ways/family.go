package ways

import (
	"net/netip"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// Two devices with no address family in common need a relay that has both. NAT64 and
// proxies can join them all the same, so families only order the ways, and rule none out.

// families is a set of address families.
type families uint8

const (
	ipv4 families = 1 << iota
	ipv6
)

func familyOf(ip netip.Addr) families {
	switch {
	case !ip.IsGlobalUnicast(), ip.Is6() && ip.IsPrivate():
		return 0
	case ip.Is4():
		return ipv4
	}
	return ipv6
}

// orBoth takes an empty set to mean that nothing is known.
func (f families) orBoth() families {
	if f == 0 {
		return ipv4 | ipv6
	}
	return f
}

// familiesOf goes by the addresses that a device has found for itself. Without a listed hub's record, it goes by the log.
func (m *Map) familiesOf(key wire.Key) (f families) {
	if l := m.ev.Dir.Location(key); l != nil {
		for _, addr := range l.Addrs {
			f |= familyOf(addr.Addr())
		}
	} else if m.ev.Dir.Listed(key) {
		for _, place := range m.ev.Dir.Places(key) {
			f |= familyOf(place.Addr.Addr())
		}
	}
	return f.orBoth()
}

// SharesFamily reports whether a device has a family in common with this one, as far as is known.
func (m *Map) SharesFamily(key wire.Key) bool {
	var own families
	for _, prefix := range m.ev.Site.Prefixes {
		own |= familyOf(prefix.Addr())
	}
	return own.orBoth()&m.familiesOf(key) != 0 || m.ev.Site.Near(key)
}

// bridges returns those of some relays that share a family with both this device and a key. It returns none if the two share one themselves.
func (m *Map) bridges(relays []wire.Key, to wire.Key) []wire.Key {
	if m.SharesFamily(to) {
		return nil
	}
	theirs := m.familiesOf(to)
	return lists.Filter(relays, func(key wire.Key) bool { return m.SharesFamily(key) && m.familiesOf(key)&theirs != 0 })
}
