package pair

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/roster"
)

// An Assigned is an address of this machine's, with its mask, on a link that is running.
type Assigned struct {
	netip.Prefix
	Link  string
	Index int
}

// Assignments lists this machine's.
func Assignments() (all []Assigned) {
	links, _ := net.Interfaces() // with none, this member takes no address
	for _, link := range links {
		if link.Flags&net.FlagRunning == 0 || link.Flags&net.FlagBroadcast == 0 {
			continue
		}
		addresses, _ := link.Addrs() // a link that has gone has none
		for _, a := range addresses {
			if prefix, err := netip.ParsePrefix(a.String()); err == nil {
				all = append(all, Assigned{prefix, link.Name, link.Index})
			}
		}
	}
	return all
}

// A Berth is where on this machine a shared address belongs.
type Berth struct {
	Shared netip.Addr
	// Own is the machine's own address on that LAN.
	Own Assigned
}

// A lan is how this machine stands towards the pair's LANs.
type lan struct {
	// links are its addresses on them, whether or not the pair shares one there.
	links []Assigned
	// unrouted are those of them that only phones use.
	unrouted []Assigned
	// beyond counts the routed subnets that it reaches through a router.
	beyond int
	// berths are for the shared addresses whose LANs it is on, and holds is true if it has those addresses.
	berths []Berth
	holds  bool
	// lacking says which LAN it is not on, and obstacle why it can take no address at all. Each may be empty.
	lacking, obstacle string
	// public is true if it has an address that the internet routes, outside the pair's subnets.
	public bool
}

func (l lan) count() int {
	distinct := map[netip.Prefix]bool{}
	for _, a := range l.links {
		distinct[a.Masked()] = true
	}
	return len(distinct) + l.beyond
}

func (l *lan) countBeyond(gateway *roster.Member, leadsTo func(link int, hosts netip.Prefix) bool) {
	for _, subnet := range gateway.Routes {
		attached := slices.ContainsFunc(l.links, func(a Assigned) bool { return a.Overlaps(subnet) })
		if !attached && slices.ContainsFunc(l.links, func(a Assigned) bool { return leadsTo(a.Index, subnet) }) {
			l.beyond++
		}
	}
}

// routedBerths leaves out those that only phones use. Nothing is sent there in the clear, so they need no proof.
func (l lan) routedBerths(gateway *roster.Member) []Berth {
	return lists.Filter(l.berths, func(b Berth) bool { return gateway.Routing(b.Shared) })
}

// survey takes only a link that is known to lead to the subnet, since an uplink may have the same numbers.
func survey(gateway *roster.Member, assigned []Assigned, isHome func(link int, hosts netip.Prefix) bool) (found lan) {
	for _, a := range assigned {
		leadsTo := func(host netip.Addr) bool {
			return a.Contains(host) && gateway.Routing(host) && isHome(a.Index, single(host))
		}
		shared := slices.Contains(gateway.Shared, a.Addr())
		found.holds = found.holds || shared
		public := a.Addr().Is4() && a.Addr().IsGlobalUnicast() && !a.Addr().IsPrivate()
		found.public = found.public || public && !gateway.Routing(a.Addr())
		if a.IsSingleIP() {
			continue
		}
		if leadsTo(a.Addr()) || slices.ContainsFunc(gateway.Shared, leadsTo) {
			found.links = append(found.links, a)
		}
		if shared {
			found.obstacle = fmt.Sprintf("the shared address %s is this machine's own: give the machine another address on that LAN, and keep %[1]s out of DHCP", a.Addr())
		}
	}
	for _, address := range gateway.Shared {
		i := slices.IndexFunc(assigned, func(a Assigned) bool {
			return a.Contains(address) && !a.IsSingleIP() && (!gateway.Routing(address) || isHome(a.Index, single(address)))
		})
		if i >= 0 {
			found.berths = append(found.berths, Berth{address, assigned[i]})
		} else {
			found.lacking = fmt.Sprintf("this machine is not on the LAN of the shared address %s: plug it in there, with an address of its own", address)
		}
	}
	for _, b := range found.berths {
		if !slices.Contains(found.links, b.Own) {
			found.links, found.unrouted = append(found.links, b.Own), append(found.unrouted, b.Own)
		}
	}
	if len(found.berths) == 0 {
		found.obstacle = cmp.Or(found.obstacle, found.lacking)
	}
	return found
}

func single(a netip.Addr) netip.Prefix { return netip.PrefixFrom(a, a.BitLen()) }
