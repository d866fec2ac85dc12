package linuxfw

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"

	"qmesh/internal/device/host/netplan"
	"qmesh/internal/network/netmon"
)

// begunBy matches the flows whose answers a plan would let out to networks that this machine has left.
type begunBy struct {
	plan netplan.Plan
	left []netplan.Network
	// published collects those to published ports in place of matching them, since their NAT would go with them.
	published []netlink.ConntrackFlow
}

func (b *begunBy) MatchConntrackFlow(f *netlink.ConntrackFlow) bool {
	source, _ := netipx.FromStdIP(f.Forward.SrcIP)
	target, _ := netipx.FromStdIP(f.Forward.DstIP)
	began := slices.ContainsFunc(b.left, func(n netplan.Network) bool { return n.Prefix.Contains(source) })
	ownFlow := slices.ContainsFunc(b.left, func(n netplan.Network) bool { return n.Own == source })
	tunnelled := slices.ContainsFunc(b.plan.OwnHosts(), func(own netip.Prefix) bool { return own.Contains(target) })
	// A router's LAN must find its connections to the internet again when its cable is put back.
	masqueraded := !f.Reverse.DstIP.Equal(f.Forward.SrcIP)
	if !began || ownFlow || tunnelled || masqueraded {
		return false
	}
	if redirected := !f.Reverse.SrcIP.Equal(f.Forward.DstIP) || f.Reverse.SrcPort != f.Forward.DstPort; redirected && markable(f) {
		b.published = append(b.published, *f)
		return false
	}
	return true
}

func markable(f *netlink.ConntrackFlow) bool {
	return f.Zone == 0 && (f.Forward.Protocol == unix.IPPROTO_TCP || f.Forward.Protocol == unix.IPPROTO_UDP)
}

// EndFlows has the kernel forget who began the flows of some networks, or else marks them as held.
func EndFlows(plan netplan.Plan, left []netplan.Network) error {
	match := &begunBy{plan: plan, left: left}
	_, err := netmon.Whole(func() (uint, error) {
		return netlink.ConntrackDeleteFilters(netlink.ConntrackTable, netlink.FAMILY_V4, match)
	})
	failures := []error{err}
	for _, f := range match.published {
		f.Mark, f.ProtoInfo = f.Mark&^MarkMask|heldMark, nil
		f.Forward.SrcIP, f.Forward.DstIP, f.Reverse.SrcIP, f.Reverse.DstIP = f.Forward.SrcIP.To4(), f.Forward.DstIP.To4(), f.Reverse.SrcIP.To4(), f.Reverse.DstIP.To4()
		failures = append(failures, netlink.ConntrackUpdate(netlink.ConntrackTable, netlink.FAMILY_V4, &f))
	}
	return cmp.Or(slices.DeleteFunc(failures, func(err error) bool { return errors.Is(err, unix.ENOENT) })...) // one may have ended by itself
}
