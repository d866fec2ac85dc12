package guard

import (
	"errors"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"qmesh/internal/device/host/netplan"
	"qmesh/internal/network/netmon"
)

// dropQueued drops the packets that await an answer to ARP on the links of some networks. They
// have passed the guards already, and would go to whoever has their addresses on the next LAN.
func dropQueued(left ...netplan.Network) error {
	entries, err := netmon.Whole(func() ([]netlink.Neigh, error) { return netlink.NeighList(0, netlink.FAMILY_V4) })
	for _, e := range entries {
		if e.State&netlink.NUD_INCOMPLETE == 0 || !slices.ContainsFunc(left, func(n netplan.Network) bool { return n.Link.Index == e.LinkIndex }) {
			continue
		}
		if failure := netlink.NeighDel(&e); !errors.Is(failure, unix.ENOENT) {
			err = errors.Join(err, failure)
		}
	}
	return err
}
