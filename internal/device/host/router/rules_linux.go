package router

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"reflect"
	"slices"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"

	"qmesh/internal/device/host/linuxfw"
	"qmesh/internal/device/host/netplan"
	"qmesh/internal/network/netmon"
	"qmesh/internal/network/packet"
)

// usualPriority is ahead of other VPNs' fixed rules. It is not 0, because a rule that names
// no priority gets one less than ours, and wg-quick's two depend on getting different ones.
const usualPriority = 30

// wantedRules takes up three priorities, around middle. A packet that jumps to the last is routed as if qmesh were absent.
//
//	to ADDRESS, or to this machine's address on a LAN that clashes: lookup local
//	from ADDRESS to a served subnet, once the gate has passed it: goto last
//	from ADDRESS lookup fence, and then inside
//	what the filter or the transport has marked, and DNS to the resolvers that are local: goto last
//	what the filter has marked for the tunnel: lookup fence
//	what it has marked for a gateway: lookup gateway
//	from ADDRESS or a served subnet: goto middle
//	DHCP, and the neighbours' flows: goto last
//	middle: lookup fence suppress_prefixlength 32
//	the live openings, and this machine's own from the daemon's port: goto last
//	from its address in a proved subnet: lookup return
//	from a proved subnet: goto last
//	lookup proved
//	lookup fence
//
// The rule that suppresses discards every answer but "unreachable", which is the answer only once the
// interface has gone. So what follows it ends with the daemon. The watch has no interface, and leaves it out.
func wantedRules(plan netplan.Plan, daemon bool, middle int) []netlink.Rule {
	first, last := max(middle-1, 0), middle+1
	l := &ruleList{plan: plan, daemon: daemon, middle: middle, last: last, priority: first}
	local := func(own netip.Addr) { // the kernel's own rule for that may have been moved behind ours, as for VRFs
		if own.IsValid() {
			l.add(func(r *netlink.Rule) { r.Dst, r.Table = netipx.PrefixIPNet(netplan.Single(own)), unix.RT_TABLE_LOCAL })
		}
	}
	for _, n := range plan.Neighbours {
		local(n.Own)
	}
	if !plan.Off {
		local(plan.Address)
		for _, served := range plan.Served {
			l.add(func(r *netlink.Rule) {
				r.Src, r.Dst = netipx.PrefixIPNet(netplan.Single(plan.Address)), netipx.PrefixIPNet(served)
				r.Mark, r.Mask, r.Goto = linuxfw.RouteMark, new(uint32(linuxfw.MarkMask)), last
			})
		}
		// The kernel notes a path's MTU on the route that it finds from ADDRESS, and a socket with no address must find the same one.
		// It suppresses another program's default route. With 0 the kernel would take the fence's own rule for a copy of this one.
		l.add(func(r *netlink.Rule) {
			r.Src, r.Table, r.SuppressPrefixlen = netipx.PrefixIPNet(netplan.Single(plan.Address)), fenceTable, 1
		})
		l.add(func(r *netlink.Rule) { r.Src, r.Table = netipx.PrefixIPNet(netplan.Single(plan.Address)), insideTable })
	}
	l.add(func(r *netlink.Rule) { r.Mark, r.Mask, r.Goto = packet.SocketMark, new(uint32(math.MaxUint32)), last })
	l.add(func(r *netlink.Rule) { r.Mark, r.Mask, r.Goto = linuxfw.RouteMark, new(uint32(linuxfw.MarkMask)), last })
	l.add(func(r *netlink.Rule) {
		r.Mark, r.Mask, r.Table, r.SuppressPrefixlen = linuxfw.TunnelMark, new(uint32(linuxfw.MarkMask)), fenceTable, 1
	})
	for i := range plan.Returns {
		l.add(func(r *netlink.Rule) {
			r.Mark, r.Mask, r.Table = linuxfw.GatewayMark(i), new(uint32(linuxfw.MarkMask)), gatewayTable+i
		})
	}
	l.open(plan.NameServers, all)
	for _, own := range plan.OwnHosts() {
		l.skipToMiddle(func(r *netlink.Rule) { r.Src = netipx.PrefixIPNet(own) })
	}
	l.open(netplan.DHCP, all)
	l.neighbours()
	l.priority = middle
	l.whileKept(all)
	if plan.Port != 0 && plan.Port != math.MaxUint16 { // for the kernel's check of the source of what comes to it. No rule can name the last port
		l.add(func(r *netlink.Rule) {
			r.IifName, r.IPProto, r.Sport, r.Goto = "lo", unix.IPPROTO_UDP, onePort(plan.Port), last
		})
	}
	for i, way := range plan.Returns {
		l.add(func(r *netlink.Rule) { r.Src, r.Table = netipx.PrefixIPNet(netplan.Single(way.Own)), returnTable+i })
	}
	for i, way := range plan.Returns { // for its other addresses there
		l.add(func(r *netlink.Rule) { r.IifName, r.Src, r.Table = "lo", netipx.PrefixIPNet(way.Hosts), returnTable+i })
	}
	for _, local := range plan.Proved {
		l.add(func(r *netlink.Rule) { r.Src, r.Goto = netipx.PrefixIPNet(local.Prefix), last })
	}
	l.lookUp(all)
	l.priority = last
	l.add(func(r *netlink.Rule) { r.Type = unix.FR_ACT_NOP })
	return l.rules
}

