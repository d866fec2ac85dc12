package pair

import (
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
)

// ARP is the kernel's Neighbourhood.
type ARP struct{}

// Heard implements Neighbourhood.
func (ARP) Heard(link int) Landmarks {
	heard := Landmarks{}
	entries, _ := netlink.NeighList(link, netlink.FAMILY_V4) // without them nothing has been heard
	for _, e := range entries {
		host, _ := netipx.FromStdIP(e.IP)
		if e.HardwareAddr != nil && e.State&(netlink.NUD_NOARP|netlink.NUD_PERMANENT) == 0 {
			heard[host] = e.HardwareAddr.String()
		}
	}
	return heard
}

// Ask implements Neighbourhood. A daemon with no privileges can prompt ARP only by an empty datagram.
func (ARP) Ask(on Assigned, host netip.Addr) {
	if netlink.NeighSet(&netlink.Neigh{LinkIndex: on.Index, IP: host.AsSlice(), Flags: netlink.NTF_USE}) == nil {
		return
	}
	const discard = 9
	if c, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(host, discard))); err == nil {
		_, _ = c.Write(nil) // as good as lost on the way
		c.Close()
	}
}
