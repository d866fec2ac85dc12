package osnet

import (
	"bytes"
	"slices"
	"strings"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"qmesh/internal/roster"
)

const (
	fencedSet  = "fenced"
	namesChain = "names"
	leaveChain = "may-leave"
	// readyChain is empty, and is added last.
	readyChain = "ready"
	// passMark tells the lasting table that the live one, which runs just before it, has let a packet through the fence.
	passMark = 0x71000000
	// The guards see packets before connection tracking on the way in, and after NAT on the way out.
	early, late = -310, 1 << 20
	loopback    = 1
)

// A ruleset is one table's rules.
type ruleset struct {
	Plan
	// tunnel is empty where no daemon runs.
	tunnel string
	mtu    int
	live   bool
}

type chain struct {
	nftables.Chain
	rules []phrase
}

func hooked(name string, hook *nftables.ChainHook, priority nftables.ChainPriority, rules ...phrase) *chain {
	return &chain{nftables.Chain{Name: name, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: &priority}, rules}
}

func (r ruleset) chains() []*chain {
	var after nftables.ChainPriority
	if !r.live {
		after = 1
	}
	// A dropped datagram fails at once in the program that sent it, but a dropped SYN would be sent again.
	refuse := []phrase{rule(tcpFlags(syn|ack, syn), jump(leaveChain)), rule(tcpFlags(syn|ack, syn), reset)}
	chains := []*chain{
		{nftables.Chain{Name: leaveChain}, r.mayLeave()},
		hooked("arrive", nftables.ChainHookPrerouting, early+after, r.arrive()...),
		hooked("accept-own", nftables.ChainHookInput, late+after, r.acceptOwn()...),
		hooked("send", nftables.ChainHookOutput, late+after, refuse...),
		hooked("pass-on", nftables.ChainHookForward, late+after, append(r.passOn(), refuse...)...),
		hooked("leave", nftables.ChainHookPostrouting, late+after, jump(leaveChain), drop),
	}
	if r.live && r.tunnel != "" {
		chains = append(chains, r.probeChains()...)
	}
	return chains
}

func (r ruleset) throughTunnel(s side) []phrase {
	if r.tunnel == "" {
		return nil
	}
	return []phrase{rule(s.link(r.tunnel), accept)}
}

// openings accepts what may cross the fence, whose far side is s. It does not ask whether
// the address is fenced, since for a moment the two tables may disagree.
func (r ruleset) openings(s side) (rules []phrase) {
	for _, o := range r.Uplink {
		rules = append(rules, rule(s.opening(o), accept))
	}
	if !r.live {
		return append(rules, rule(hasMark(passMark), setMark(0), accept))
	}
	for _, o := range r.Daemon {
		rules = append(rules, rule(s.opening(o), setMark(passMark), accept))
	}
	for _, local := range r.Proved {
		for _, link := range []phrase{s.linkAt(local.Link.Index), s.loopback()} {
			rules = append(rules, rule(s.hosts(local.Prefix), link, setMark(passMark), accept))
		}
	}
	return rules
}

// mayLeave accepts, or returns to a chain that refuses.
func (r ruleset) mayLeave() []phrase {
	rules := append(r.throughTunnel(to),
		rule(to.loopback(), to.host(r.Address), accept),
		rule(to.loopback(), tcpFlags(rst, rst), accept),
		rule(to.loopback(), proto(unix.IPPROTO_ICMP), transport(0, 1), is(icmpUnreachable), accept))
	elsewhere := to.notLoopback()
	for _, p := range []uint8{unix.IPPROTO_UDP, unix.IPPROTO_TCP} {
		rules = append(rules, rule(proto(p), to.port(53), elsewhere, jump(namesChain)))
	}
	if !r.Off {
		rules = append(rules, rule(from.host(r.Address), elsewhere, drop))
	}
	return slices.Concat(rules, r.openings(to), []phrase{rule(to.fenced(false), accept)})
}

