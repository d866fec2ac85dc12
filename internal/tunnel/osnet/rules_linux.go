package osnet

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// usualPriority is ahead of other VPNs' fixed rules. It is not 0, because a rule that names
// no priority gets one less than ours, and wg-quick's two depend on getting different ones.
const usualPriority = 30

// wantedRules takes up three priorities, around middle. A packet that jumps to the last is routed as if qmesh were absent.
//
//	from ADDRESS lookup inside
//	DHCP, and DNS to the LAN's resolver: goto last
//	from OWN to CLASHING-LAN, but not TCP, UDP or ICMP: goto last
//	lookup fence suppress_prefixlength 32
//	the daemon's ports, and a sign-in: goto last
//	lookup proved
//	lookup fence
//
// The third lets the kernel answer the router's ARP under rp_filter. The fourth discards every answer
// but "unreachable", which is the answer only once the interface has gone. So what follows it ends with the daemon.
func wantedRules(plan Plan, middle int) (wanted []netlink.Rule) {
	first, last := max(middle-1, 0), middle+1
	add := func(priority int, set func(*netlink.Rule)) {
		r := netlink.NewRule()
		r.Family, r.Priority, r.Protocol = netlink.FAMILY_V4, priority, ours
		set(r)
		if !slices.ContainsFunc(wanted, func(other netlink.Rule) bool { return sameRule(*r, other) }) {
			wanted = append(wanted, *r)
		}
	}
	open := func(priority int, openings []Opening) {
		for _, o := range openings {
			if o.OwnPort == math.MaxUint16 { // which no rule can name
				continue
			}
			add(priority, func(r *netlink.Rule) {
				r.Goto, r.IPProto, r.Sport, r.Dport = last, int(o.Proto), onePort(o.OwnPort), onePort(o.Port)
				if o.Host.IsValid() {
					r.Dst = ipNet(single(o.Host))
				}
			})
		}
	}
	if !plan.Off {
		add(first, func(r *netlink.Rule) { r.Src, r.Table = ipNet(single(plan.Address)), insideTable })
	}
	open(first, plan.Uplink)
	if len(plan.Neighbours) > 0 && first < middle {
		for _, proto := range []int{unix.IPPROTO_TCP, unix.IPPROTO_UDP, unix.IPPROTO_ICMP, unix.IPPROTO_RAW} {
			add(first, func(r *netlink.Rule) { r.IPProto, r.Goto = proto, middle })
		}
		for _, local := range plan.Neighbours {
			add(first, func(r *netlink.Rule) { r.Src, r.Dst, r.Goto = ipNet(single(local.Own)), ipNet(local.Prefix), last })
		}
	}
	add(middle, func(r *netlink.Rule) { r.Table, r.SuppressPrefixlen = fenceTable, 32 })
	open(middle, plan.Daemon)
	add(middle, func(r *netlink.Rule) { r.Table = provedTable })
	// The table has no default route to suppress. This only lets the rule be deleted apart from its twin.
	add(middle, func(r *netlink.Rule) { r.Table, r.SuppressPrefixlen = fenceTable, 0 })
	add(last, func(r *netlink.Rule) { r.Type = unix.FR_ACT_NOP })
	return wanted
}

func onePort(port uint16) *netlink.RulePortRange {
	if port == 0 {
		return nil
	}
	return netlink.NewRulePortRange(port, port)
}

func sameRule(a, b netlink.Rule) bool {
	describe := func(r netlink.Rule) string {
		return fmt.Sprint(r.Priority, r.Table, r.Goto, r.SuppressPrefixlen, r.IPProto, r.Src, r.Dst, r.Sport, r.Dport)
	}
	return describe(a) == describe(b)
}

// listRules returns our rules, and the priority of the first that could take a packet from them.
func listRules() (held []netlink.Rule, rival int, err error) {
	all, err := whole(func() ([]netlink.Rule, error) { return netlink.RuleList(netlink.FAMILY_V4) })
	rival = usualPriority + 1
	for _, r := range all {
		switch {
		case r.Protocol == ours:
			held = append(held, r)
		case r.Priority == 0 && len(held) > 0: // it is behind ours as long as they stay at 0
			rival = min(rival, 1)
		case r.Table != unix.RT_TABLE_LOCAL:
			rival = min(rival, r.Priority)
		}
	}
	return held, rival, err
}

// setRules keeps our rules ahead of everyone else's.
func setRules(plan Plan) error {
	held, rival, err := listRules()
	if err != nil {
		return err
	}
	middle := max(rival-1, 0)
	if wanted := wantedRules(plan, middle); !slices.EqualFunc(held, wanted, sameRule) {
		if occupies(held, middle) { // rules of one priority cannot be reordered, so a copy stands in meanwhile
			spare := wantedRules(plan, sparePriority(held, middle))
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
		anyOfOurs.Family, anyOfOurs.Priority, anyOfOurs.Protocol = netlink.FAMILY_V4, r.Priority, ours
		if r.Table == fenceTable && r.SuppressPrefixlen == 0 {
			patterns = slices.Insert(patterns, 0, r)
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
