package osnet

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"go4.org/netipx"

	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/tunnel/onlink"
)

// maxNeighbours bounds the rules that a machine with very many networks can cause.
const maxNeighbours = 64

// A Plan is the machine's whole configuration. It follows from one rule:
//
// The guards own a packet if it bears an address of the mesh's ranges, or is for a routed subnet,
// unless it stays on the link that it came by, or belongs to a flow that a local network began.
// What they own goes by the tunnel, by a way that the plan lists, or not at all.
type Plan struct {
	Address netip.Addr
	// Off is true if the device awaits its Address, or the uplink needs that, so that the tunnel cannot have it.
	Off bool
	// Ranges is the part of Fenced that only the mesh gives out. The rest are subnets, whose numbers any LAN may have.
	Fenced, Ranges []netip.Prefix
	// NameServers are those of the machine's that are fenced. They and DHCP are reached even with no daemon.
	NameServers []Opening
	Neighbours  []Neighbour
	// Served are the subnets behind this device. The first of Reaches that holds one of their hosts says where it is.
	Served  []netip.Prefix
	Reaches []Reach
	// Forwards is true if the machine is a router. Only what comes by the links in Guests may enter the mesh under its address,
	// and what comes by a container's own veth, unless that is one of Uplinks.
	Forwards        bool
	Guests, Uplinks []int
	Since           policy.Since
	// These last only while a process keeps them: a sign-in, the daemon's own port,
	// and the subnets whose gateways have proved themselves on a link, the machine's preferred link first.
	SignIn []Opening
	Port   uint16
	Proved []Network
	// Resolver answers for Suffix, unless it is zero.
	Resolver netip.Addr
	Suffix   string
	// Searched are Suffix with each search domain after it, and Claimed what systemd-resolved must not ask of those.
	Searched, Claimed []string
	// Spare is the mesh address before the resolver's, which nobody has.
	Spare netip.Addr
	// Warnings are about clashes that the mesh wins, and Obstacles about what stops it.
	Warnings  []string
	Obstacles []Obstacle
}

// A Neighbour is a local network with fenced numbers. Its machines may begin flows with this one, or through it.
type Neighbour struct {
	Network
	// Downstream is true if no default route uses the link, as with a router's LAN or
	// a bridge of containers. What this machine routes there for others is theirs.
	Downstream bool
}

// An Obstacle is something on this machine that keeps packets from some hosts, or with none from all.
type Obstacle struct {
	Hosts netip.Prefix
	// Except are parts of Hosts that it leaves alone.
	Except []netip.Prefix
	Text   string
}

// An Opening lets one service cross the fence, in both directions. A zero field matches anything.
type Opening struct {
	Host          netip.Addr
	Proto         uint8
	OwnPort, Port uint16
}

// A Situation is what only a running process knows.
type Situation struct {
	// Port is the daemon's own UDP port.
	Port uint16
	Learned
	// Pending are the guesses whose answers may yet be on the way.
	Pending []onlink.Guess
	// Undecided are the name servers that may yet turn out to be a clinic's.
	Undecided []netip.Addr
	SignIn    []Opening
}

// dhcp opens the fence to a client, and to a server.
var dhcp = []Opening{{Proto: policy.UDP, OwnPort: 68, Port: 67}, {Proto: policy.UDP, OwnPort: 67, Port: 68}}

// NewPlan fits a fence to the local networks.
func NewPlan(f Fence, n Neighbourhood, s Situation) Plan {
	if f.Empty() {
		return Plan{}
	}
	fenced, ranges := f.enclose(n)
	p := Plan{
		Address: f.Address, Off: !f.Address.IsValid() || n.uses(f.Address), Fenced: fenced.Prefixes(), Ranges: ranges.Prefixes(),
		Resolver: f.Resolver, Suffix: f.Suffix, Spare: f.Resolver.Prev(), SignIn: s.SignIn, Port: s.Port,
		Served: f.Served, Forwards: n.Forwards, Since: f.Since,
	}
	switch {
	case !f.Address.IsValid():
	case p.Off:
		p.Resolver = netip.Addr{}
		p.obstruct(netip.Prefix{}, "this device's mesh address %s is in use on the local network, so the tunnel is off: "+
			"move to another network, or give the mesh another range and add this device again", f.Address)
	case n.uses(f.Resolver) && n.onLink(f.Resolver), n.hasNameServer(f.Resolver, f.Pools):
		p.Resolver = netip.Addr{}
		p.warn("the mesh's name server is out of reach: the uplink needs its address, %s", f.Resolver)
	}
	p.warnOfMembers(f, n)
	for _, pool := range f.Pools {
		for _, local := range oncePerLink(n.rivals(pool.Range)) {
			p.warn("the mesh range %s clashes with %s on %s: addresses that members have had go only to the mesh", pool.Range, local.Prefix, local.Link.Name)
		}
	}
	p.meet(n, fenced)
	for _, local := range p.Neighbours {
		p.judge(local.Network, f, s)
	}
	slices.SortStableFunc(p.Proved, func(a, b Network) int { return n.Metrics[a.Link.Index] - n.Metrics[b.Link.Index] })
	p.search(n.Search, f.Networks)
	p.keepNameServers(n, f.Pools, fenced, ranges, s.clinics(n))
	for _, hosts := range f.Served {
		p.serve(hosts, n, s.Homes)
	}
	for _, u := range n.Uplinks {
		p.Uplinks = append(p.Uplinks, u.Link.Index)
	}
	for _, bridge := range n.Bridges {
		serves := slices.ContainsFunc(p.Reaches, func(r Reach) bool { return slices.Contains(r.Links, bridge) })
		if !serves && !n.uplink(n.Links[bridge]) {
			p.Guests = append(p.Guests, bridge)
		}
	}
	return p
}

