package osnet

import (
	"fmt"
	"net/netip"
	"slices"

	"go4.org/netipx"
)

// An installer sets routes through the tools of macOS and Windows. It believes
// none of them, since Apple's route exits with 0 when it fails, and reads each route back.
type installer struct {
	setAddress func(old, next netip.Addr) error
	route      func(verb string, prefix netip.Prefix) error
	// source returns the address that the system would send from, to reach a host.
	source func(host netip.Addr) netip.Addr

	address netip.Addr
	routes  []netip.Prefix
	// kept are the addresses for which the system may have routes of its own, which no other overrides.
	kept []netip.Addr
}

// wholeHostRoutes is the plan for a system that cannot tell one port from another.
func wholeHostRoutes(plan Plan) []netip.Prefix {
	var b netipx.IPSetBuilder
	for _, p := range plan.Fenced {
		b.AddPrefix(p)
	}
	for _, local := range plan.Proved {
		b.RemovePrefix(local.Prefix)
	}
	for _, o := range slices.Concat(plan.NameServers, plan.SignIn) {
		b.Remove(o.Host)
	}
	set, _ := b.IPSet() // it leaves out a host that is zero
	routes := set.Prefixes()
	for _, lan := range plan.Neighbours { // the system prefers its own route to a LAN, unless ours is narrower
		if set.ContainsPrefix(lan.Prefix) && !lan.Prefix.IsSingleIP() {
			routes = slices.DeleteFunc(routes, func(p netip.Prefix) bool { return p == lan.Prefix })
			for _, end := range []netip.Addr{lan.Prefix.Addr(), netipx.PrefixLastIP(lan.Prefix)} {
				routes = append(routes, netip.PrefixFrom(end, lan.Prefix.Bits()+1).Masked())
			}
		}
	}
	slices.SortFunc(routes, narrowestFirst)
	return slices.Compact(routes)
}

// apply returns nil only if every route of the plan is in force. Each call tries again those that are not.
func (in *installer) apply(plan Plan) (err error) {
	address, wanted := plan.Address, wholeHostRoutes(plan)
	if plan.Off {
		address, wanted = netip.Addr{}, nil
	}
	if address != in.address {
		if err := in.setAddress(in.address, address); err != nil {
			return err
		}
		in.address = address
	}
	for _, prefix := range in.routes {
		if !slices.Contains(wanted, prefix) {
			_ = in.route("delete", prefix) // one that stays leads to the gate, which refuses
		}
	}
	in.routes, in.kept = wanted, slices.Clone(plan.Routers)
	for _, lan := range plan.Neighbours {
		in.kept = append(in.kept, lan.Own, lastHost(lan.Prefix)) // the last host is the router if the first is not
	}
	for _, prefix := range wanted {
		if in.holds(prefix) {
			continue
		}
		if failed := in.route("add", prefix); failed != nil {
			err = fmt.Errorf("the route to %s: %w", prefix, failed)
		} else if !in.holds(prefix) {
			err = fmt.Errorf("the route to %s was added, but packets would still leave another way", prefix)
		}
	}
	if err != nil && !slices.ContainsFunc(wanted, in.holds) {
		in.address = netip.Addr{} // it may be the address that did not take
	}
	return err
}

// holds tries both ends of a prefix, so that a narrower route of ours does not pass for it.
func (in *installer) holds(prefix netip.Prefix) bool {
	first, last := prefix.Addr(), netipx.PrefixLastIP(prefix)
	if prefix.Bits() < 31 {
		first, last = first.Next(), last.Prev()
	}
	for slices.Contains(in.kept, first) && first.Less(last) {
		first = first.Next()
	}
	for slices.Contains(in.kept, last) && first.Less(last) {
		last = last.Prev()
	}
	return in.source(first) == in.address && in.source(last) == in.address
}