type ruleList struct {
	plan         netplan.Plan
	daemon       bool
	middle, last int

	rules    []netlink.Rule
	priority int
}

// A selector narrows a rule to some packets.
type selector func(*netlink.Rule)

func all(*netlink.Rule) {}

// whileKept adds the rule that ends what follows it with the daemon, and the openings that must end so.
func (l *ruleList) whileKept(some selector) {
	if l.daemon {
		l.add(some, func(r *netlink.Rule) { r.Table, r.SuppressPrefixlen = fenceTable, 32 })
	}
	var selected netlink.Rule
	some(&selected)
	excluded := func(o netplan.Opening) bool { return selected.IPProto != 0 && selected.IPProto != int(o.Proto) }
	l.open(slices.DeleteFunc(slices.Clone(l.plan.Live), excluded), some)
}

func (l *ruleList) lookUp(some selector) {
	l.add(some, func(r *netlink.Rule) { r.Table = provedTable })
	// The table has no default route to suppress. This only lets the rule be deleted apart from its twin.
	l.add(some, func(r *netlink.Rule) { r.Table, r.SuppressPrefixlen = fenceTable, 0 })
}

// skipToMiddle has some packets pass over the rest of the first priority. The kernel jumps only to a
// later one, so where other programs' rules have left us only priority 0, they get a copy of the middle.
func (l *ruleList) skipToMiddle(some selector) {
	if l.priority < l.middle {
		l.add(some, func(r *netlink.Rule) { r.Goto = l.middle })
		return
	}
	copied := func(r *netlink.Rule) {
		some(r)
		r.UIDRange = netlink.NewRuleUIDRange(0, math.MaxUint32-1) // or the kernel would take the middle's own rules for repeats
	}
	l.whileKept(copied)
	l.lookUp(copied)
	l.add(copied, func(r *netlink.Rule) { r.Goto = l.last })
}

func (l *ruleList) add(parts ...func(*netlink.Rule)) {
	r := netlink.NewRule()
	r.Family, r.Priority, r.Protocol = netlink.FAMILY_V4, l.priority, Protocol
	for _, set := range parts {
		set(r)
	}
	if !slices.ContainsFunc(l.rules, func(other netlink.Rule) bool { return sameRule(*r, other) }) {
		l.rules = append(l.rules, *r)
	}
}

func (l *ruleList) open(openings []netplan.Opening, some selector) {
	for _, o := range openings {
		l.add(some, func(r *netlink.Rule) {
			r.Goto, r.IPProto, r.Sport, r.Dport = l.last, int(o.Proto), cmp.Or(onePort(o.OwnPort), r.Sport), onePort(o.Port)
			if o.Host.IsValid() {
				r.Dst = netipx.PrefixIPNet(netplan.Single(o.Host))
			}
		})
	}
}

// neighbours lets out what cannot be for the mesh, and leaves it to the filter to tell an answer from a new flow.
// A program that wants the mesh leaves its source to the kernel, so the look-up is from 0.0.0.0.
func (l *ruleList) neighbours() {
	plan, last := l.plan, l.last
	if len(plan.Neighbours)+len(plan.Routers) == 0 {
		return
	}
	unbound, anyPort := netipx.PrefixIPNet(netplan.Single(netip.IPv4Unspecified())), netlink.NewRulePortRange(1, math.MaxUint16-1)
	// dhcpcd renews through a raw socket, whose look-up has no ports.
	l.skipToMiddle(func(r *netlink.Rule) { r.Src, r.IPProto, r.Sport = unbound, unix.IPPROTO_UDP, anyPort })
	l.skipToMiddle(func(r *netlink.Rule) { r.Src, r.IPProto, r.Dport = unbound, unix.IPPROTO_UDP, anyPort })
	raw := func(servers netip.Prefix) {
		l.add(func(r *netlink.Rule) {
			r.Src, r.Dst, r.IPProto, r.Goto = unbound, netipx.PrefixIPNet(servers), unix.IPPROTO_UDP, last
		})
	}
	for _, router := range plan.Routers {
		raw(netplan.Single(router))
	}
	for _, n := range plan.Neighbours {
		if !slices.ContainsFunc(plan.Ranges, n.Prefix.Overlaps) {
			raw(n.Prefix)
		}
		if n.Downstream { // a router must be able to say "too big". ICMP's type and code lie where the port would
			const icmpUnreachable = 3
			types := netlink.NewRulePortRange(icmpUnreachable<<8, icmpUnreachable<<8|0xff)
			l.add(func(r *netlink.Rule) {
				r.Dst, r.IPProto, r.Dport, r.Goto = netipx.PrefixIPNet(n.Prefix), unix.IPPROTO_ICMP, types, last
			})
		}
	}
	l.skipToMiddle(func(r *netlink.Rule) { r.Src = unbound })
	for _, n := range plan.Neighbours {
		l.add(func(r *netlink.Rule) {
			if r.Dst, r.Goto = netipx.PrefixIPNet(n.Prefix), last; !n.Downstream {
				r.IifName = "lo"
			}
		})
	}
}

