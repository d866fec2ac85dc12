// Package router sets the routes and routing rules of a plan.
package router

import (
	"fmt"
	"net/netip"
	"slices"

	"go4.org/netipx"

	"qmesh/internal/device/host/netplan"
)

// An Installer sets routes on Windows. It reads each one back, since another route may still win.
type Installer struct {
	SetAddress func(old, next netip.Addr) error
	Route      func(verb string, prefix netip.Prefix) error
	// Source returns the address that the system would send from, to reach a host.
	Source func(host netip.Addr) netip.Addr

	address netip.Addr
	routes  []netip.Prefix
	// kept are the addresses for which the system may have routes of its own, which no other overrides.
	kept []netip.Addr
}

// Apply returns nil only if every route of the plan is in force. Each call tries again those that are not.
func (in *Installer) Apply(plan netplan.Plan) (err error) {
	address, wanted := plan.Address, plan.WholeHostRoutes()
	if plan.Off {
		address, wanted = netip.Addr{}, nil
	}
	if address != in.address {
		if err := in.SetAddress(in.address, address); err != nil {
			return err
		}
		in.address = address
	}
	for _, prefix := range in.routes {
		if !slices.Contains(wanted, prefix) {
			_ = in.Route("delete", prefix) // one that stays leads to the gate, which refuses
		}
	}
	in.routes, in.kept = wanted, slices.Clone(plan.Routers)
	for _, lan := range plan.Neighbours {
		in.kept = append(in.kept, lan.Own, netplan.LastHost(lan.Prefix)) // the last host is the router if the first is not
	}
	for _, prefix := range wanted {
		if in.holds(prefix) {
			continue
		}
		if failed := in.Route("add", prefix); failed != nil {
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
func (in *Installer) holds(prefix netip.Prefix) bool {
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
	return in.Source(first) == in.address && in.Source(last) == in.address
}
