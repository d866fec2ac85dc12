package osnet

import (
	"fmt"
	"net/netip"
	"slices"

	"go4.org/netipx"

	"qmesh/internal/policy"
	"qmesh/internal/roster"
	"qmesh/internal/tunnel/onlink"
	"qmesh/internal/view"
)

// A Plan is the machine's whole configuration. A packet for a fenced address
// leaves by the tunnel, by a way that the plan lists, or not at all.
type Plan struct {
	Address netip.Addr
	// Off is true if the uplink needs Address, so that the tunnel cannot have it.
	Off    bool
	Fenced []netip.Prefix
	// Uplink keeps the router and the resolver of a LAN that clashes, even with no daemon.
	Uplink []Opening
	// Daemon and Proved last only while the daemon runs: its own ports and a
	// sign-in, and the subnets whose gateways have proved themselves on a link.
	Daemon []Opening
	Port   uint16
	Proved []Network
	// Neighbours are the attached networks that clash.
	Neighbours []Network
	// Resolver answers for Suffix, unless it is zero.
	Resolver netip.Addr
	Suffix   string
	// Spare is the mesh address before the resolver's, which nobody has.
	Spare  netip.Addr
	Served []Served
	// Warnings are about clashes that the mesh wins, and Obstacles about what stops it.
	Warnings  []string
	Obstacles []Obstacle
}

// An Obstacle is something on this machine that keeps packets from some hosts, or with none from all.
type Obstacle struct {
	Hosts netip.Prefix
	Text  string
}

// An Opening lets one service cross the fence, in both directions. A zero field matches anything.
type Opening struct {
	Host          netip.Addr
	Proto         uint8
	OwnPort, Port uint16
}

// Served is a subnet behind this device, and the links that lead to it.
type Served struct {
	Hosts netip.Prefix
	Links []int
}

// A Situation is what only a running daemon knows.
type Situation struct {
	// Port is its own UDP port.
	Port     uint16
	Verdicts map[onlink.Guess]onlink.Verdict
	SignIn   []Opening
}

var dhcp = Opening{Proto: policy.UDP, OwnPort: 68, Port: 67}

// NewPlan fits a fence to the local networks.
func NewPlan(f Fence, n Neighbourhood, s Situation) Plan {
	if !f.Address.IsValid() {
		return Plan{}
	}
	fenced := f.enclose(n)
	p := Plan{Address: f.Address, Off: n.uses(f.Address), Fenced: fenced.Prefixes(), Resolver: f.Resolver, Suffix: f.Suffix, Spare: f.Resolver.Prev(), Daemon: s.SignIn, Port: s.Port}
	if s.Port != 0 {
		p.Daemon = append([]Opening{{Proto: policy.UDP, OwnPort: s.Port}, {Proto: policy.UDP, OwnPort: onlink.Port}}, s.SignIn...)
	}
	if p.Off {
		p.Resolver = netip.Addr{}
		p.obstruct(netip.Prefix{}, "this device's mesh address %s is in use on the local network, so the tunnel is off: "+
			"move to another network, or give the mesh another range and add this device again", f.Address)
	} else if n.uses(f.Resolver) && n.onLink(f.Resolver) {
		p.Resolver = netip.Addr{}
		p.warn("the mesh's name server is out of reach: the uplink needs its address, %s", f.Resolver)
	}
	p.warnOfMembers(f, n)
	p.keepUplink(n, fenced)
	for _, pool := range f.Pools {
		for _, local := range oncePerLink(n.rivals(pool.Range)) {
			p.warn("the mesh range %s clashes with %s on %s: addresses that members have had go only to the mesh", pool.Range, local.Prefix, local.Link.Name)
		}
	}
	for _, subnet := range f.Subnets {
		p.judge(subnet, n, fenced, s.Verdicts)
	}
	for _, hosts := range f.Served {
		p.serve(hosts, n)
	}
	return p
}

func (p *Plan) warn(format string, args ...any) {
	p.Warnings = append(p.Warnings, fmt.Sprintf(format, args...))
}

func (p *Plan) obstruct(hosts netip.Prefix, format string, args ...any) {
	p.Obstacles = append(p.Obstacles, Obstacle{hosts, fmt.Sprintf(format, args...)})
}

// warnOfMembers names each address that both the uplink and another member have.
func (p *Plan) warnOfMembers(f Fence, n Neighbourhood) {
	given := func(a netip.Addr) bool {
		return a != f.Address && slices.ContainsFunc(f.Pools, func(pool roster.Pool) bool { return pool.Resolver().Less(a) && !pool.Last.Less(a) })
	}
	for _, local := range n.Networks {
		if given(local.Own) {
			p.obstruct(single(local.Own), "the member at %s is out of reach: %s has that address here", local.Own, local.Link.Name)
		}
	}
	for _, router := range n.Routers {
		if given(router) && guarded {
			p.warn("the router at %s is out of reach, apart from its DNS and DHCP: that address leads to a member", router)
		}
	}
}

