package osnet

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	defaultName = "qmesh0"
	// ours marks every route and rule that we add.
	ours = 113
	// insideTable serves whatever comes from the mesh address. It leads into the tunnel or
	// nowhere, so a connection stays inside even if a local network takes over its destination.
	insideTable = 113
	// outsideTable serves the daemon's own port. It leads where our routes' prefixes
	// would without them, so a route that covers a peer's endpoint does not cut that peer off.
	outsideTable = 114
	// A table's rule has this priority plus the table's number.
	rulePriority = 5000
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
	link          int
	router        string
}

func identify(r *netlink.Route) routeID {
	id := routeID{prefixOf(r.Dst), r.Table, r.Priority, r.LinkIndex, r.Gw.String()}
	if r.Type == unix.RTN_UNREACHABLE {
		id.link = 0
	}
	return id
}

// wantedRoutes turns a plan into routes, given those that the kernel holds.
func wantedRoutes(plan Plan, link int, held []netlink.Route) map[routeID]*netlink.Route {
	wanted := map[routeID]*netlink.Route{}
	want := func(prefix netip.Prefix, table, metric int, route netlink.Route) {
		route.Dst, route.Table, route.Priority, route.Protocol = ipNet(prefix), table, metric, ours
		wanted[identify(&route)] = &route
	}
	inside := func(prefix netip.Prefix, table int) {
		want(prefix, table, backstopMetric, netlink.Route{Type: unix.RTN_UNREACHABLE})
		want(prefix, table, tunnelMetric, netlink.Route{LinkIndex: link, Scope: netlink.SCOPE_LINK, Src: plan.Address.AsSlice()})
	}
	if plan.Address.IsValid() {
		inside(everywhere, insideTable)
	}
	others := slices.DeleteFunc(slices.Clone(held), func(r netlink.Route) bool {
		return r.Protocol == ours || r.Table != unix.RT_TABLE_MAIN || r.Type != unix.RTN_UNICAST || r.LinkIndex == 0 || r.LinkIndex == link
	})
	slices.SortFunc(others, func(a, b netlink.Route) int {
		return cmp.Or(prefixOf(b.Dst).Bits()-prefixOf(a.Dst).Bits(), a.Priority-b.Priority)
	})
	for _, prefix := range plan.Routes {
		inside(prefix, unix.RT_TABLE_MAIN)
		if at := slices.IndexFunc(others, func(r netlink.Route) bool { return prefixOf(r.Dst).Overlaps(prefix) }); at >= 0 {
			r := others[at]
			want(prefix, outsideTable, tunnelMetric, netlink.Route{LinkIndex: r.LinkIndex, Gw: r.Gw, Scope: r.Scope, Src: r.Src, Flags: r.Flags & unix.RTNH_F_ONLINK})
		}
	}
	return wanted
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
	held, err := netlink.RouteListFiltered(netlink.FAMILY_V4, &netlink.Route{}, netlink.RT_FILTER_TABLE)
	if err != nil {
		return err
	}
	wanted := wantedRoutes(plan, link.Attrs().Index, held)
	stale := slices.DeleteFunc(held, func(route netlink.Route) bool {
		id := identify(&route)
		defer delete(wanted, id)
		return route.Protocol != ours || wanted[id] != nil
	})
	inside, outside := netlink.NewRule(), netlink.NewRule()
	inside.Table, inside.Src = insideTable, ipNet(single(cmp.Or(plan.Address, netip.IPv4Unspecified())))
	outside.Table, outside.IPProto, outside.Sport = outsideTable, unix.IPPROTO_UDP, netlink.NewRulePortRange(i.cfg.Port(), i.cfg.Port())
	outsideErr := setRule(outside, i.cfg.Port() != 0)
	// Additions come first, so that no address is without a route in between.
	for _, route := range slices.SortedFunc(maps.Values(wanted), addedBefore) {
		if failed := netlink.RouteReplace(route); failed != nil {
			err = fmt.Errorf("route %s: %w", route.Dst, failed)
		}
	}
	slices.SortFunc(stale, func(a, b netlink.Route) int { return addedBefore(&b, &a) })
	for _, route := range stale {
		if failed := netlink.RouteDel(&route); failed != nil && !errors.Is(failed, unix.ESRCH) { // unless just replaced
			err = fmt.Errorf("remove route %s: %w", route.Dst, failed)
		}
	}
	return errors.Join(err, outsideErr, setRule(inside, plan.Address.IsValid()))
}

// addedBefore orders routes so that none is ever in force without what it relies on: the
// daemon's own way out comes before the route that covers it, and a route before its backstop.
func addedBefore(a, b *netlink.Route) int {
	rank := func(r *netlink.Route) int {
		if r.Table == outsideTable {
			return 0
		}
		return r.Priority
	}
	return cmp.Compare(rank(a), rank(b))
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

// setRule leaves a table with that rule of ours alone, or with none.
func setRule(rule *netlink.Rule, wanted bool) error {
	held, err := netlink.RuleListFiltered(netlink.FAMILY_V4, rule, netlink.RT_FILTER_TABLE)
	for _, old := range held {
		if wanted && prefixOf(old.Src) == prefixOf(rule.Src) && reflect.DeepEqual(old.Sport, rule.Sport) {
			wanted = false
		} else if old.Protocol == ours {
			err = errors.Join(err, netlink.RuleDel(&old))
		}
	}
	if wanted && err == nil {
		rule.Family, rule.Priority, rule.Protocol = netlink.FAMILY_V4, rulePriority+rule.Table, ours
		err = netlink.RuleAdd(rule)
	}
	if err != nil {
		return fmt.Errorf("rule for table %d: %w", rule.Table, err)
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
