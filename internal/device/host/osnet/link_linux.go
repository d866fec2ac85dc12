package osnet

import (
	"cmp"
	"net"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"

	"qmesh/internal/device/host/netplan"
	"qmesh/internal/network/netmon"
)

const defaultName = "qmesh0"

// linkState holds the interface's index, once it has been configured.
type linkState struct{ index int }

// Configure implements guard.Device. It undoes whatever was done to the interface. One that was deleted, renamed or moved is made again.
func (d *device) Configure(plan netplan.Plan) (index int, _ error) {
	link, err := netlink.LinkByName(d.name)
	if err != nil || d.Failed() || d.index != 0 && link.Attrs().Index != d.index {
		d.index = 0
		if err := d.remake(); err != nil {
			return 0, err
		}
		if link, err = netlink.LinkByName(d.name); err != nil {
			return 0, err
		}
	}
	d.index = link.Attrs().Index
	if link.Attrs().MTU != d.mtu {
		err = netlink.LinkSetMTU(link, d.mtu)
	}
	if most := packetsPerSend(d.mtu); int(link.Attrs().GSOMaxSegs) != most {
		_ = netlink.LinkSetGSOMaxSegs(link, most) // Linux before 4.16 refuses, which only costs time
	}
	if link.Attrs().Flags&net.FlagUp == 0 {
		err = cmp.Or(err, netlink.LinkSetUp(link))
	}
	held, listErr := netmon.Whole(func() ([]netlink.Addr, error) { return netlink.AddrList(link, netlink.FAMILY_V4) })
	missing := !plan.Off
	for _, address := range held {
		if netmon.PrefixOf(address.IPNet) == netplan.Single(plan.Address) && missing {
			missing = false
		} else {
			err = cmp.Or(err, netlink.AddrDel(link, &address))
		}
	}
	if missing {
		err = cmp.Or(err, netlink.AddrReplace(link, &netlink.Addr{IPNet: netipx.PrefixIPNet(netplan.Single(plan.Address))}))
	}
	return d.index, cmp.Or(err, listErr)
}
