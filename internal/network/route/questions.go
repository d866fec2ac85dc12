package route

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/route/rank"
	"qmesh/internal/network/timing"
)

// Route says how a peer is reached.
func (n *Node) Route(key wire.Key) Route {
	p := n.peers.Find(key)
	if p == nil || !n.peers.Reached(p) {
		return Route{Kind: None}
	}
	first := n.peers.FirstHop(p)
	r := Route{Kind: n.kind(p), RTT: time.Duration(p.RTT), Addr: first.Path.Addr, MaxPacket: first.Limit}
	if first != p {
		r.Relay = first.Key
	}
	return r
}

// kind is that of the path to a peer that is reached.
func (n *Node) kind(p *peers.Peer) Kind {
	kinds := [...]Kind{rank.LAN: LAN, rank.IPv6: Direct, rank.Direct: Direct, rank.TCP: TCP, rank.Relay: Relayed}
	return kinds[min(n.ranking.UsualCost(p, p.Path), rank.Relay)]
}

// Surroundings says what links can be chosen from. Nearby includes strangers, and no barred key.
func (n *Node) Surroundings() directory.Surroundings {
	site, dir, v := n.ev.Site, n.ev.Dir, n.ev.View
	servers := dir.Servers()
	return directory.Surroundings{
		Nearby: site.Nearby(v), Borders: site.Borders(n.ev.Now, v), LANs: site.LANs(v),
		Hubs: n.record.Hubs(), Stirring: n.record.Stirring(), Uplinks: dir.Uplinks(), FormerHubs: dir.FormerHubs(), Unrecorded: dir.Unrecorded(),
		Servers: servers, Unadvertised: dir.Unadvertised(servers), OwnWayOut: n.record.OwnWayOut(), Moves: n.moves.count,
	}
}

// Partners lists the peers with which a tunnel is in use, the most lately heard first.
func (n *Node) Partners() (keys []wire.Key) {
	partners := n.peers.Sorted(func(p *peers.Peer) bool {
		return n.ev.Within(timing.Idle, min(p.UsedAt, p.Heard)) && !n.ev.View.IsBarred(p.Key)
	})
	slices.SortStableFunc(partners, func(a, b *peers.Peer) int { return cmp.Compare(b.Heard, a.Heard) })
	for _, p := range partners {
		keys = append(keys, p.Key)
	}
	return keys
}

// Hints returns addresses for up to limit vouchers, for an invitation.
func (n *Node) Hints(limit int) []directory.Hint {
	return n.ev.Dir.Hints(directory.Location{Open: n.address.IsOpen(), Advertised: n.address.Endpoints(), Addrs: n.address.Local()}, limit)
}

// AddressesOf returns the endpoints that a device announces, and the addresses that it has found for itself, its interfaces' first.
func (n *Node) AddressesOf(key wire.Key) (announced []string, own []netip.AddrPort) {
	if key == n.ev.Key {
		return n.address.Endpoints(), n.address.Local()
	}
	if l := n.ev.Dir.Location(key); l != nil {
		return l.Advertised, l.Addrs
	}
	if hub, listed := n.ev.View.Roster.Hub(key); listed { // had it moved, its record would be here
		return hub.Endpoints, nil
	}
	return n.ev.Dir.Endpoints(key), nil
}

// Beaconed returns the address from which a key's last beacon came, if it is a neighbour. Anyone on the LAN can send one.
func (n *Node) Beaconed(key wire.Key) netip.Addr { return n.ev.Site.Addr(key).Addr() }

// FetchRecord is directory.Directory.Fetch.
func (n *Node) FetchRecord(now time.Duration, hub wire.Key) (asked bool) {
	return n.At(now).ev.Dir.Fetch(hub)
}

// Stats returns the counters.
func (n *Node) Stats() Stats {
	ev := n.ev
	s := Stats{
		Addrs: n.address.Whereabouts(), Open: ev.Open, Routes: map[Kind]int{},
		Probes: ev.Probes, Lookups: ev.Lookups, Drops: maps.Clone(ev.Drops), Twins: ev.Dir.Twins(),
	}
	for p := range n.peers.All() {
		if n.peers.Reached(p) {
			s.Routes[n.kind(p)]++
		}
	}
	return s
}

// Unsaved returns the cache if it has changed since it was last in Effects.
func (n *Node) Unsaved() []byte { return n.ev.Dir.Unsaved() }

// Admit reports whether there is time for costly work on behalf of a hop that has proved nothing:
// a TLS handshake, or with newcomer the key exchange with a stranger.
func (n *Node) Admit(now time.Duration, from Hop, newcomer bool) bool {
	n.At(now)
	return n.strangers.AllowSource(peers.Path{Hop: from}) && (!newcomer || n.strangers.AllowNewcomer())
}

// HandshakeWait returns how long a connection from an address is to wait for its handshake. Ask again after that, and give the sum of the waits.
func (n *Node) HandshakeWait(now time.Duration, from netip.Addr, waited time.Duration) time.Duration {
	return n.At(now).handshakes.Wait(from, waited, n.budgets.Congested())
}

// Rations reports whether a ration could lessen the data that comes from a hop: that takes a member, and one that keeps to it.
func (n *Node) Rations(from Hop) bool {
	p := n.peers.Owner(from)
	return p != nil && n.ev.View.Known(p.Key) && !n.rations.HasCutOff(p)
}
