package linuxfw

import (
	"net"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"qmesh/internal/device/host/netplan"
)

// An answer leaves by the neighbour that its call came from. A call from one of Plan.Callers that no
// router of this machine's has brought is a gateway's. Its flow is marked, and routing follows the mark.

const (
	// farSet holds Plan.Callers.
	farSet = "far"
	// broughtSet holds the address and ports of each datagram that a gateway has brought within broughtFor. The kernel forgets its flow much sooner.
	broughtSet, broughtFor = "brought", 24 * time.Hour
)

// GatewayMark is on the flows that the gateway of one of Plan.Returns has brought, and on their answers.
func GatewayMark(way int) uint32 { return firstGatewayMark + uint32(way)<<24 }

func flowMark(mask, mark uint32) phrase {
	return rule(conntrack(expr.CtKeyMARK), masked(number(mask)...), is(number(mark)...))
}

func broughtBy(way int) phrase { return flowMark(MarkMask, GatewayMark(way)) }

var broughtByAGateway = flowMark(^uint32(netplan.MaxReturns<<24-1), firstGatewayMark)

func markFlow(mark uint32) phrase {
	return append(conntrack(expr.CtKeyMARK),
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 4, Mask: number(^uint32(MarkMask)), Xor: number(mark)},
		&expr.Ct{Key: expr.CtKeyMARK, SourceRegister: true, Register: 1})
}

var notEthernet = rule(meta(expr.MetaKeyIIFTYPE), isNot(binaryutil.NativeEndian.PutUint16(unix.ARPHRD_ETHER)...))

func sentBy(mac net.HardwareAddr) phrase {
	return rule(phrase{&expr.Payload{Base: expr.PayloadBaseLLHeader, Offset: 6, Len: 6, DestRegister: 1}}, is(mac...))
}

// answerChains come between connection tracking and NAT.
func (r ruleset) answerChains() []*chain {
	const beforeOthersNAT = -160
	turn := hooked("turn", nftables.ChainHookOutput, r.at(beforeOthersNAT), append([]phrase{rule(fromDaemon, accept)}, r.turnAnswers()...)...)
	turn.Type = nftables.ChainTypeRoute
	return []*chain{hooked("hear", nftables.ChainHookPrerouting, r.at(beforeOthersNAT), r.hear()...), turn}
}

// hear marks a gateway's call, and refuses one for which it knows no gateway. It marks each packet, since the Returns may be renumbered.
func (r ruleset) hear() []phrase {
	if len(r.Entrances) == 0 { // so that the machine need not track connections
		return nil
	}
	rules := []phrase{rule(from.notIn(farSet), accept), rule(notEthernet, accept), rule(reply, accept)}
	for _, o := range slices.Concat(r.Listening(), netplan.DHCP) {
		rules = append(rules, rule(from.opening(o), accept))
	}
	for _, e := range r.Entrances {
		call := rule(from.linkAt(e.Link.Index), to.host(e.Own))
		if e.Aside { // anyone else is answered as the leader would
			call = rule(call, from.in(rangesSet))
		}
		for _, text := range e.RouterMACs {
			if mac, err := net.ParseMAC(text); err == nil && len(mac) == 6 {
				rules = append(rules, rule(call, sentBy(mac), accept))
			}
		}
		rules = append(rules, rule(call, from.datagram(), renew(broughtSet)))
		if way, ok := r.ReturnFor(e.Network); ok { // the packet's own mark is for the kernel's check of the source
			rules = append(rules, rule(call, markFlow(GatewayMark(way)), setMark(RouteMark), accept))
		}
		if r.live {
			rules = append(rules, rule(call, jump("unwelcome")))
		} else { // which knows neither the gateways nor the daemon's ports, so it only keeps the answers in
			rules = append(rules, rule(call, broughtByAGateway, accept), rule(call, markFlow(GatewayMark(0))))
		}
	}
	return rules
}

// turnAnswers has the answers routed to the gateway that brought their call.
func (r ruleset) turnAnswers() (rules []phrase) {
	for way := range r.Returns {
		rules = append(rules, rule(reply, broughtBy(way), setMark(GatewayMark(way)), accept))
	}
	return rules
}

// onlyByGateway lets those answers leave by that gateway, and returns to a chain that refuses the rest, and any that come too late to be known as answers.
func (r ruleset) onlyByGateway() (rules []phrase) {
	if len(r.Neighbours)+len(r.Entrances) == 0 {
		return nil
	}
	for way, gateway := range r.Returns {
		rules = append(rules, rule(reply, broughtBy(way), to.linkAt(gateway.Link.Index), nextHop(gateway.Via), setMark(passMark), accept))
	}
	return append(rules, rule(reply, broughtByAGateway, back), rule(to.in(farSet), original, to.notIn(fencedSet), to.datagram(), lookup(broughtSet, false), back))
}