const icmpUnreachable = 3

// arrive stops cleartext from posing as mesh traffic. Linux accepts a packet for any of its addresses on any
// interface, so a removed device on the LAN could go round the gate, under any member's address (CVE-2019-14899).
func (r ruleset) arrive() []phrase {
	rules := append(r.throughTunnel(from), rule(from.loopback(), accept))
	if !r.Off {
		rules = append(rules, rule(to.host(r.Address), drop))
	}
	for _, s := range r.Served {
		rules = append(rules, rule(from.hosts(s.Hosts), from.noLinkOf(s.Links), to.fenced(true), drop))
	}
	tooBig := rule(proto(unix.IPPROTO_ICMP), transport(0, 1), is(icmpUnreachable), accept) // a fenced router may have to say so
	return slices.Concat(rules, r.openings(from), []phrase{rule(from.fenced(false), accept), tooBig, drop})
}

// acceptOwn lets only replies reach the mesh address while the LAN has given it to the uplink.
func (r ruleset) acceptOwn() []phrase {
	if !r.Off {
		return nil
	}
	reply := rule(phrase{&expr.Ct{Key: expr.CtKeySTATE, Register: 1}}, masked(number(expr.CtStateBitESTABLISHED|expr.CtStateBitRELATED)...), isNot(number(0)...))
	return slices.Concat([]phrase{rule(from.loopback(), accept), rule(reply, accept)}, r.openings(from), []phrase{rule(to.host(r.Address), drop)})
}

// passOn keeps a subnet's packets off other links. It also lowers the segment size that a
// machine there announces, because a firewall on the way may drop the ICMP that would correct it.
func (r ruleset) passOn() (rules []phrase) {
	if !r.live || r.tunnel == "" {
		return nil
	}
	for _, s := range r.Served {
		rules = append(rules, rule(from.link(r.tunnel), to.hosts(s.Hosts), to.noLinkOf(s.Links), phrase{&expr.Reject{Type: unix.NFT_REJECT_ICMP_UNREACH}}))
	}
	const headers, mssOption = 40, 2
	clamp := phrase{
		&expr.Immediate{Register: 1, Data: binaryutil.BigEndian.PutUint16(uint16(r.mtu - headers))},
		&expr.Exthdr{Op: expr.ExthdrOpTcpopt, Type: mssOption, Offset: 2, Len: 2, SourceRegister: 1}, // the kernel never raises it
	}
	return append(rules, rule(from.link(r.tunnel), tcpFlags(syn, syn), clamp), rule(to.link(r.tunnel), tcpFlags(syn, syn), clamp))
}

// nameRules drop a DNS query for a name under suffix. nftables cannot search a packet, so there is a rule
// for each place that the suffix can have. A search domain may follow it, unless it is a single label.
func nameRules(suffix string) (rules []phrase) {
	const (
		nearest  = 8 + 12                             // UDP's header and DNS's
		furthest = 32 + 2 + 12 + 2*(1+roster.MaxName) // the same over TCP, a device and a network
		longest  = 64                                 // so that every offset fits a byte
		register = 16
	)
	var pattern []byte
	for label := range strings.SplitSeq(suffix, ".") {
		pattern = append(append(pattern, byte(len(label))), label...)
	}
	if !strings.Contains(suffix, ".") {
		pattern = append(pattern, 0)
	}
	for offset := nearest; offset <= furthest; offset++ {
		var r phrase
		at := offset
		for part := range slices.Chunk(pattern[:min(len(pattern), longest)], register) {
			upper, mask := bytes.ToUpper(part), make([]byte, len(part))
			for i := range part {
				mask[i] = ^(part[i] ^ upper[i])
			}
			r, at = rule(r, transport(at, len(part)), masked(mask...), is(upper...)), at+len(part)
		}
		rules = append(rules, rule(r, drop))
	}
	return rules
}
