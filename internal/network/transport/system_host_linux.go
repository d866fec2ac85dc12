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

// runsInTunnel reports whether a link wraps its frames in packets that a TUN interface carries.
func runsInTunnel(l netlink.Link, all []netlink.Link, prefixes map[int][]netip.Prefix) bool {
	var local, remote net.IP
	var under int
	switch l := l.(type) {
	case *netlink.Vxlan:
		local, remote, under = l.SrcAddr, l.Group, l.VtepDevIndex
	case *netlink.Geneve:
		remote = l.Remote
	case *netlink.Gretap:
		local, remote = l.Local, l.Remote
	case *netlink.Gretun:
		local, remote = l.Local, l.Remote
	case *netlink.Iptun:
		local, remote = l.Local, l.Remote
	default:
		return false
	}
	if remote.IsGlobalUnicast() {
		if routes, _ := netlink.RouteGet(remote); len(routes) > 0 {
			under = routes[0].LinkIndex
		}
	}
	source, _ := netipx.FromStdIP(local)
	return slices.ContainsFunc(all, func(carrier netlink.Link) bool {
		index := carrier.Attrs().Index
		return carrier.Type() == "tuntap" && (index == under || slices.Contains(prefixes[index], netip.PrefixFrom(source, 32)))
	})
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
	inner := map[int]bool{}
	for _, l := range all {
		if runsInTunnel(l, all, prefixes) {
			inner[l.Attrs().Index], inner[l.Attrs().MasterIndex], virtual[l.Attrs().Index] = true, true, true
		}
		if !virtual[l.Attrs().Index] { // a bridge with a physical port leads off the machine
			delete(virtual, l.Attrs().MasterIndex)
		}
	}
	for _, l := range all {
		a := l.Attrs()
		if inner[a.Index] && virtual[a.Index] { // as a LAN, it would draw the tunnel into itself
			continue
		}
		if a.RawFlags&(unix.IFF_RUNNING|unix.IFF_LOOPBACK) == unix.IFF_RUNNING && !bridges[a.MasterIndex] {
			links = append(links, hostLink{a.Index, a.Name, prefixes[a.Index], a.Flags&net.FlagBroadcast != 0, virtual[a.Index]})
		}
	}
	return links, nil
}
