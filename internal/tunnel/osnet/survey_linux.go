package osnet

import (
	"cmp"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

var everywhere = netip.PrefixFrom(netip.IPv4Unspecified(), 0)

func ipNet(p netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: p.Addr().AsSlice(), Mask: net.CIDRMask(p.Bits(), 32)}
}

func prefixOf(n *net.IPNet) netip.Prefix {
	if n == nil {
		return everywhere
	}
	p, _ := netip.ParsePrefix(n.String()) // the kernel's masks are contiguous
	return p
}

// whole repeats a listing that a change interrupted.
func whole[T any](list func() (T, error)) (all T, err error) {
	for range 5 {
		if all, err = list(); !errors.Is(err, netlink.ErrDumpInterrupted) {
			break
		}
	}
	return all, err
}

func allRoutes() ([]netlink.Route, error) {
	return whole(func() ([]netlink.Route, error) {
		return netlink.RouteListFiltered(netlink.FAMILY_V4, &netlink.Route{}, netlink.RT_FILTER_TABLE)
	})
}

// survey describes the interfaces other than ours, with three listings however many there are.
func survey(tunnel string) (Neighbourhood, error) {
	links, linksErr := whole(listLinks)
	addresses, addressesErr := whole(func() ([]netlink.Addr, error) { return netlink.AddrList(nil, netlink.FAMILY_V4) })
	routes, routesErr := allRoutes()
	n := Neighbourhood{NameServers: nameServers()}
	seen := map[Network]bool{}
	add := func(prefix netip.Prefix, index int, own netip.Addr) bool {
		link, ok := links[index]
		if !ok || link.Name == tunnel || link.Name == namesLink {
			return false
		}
		if plain := (Network{Prefix: prefix, Link: link}); own.IsValid() || !seen[plain] {
			seen[plain], n.Networks = true, append(n.Networks, Network{prefix, link, own})
		}
		return true
	}
	for _, address := range addresses {
		p := prefixOf(address.IPNet)
		add(p.Masked(), address.LinkIndex, p.Addr())
	}
	for _, route := range routes {
		if route.Protocol == ours || route.Type != unix.RTN_UNICAST {
			continue
		}
		for _, hop := range append(route.MultiPath, &netlink.NexthopInfo{LinkIndex: route.LinkIndex, Gw: route.Gw}) {
			router, ok := netip.AddrFromSlice(hop.Gw.To4())
			if add(prefixOf(route.Dst), hop.LinkIndex, netip.Addr{}) && ok && !slices.Contains(n.Routers, router) {
				n.Routers = append(n.Routers, router)
			}
		}
	}
	return n, cmp.Or(linksErr, addressesErr, routesErr)
}

// listLinks returns the links that are up. It parses them itself for the count
// of carrier changes, which shows a move even if its announcement was lost.
func listLinks() (map[int]Link, error) {
	request := nl.NewNetlinkRequest(unix.RTM_GETLINK, unix.NLM_F_DUMP)
	request.AddData(nl.NewIfInfomsg(unix.AF_UNSPEC))
	messages, err := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWLINK)
	links := map[int]Link{}
	for _, m := range messages {
		info := nl.DeserializeIfInfomsg(m)
		attributes, parseErr := nl.ParseRouteAttr(m[info.Len():])
		link := Link{Index: int(info.Index)}
		for _, a := range attributes {
			switch a.Attr.Type {
			case unix.IFLA_IFNAME:
				link.Name = unix.ByteSliceToString(a.Value)
			case unix.IFLA_CARRIER_CHANGES:
				link.Epoch = binary.NativeEndian.Uint32(a.Value)
			}
		}
		if err = cmp.Or(err, parseErr); info.Flags&unix.IFF_UP != 0 {
			links[link.Index] = link
		}
	}
	return links, err
}