// oncePerLink keeps another VPN's hundred routes from making a hundred warnings.
func oncePerLink(networks []Network) []Network {
	seen := map[Link]bool{}
	return slices.DeleteFunc(networks, func(n Network) bool {
		defer func() { seen[n.Link] = true }()
		return seen[n.Link]
	})
}

// keepUplink opens no more than DNS and DHCP, since a LAN can name any address as its router or resolver.
func (p *Plan) keepUplink(n Neighbourhood, fenced *netipx.IPSet) {
	p.Uplink = []Opening{dhcp}
	hosts := slices.Concat(n.Routers, n.NameServers)
	slices.SortFunc(hosts, netip.Addr.Compare)
	for _, host := range slices.Compact(hosts) {
		if fenced.Contains(host) && n.uses(host) && host != p.Resolver {
			p.Uplink = append(p.Uplink, Opening{host, policy.UDP, 0, 53}, Opening{host, policy.TCP, 0, 53}, Opening{host, policy.TCP, 0, 853})
		}
	}
	for _, local := range n.Networks {
		if local.attached() && fenced.OverlapsPrefix(local.Prefix) {
			p.Neighbours = append(p.Neighbours, local)
		}
	}
}

// judge decides which of the local networks that overlap a subnet are that subnet.
func (p *Plan) judge(subnet Subnet, n Neighbourhood, fenced *netipx.IPSet, verdicts map[onlink.Guess]onlink.Verdict) {
	var unproved []Network
	for _, local := range n.rivals(subnet.Hosts) {
		hosts := common(local.Prefix, subnet.Hosts)
		switch verdict := verdictOn(verdicts, hosts, local); {
		case !fenced.OverlapsPrefix(hosts): // this device serves it
		case !guarded && local.attached():
			p.warn("the route to %s through %s clashes with %s on %s: those addresses stay local", subnet.Hosts, subnet.Gateway, local.Prefix, local.Link.Name)
			fallthrough
		case verdict == onlink.Proved:
			if !slices.ContainsFunc(p.Proved, func(n Network) bool { return n.Prefix == hosts && n.Link == local.Link }) {
				p.Proved = append(p.Proved, Network{hosts, local.Link, local.Own})
			}
		case verdict == onlink.Unproved:
			unproved = append(unproved, local)
		}
	}
	for _, local := range oncePerLink(unproved) {
		p.warn("the route to %s through %s clashes with %s on %s, where that gateway has not proved itself: those addresses go only to the mesh. "+
			"To open a sign-in page there, run 'qmesh sign-in'", subnet.Hosts, subnet.Gateway, local.Prefix, local.Link.Name)
	}
}

// verdictOn returns the best verdict, since two gateways may claim the same hosts.
func verdictOn(verdicts map[onlink.Guess]onlink.Verdict, hosts netip.Prefix, local Network) (best onlink.Verdict) {
	for g, verdict := range verdicts {
		if g.Hosts == hosts && g.Link == local.Link.Index && g.From == local.Own {
			best = max(best, verdict)
		}
	}
	return best
}

// serve keeps what comes out of the tunnel off the default route when the subnet's own link is down.
func (p *Plan) serve(hosts netip.Prefix, n Neighbourhood) {
	served := Served{Hosts: hosts}
	for _, local := range n.Networks {
		if local.Prefix.Bits() >= 8 && local.Prefix.Overlaps(hosts) && !slices.Contains(served.Links, local.Link.Index) {
			served.Links = append(served.Links, local.Link.Index)
		}
	}
	p.Served = append(p.Served, served)
	if served.Links == nil && guarded {
		p.obstruct(hosts, "this device routes %s, but only a default route leads there, so nothing is passed on: plug that network in, or run 'ip route add %[1]s via ROUTER'", hosts)
	}
}

// guesses pairs each subnet of a current gateway with the attached networks that might be it.
// A subnet that the layout gives to another gateway has none.
func guesses(l *policy.Layout, v *view.View, n Neighbourhood) (all []onlink.Guess) {
	self, admitted := v.Member(v.Self)
	if !admitted || !guarded {
		return nil
	}
	for _, c := range l.Claims {
		if c.Member.Key == v.Self || v.IsBarred(c.Member.Key) || l.Shadowed(c) {
			continue
		}
		for _, local := range n.rivals(c.Hosts) {
			if local.attached() {
				all = append(all, onlink.Guess{
					Gateway: c.Member.Key, Self: self.Addr, GatewayAddr: c.Member.Addr,
					Hosts: common(local.Prefix, c.Hosts), Link: local.Link.Index, From: local.Own, Epoch: local.Link.Epoch,
				})
			}
		}
	}
	return all
}