func onePort(port uint16) *netlink.RulePortRange {
	if port == 0 {
		return nil
	}
	return netlink.NewRulePortRange(port, port)
}

func sameRule(a, b netlink.Rule) bool {
	type match struct {
		priority, table, target, suppress, proto int
		mark                                     uint32
		link                                     string
		from, to                                 netip.Prefix
	}
	describe := func(r netlink.Rule) match {
		return match{r.Priority, r.Table, r.Goto, r.SuppressPrefixlen, r.IPProto, r.Mark, r.IifName, netmon.PrefixOf(r.Src), netmon.PrefixOf(r.Dst)}
	}
	return describe(a) == describe(b) && reflect.DeepEqual(a.Sport, b.Sport) && reflect.DeepEqual(a.Dport, b.Dport)
}

// listRules returns our rules, and the priority of the first that could take a packet from them.
func listRules() (held []netlink.Rule, rival int, err error) {
	all, err := netmon.Whole(func() ([]netlink.Rule, error) { return netlink.RuleList(netlink.FAMILY_V4) })
	rival = usualPriority + 1
	for _, r := range all {
		switch {
		case r.Protocol == Protocol:
			held = append(held, r)
		case r.Priority == 0 && len(held) > 0: // it is behind ours as long as they stay at 0
			rival = min(rival, 1)
		case r.Table != unix.RT_TABLE_LOCAL:
			rival = min(rival, r.Priority)
		}
	}
	return held, rival, err
}

// SetRules keeps our rules ahead of everyone else's.
func SetRules(plan netplan.Plan, daemon bool) error {
	held, rival, err := listRules()
	if err != nil {
		return err
	}
	middle := max(rival-1, 0)
	if wanted := wantedRules(plan, daemon, middle); !slices.EqualFunc(held, wanted, sameRule) {
		if occupies(held, middle) { // rules of one priority cannot be reordered, so a copy stands in meanwhile
			spare := wantedRules(plan, daemon, sparePriority(held, middle))
			held, err = spare, replaceRules(held, spare)
		}
		if err == nil {
			err = replaceRules(held, wanted)
		}
	}
	if err == nil && rival == 0 {
		return errors.New("another program's rule has priority 0, so it may take the mesh's packets, which are then refused: " +
			"find it with 'ip rule list priority 0', and give it a later one")
	}
	return err
}

func occupies(rules []netlink.Rule, middle int) bool {
	return slices.ContainsFunc(rules, func(r netlink.Rule) bool { return middle-1 <= r.Priority && r.Priority <= middle+1 })
}

func sparePriority(held []netlink.Rule, middle int) int {
	spare := middle - 3
	for spare < 1 || spare == middle || occupies(held, spare) {
		spare += 3
	}
	return spare
}

// replaceRules makes before it breaks. The jumps' target is added first, and the old fence goes before its openings.
func replaceRules(old, wanted []netlink.Rule) error {
	end := len(wanted) - 1
	for _, r := range slices.Concat(wanted[end:], wanted[:end]) {
		if err := netlink.RuleAdd(&r); err != nil && !errors.Is(err, unix.EEXIST) {
			return fmt.Errorf("add %s: %w", r, err)
		}
	}
	return deleteRules(old)
}

func deleteRules(old []netlink.Rule) error {
	var patterns []netlink.Rule
	for _, r := range old {
		anyOfOurs := netlink.NewRule()
		anyOfOurs.Family, anyOfOurs.Priority, anyOfOurs.Protocol = netlink.FAMILY_V4, r.Priority, Protocol
		if r.Table == fenceTable && r.SuppressPrefixlen == 0 {
			anyOfOurs.Table, anyOfOurs.SuppressPrefixlen = fenceTable, 0
			patterns = slices.Insert(patterns, 0, *anyOfOurs)
		} else {
			patterns = append(patterns, *anyOfOurs)
		}
	}
	for _, r := range patterns {
		if err := netlink.RuleDel(&r); err != nil && !errors.Is(err, unix.ENOENT) {
			return fmt.Errorf("remove %s: %w", r, err)
		}
	}
	return nil
}
