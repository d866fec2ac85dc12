//go:build darwin || windows

package netmon

import (
	"net"
	"net/netip"
	"slices"
)

// A LAN is this machine's IPv4 address, with its mask, on the link with some index.
type LAN struct {
	Link int
	Own  netip.Prefix
}

// LANs returns those that can be read, with the one that leads to the internet first. The tunnel's single address is no LAN.
func LANs() (lans []LAN) {
	links, _ := net.Interfaces()
	wayOut := source(new(net.Dialer), farAway)
	for _, link := range links {
		if link.Flags&(net.FlagRunning|net.FlagLoopback) != net.FlagRunning {
			continue
		}
		addresses, _ := link.Addrs()
		for _, address := range addresses {
			switch own, _ := netip.ParsePrefix(address.String()); {
			case !own.Addr().Is4() || own.IsSingleIP():
			case own.Addr() == wayOut:
				lans = slices.Insert(lans, 0, LAN{link.Index, own})
			default:
				lans = append(lans, LAN{link.Index, own})
			}
		}
	}
	return lans
}

// farAway is an address that only a default route leads to. Nothing is sent to it.
var farAway = netip.MustParseAddr("192.88.99.1")

// outsideTunnel returns a dialer that is bound to the address of the server's LAN, or else of the uplink. These systems then use only that link's routes.
func outsideTunnel(network string, server netip.Addr) *net.Dialer {
	own, lans := source(new(net.Dialer), farAway), LANs()
	if at := slices.IndexFunc(lans, func(lan LAN) bool { return lan.Own.Contains(server) }); at >= 0 {
		own = lans[at].Own.Addr()
	}
	if network == "tcp" {
		return &net.Dialer{LocalAddr: &net.TCPAddr{IP: own.AsSlice()}}
	}
	return &net.Dialer{LocalAddr: &net.UDPAddr{IP: own.AsSlice()}}
}
