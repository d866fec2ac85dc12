package linuxfw

import (
	"cmp"
	"slices"
	"time"

	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/host/netplan"
	meshtransport "qmesh/internal/network/transport"
)

// A gateway forwards so that the tunnel reaches its subnets, and the kernel would then carry anyone there.
// So what comes to a served host from another link is an answer, or has a rule, or is refused.

const inwardChain, crossChain, crossBackChain, lentChain, uninvitedChain = "inward", "cross", "cross-back", "if-lent", "uninvited"

func inState(bits uint32) phrase {
	return rule(conntrack(expr.CtKeySTATE), masked(number(bits)...), isNot(number(0)...))
}

var (
	related = inState(expr.CtStateBitRELATED)
	// joins matches the first segment that the kernel sees of a connection under way, and joined the rest from that end.
	joins, joined = rule(inState(expr.CtStateBitNEW), underWay), rule(original, flowMark(MarkMask, joinedMark))
	unfollowed    = rule(inState(expr.CtStateBitINVALID|expr.CtStateBitUNTRACKED), underWay)
)

// toBehind hands inward each packet for a served host.
func (r ruleset) toBehind() (rules []phrase) {
	for _, hosts := range r.Behind.Subnets {
		rules = append(rules, rule(to.hosts(hosts), jump(inwardChain)))
	}
	for _, lan := range r.Behind.Beside {
		rules = append(rules, rule(to.hosts(lan.Prefix), to.linkAt(lan.Link.Index), jump(inwardChain)))
	}
	return rules
}

// inward returns what may pass. Members on two of the gateway's links must still find each other, and their tunnel is judged at its ends.
// A takeover or a reboot loses track of connections, so a TCP segment counts as an answer unless the kernel saw its sender open one.
func (r ruleset) inward() (rules []phrase) {
	if len(r.Behind.Subnets) == 0 { // so that the machine need not track connections
		return nil
	}
	if r.tunnel != "" {
		rules = append(rules, rule(to.link(r.tunnel), back))
	}
	if !r.live {
		rules = append(rules, rule(hasMark(passMark), setMark(0), accept))
	}
	rules = append(rules, rule(published, back), rule(related, back), rule(joins, markFlow(joinedMark)))
	for _, door := range append([]netplan.Door{{Ports: []uint16{meshtransport.DefaultPort}}}, r.Behind.Doors...) {
		for _, port := range door.Ports {
			tcp, udp := netplan.Opening{Host: door.Host, Proto: policy.TCP, Port: port}, netplan.Opening{Host: door.Host, Proto: policy.UDP, Port: port}
			rules = append(rules, rule(to.opening(tcp), back), rule(to.opening(udp), back), rule(reply, from.opening(tcp), back), rule(reply, from.opening(udp), back))
		}
	}
	for _, hatch := range r.Behind.Hatches {
		udp := netplan.Opening{Host: hatch.At.Addr(), Proto: policy.UDP, Port: hatch.At.Port()}
		rules = append(rules, rule(to.opening(udp), back), rule(reply, from.opening(udp), back))
	}
	for _, reach := range r.Behind.Reaches {
		for _, link := range reach.Links {
			rules = append(rules, rule(from.hosts(reach.Hosts), from.linkAt(link), goTo(crossChain)))
		}
		if reach.Named != "" {
			rules = append(rules, rule(from.hosts(reach.Hosts), from.link(reach.Named), goTo(crossChain)))
		}
		rules = append(rules, rule(from.hosts(reach.Hosts), goTo(uninvitedChain)))
	}
	for _, lan := range r.Behind.Beside {
		rules = append(rules, rule(from.hosts(lan.Prefix), from.linkAt(lan.Link.Index), goTo(crossChain)))
	}
	answers := []phrase{rule(reply, back), rule(joined, back), rule(unfollowed, back)}
	return slices.Concat(rules, answers, r.ofGuest(from, goTo(lentChain), goTo(uninvitedChain)))
}

