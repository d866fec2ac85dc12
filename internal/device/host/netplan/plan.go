// Package netplan works out what a machine's routes, packet filter and resolver must be, so that nothing for the mesh leaves
// in the clear. It is pure and the same on every system: the packages that configure a system read its Plan, and decide nothing.
package netplan

import (
	"fmt"
	"net/netip"
	"slices"

	"go4.org/netipx"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/host/hostconf"
)

// maxNeighbours bounds the rules that a machine with very many networks can cause.
const maxNeighbours = 64

// A Plan is the machine's whole configuration. It follows from one rule:
//
// The guards own a packet if it bears an address of the mesh's ranges, or is for a routed subnet,
// unless it stays on the link that it came by and goes to no router, or belongs to a flow that a local network began.
// What they own goes by the tunnel, by a way that the plan lists, or not at all.
type Plan struct {
	Address netip.Addr
	// Off is true if the device awaits its Address, or the uplink needs that, so that the tunnel cannot have it.
	Off bool
	// Blackhole is true if the tunnel keeps its routes and passes nothing, because no filter could refuse what they would let out.
	Blackhole bool
	// Ranges is the part of Fenced that only the mesh gives out. The rest are subnets, whose numbers any LAN may have.
	Fenced, Ranges []netip.Prefix
	// Unsure is true while the device does not know the mesh's ranges. Beyond Nearby, it then passes
	// nothing on for others, and its own programs open nothing to a private address.
	Unsure bool
	Nearby []netip.Prefix
	// NameServers are fenced, and the owner has said that they are local. They and DHCP are reached even with no daemon.
	NameServers []Opening
	// Withheld are the machine's other fenced name servers. Only the daemon asks them directly, for the names of hubs.
	Withheld []netip.Addr
	// Routers are those of the machine's that are fenced, or while it is Unsure all. One of them may be its DHCP server.
	Routers    []netip.Addr
	Neighbours []Neighbour
	// Served are the subnets behind this device. The first of Reaches that holds one of their hosts says where it is.
	Served  []netip.Prefix
	Reaches []Reach
	Behind  Behind
	// Onward are the only routers to which this machine passes on what is fenced, by the link that it came by. They last as Proved does.
	Onward []netip.Addr
	// Returns lead answers to the mesh's addresses back through the gateway, and Outward are the routers that must not get those. Both last as Proved does.
	Returns []Return
	Outward []Uplink
	// Peopled are the addresses that they concern. A caller from the rest of Ranges is no member, and may be behind a local router.
	Peopled []netip.Prefix
	// Callers are the addresses beyond this machine's links from which a gateway may bring a call to one of Entrances.
	Callers   []netip.Prefix
	Entrances []Entrance
	// Forwards is true if the machine is a router. Only what comes by the links in Guests may enter the mesh under its address,
	// and what comes by a container's own veth, unless that is one of Uplinks.
	Forwards        bool
	Guests, Uplinks []int
	Since           policy.Since
	// These last only while a process keeps them: a sign-in and DNS on a familiar LAN, the daemon's own ports,
	// and the subnets whose gateways have proved themselves on a link, the machine's preferred link first.
	Live            []Opening
	Port, ProofPort uint16
	Proved          []Network
	// Borrowed are this machine's own addresses that mean a machine in a routed subnet. No route can lead them
	// into the tunnel, so the filter refuses them, or this machine would answer in that one's place.
	Borrowed []netip.Addr
	// Resolver answers for Suffix, unless it is zero.
	Resolver netip.Addr
	Suffix   string
	// Suffixes are the Fence's.
	Suffixes []string
	// Searched are each suffix with each search domain after it, and Reverse the zones of Ranges in in-addr.arpa.
	Searched, Reverse []string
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
	// Link is the index of the only link that it is open on.
	Link int
}

// A Situation is what only a running process knows.
type Situation struct {
	// Port is the daemon's own UDP port, and ProofPort the one on which a gateway hears questions.
	Port, ProofPort uint16
	Learned
	// Familiar are the networks that have no proof now, but the same router as one of the Places.
	Familiar []Network
	// Pending are the networks whose proofs may yet be on the way.
	Pending []Network
	// MACs are those of the routers and gateways, on the links with a routed subnet's numbers.
	MACs     map[Uplink]string
	SignIn   []Opening
	Settings hostconf.Settings
	// Timed and Undated are as in Behind.
	Timed   []policy.Crossing
	Undated bool
	// TrustsNamedLinks is true on a system where a proof ends with the daemon. The owner's word for a subnet's link stands in for a proof there.
	TrustsNamedLinks bool
}

// DHCP opens the fence to a client, and to a server.
var DHCP = []Opening{{Proto: policy.UDP, OwnPort: 68, Port: 67}, {Proto: policy.UDP, OwnPort: 67, Port: 68}}

