package pair

import (
	"fmt"
	"net"
	"net/netip"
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

// A lan is how this machine stands towards the shared addresses.
type lan struct {
	berths []Berth
	// holds is true if the machine has them all.
	holds bool
	// obstacle says why it cannot take and release them, or is empty.
	obstacle string
}

// survey takes only a link that is known to lead to the subnet, since an uplink may have the same numbers.
func survey(shared []netip.Addr, assigned []Assigned, isHome func(link int, hosts netip.Prefix) bool) lan {
	found := lan{holds: len(shared) > 0}
	for _, address := range shared {
		berth, held, owned := Berth{Shared: address}, false, false
		for _, a := range assigned {
			switch {
			case a.Addr() == address:
				held, owned = true, owned || !a.IsSingleIP()
			case !berth.Own.IsValid() && a.Contains(address) && isHome(a.Index, single(address)):
				berth.Own = a
			}
		}
		if owned {
			found.obstacle = fmt.Sprintf("the shared address %s is this machine's own: give the machine another address on that LAN, and keep %[1]s out of DHCP", address)
		} else if !berth.Own.IsValid() {
			found.obstacle = fmt.Sprintf("this machine is not on the LAN of the shared address %s: plug it in there, with an address of its own", address)
		}
		found.berths, found.holds = append(found.berths, berth), found.holds && held
	}
	return found
}

func single(a netip.Addr) netip.Prefix { return netip.PrefixFrom(a, a.BitLen()) }
