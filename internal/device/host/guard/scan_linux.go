package guard

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"maps"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/gaissmai/bart"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"go4.org/netipx"
	"golang.org/x/sys/unix"

	"qmesh/internal/device/host/netplan"
	"qmesh/internal/device/host/osdns"
	"qmesh/internal/device/host/router"
	"qmesh/internal/network/netmon"
)

// scan describes the interfaces other than ours, with three listings however many there are.
// From then on only announcements that could change the result stir the host.
func (h *host) scan(extent *bart.Lite) (netplan.Neighbourhood, error) {
	h.interest.Store(&interest{extent: extent})
	all, linksErr := netmon.Whole(listLinks)
	links := all.up
	addresses, addressesErr := netmon.Whole(func() ([]netlink.Addr, error) { return netlink.AddrList(nil, netlink.FAMILY_V4) })
	routes, routesErr := netmon.Routes()
	next := &interest{extent: extent, links: map[int]bool{}, routers: map[netip.Addr]bool{}, bridges: all.bridges}
	if h.device != nil {
		next.tunnel = h.device.Name()
	}
	for index, link := range links {
		if link.Name == next.tunnel || link.Name == osdns.DeadLink {
			next.links[index] = true
			delete(links, index)
		}
	}
	n, seen := netplan.Neighbourhood{Links: links, Metrics: map[int]int{}}, map[netplan.Network]bool{}
	for _, bridge := range slices.Sorted(maps.Keys(all.bridges)) {
		if !all.wired[bridge] {
			n.Bridges = append(n.Bridges, bridge)
		}
	}
	add := func(prefix netip.Prefix, index int, own netip.Addr) {
		link, up := links[index]
		plain := netplan.Network{Prefix: prefix, Link: link}
		if up && next.covers(prefix) && (own.IsValid() || !seen[plain]) {
			seen[plain], next.links[index], n.Networks = true, true, append(n.Networks, netplan.Network{Prefix: prefix, Link: link, Own: own})
		}
	}
	for _, address := range addresses {
		p := netmon.PrefixOf(address.IPNet)
		add(p.Masked(), address.LinkIndex, p.Addr())
	}
	for _, route := range routes {
		if route.Protocol == router.Protocol || route.Type != unix.RTN_UNICAST {
			continue
		}
		for _, hop := range append(route.MultiPath, &netlink.NexthopInfo{LinkIndex: route.LinkIndex, Gw: route.Gw}) {
			add(netmon.PrefixOf(route.Dst), hop.LinkIndex, netip.Addr{})
			router, _ := netip.AddrFromSlice(hop.Gw.To4())
			link, up := links[hop.LinkIndex]
			if route.Protocol == unix.RTPROT_KERNEL && route.Table == unix.RT_TABLE_MAIN && extent.OverlapsPrefix(netmon.PrefixOf(route.Dst)) {
				n.Metrics[hop.LinkIndex] = route.Priority
			}
			if u := (netplan.Uplink{Link: link, Router: router}); up && netplan.IsDefault(netmon.PrefixOf(route.Dst)) && !slices.Contains(n.Uplinks, u) {
				n.Uplinks = append(n.Uplinks, u)
			}
			if up && !next.routers[router] && extent.Contains(router) {
				next.routers[router], next.links[hop.LinkIndex], n.Routers = true, true, append(n.Routers, router)
			}
		}
	}
	h.interest.Store(next)
	return n, cmp.Or(linksErr, addressesErr, routesErr)
}

// routerMAC returns the MAC that has lately answered for a router, if any has, and has the kernel ask again.
func routerMAC(link netplan.Link, router netip.Addr) string {
	if !router.IsValid() {
		return ""
	}
	entries, _ := netlink.NeighList(link.Index, netlink.FAMILY_V4) // without them nothing is known
	ask := netlink.Neigh{LinkIndex: link.Index, IP: router.AsSlice(), Flags: netlink.NTF_USE}
	if at := slices.IndexFunc(entries, func(e netlink.Neigh) bool { return e.IP.Equal(ask.IP) && e.HardwareAddr != nil }); at >= 0 {
		ask = entries[at]
		if ask.State&(netlink.NUD_PERMANENT|netlink.NUD_NOARP) != 0 {
			return ask.HardwareAddr.String()
		}
		ask.State = netlink.NUD_PROBE
	}
	_ = netlink.NeighSet(&ask) // the kernel asks by itself too, only later
	return ask.HardwareAddr.String()
}