// own returns the addresses by which the tunnel reaches this machine, and those behind it.
func (p Plan) own() (own []netip.Prefix) {
	if !p.Off {
		own = append(own, single(p.Address))
	}
	return append(own, p.Served...)
}

// listening returns the daemon's own ports. They are open only to what is for this machine: what the daemon sends is known by its mark.
func (p Plan) listening() []Opening {
	if p.Port == 0 {
		return nil
	}
	return []Opening{{Proto: policy.UDP, OwnPort: p.Port}, {Proto: policy.UDP, OwnPort: onlink.Port}}
}

func (p *Plan) warn(format string, args ...any) {
	p.Warnings = append(p.Warnings, fmt.Sprintf(format, args...))
}

func (p *Plan) obstruct(hosts netip.Prefix, format string, args ...any) {
	p.Obstacles = append(p.Obstacles, Obstacle{Hosts: hosts, Text: fmt.Sprintf(format, args...)})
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

// keepNameServers opens no more than DNS, since a LAN can name any address as its router or resolver.
// One that is not the LAN's own is the mesh's if it has a member's address, or is known to be a clinic's and is far away or named by hand.
func (p *Plan) keepNameServers(n Neighbourhood, pools []roster.Pool, fenced, ranges *netipx.IPSet, known []netip.Addr) {
	hosts := slices.Concat(n.Routers, n.NameServers)
	slices.SortFunc(hosts, netip.Addr.Compare)
	for _, host := range slices.Compact(hosts) {
		far := n.far(host)
		members := ranges.Contains(host) && !n.uses(host) && !n.hasNameServer(host, pools)
		clinics := (far || slices.Contains(n.ByHand, host)) && slices.Contains(known, host)
		if !fenced.Contains(host) || members || clinics || host == p.Resolver {
			continue
		}
		p.NameServers = append(p.NameServers, Opening{host, policy.UDP, 0, 53}, Opening{host, policy.TCP, 0, 53}, Opening{host, policy.TCP, 0, 853})
		if far && p.Proved == nil {
			p.warn("the name server %s clashes with a routed subnet: DNS goes there by the local network, and all else by the mesh. "+
				"To ask a name server across the mesh, name it by its mesh address", host)
		}
	}
}

// search adds the names that a mesh name becomes when its look-up fails. A suffix of one label
// is common in public names too, so there only the networks' names are claimed, if they fit.
func (p *Plan) search(domains, networks []string) {
	const longestName, mostClaims = 253, 240
	for _, domain := range domains {
		name := p.Suffix + "." + domain
		if within(domain, p.Suffix) || len(name) > longestName {
			continue
		}
		p.Searched = append(p.Searched, name)
		for _, network := range networks {
			if len(network)+1+len(name) <= longestName {
				p.Claimed = append(p.Claimed, network+"."+name)
			}
		}
	}
	if len(networks) == 0 || len(p.Claimed) > mostClaims {
		p.Claimed = p.Searched
	}
}

func within(name, suffix string) bool { return strings.HasSuffix("."+name, "."+suffix) }

// meet fills in the neighbours.
func (p *Plan) meet(n Neighbourhood, fenced *netipx.IPSet) {
	for _, local := range n.Networks {
		clashes := fenced.ContainsPrefix(local.Prefix) || local.attached() && fenced.OverlapsPrefix(local.Prefix)
		if !clashes {
			continue
		}
		if len(p.Neighbours) == maxNeighbours {
			p.warn("more than %d local networks clash with the mesh: %s on %s and the rest are out of reach", maxNeighbours, local.Prefix, local.Link.Name)
			break
		}
		p.Neighbours = append(p.Neighbours, Neighbour{local, !n.uplink(local.Link)})
	}
}

// judge decides which of the subnets that overlap a local network are that network, and warns of the first that is not.
func (p *Plan) judge(local Network, f Fence, s Situation) {
	warned := false
	for _, subnet := range f.Subnets {
		if !local.rivals(subnet.Hosts) {
			continue
		}
		hosts := common(local.Prefix, subnet.Hosts)
		here := func(other Network) bool { return other.Prefix == hosts && other.Link == local.Link }
		served := slices.ContainsFunc(f.Served, func(own netip.Prefix) bool { return holds(own, hosts) })
		proved := slices.ContainsFunc(s.Proofs, func(proof Proof) bool { return proof.network() == Network{hosts, local.Link, local.Own} })
		pending := slices.ContainsFunc(s.Pending, func(g onlink.Guess) bool { return g.Hosts == hosts && g.Link == local.Link.Index })
		switch {
		case served || slices.ContainsFunc(p.Proved, here):
		case !guarded && local.attached():
			p.warn("the route to %s through %s clashes with %s on %s: those addresses stay local", subnet.Hosts, subnet.Gateway, local.Prefix, local.Link.Name)
			fallthrough
		case proved:
			p.Proved = append(p.Proved, Network{hosts, local.Link, local.Own})
		case !pending && !warned:
			warned = true
			p.warn("the route to %s through %s clashes with %s on %s, where that gateway has not proved itself: this machine's own connections to those addresses go only to the mesh. "+
				"To open a sign-in page there, run 'qmesh sign-in'", subnet.Hosts, subnet.Gateway, local.Prefix, local.Link.Name)
		}
	}
}