// ifLent returns a guest's packet only if this machine lends it its own address, since a bridge of guests looks just like a LAN.
// NAT decides that later for a flow's first packet. The doubt stays on the flow until then, because other chains overwrite a packet's mark.
func (r ruleset) ifLent() []phrase {
	if len(r.Behind.Subnets) == 0 { // as in inward
		return nil
	}
	return []phrase{rule(masqueraded, back), rule(awaitsNAT, markFlow(guestMark), back), goTo(uninvitedChain)}
}

// onlyLentGuests settles that doubt, after NAT.
func (r ruleset) onlyLentGuests() []phrase {
	if len(r.Behind.Subnets) == 0 { // as in inward
		return nil
	}
	doubted := flowMark(MarkMask, guestMark)
	return []phrase{rule(doubted, masqueraded, letGo), rule(doubted, jump(uninvitedChain))}
}

// cross judges a packet between two served hosts. An answer needs its rule too, so that a flow ends with that.
// With no daemon nothing is reset, since the connection's rule may be a timed one.
func (r ruleset) cross() (rules []phrase) {
	for _, lan := range r.Behind.Bridged() {
		rules = append(rules, rule(from.hosts(lan), to.hosts(lan), back))
	}
	if len(r.Behind.Subnets) > 0 { // as in inward
		rules = append(rules, rule(reply, jump(crossBackChain)), rule(joined, jump(crossBackChain)))
	}
	rules = append(rules, r.crossings(to)...)
	if r.watched() && !r.Behind.Undated {
		rules = append(rules, rule(proto(unix.IPPROTO_TCP), reset))
	}
	return append(rules, goTo(uninvitedChain))
}

// crossings accepts what a rule allows, if the machine that it leads to is on one side.
func (r ruleset) crossings(server side) (rules []phrase) {
	for _, c := range r.Behind.Crossings {
		rules = append(rules, crossing(c, server, accept)...)
	}
	for _, c := range r.Behind.Timed {
		rules = append(rules, crossing(c, server, rule(before(c.Until), setMark(passMark), accept))...)
	}
	return rules
}

func crossing(c policy.Crossing, server side, action phrase) (rules []phrase) {
	const rangesPerRule = 32 // the kernel bounds a rule's size
	ends := rule(server.hosts(c.To), server.opposite().hosts(c.From))
	if c.Proto != 0 {
		ends = rule(ends, proto(c.Proto))
	}
	if len(c.Ports) == 0 {
		return []phrase{rule(ends, action)}
	}
	for ports := range slices.Chunk(c.Ports, rangesPerRule) {
		rules = append(rules, rule(ends, server.portIn(ports), action))
	}
	return rules
}

// before goes by the kernel's clock. It matches always for zero, or for a moment too late for 64 bits of nanoseconds.
func before(t time.Time) phrase {
	const timeNS, lastYear = 30, 2261 // NFT_META_TIME_NS, since Linux 5.4
	if t.IsZero() || t.Year() > lastYear {
		return nil
	}
	return append(meta(timeNS),
		&expr.Byteorder{SourceRegister: 1, DestRegister: 1, Op: expr.ByteorderHton, Len: 8, Size: 8},
		&expr.Cmp{Op: expr.CmpOpLt, Register: 1, Data: binaryutil.BigEndian.PutUint64(uint64(t.UnixNano()))})
}

// portIn matches the span of some ranges, and none of the gaps between them. So one rule does for all.
func (s side) portIn(ranges []roster.PortRange) phrase {
	within := func(op expr.CmpOp, first, last uint16) expr.Any {
		return &expr.Range{Op: op, Register: 1, FromData: binaryutil.BigEndian.PutUint16(first), ToData: binaryutil.BigEndian.PutUint16(last)}
	}
	ranges = slices.SortedFunc(slices.Values(ranges), func(a, b roster.PortRange) int { return cmp.Compare(a.First, b.First) })
	p, reached := transport(s.portOffset, 2), ranges[0].Last
	for _, next := range ranges[1:] {
		if int(next.First) > int(reached)+1 {
			p = append(p, within(expr.CmpOpNeq, reached+1, next.First-1))
		}
		reached = max(reached, next.Last)
	}
	return append(p, within(expr.CmpOpEq, ranges[0].First, reached))
}
