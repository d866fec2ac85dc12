package route

import (
	"cmp"
	"net/netip"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/packet"
)

// A path is one way to a peer: a hop, or relays, the nearest first. The zero value is none.
type path struct {
	Hop
	relays [packet.MaxRelays]packet.ID
}

func (r path) direct() bool  { return r.Addr.IsValid() }
func (r path) udp() bool     { return r.direct() && r.Stream == 0 }
func (r path) relayed() bool { return r.relays[0] != 0 }

func (r *path) through() []packet.ID {
	if end := slices.Index(r.relays[:], 0); end >= 0 {
		return r.relays[:end]
	}
	return r.relays[:]
}

// name is the same at both ends of a relayed path.
func (r path) name() (sum packet.ID) {
	for _, id := range r.relays {
		sum += id
	}
	return sum
}

// The costs of paths. Each further relay adds one.
const (
	costLAN = iota
	// costIPv6 has both ends of a pair that could use either family choose the same one. It is only for an address that the peer has signed.
	costIPv6
	costDirect
	costTCP
	costRelay
	costBeaten  = 9
	costAvoided = 10
	costShunned = 20
	costNone    = 100
)

// cost ranks a path to p.
func (n *Node) cost(p *peer, r path) int {
	if r.udp() && n.shuns(p) {
		return costShunned
	}
	if slices.Contains(p.beaten, r) {
		return max(costBeaten, n.usualCost(p, r))
	}
	return n.usualCost(p, r)
}

func (n *Node) usualCost(p *peer, r path) int {
	switch l := n.dir.Location(p.key); {
	case n.onLAN(r):
		return costLAN
	case r.udp() && r.Addr.Addr().Is6() && l != nil && slices.Contains(l.Addrs, r.Addr):
		return costIPv6
	case r.udp():
		return costDirect
	case r.direct():
		return costTCP
	case !r.relayed():
		return costNone
	case slices.Contains(p.avoid, r.name()):
		return costAvoided + slices.Index(p.avoid, r.name()) // so that if all have been blamed, they take turns
	}
	return costTCP + len(r.through())
}

// firstHop returns the nearest relay on p's path, or else p.
func (n *Node) firstHop(p *peer) *peer { return cmp.Or(n.peers[p.path.relays[0]], p) }

// onLAN reports whether r goes straight to a neighbour.
func (n *Node) onLAN(r path) bool { return r.udp() && n.site.OnLink(r.Addr) && !n.translated[r.Hop] }

// noteTranslation takes the address at which p sees this device by a hop that p has proved. A balancer or a forwarded
// port may give every caller an address on the LAN, but only a neighbour sees this device at one.
func (n *Node) noteTranslation(p *peer, r path, seen netip.AddrPort) {
	if !r.udp() || !n.site.OnLink(r.Addr) || !seen.IsValid() {
		return
	}
	if n.site.OnLink(seen) || r.Addr.Addr().IsLinkLocalUnicast() {
		delete(n.translated, r.Hop)
		return
	}
	n.translated[r.Hop] = true
	if n.site.Addr(p.key) == r.Addr {
		n.site.Lose(p.key)
	}
}

func (n *Node) kind(p *peer) Kind {
	if p.path == (path{}) || p.lost || n.view.IsBarred(p.key) {
		return None
	}
	return []Kind{LAN, Direct, Direct, TCP, Relayed}[min(n.usualCost(p, p.path), costRelay)]
}

// ways lists the relays by which a device says that it can be reached: a hub that it links to, or a border and a hub of
// that. A voucher needs none, since every hub knows its way. missing lists the borders whose records would give more.
func (n *Node) ways(key wire.Key) (ways [][]wire.Key, missing []wire.Key) {
	for _, home := range n.homes(key) {
		ways = append(ways, []wire.Key{home})
	}
	if l := n.dir.Location(key); l != nil {
		for _, border := range l.Borders {
			if !n.view.Known(border) || border == n.cfg.Key {
				continue
			}
			if n.view.IsVoucher(border) {
				ways = append(ways, []wire.Key{border})
			} else {
				for _, home := range n.homes(border) {
					ways = append(ways, []wire.Key{home, border})
				}
			}
			if !n.view.IsVoucher(border) || !n.dir.Open(border) { // every device is told of a hub's record
				missing = append(missing, border)
			}
		}
	}
	if n.view.IsVoucher(key) {
		ways = append(ways, nil)
	}
	return ways, missing
}

// homes lists the hubs that a device links to, but for this one. Those that are silent count only
// if all are, since a neighbour or another hub may reach what this device cannot.
func (n *Node) homes(key wire.Key) []wire.Key {
	l := n.dir.Location(key)
	if l == nil {
		return nil
	}
	homes := lists.Filter(l.Homes, func(home wire.Key) bool { return n.view.Known(home) && home != n.cfg.Key })
	if answering := lists.Without(homes, n.links.Silent); len(answering) > 0 {
		return answering
	}
	return homes
}

// candidates lists the UDP addresses at which p may be, or with fixed only its endpoints if it has any.
func (n *Node) candidates(p *peer, fixed bool) (paths []path) {
	if near := n.site.Addr(p.key); near.IsValid() {
		paths = append(paths, path{Hop: Hop{Addr: near}})
	}
	for _, place := range n.places(p.key, fixed) {
		if !place.TCPOnly {
			paths = directory.AppendNew(paths, path{Hop: Hop{Addr: place.Addr}})
		}
	}
	return paths
}

func (n *Node) places(key wire.Key, fixed bool) []directory.Place {
	places := slices.DeleteFunc(n.dir.Places(key), func(place directory.Place) bool { return !n.worthTrying(place.Addr) })
	if fixed && len(places) > 0 && places[0].Fixed {
		return slices.DeleteFunc(places, func(place directory.Place) bool { return !place.Fixed })
	}
	return places
}

// worthTrying reports whether an address that someone gave could be another host's on the underlay.
func (n *Node) worthTrying(addr netip.AddrPort) bool {
	ip := addr.Addr()
	_, overlay := n.view.Roster.ByAddr(ip)
	switch {
	case addr.Port() == 0, ip.Is4In6(), ip.Zone() != "", overlay && !n.site.OnLink(addr):
		return false
	case addr.Port() == n.cfg.Listen.Port() && n.site.Own(ip): // private ranges repeat from site to site
		return false
	}
	return ip.IsLoopback() || ip.IsGlobalUnicast() && !n.loopback
}
