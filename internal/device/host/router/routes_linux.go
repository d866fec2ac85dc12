package router

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"

	"qmesh/internal/device/host/netplan"
	"qmesh/internal/network/netmon"
)

const (
	// Protocol marks every route and rule that we add.
	Protocol = 113
	// insideTable serves whatever comes from the mesh address, so that a connection
	// stays in the tunnel when its subnet is proved to be local. Like provedTable, it has a number that no VLAN's table can.
	insideTable = 1130113
	// fenceTable leads each fenced prefix into the tunnel. Under that route lies
	// an unreachable one, which outlives the interface.
	fenceTable = 115
	// provedTable leads each proved subnet to its link.
	provedTable = 1130116
	// returnTable and those after it each hold one of the plan's Returns.
	returnTable = 1130120
	// gatewayTable and those after it each lead everything to the gateway of one, for the answers that the filter has marked.
	gatewayTable = returnTable + netplan.MaxReturns

	tunnelMetric, backstopMetric = 1, 2
	// widestMTU is the most that the kernel allows a route.
	widestMTU = 65520
)

// A routeSlot holds one route, which the next replaces.
type routeSlot struct {
	prefix        netip.Prefix
	table, metric int
}

// A routeID is what tells two routes of ours apart.
type routeID struct {
	routeSlot
	link, kind     int
	source, router string
}

func identify(r *netlink.Route) routeID {
	return routeID{routeSlot{netmon.PrefixOf(r.Dst), r.Table, r.Priority}, r.LinkIndex, r.Type, string(r.Src.To4()), string(r.Gw.To4())}
}

// wantedRoutes lists each route before its backstop. They have the widest scope, which the
// kernel skips when it checks a next hop, so DHCP can still set a router that is fenced.
func wantedRoutes(plan netplan.Plan, tunnel int) (wanted []netlink.Route) {
	want := func(prefix netip.Prefix, table, metric, link int, source netip.Addr) {
		r := netlink.Route{Dst: netipx.PrefixIPNet(prefix), Table: table, Priority: metric, Protocol: Protocol, Type: unix.RTN_UNICAST, LinkIndex: link, Src: source.AsSlice()}
		if link == 0 {
			r.Type = unix.RTN_UNREACHABLE
		}
		wanted = append(wanted, r)
	}
	for rank, local := range plan.Proved {
		want(local.Prefix, provedTable, rank+1, local.Link.Index, local.Own)
	}
	for i, way := range plan.Returns {
		byGateway := func(prefix netip.Prefix, table int) {
			want(prefix, table, tunnelMetric, way.Link.Index, netip.Addr{})
			added := &wanted[len(wanted)-1]
			added.Gw, added.Flags = way.Via.AsSlice(), unix.RTNH_F_ONLINK
		}
		for _, prefix := range way.To {
			byGateway(prefix, returnTable+i)
		}
		byGateway(netplan.Everywhere, gatewayTable+i)
	}
	source := plan.Address
	if plan.Off {
		source = netip.Addr{}
	} else if tunnel != 0 {
		want(netplan.Everywhere, insideTable, tunnelMetric, tunnel, source)
	}
	if tunnel != 0 && len(plan.Served) > 0 && plan.Resolver.IsValid() { // for the filter's copies of what served hosts send to the mesh address
		want(netplan.Single(plan.Spare), fenceTable, tunnelMetric, tunnel, source)
		wanted[len(wanted)-1].MTU = widestMTU
	}
	for _, prefix := range plan.Fenced {
		if tunnel != 0 {
			want(prefix, fenceTable, tunnelMetric, tunnel, source)
		}
		want(prefix, fenceTable, backstopMetric, 0, netip.Addr{})
	}
	if plan.Since.Position > 0 { // it leads nowhere, and only tells the next process how new the rest are
		want(netplan.Badge(plan.Since), fenceTable, backstopMetric+int(plan.Since.Position), 0, netip.Addr{})
	}
	return wanted
}

// Leftover reads the fence that an earlier process left in the routes.
func Leftover() (s netplan.Leftover) {
	routes, _ := netmon.Routes() // without them the saved fence is all that is known
	for _, r := range routes {
		switch {
		case r.Protocol != Protocol || r.Table != fenceTable:
		case r.Priority == backstopMetric:
			s.Fenced = append(s.Fenced, netmon.PrefixOf(r.Dst))
		case r.Priority > backstopMetric+int(s.Position):
			s.Badge, s.Position = netmon.PrefixOf(r.Dst), uint64(r.Priority-backstopMetric)
		}
	}
	return s
}

// SetRoutes closes what was open, adds, and only then removes, so that no address is unfenced in between.
func SetRoutes(plan netplan.Plan, tunnel int) error {
	held, err := netmon.Routes()
	if err != nil {
		return err
	}
	socket, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return err
	}
	defer socket.Close()
	wanted, missing := wantedRoutes(plan, tunnel), map[routeSlot]routeID{}
	for _, r := range wanted {
		missing[identify(&r).routeSlot] = identify(&r)
	}
	var open, stale []netlink.Route
	for _, r := range held {
		id := identify(&r)
		switch next, replaced := missing[id.routeSlot]; {
		case r.Protocol != Protocol:
		case next == id:
			delete(missing, id.routeSlot)
		case r.Table == provedTable:
			open = append(open, r)
		case !replaced:
			stale = append(stale, r)
		}
	}
	err = deleteRoutes(socket, open)
	for _, r := range wanted {
		if _, absent := missing[identify(&r).routeSlot]; !absent {
			continue
		}
		if failed := socket.RouteReplace(&r); failed != nil {
			err = fmt.Errorf("route %s: %w", r.Dst, failed)
		}
	}
	slices.Reverse(stale)
	return errors.Join(err, deleteRoutes(socket, stale))
}

func deleteRoutes(socket *netlink.Handle, routes []netlink.Route) (err error) {
	for _, r := range routes {
		r.Flags = 0
		if failed := socket.RouteDel(&r); failed != nil && !errors.Is(failed, unix.ESRCH) {
			err = fmt.Errorf("remove route %s: %w", r.Dst, failed)
		}
	}
	return err
}

// HasTunnel reports whether a route leads into the interface of a running daemon.
func HasTunnel() bool {
	routes, _ := netlink.RouteListFiltered(netlink.FAMILY_V4, &netlink.Route{Table: insideTable}, netlink.RT_FILTER_TABLE) // in doubt, the watch stands in
	return slices.ContainsFunc(routes, func(r netlink.Route) bool { return r.Protocol == Protocol && r.Flags&unix.RTNH_F_LINKDOWN == 0 })
}

// Remove deletes every rule and route of ours.
func Remove() error {
	rules, _, err := listRules()
	return errors.Join(err, deleteRules(rules), SetRoutes(netplan.Plan{}, 0))
}
