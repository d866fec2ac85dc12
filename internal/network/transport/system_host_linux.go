package transport

import (
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"

	"qmesh/internal/network/packet"
)

// routeTo asks the kernel for one route, so its rules and metrics count and the size of its tables does not. from may be zero.
func routeTo(to, from netip.Addr) hostRoute {
	routes, err := netlink.RouteGetWithOptions(to.AsSlice(), &netlink.RouteGetOptions{SrcAddr: from.AsSlice(), Mark: packet.SocketMark})
	if err != nil || len(routes) == 0 {
		return hostRoute{}
	}
	source, _ := netipx.FromStdIP(routes[0].Src)
	router, _ := netipx.FromStdIP(routes[0].Gw)
	return hostRoute{routes[0].LinkIndex, source, router}
}

func listLinks() (links []hostLink, err error) {
	all, err := netlink.LinkList()
	if err != nil {
		return nil, err
	}
	addrs, err := netlink.AddrList(nil, netlink.FAMILY_ALL)
	if err != nil {
		return nil, err
	}
	prefixes := map[int][]netip.Prefix{}
	for _, addr := range addrs {
		ip, _ := netipx.FromStdIP(addr.IP)
		bits, _ := addr.Mask.Size()
		prefixes[addr.LinkIndex] = append(prefixes[addr.LinkIndex], netip.PrefixFrom(ip, bits))
	}
	virtual, bridges := map[int]bool{}, map[int]bool{}
	for _, l := range all {
		virtual[l.Attrs().Index] = slices.Contains([]string{"bridge", "veth", "netkit", "tuntap", "wireguard"}, l.Type())
		bridges[l.Attrs().Index] = l.Type() == "bridge"
	}
	for _, l := range all {
		if !virtual[l.Attrs().Index] { // a bridge with a physical port leads off the machine
			delete(virtual, l.Attrs().MasterIndex)
		}
	}
	for _, l := range all {
		a := l.Attrs()
		if a.RawFlags&(unix.IFF_RUNNING|unix.IFF_LOOPBACK) == unix.IFF_RUNNING && !bridges[a.MasterIndex] {
			links = append(links, hostLink{a.Index, a.Name, prefixes[a.Index], a.Flags&net.FlagBroadcast != 0, virtual[a.Index]})
		}
	}
	return links, nil
}
