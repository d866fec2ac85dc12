package guard

import (
	"net/netip"

	"github.com/gaissmai/bart"
	mdl "github.com/mdlayher/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"qmesh/internal/device/host/netplan"
	"qmesh/internal/device/host/osdns"
	"qmesh/internal/device/host/router"
)

// An interest says which of the kernel's announcements could change the plan, or mean that a guard needs repair.
// The watch has none while the daemon runs, and waits only for the mesh address to go.
type interest struct {
	extent *bart.Lite
	tunnel string
	// links and routers are those that the last scan found to matter. During a scan they are nil, and all do.
	links   map[int]bool
	routers map[netip.Addr]bool
	bridges map[int]bool
}

func (in *interest) covers(p netip.Prefix) bool {
	return netplan.IsDefault(p) || in.extent.OverlapsPrefix(p)
}

func (in *interest) hasLink(index uint32) bool { return in.links == nil || in.links[int(index)] }

func (in *interest) concerns(m mdl.Message) bool {
	if len(m.Data) == 0 || m.Data[0] == unix.AF_INET6 { // every announcement begins with its family
		return false
	}
	if in == nil {
		return m.Header.Type == unix.RTM_DELADDR && nl.DeserializeIfAddrmsg(m.Data).Prefixlen == 32
	}
	switch m.Header.Type {
	case unix.RTM_NEWLINK, unix.RTM_DELLINK:
		info := nl.DeserializeIfInfomsg(m.Data)
		name := unix.ByteSliceToString(attribute(m.Data[info.Len():], unix.IFLA_IFNAME))
		kind, wires := describeLink(m.Data[info.Len():])
		newBridge := kind == "bridge" && !in.bridges[int(info.Index)]
		newWire := in.bridges[wires] && info.Family != unix.AF_BRIDGE // a bridge's own news of a port names no kind
		own := name == in.tunnel || name == osdns.DeadLink
		return own || in.hasLink(uint32(info.Index)) || newBridge || newWire
	case unix.RTM_NEWADDR, unix.RTM_DELADDR:
		info := nl.DeserializeIfAddrmsg(m.Data)
		address := addressIn(m.Data[info.Len():], unix.IFA_LOCAL)
		return in.hasLink(info.Index) || in.covers(netip.PrefixFrom(address, int(info.Prefixlen)).Masked())
	case unix.RTM_NEWROUTE, unix.RTM_DELROUTE:
		return in.concernsRoute(m)
	}
	return true // a rule
}

func (in *interest) concernsRoute(m mdl.Message) bool {
	info, added := nl.DeserializeRtMsg(m.Data), m.Header.Type == unix.RTM_NEWROUTE
	if info.Protocol == router.Protocol {
		return !added
	}
	attributes := m.Data[info.Len():]
	router := addressIn(attributes, unix.RTA_GATEWAY)
	newRouter := in.extent.Contains(router) && !in.routers[router]
	manyRouters := attribute(attributes, unix.RTA_MULTIPATH) != nil
	return newRouter || manyRouters || in.covers(netip.PrefixFrom(addressIn(attributes, unix.RTA_DST), int(info.Dst_len)))
}

func attribute(attributes []byte, kind uint16) []byte {
	all, _ := nl.ParseRouteAttr(attributes) // the kernel's are well formed
	for _, a := range all {
		if a.Attr.Type&^unix.NLA_F_NESTED == kind {
			return a.Value
		}
	}
	return nil
}

// addressIn returns 0.0.0.0 for an attribute that is absent.
func addressIn(attributes []byte, kind uint16) netip.Addr {
	var a [4]byte
	copy(a[:], attribute(attributes, kind))
	return netip.AddrFrom4(a)
}
