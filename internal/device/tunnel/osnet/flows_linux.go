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
}

func (b begunBy) MatchConntrackFlow(f *netlink.ConntrackFlow) bool {
	source, _ := netipx.FromStdIP(f.Forward.SrcIP)
	target, _ := netipx.FromStdIP(f.Forward.DstIP)
	began := slices.ContainsFunc(b.left, func(n Network) bool { return n.Prefix.Contains(source) })
	ownFlow := slices.ContainsFunc(b.left, func(n Network) bool { return n.Own == source })
	tunnelled := slices.ContainsFunc(b.plan.own(), func(own netip.Prefix) bool { return own.Contains(target) })
	// A router's LAN must find its connections to the internet again when its cable is put back.
	masqueraded := !f.Reverse.DstIP.Equal(f.Forward.SrcIP)
	return began && !ownFlow && !tunnelled && !masqueraded
}

// endFlows has the kernel forget who began the flows of some networks. One that is still there takes its flow up again with its next packet.
func endFlows(plan Plan, left []Network) error {
	_, err := whole(func() (uint, error) {
		return netlink.ConntrackDeleteFilters(netlink.ConntrackTable, netlink.FAMILY_V4, begunBy{plan, left})
	})
	if errors.Is(err, unix.ENOENT) { // it ended by itself
		return nil
	}
	return err
}
