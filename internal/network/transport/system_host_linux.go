package transport

import (
	"context"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"

	"qmesh/internal/network/packet"
)

// settleHost is a pause, since a new address comes with others, and with the routes that make it usable.
const settleHost = 50 * time.Millisecond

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

// watchHost calls survey after any change to this machine's links, addresses, routes or rules, and again soon if that fails.
func watchHost(ctx context.Context, survey func() bool) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE)
	if err != nil {
		pollHost(ctx, survey)
		return
	}
	file := os.NewFile(uintptr(fd), "netlink")
	context.AfterFunc(ctx, func() { file.Close() })
	const groups = unix.RTMGRP_LINK | unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV6_IFADDR |
		unix.RTMGRP_IPV4_ROUTE | unix.RTMGRP_IPV6_ROUTE | unix.RTMGRP_IPV4_RULE | 1<<(unix.RTNLGRP_IPV6_RULE-1)
	raw, err := file.SyscallConn()
	if err != nil || unix.Bind(fd, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: groups}) != nil {
		pollHost(ctx, survey)
		return
	}
	// What changed does not matter, and an overflow is a change too. So the smallest buffer will do, and thousands of routes cost no more than one.
	setOption(raw, unix.SOL_SOCKET, unix.SO_RCVBUF, 0)
	buf := make([]byte, 1)
	for ctx.Err() == nil {
		began := time.Now()
		var retryAt time.Time
		if !survey() {
			retryAt = began.Add(time.Second)
		}
		_ = file.SetReadDeadline(retryAt)                           // it fails only once the file is closed
		rested := began.Add(min(20*time.Since(began), time.Second)) // so endless changes get a twentieth of a core
		_, _ = file.Read(buf)
		select {
		case <-ctx.Done():
		case <-time.After(max(time.Until(rested), settleHost)):
		}
		_ = raw.Control(func(fd uintptr) {
			for err := error(nil); err == nil || err == unix.ENOBUFS; { //nolint:errorlint // a bare errno
				_, err = unix.Read(int(fd), buf)
			}
		})
	}
}
