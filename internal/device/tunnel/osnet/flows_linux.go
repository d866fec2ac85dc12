package osnet

import (
	"errors"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"
)

// begunBy matches the flows whose answers a plan would let out to networks that this machine has left.
type begunBy struct {
	plan Plan
	left []Network
	// Flows to published ports match only with published. Otherwise spared notes that there was one.
	published, spared bool
}

func (b *begunBy) MatchConntrackFlow(f *netlink.ConntrackFlow) bool {
	source, _ := netipx.FromStdIP(f.Forward.SrcIP)
	target, _ := netipx.FromStdIP(f.Forward.DstIP)
	began := slices.ContainsFunc(b.left, func(n Network) bool { return n.Prefix.Contains(source) })
	ownFlow := slices.ContainsFunc(b.left, func(n Network) bool { return n.Own == source })
	tunnelled := slices.ContainsFunc(b.plan.own(), func(own netip.Prefix) bool { return own.Contains(target) })
	// A router's LAN must find its connections to the internet again when its cable is put back.
	masqueraded := !f.Reverse.DstIP.Equal(f.Forward.SrcIP)
	if !began || ownFlow || tunnelled || masqueraded {
		return false
	}
	if redirected := !f.Reverse.SrcIP.Equal(f.Forward.DstIP) || f.Reverse.SrcPort != f.Forward.DstPort; redirected && !b.published {
		b.spared = true
		return false
	}
	return true
}

// endFlows has the kernel forget who began the flows of some networks.
func endFlows(plan Plan, left []Network, published bool) (spared bool, err error) {
	match := &begunBy{plan: plan, left: left, published: published}
	_, err = whole(func() (uint, error) {
		return netlink.ConntrackDeleteFilters(netlink.ConntrackTable, netlink.FAMILY_V4, match)
	})
	if errors.Is(err, unix.ENOENT) { // it ended by itself
		err = nil
	}
	return match.spared, err
}