// New fits a fence to the local networks.
func New(f Fence, n Neighbourhood, s Situation) Plan {
	if f.Empty() {
		return Plan{}
	}
	var unproved Plan
	f.Served = append(slices.Clip(f.Served), f.Closed...)
	behind := Behind{Subnets: f.Served, Crossings: f.Crossings, Timed: s.Timed, Undated: s.Undated, Doors: s.Doors, Hatches: s.Hatches}
	if s.Astray {
		unproved, f = serving(f.Served, n, s.Settings.Subnets), f.unserved()
	}
	fenced, ranges := f.enclose(n)
	p := Plan{
		Address: f.Address, Off: !f.Address.IsValid() || n.uses(f.Address), Fenced: fenced.Prefixes(), Ranges: ranges.Prefixes(),
		Resolver: f.Resolver, Suffix: f.Suffix, Suffixes: f.Suffixes, Spare: f.Resolver.Prev(), Live: slices.Clip(s.SignIn), Port: s.Port, ProofPort: s.ProofPort,
		Served: f.Served, Obstacles: unproved.Obstacles, Forwards: n.Forwards, Since: f.Since,
		Unsure: f.Unsure, Routers: slices.DeleteFunc(slices.Clone(n.Routers), func(a netip.Addr) bool { return !fenced.Contains(a) && !f.Unsure }),
	}
	switch {
	case !f.Address.IsValid():
	case p.Off:
		p.Resolver = netip.Addr{}
		p.obstruct(netip.Prefix{}, "this device's mesh address %s is in use on the local network, so the tunnel is off: "+
			"move to another network, or give the mesh another range and add this device again", f.Address)
	case s.Settings.OpensDNS(f.Resolver) && slices.Contains(n.NameServers, f.Resolver) && n.onLink(f.Resolver):
		p.Resolver = netip.Addr{}
		p.warn("the mesh's name server is out of reach: the uplink needs its address, %s", f.Resolver)
	}
	p.warnOfMembers(f, n)
	for _, pool := range f.Pools {
		for _, local := range oncePerLink(n.Rivals(pool.Range)) {
			p.warn("the mesh range %s clashes with %s on %s: addresses that members have had go only to the mesh", pool.Range, local.Prefix, local.Link.Name)
		}
	}
	p.meet(n, fenced)
	for _, local := range p.Neighbours {
		p.judge(local.Network, f, s)
		if p.borrows(local, f, s) && !slices.Contains(n.NameServers, local.Own) {
			p.Borrowed = append(p.Borrowed, local.Own)
		}
	}
	lists.SortStable(p.Proved, func(a, b Network) int { return n.Metrics[a.Link.Index] - n.Metrics[b.Link.Index] })
	p.Onward = n.onward(p.Proved)
	p.answerByGateways(n, s.Proofs, f.given())
	p.findEntrances(f, n, s)
	p.search(n.Search)
	p.Reverse = reverseZones(p.Ranges, f.given())
	p.keepNameServers(n, s, fenced, ranges)
	p.serve(n, s.Settings.Subnets)
	p.answerByLeader(f.Shared, n)
	behind.Reaches = slices.Concat(p.Reaches, unproved.Reaches)
	p.keepBehind(behind, s.Learned)
	p.Obstacles = slices.DeleteFunc(p.Obstacles, func(o Obstacle) bool { return o.Hosts.IsValid() && SetOf(f.Closed).ContainsPrefix(o.Hosts) })
	if p.Unsure {
		p.Nearby = n.nearby()
		p.warn("this device does not know the mesh's addresses yet, so it forwards nothing by its default route, and opens nothing to a private address there. " +
			"That ends when it holds the log, or when you run 'qmesh join' with a new invitation")
	}
	for _, u := range n.Uplinks {
		p.Uplinks = append(p.Uplinks, u.Link.Index)
	}
	for _, bridge := range n.Bridges {
		serves := slices.ContainsFunc(p.Reaches, func(r Reach) bool { return slices.Contains(r.Links, bridge) })
		if !serves && !n.IsUplink(n.Links[bridge]) {
			p.Guests = append(p.Guests, bridge)
		}
	}
	return p
}

// OwnHosts returns the addresses by which the tunnel reaches this machine, and those behind it.
func (p Plan) OwnHosts() (own []netip.Prefix) {
	if !p.Off {
		own = append(own, Single(p.Address))
	}
	return append(own, p.Served...)
}

