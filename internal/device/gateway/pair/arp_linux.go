package pair

import (
	"net"
	"net/netip"
	"time"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
)

// ARP is the kernel's Neighbourhood.
type ARP struct{}

const (
	// clockTick is the unit of an entry's age.
	clockTick = 10 * time.Millisecond
	// static entries were never answers, and are not ours to change.
	static = netlink.NUD_NOARP | netlink.NUD_PERMANENT
)

func arpTable(on Assigned) map[netip.Addr]netlink.Neigh {
	table := map[netip.Addr]netlink.Neigh{}
	entries, _ := netlink.NeighList(on.Index, netlink.FAMILY_V4) // without them nothing has been heard
	for _, e := range entries {
		host, _ := netipx.FromStdIP(e.IP)
		table[host] = e
	}
	return table
}

// Heard implements Neighbourhood. It allows for the caller's reading of the clock to be a tick old.
func (ARP) Heard(on Assigned, within time.Duration) Landmarks {
	heard := Landmarks{}
	for host, e := range arpTable(on) {
		if e.HardwareAddr != nil && e.State&static == 0 && time.Duration(e.Confirmed)*clockTick-tickEvery <= within {
			heard[host] = e.HardwareAddr.String()
		}
	}
	return heard.in(on.Prefix)
}

// Ask implements Neighbourhood. A daemon with no privileges can prompt ARP only by an empty datagram, and the kernel then takes its time.
func (ARP) Ask(on Assigned, hosts []netip.Addr) {
	if len(hosts) == 0 {
		return
	}
	table := arpTable(on)
	for _, host := range hosts {
		request := netlink.Neigh{LinkIndex: on.Index, IP: host.AsSlice(), Flags: netlink.NTF_USE}
		if mac := table[host].HardwareAddr; mac != nil {
			request.Flags, request.State, request.HardwareAddr = 0, netlink.NUD_PROBE, mac
		}
		if table[host].State&(static|netlink.NUD_PROBE) != 0 || netlink.NeighSet(&request) == nil {
			continue
		}
		const discard = 9
		if c, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(host, discard))); err == nil {
			_, _ = c.Write(nil) // as good as lost on the way
			c.Close()
		}
	}
}

// Await implements Neighbourhood.
func (ARP) Await() { time.Sleep(3 * clockTick) }