// lastMAC is routerMAC, except that it has the kernel ask only if no MAC is known.
func lastMAC(link netplan.Link, router netip.Addr) string {
	entries, _ := netlink.NeighList(link.Index, netlink.FAMILY_V4) // without them nothing is known
	for _, e := range entries {
		if e.IP.Equal(router.AsSlice()) && e.HardwareAddr != nil {
			return e.HardwareAddr.String()
		}
	}
	return routerMAC(link, router)
}

// routeTo returns the route that the kernel would take to a host, or the zero value. Own is set only if the host is this machine.
func routeTo(host netip.Addr) netplan.Network {
	routes, err := netlink.RouteGetWithOptions(host.AsSlice(), &netlink.RouteGetOptions{FIBMatch: true})
	if err != nil || len(routes) == 0 {
		return netplan.Network{}
	}
	if routes[0].Type == unix.RTN_LOCAL {
		return netplan.Network{Own: host}
	}
	link, err := netlink.LinkByIndex(routes[0].LinkIndex)
	if hops := routes[0].MultiPath; len(hops) > 0 {
		link, err = netlink.LinkByIndex(hops[0].LinkIndex)
	}
	if err != nil {
		return netplan.Network{}
	}
	return netplan.Network{Prefix: netmon.PrefixOf(routes[0].Dst), Link: netplan.Link{Name: link.Attrs().Name, Index: link.Attrs().Index}}
}

// someNeighbour returns a host whose MAC is known on a link, if there is one.
func someNeighbour(link netplan.Link, hosts netip.Prefix) netip.Addr {
	entries, _ := netlink.NeighList(link.Index, netlink.FAMILY_V4) // without them nothing is known
	for _, e := range entries {
		if host, _ := netipx.FromStdIP(e.IP); hosts.Contains(host) && e.HardwareAddr != nil && e.State&netlink.NUD_NOARP == 0 {
			return host
		}
	}
	return netip.Addr{}
}

var bootID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return cmp.Or(strings.TrimSpace(string(id)), rand.Text()) // without one, a proof ends with its process
})

// A linkList is by index.
type linkList struct {
	up map[int]netplan.Link
	// wired holds the bridges and bonds that have a wire among their ports.
	bridges, wired map[int]bool
}

// describeLink returns a link's kind, and the link of which it is a port, if it leads off this machine.
func describeLink(attributes []byte) (kind string, wires int) {
	kind = unix.ByteSliceToString(attribute(attribute(attributes, unix.IFLA_LINKINFO), unix.IFLA_INFO_KIND))
	if master := attribute(attributes, unix.IFLA_MASTER); master != nil && !slices.Contains([]string{"veth", "tun", "dummy"}, kind) {
		wires = int(binary.NativeEndian.Uint32(master))
	}
	return kind, wires
}

// listLinks parses the links itself for the count of carrier changes, which shows a move even if its announcement was lost.
func listLinks() (linkList, error) {
	request := nl.NewNetlinkRequest(unix.RTM_GETLINK, unix.NLM_F_DUMP)
	request.AddData(nl.NewIfInfomsg(unix.AF_UNSPEC))
	messages, err := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWLINK)
	links := linkList{map[int]netplan.Link{}, map[int]bool{}, map[int]bool{}}
	for _, m := range messages {
		info := nl.DeserializeIfInfomsg(m)
		attributes, parseErr := nl.ParseRouteAttr(m[info.Len():])
		link := netplan.Link{Index: int(info.Index), Boot: bootID()}
		for _, a := range attributes {
			switch a.Attr.Type {
			case unix.IFLA_IFNAME:
				link.Name = unix.ByteSliceToString(a.Value)
			case unix.IFLA_ADDRESS:
				link.MAC = net.HardwareAddr(a.Value).String()
			case unix.IFLA_CARRIER_CHANGES:
				link.Epoch = binary.NativeEndian.Uint32(a.Value)
			}
		}
		if err = cmp.Or(err, parseErr); info.Flags&unix.IFF_UP != 0 {
			links.up[link.Index] = link
		}
		kind, wires := describeLink(m[info.Len():])
		if links.wired[wires] = true; kind == "bridge" {
			links.bridges[link.Index] = true
		}
	}
	return links, err
}