// Listening returns the daemon's own ports. They are open only to what is for this machine: what the daemon sends is known by its mark.
func (p Plan) Listening() []Opening {
	if p.Port == 0 {
		return nil
	}
	return []Opening{{Proto: policy.UDP, OwnPort: p.Port}, {Proto: policy.UDP, OwnPort: p.ProofPort}}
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
			p.obstruct(Single(local.Own), "the member at %s is out of reach: %s has that address here", local.Own, local.Link.Name)
		}
	}
	for _, router := range n.Routers {
		if given(router) {
			p.warn("the router at %s is out of reach, apart from its DHCP: that address leads to a member", router)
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

// meet fills in the neighbours.
func (p *Plan) meet(n Neighbourhood, fenced *netipx.IPSet) {
	for _, local := range n.Networks {
		clashes := fenced.ContainsPrefix(local.Prefix) || local.Attached() && fenced.OverlapsPrefix(local.Prefix)
		if !clashes {
			continue
		}
		if len(p.Neighbours) == maxNeighbours {
			p.warn("more than %d local networks clash with the mesh: %s on %s and the rest are out of reach", maxNeighbours, local.Prefix, local.Link.Name)
			break
		}
		p.Neighbours = append(p.Neighbours, Neighbour{local, !n.IsUplink(local.Link)})
	}
}

// judge decides which of the subnets that overlap a local network are that network, and warns of the first that is not.
func (p *Plan) judge(local Network, f Fence, s Situation) {
	warned := false
	for _, subnet := range f.Subnets {
		if !local.Rivals(subnet.Hosts) {
			continue
		}
		hosts := Common(local.Prefix, subnet.Hosts)
		here := func(other Network) bool { return other.Prefix == hosts && other.Link == local.Link }
		served := slices.ContainsFunc(f.Served, func(own netip.Prefix) bool { return Holds(own, hosts) })
		proved := slices.ContainsFunc(s.Proofs, func(proof Proof) bool { return proof.Network() == Network{hosts, local.Link, local.Own} })
		pending := slices.ContainsFunc(s.Pending, here)
		named := func(e hostconf.Subnet) bool { return Holds(e.Hosts, hosts) && e.Link == local.Link.Name }
		switch {
		case served || slices.ContainsFunc(p.Proved, here):
		case proved, s.TrustsNamedLinks && slices.ContainsFunc(s.Settings.Subnets, named):
			p.Proved = append(p.Proved, Network{hosts, local.Link, local.Own})
		case subnet.Former && slices.ContainsFunc(s.Settings.Subnets, named):
			for _, part := range f.onlyFormer(hosts) {
				p.Proved = append(p.Proved, Network{part, local.Link, local.Own})
			}
		case pending || warned:
		case subnet.Former:
			warned = true
			p.warn("%s on %s is out of reach, because those addresses once led through %s, and programs may still mean that clinic's machines. "+
				"If none does, release them with 'qmesh local subnet %[1]s %[2]s'", hosts, local.Link.Name, subnet.Gateway)
		default:
			warned = true
			p.warn("the route to %s through %s clashes with %s on %s, where that gateway has not proved itself: this machine's own connections to those addresses go only to the mesh. "+
				"To open a sign-in page there, run 'qmesh sign-in'", subnet.Hosts, subnet.Gateway, local.Prefix, local.Link.Name)
		}
	}
}

// borrows reports whether this machine has an address of a routed subnet, with nothing to show that it is that subnet's machine.
// A proof shows it, and so does the link's last one under the same address, since a server must go on calling itself while its gateway is dead.
func (p *Plan) borrows(local Neighbour, f Fence, s Situation) bool {
	routed := slices.ContainsFunc(f.Subnets, func(subnet Subnet) bool { return subnet.Hosts.Contains(local.Own) })
	serves := s.Astray || SetOf(f.Served).Contains(local.Own)
	proved := slices.ContainsFunc(p.Proved, func(n Network) bool { return n.Prefix.Contains(local.Own) }) ||
		slices.ContainsFunc(s.LastProofs, func(last Proof) bool { return last.Own == local.Own && last.Link.Name == local.Link.Name })
	named := slices.ContainsFunc(s.Settings.Subnets, func(e hostconf.Subnet) bool { return e.Hosts.Contains(local.Own) && e.Link == local.Link.Name })
	return routed && !serves && !proved && !named
}

// ClearsCallers reports whether a new proof has shown that whoever can call this machine from a fenced address is the clinic's.
func (p Plan) ClearsCallers(old *Plan) bool {
	fresh := func(proved Network) bool { return !slices.Contains(old.Proved, proved) }
	return slices.ContainsFunc(p.Proved, fresh) && !slices.ContainsFunc(p.Neighbours, p.doubts)
}

// doubts reports whether a neighbour has addresses that the tunnel leads elsewhere.
func (p Plan) doubts(n Neighbour) bool {
	var b netipx.IPSetBuilder
	for _, fenced := range p.Fenced {
		b.AddPrefix(fenced)
	}
	for _, hosts := range p.Served {
		b.RemovePrefix(hosts)
	}
	for _, proved := range p.Proved {
		if proved.Link == n.Link {
			b.RemovePrefix(proved.Prefix)
		}
	}
	doubted, _ := b.IPSet() // all are valid
	return doubted.OverlapsPrefix(n.Prefix)
}
