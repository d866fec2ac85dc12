package osnet

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	defaultName = "qmesh0"
	// ours marks every route and rule that we add, and numbers our table.
	ours         = 113
	rulePriority = 5113
	// A local network of the same size wins at once, before we have noticed it.
	tunnelMetric = 1 << 20
	// A backstop lies under each route and outlives the interface, so that when the
	// daemon is down, mesh traffic fails rather than follow the default route.
	backstopMetric = 1 << 30
)

var everywhere = netip.PrefixFrom(netip.IPv4Unspecified(), 0)

func ipNet(p netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: p.Addr().AsSlice(), Mask: net.CIDRMask(p.Bits(), 32)}
}

func prefixOf(n *net.IPNet) netip.Prefix {
	if n == nil {
		return everywhere
	}
	p, _ := netip.ParsePrefix(n.String()) // the kernel's masks are contiguous
	return p
}

// watch refreshes the plan when another program changes a route, as a new address does.
func (i *Interface) watch() {
	updates := make(chan netlink.RouteUpdate, 16)
	if netlink.RouteSubscribe(updates, i.closed) != nil {
		return // the periodic survey remains
	}
	go func() {
		for update := range updates {
			if update.Protocol != ours && update.Family == netlink.FAMILY_V4 {
				i.Refresh()
			}
		}
	}()
}

func (i *Interface) surveyRoutes(n *Neighbourhood, interfaces []net.Interface) error {
	routes, err := netlink.RouteList(nil, netlink.FAMILY_V4)
	for _, route := range routes {
		at := slices.IndexFunc(interfaces, func(other net.Interface) bool { return other.Index == route.LinkIndex })
		if route.Protocol == ours || at < 0 || interfaces[at].Name == i.name {
			continue
		}
		if router, ok := netip.AddrFromSlice(route.Gw.To4()); ok {
			n.Vital = append(n.Vital, router)
		}
		prefix := prefixOf(route.Dst)
		if !slices.ContainsFunc(n.Networks, func(known Network) bool { return known.Prefix == prefix }) {
			n.Networks = append(n.Networks, Network{Prefix: prefix, Interface: interfaces[at].Name})
		}
	}
	return err
}

// A routeID is what tells two routes of ours apart.
type routeID struct {
	prefix        netip.Prefix
	table, metric int
}

// setRoutes compares the plan with what the kernel holds, so it also clears up after a crash.
func (i *Interface) setRoutes(plan Plan) error {
	link, err := netlink.LinkByName(i.name)
	if err != nil {
		return err
	}
	if err := i.setAddress(link, plan); err != nil {
		return err
	}
	wanted := map[routeID]*netlink.Route{}
	want := func(prefix netip.Prefix, table int) {
		wanted[routeID{prefix, table, backstopMetric}] = &netlink.Route{Type: unix.RTN_UNREACHABLE}
		wanted[routeID{prefix, table, tunnelMetric}] = &netlink.Route{LinkIndex: link.Attrs().Index, Scope: netlink.SCOPE_LINK, Src: plan.Address.AsSlice()}
	}
	for _, prefix := range plan.Routes {
		want(prefix, unix.RT_TABLE_MAIN)
	}
	if plan.Address.IsValid() {
		want(everywhere, ours)
	}
	held, err := netlink.RouteListFiltered(netlink.FAMILY_V4, &netlink.Route{Protocol: ours}, netlink.RT_FILTER_PROTOCOL|netlink.RT_FILTER_TABLE)
	if err != nil {
		return err
	}
	var stale []netlink.Route
	for _, route := range held {
		id := routeID{prefixOf(route.Dst), route.Table, route.Priority}
		if wanted[id] == nil {
			stale = append(stale, route)
		}
		delete(wanted, id)
	}
	for id, route := range wanted { // first, so that no address is without a route in between
		route.Dst, route.Table, route.Priority, route.Protocol = ipNet(id.prefix), id.table, id.metric, ours
		if failed := netlink.RouteReplace(route); failed != nil {
			err = fmt.Errorf("route %s: %w", id.prefix, failed)
		}
	}
	for _, route := range stale {
		if failed := netlink.RouteDel(&route); failed != nil {
			err = fmt.Errorf("remove route %s: %w", route.Dst, failed)
		}
	}
	return errors.Join(err, setSourceRule(plan.Address))
}

func (i *Interface) setAddress(link netlink.Link, plan Plan) error {
	if old := i.applied.Address; old.IsValid() && old != plan.Address {
		return netlink.AddrDel(link, &netlink.Addr{IPNet: ipNet(single(old))})
	}
	if held, err := netlink.AddrList(link, netlink.FAMILY_V4); err != nil || len(held) > 0 && link.Attrs().Flags&net.FlagUp != 0 {
		return err
	}
	return errors.Join(netlink.AddrReplace(link, &netlink.Addr{IPNet: ipNet(single(plan.Address))}), netlink.LinkSetUp(link))
}

// setSourceRule sends whatever comes from the mesh address into the tunnel or
// nowhere, so a connection stays inside even if a local network takes over its destination.
func setSourceRule(address netip.Addr) error {
	held, err := netlink.RuleListFiltered(netlink.FAMILY_V4, &netlink.Rule{Table: ours}, netlink.RT_FILTER_TABLE)
	missing := address.IsValid()
	for _, rule := range held {
		if prefixOf(rule.Src) == single(address) {
			missing = false
		} else if rule.Protocol == ours {
			err = errors.Join(err, netlink.RuleDel(&rule))
		}
	}
	if missing && err == nil {
		rule := netlink.NewRule()
		rule.Src, rule.Table, rule.Priority, rule.Protocol = ipNet(single(address)), ours, rulePriority, ours
		err = netlink.RuleAdd(rule)
	}
	if err != nil {
		return fmt.Errorf("source rule: %w", err)
	}
	return nil
}

// setResolver tells systemd-resolved, which forgets it with the interface, even after a crash.
func (i *Interface) setResolver(plan Plan) error {
	if err := run("resolvectl", "domain", i.name, "~"+plan.Suffix); err != nil {
		return err
	}
	if err := run("resolvectl", "default-route", i.name, "false"); err != nil {
		return err
	}
	return run("resolvectl", "dns", i.name, plan.Resolver.String())
}

func (i *Interface) forgetResolver() error { return nil }

// forwardingProblems leaves the choice of making this machine a router to its owner.
func forwardingProblems(plan Plan) []string {
	if setting, _ := os.ReadFile("/proc/sys/net/ipv4/ip_forward"); len(plan.Served) == 0 || strings.HasPrefix(string(setting), "1") {
		return nil
	}
	return []string{"this device has subnet routes, but the kernel does not forward: run sysctl -w net.ipv4.ip_forward=1"}
}
