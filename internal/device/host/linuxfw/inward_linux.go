package linuxfw

import (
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

const inwardChain, crossChain, uninvitedChain = "inward", "cross", "uninvited"

var related = rule(conntrack(expr.CtKeySTATE), masked(number(expr.CtStateBitRELATED)...), isNot(number(0)...))

// toBehind hands inward each packet for a served host.
func (r ruleset) toBehind() (rules []phrase) {
	for _, hosts := range r.Behind.Subnets {
		rules = append(rules, rule(to.hosts(hosts), jump(inwardChain)))
	}
	return rules
}

// inward returns what may pass. Members on two of the gateway's links must still find each other, and their tunnel is judged at its ends.
func (r ruleset) inward() (rules []phrase) {
	if len(r.Behind.Subnets) == 0 { // so that the machine need not track connections
		return nil
	}
	if r.tunnel != "" {
		rules = append(rules, rule(to.link(r.tunnel), back))
	}
	meshPort := netplan.Opening{Proto: policy.UDP, Port: meshtransport.DefaultPort}
	rules = append(rules, rule(published, back), rule(related, back), rule(to.opening(meshPort), back), rule(reply, from.opening(meshPort), back))
	for _, reach := range r.Behind.Reaches {
		for _, link := range reach.Links {
			rules = append(rules, rule(from.hosts(reach.Hosts), from.linkAt(link), goTo(crossChain)))
		}
		if reach.Named != "" {
			rules = append(rules, rule(from.hosts(reach.Hosts), from.link(reach.Named), goTo(crossChain)))
		}
		rules = append(rules, rule(from.hosts(reach.Hosts), goTo(uninvitedChain)))
	}
	return slices.Concat(rules, []phrase{rule(reply, back)}, r.ofGuest(from, back, goTo(uninvitedChain)))
}

// cross judges a packet between two served hosts. An answer needs its rule too, so that a flow ends with that.
func (r ruleset) cross() (rules []phrase) {
	for _, lan := range r.Behind.Bridged() {
		rules = append(rules, rule(from.hosts(lan), to.hosts(lan), back))
	}
	for _, c := range r.Behind.Crossings {
		rules = append(rules, crossing(c, back)...)
	}
	if r.live {
		for _, c := range r.Behind.Timed {
			rules = append(rules, crossing(c, rule(before(c.Until), setMark(passMark), back))...)
		}
	} else {
		rules = append(rules, rule(hasMark(passMark), setMark(0), back))
	}
	return append(rules, rule(proto(unix.IPPROTO_TCP), reset), goTo(uninvitedChain))
}

// crossing takes any TCP segment but the first for an answer, so that a connection outlives a takeover or a reboot.
func crossing(c policy.Crossing, action phrase) []phrase {
	var protocol phrase
	if c.Proto != 0 {
		protocol = proto(c.Proto)
	}
	towards := func(server side) []phrase {
		ends := rule(server.hosts(c.To), server.opposite().hosts(c.From), protocol)
		if len(c.Ports) == 0 {
			return []phrase{rule(ends, action)}
		}
		var rules []phrase
		for _, ports := range c.Ports {
			rules = append(rules, rule(ends, server.portIn(ports), action))
		}
		return rules
	}
	return slices.Concat(towards(to), only(reply, towards(from)), only(underWay, towards(from)))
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

func (s side) portIn(ports roster.PortRange) phrase {
	first, last := binaryutil.BigEndian.PutUint16(ports.First), binaryutil.BigEndian.PutUint16(ports.Last)
	return append(transport(s.portOffset, 2), &expr.Range{Op: expr.CmpOpEq, Register: 1, FromData: first, ToData: last})
}
