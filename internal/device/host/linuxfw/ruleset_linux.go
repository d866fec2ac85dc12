package linuxfw

import (
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	"go4.org/netipx"
	"golang.org/x/sys/unix"

	"qmesh/internal/device/host/netplan"
	"qmesh/internal/network/packet"
)

const (
	// These sets hold Plan.Fenced, Plan.Ranges, Plan.OwnHosts and Plan.Nearby.
	fencedSet, rangesSet, ownSet, nearbySet = "fenced", "ranges", "own", "nearby"
	// linksSet pairs each link's name with itself.
	linksSet = "links"
	// hopsSet pairs each fenced address that a packet is being passed on to with itself.
	hopsSet, routedChain = "hops", "routed"
	// heardSet holds each address, protocol and port from which a neighbour has sent within heardFor.
	heardSet, heardFor = "heard", 5 * time.Second
	// dialledSet holds the address and ports of each datagram that the daemon has sent to a fenced address within dialledFor.
	dialledSet, dialledFor = "dialled", 5 * time.Minute

	leaveChain, comeChain, stayChain = "may-leave", "may-come", "stays-on-link"
	callerChain, unsureChain         = "note-caller", "unsure"
	toServedChain, fromServedChain   = "to-served", "from-served"
	fromGuestChain, toGuestChain     = "from-guest", "to-guest"
	// readyChain is empty, and is added last.
	readyChain = "ready"
	// The guards see packets before connection tracking on the way in, and after NAT on the way out.
	early, late = -310, 1 << 20
	// beforeNAT is the earliest that a chain of NAT may be.
	beforeNAT = -199
	loopback  = 1
)

// callerSets hold the address and ports of each datagram that an unproved LAN with fenced numbers has sent, since answers may come late.
// The first serves a busy server that has filled the second. A move empties neither, since it does not make those callers the clinic's.
var callerSets = [...]struct {
	name string
	kept time.Duration
}{{"callers", 30 * time.Second}, {"past-callers", 24 * time.Hour}}

// noteCaller renews the entries for the datagram that a phrase loads.
func noteCaller(datagram phrase) (rules []phrase) {
	for _, set := range callerSets {
		rules = append(rules, rule(datagram, renew(set.name)))
	}
	return rules
}

// fromDaemon matches what the daemon's own sockets send.
var fromDaemon = rule(meta(expr.MetaKeyMARK), is(number(packet.SocketMark)...))

// answersDaemon matches the answers to its look-ups, and those for its spare ports.
var answersDaemon = rule(from.datagram(), lookup(dialledSet, false))

// A ruleset is one table's rules.
type ruleset struct {
	netplan.Plan
	// tunnel is empty where no daemon runs.
	tunnel string
	mtu    int
	live   bool
	// called is true if answers for a neighbour may be on their way.
	called bool
}

type chain struct {
	nftables.Chain
	rules []phrase
}

func plain(name string, rules ...phrase) *chain { return &chain{nftables.Chain{Name: name}, rules} }

func hooked(name string, hook *nftables.ChainHook, priority nftables.ChainPriority, rules ...phrase) *chain {
	return &chain{nftables.Chain{Name: name, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: &priority}, rules}
}

// at puts each chain of the lasting table just after its twin in the live one.
func (r ruleset) at(priority nftables.ChainPriority) nftables.ChainPriority {
	if r.live {
		return priority
	}
	return priority + 1
}

func (r ruleset) watched() bool { return r.live && r.tunnel != "" }

func (r ruleset) chains(family nftables.TableFamily) []*chain {
	chains := []*chain{plain(stayChain, staysOnLink()...), plain(nameDropChain, r.drop(droppedNames, family)...)}
	if family == nftables.TableFamilyIPv6 { // the mesh has no addresses there, but a resolver may
		return append(chains,
			hooked("sort", nftables.ChainHookForward, r.at(late), queries(jump(stayChain))...),
			hooked("leave", nftables.ChainHookPostrouting, r.at(late), slices.Concat(r.release(), queries(to.notLoopback(), jump(namesChain)))...))
	}
	unwelcome, stray := r.drop(droppedIn, family), r.drop(droppedOut, family)
	// A dropped datagram fails at once in the program that sent it, but a dropped SYN would be sent again.
	refuse := slices.Insert(slices.Clone(stray), len(stray)-1, rule(opensTCP, reset))
	chains = append(chains,
		plain(routedChain, r.routed()...),
		plain(comeChain, r.mayCome()...),
		plain(leaveChain, r.mayLeave()...),
		plain(unsureChain, r.unsure(refuse)...),
		plain(fromGuestChain, r.ofGuest(from, accept, back)...),
		plain(toGuestChain, r.ofGuest(to, accept, back)...),
		plain("unwelcome", unwelcome...),
		plain("stray", stray...),
		plain("misdirected", append(r.keepCaller(), r.drop(droppedAnswers, family)...)...),
		plain(callerChain, r.hearCaller()...),
		plain(uninvitedChain, r.drop(droppedInward, family)...),
		plain(crossBackChain, r.crossings(from)...),
		plain(crossChain, r.cross()...),
		plain(lentChain, r.ifLent()...),
		plain(inwardChain, r.inward()...),
		plain("posing", r.drop(droppedNAT, family)...),
		plain(toServedChain, r.byOwnLink(to, accept, back)...),
		plain(fromServedChain, r.byOwnLink(from, back, jump("unwelcome"))...),
		hooked("arrive", nftables.ChainHookPrerouting, r.at(early), r.arrive()...),
		hooked("steer", nftables.ChainHookPrerouting, r.at(late), r.steer()...),
		hooked("accept-own", nftables.ChainHookInput, r.at(late), r.acceptOwn()...),
		hooked("take", nftables.ChainHookInput, r.at(early), r.take()...),
		hooked("send", nftables.ChainHookOutput, r.at(late), slices.Concat(r.noRedirects(), r.whileUnsure(toPrivate()...), r.misdirected(), []phrase{rule(opensTCP, jump(leaveChain))}, only(opensTCP, refuse))...),
		hooked("sort", nftables.ChainHookForward, r.at(late), r.sort()...),
		hooked("take-on", nftables.ChainHookForward, r.at(late+2), r.takeOn()...),
		hooked("pass-on", nftables.ChainHookForward, r.at(late+4), slices.Concat(
			r.whileUnsure(jump(stayChain), jump(unsureChain)), r.passOn(), []phrase{rule(hasMark(othersMark), accept), jump(leaveChain)}, refuse)...),
		hooked("lend", nftables.ChainHookForward, r.at(late+6), r.lend()...),
		hooked("leave", nftables.ChainHookPostrouting, r.at(late), slices.Concat(r.noLoops(), r.onlyLentGuests(), r.release(), []phrase{
			rule(hasMark(strangerMark), from.host(r.Address), jump("posing")), jump(leaveChain), jump("stray"),
		})...),
	)
	chains = append(chains, r.answerChains()...)
	if r.watched() && r.Forwards && len(r.Served) > 0 {
		chains = append(chains, r.keepSources())
	}
	if r.watched() {
		chains = append(chains, r.probeChains()...)
	}
	return chains
}

// noLoops keeps the tunnel's own packets out of it. They keep their mark inside the wrapping of a
// VXLAN or the like, whatever bridges lie between, so no path over a link that the tunnel carries is ever proved.
func (r ruleset) noLoops() []phrase {
	if !r.watched() {
		return nil
	}
	return []phrase{rule(to.link(r.tunnel), fromDaemon, drop)}
}

// whileUnsure returns rules that apply only while the device does not know the mesh's ranges.
func (r ruleset) whileUnsure(rules ...phrase) []phrase {
	if !r.Unsure {
		return nil
	}
	return rules
}

func toPrivate() (rules []phrase) {
	for _, hosts := range netplan.Private {
		rules = append(rules, rule(to.hosts(hosts), to.notLoopback(), jump(unsureChain)))
	}
	return rules
}

// unsure refuses a flow that could be the mesh's, for all that the device knows.
func (r ruleset) unsure(refuse []phrase) []phrase {
	rules := []phrase{rule(to.in(nearbySet), back), rule(reply, back), rule(fromDaemon, back), rule(to.opening(netplan.DHCP[0]), back)}
	for _, router := range r.Routers { // a gateway with one port routes a packet back out by the link that it came by
		rules = append(rules, only(nextHop(router), refuse)...)
	}
	return r.whileUnsure(slices.Concat(rules, []phrase{rule(hasMark(othersMark), back)}, refuse)...)
}

func only(match phrase, rules []phrase) (matched []phrase) {
	for _, r := range rules {
		matched = append(matched, rule(match, r))
	}
	return matched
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
	for _, o := range r.NameServers {
		rules = append(rules, rule(s.opening(o), accept))
	}
	for _, o := range netplan.DHCP {
		rules = append(rules, rule(s.opening(o), s.opposite().notIn(ownSet), accept))
	}
	if !r.live {
		return append(rules, rule(hasMark(passMark), setMark(0), accept))
	}
	rules = append(rules, r.pass(s, r.Live)...)
	for _, local := range r.Proved {
		rules = append(rules, rule(s.hosts(local.Prefix), s.linkAt(local.Link.Index), setMark(passMark), accept))
	}
	return rules
}

// pass is for openings that only the live table has.
func (r ruleset) pass(s side, openings []netplan.Opening) (rules []phrase) {
	for _, o := range openings {
		rules = append(rules, rule(s.opening(o), setMark(passMark), accept))
	}
	return rules
}

// byOwnLink judges a packet whose side s is a served host, by whether its link is one that leads to that host.
func (r ruleset) byOwnLink(s side, right, wrong phrase) (rules []phrase) {
	for _, reach := range r.Reaches {
		for _, link := range reach.Links {
			rules = append(rules, rule(s.hosts(reach.Hosts), s.linkAt(link), right))
		}
		if reach.Named != "" {
			rules = append(rules, rule(s.hosts(reach.Hosts), s.link(reach.Named), right))
		}
		rules = append(rules, rule(s.hosts(reach.Hosts), wrong))
	}
	return rules
}

// keepSources comes before any other NAT, and translates a served host's address to itself. So the gate sees who sent the packet.
func (r ruleset) keepSources() *chain {
	keep := append(from.address(), &expr.NAT{Type: expr.NATTypeSourceNAT, Family: unix.NFPROTO_IPV4, RegAddrMin: 1})
	c := hooked("keep-source", nftables.ChainHookPostrouting, beforeNAT, rule(to.link(r.tunnel), hasMark(strangerMark), from.in(ownSet), keep))
	c.Type = nftables.ChainTypeNAT
	return c
}

// answer matches the replies of a flow that did not come through the tunnel. It uses no
// set, because "nft list" aborts on a look-up of the only key for that address that the library has.
func (r ruleset) answer() phrase {
	p := rule(reply, conntrack(expr.CtKeyDST))
	for _, own := range r.OwnHosts() {
		p = append(p, &expr.Range{Op: expr.CmpOpNeq, Register: 1, FromData: own.Addr().AsSlice(), ToData: netipx.PrefixLastIP(own).AsSlice()})
	}
	return p
}

// mayLeave accepts, or returns to a chain that refuses.
func (r ruleset) mayLeave() []phrase {
	elsewhere, answer := to.notLoopback(), r.answer()
	rules := append(r.throughTunnel(to),
		rule(to.loopback(), to.host(r.Address), accept), // with no address, whatever stays on this machine
		rule(to.loopback(), tcpFlags(rst, rst), accept),
		rule(to.loopback(), unreachable, accept))
	rules = append(append(rules, r.toBorrowed()...), rule(to.loopback(), to.notIn(rangesSet), accept))
	if r.watched() { // the daemon's own port is open anyway
		rules = append(rules, rule(fromDaemon, from.port(r.Port), accept), rule(fromDaemon, to.in(fencedSet), to.datagram(), renew(dialledSet)))
	}
	rules = append(rules, rule(fromDaemon, accept))
	rules = append(rules, queries(elsewhere, jump(namesChain))...)
	if r.hasGuests() { // see natChains
		rules = append(rules, rule(from.host(r.Address), reply, published, to.notIn(fencedSet), jump(toGuestChain)))
	}
	if !r.Off {
		rules = append(append(rules, r.fromGate()...), rule(from.host(r.Address), elsewhere, jump("stray")))
	}
	rules = slices.Concat(rules, r.openings(to), r.onlyByGateway(), r.toServed(), []phrase{rule(to.notIn(fencedSet), accept)})
	if len(r.Neighbours) > 0 {
		rules = append(rules, rule(answer, held, back))
	}
	for _, n := range r.Neighbours {
		if rules = append(rules, r.answersTo(n)...); n.Downstream {
			rules = append(rules, rule(to.neighbour(n), published, accept))
		}
	}
	for _, u := range r.Outward {
		for _, members := range r.Peopled {
			rules = append(rules, rule(to.linkAt(u.Link.Index), to.hosts(members), nextHop(u.Router), back))
		}
	}
	for _, local := range r.Proved { // a former gateway still tracks the LAN's answers, which are not its own
		out := to.linkAt(local.Link.Index)
		rules = append(rules, rule(from.linkAt(local.Link.Index), out, back), rule(out, answer, setMark(passMark), accept))
	}
	return rules
}

// toBorrowed keeps this machine's programs from taking it for a routed machine with its address.
func (r ruleset) toBorrowed() (rules []phrase) {
	for _, own := range r.Borrowed {
		rules = append(rules, only(rule(to.loopback(), to.host(own)), []phrase{rule(fromDaemon, accept), back})...)
	}
	return rules
}

// answersTo accepts the replies of a neighbour's flows. With no process nothing would notice a move, so the
// lasting table alone answers only a port that it has just heard from.
func (r ruleset) answersTo(n netplan.Neighbour) []phrase {
	answer := rule(to.neighbour(n), r.answer())
	switch {
	case r.live:
		return []phrase{rule(answer, setMark(passMark), accept)}
	case slices.Contains(r.Guests, n.Link.Index):
		return []phrase{rule(answer, accept)}
	}
	return []phrase{rule(answer, proto(unix.IPPROTO_ICMP), accept), rule(answer, to.endpoint(), lookup(heardSet, false), accept)}
}

// toServed keeps what is for a served host on that host's link. Where it has none, a machine with
// such an address may still come by another way, as by the default route, and is answered.
func (r ruleset) toServed() (rules []phrase) {
	if slices.ContainsFunc(r.Reaches, func(reach netplan.Reach) bool { return reach.Links == nil }) {
		for _, reach := range r.Reaches {
			if reach.Links == nil {
				rules = append(rules, rule(to.hosts(reach.Hosts), r.answer(), accept))
			} else {
				rules = append(rules, rule(to.hosts(reach.Hosts), goTo(toServedChain)))
			}
		}
	}
	return append(rules, rule(to.in(ownSet), goTo(toServedChain)))
}

// arrive keeps cleartext from the mesh address. Linux accepts a packet for any of its addresses on any
// interface, so a removed device on the LAN could go round the gate (CVE-2019-14899). It also marks what
// comes from a fenced address that no route of ours allows for, so that a firewall's reverse-path check passes it.
func (r ruleset) arrive() []phrase {
	rules := slices.Concat(r.markFromGate(), r.throughTunnel(from), []phrase{rule(from.loopback(), accept)})
	if r.hasGuests() { // see natChains
		rules = append(rules, rule(to.host(r.Address), from.notIn(fencedSet), jump(fromGuestChain)))
	}
	if !r.Off {
		rules = append(append(rules, r.toGate()...), rule(to.host(r.Address), jump("unwelcome")))
	}
	rules = append(rules, rule(from.notIn(fencedSet), accept))
	for _, n := range r.Neighbours {
		rules = append(rules, rule(from.neighbour(n), accept))
	}
	if r.watched() {
		rules = append(rules, rule(answersDaemon, setMark(RouteMark)))
	}
	if !r.Address.IsValid() {
		rules = append(rules, rule(underWay, setMark(RouteMark)))
	}
	return append(rules, rule(from.notIn(rangesSet), setMark(RouteMark)))
}

// take judges the source of a packet for this machine. The ranges of a device with no address
// may be a guess, and hold the very gateway or proxy that it has dialled for the log.
func (r ruleset) take() []phrase {
	rules := r.pass(from, r.Listening())
	if r.watched() {
		rules = append(rules, rule(answersDaemon, setMark(passMark), accept))
	}
	if !r.Address.IsValid() {
		rules = append(rules, rule(underWay, accept))
	}
	return append(rules, jump(comeChain), jump("unwelcome"))
}

// steer routes the answers of machines behind this one back the way that their flows came. A LAN that
// guessed a container's port could make its datagrams for the mesh look like answers, so there only TCP and published ports count.
func (r ruleset) steer() []phrase {
	if len(r.Neighbours) == 0 { // so that the machine need not track connections
		return nil
	}
	mark, answer := rule(setMark(RouteMark), accept), r.answer()
	rules := slices.Concat(r.keepInTunnel(), r.throughTunnel(from), r.turnAnswers(), []phrase{rule(reply, broughtByAGateway, accept)})
	for _, n := range r.Neighbours {
		if rules = append(rules, rule(from.neighbour(n), original, held, letGo)); r.watched() {
			rules = append(rules, rule(from.neighbour(n), original, proto(unix.IPPROTO_UDP), jump(callerChain)))
		}
		if !r.live {
			rules = append(rules, rule(from.neighbour(n), original, from.endpoint(), renew(heardSet)))
		}
		if !n.Downstream { // for the kernel's check of the source: see router.CheckSourcesByMark
			rules = append(rules, rule(from.neighbour(n), to.notHost(n.Own), original, mark))
		}
	}
	rules = append(rules,
		rule(to.notIn(fencedSet), accept),
		rule(answer, underWay, mark), rule(answer, published, mark), rule(answer, proto(unix.IPPROTO_ICMP), mark))
	for _, n := range r.Neighbours {
		rules = append(rules, rule(to.hosts(n.Prefix), accept))
	}
	for _, local := range r.Proved {
		rules = append(rules, rule(to.hosts(local.Prefix), accept))
	}
	if len(r.Proved) > 0 {
		rules = append(rules, rule(answer, mark))
	}
	return rules
}

// misdirected drops a LAN's answers that routing has taken for new datagrams, and would send to the clinic's machine with that address.
func (r ruleset) misdirected() (rules []phrase) {
	if !r.watched() || !r.called {
		return nil
	}
	// A flow that began in the mesh has one of this machine's own addresses there as its destination.
	for _, set := range callerSets {
		answers := rule(to.link(r.tunnel), to.datagram(), lookup(set.name, false))
		rules = append(rules, rule(answers, original, jump("misdirected")), rule(answers, r.answer(), jump("misdirected")))
	}
	return rules
}

// hearCaller notes a caller, unless a proof shows it to be the very machine that the tunnel leads to.
func (r ruleset) hearCaller() (rules []phrase) {
	if !r.watched() {
		return nil
	}
	for _, local := range r.Proved {
		rules = append(rules, rule(from.hosts(local.Prefix), from.linkAt(local.Link.Index), back))
	}
	return append(rules, noteCaller(from.datagram())...)
}

// keepCaller keeps a caller in mind for as long as its answers come.
func (r ruleset) keepCaller() []phrase {
	if !r.watched() {
		return nil
	}
	return noteCaller(to.datagram())
}

// mayCome accepts, or returns to a chain that drops what poses as the mesh. A gateway
// sends the mesh's packets to its LAN in the clear, so on a proved link any source is believed.
func (r ruleset) mayCome() []phrase {
	rules := slices.Concat(r.throughTunnel(from), []phrase{rule(from.loopback(), accept)}, r.openings(from), []phrase{
		rule(from.notIn(fencedSet), accept),
		rule(unreachable, accept),                     // a fenced router may have to say "too big"
		rule(from.notIn(rangesSet), underWay, accept), // the transport may have dialled it
	})
	for _, n := range r.Neighbours {
		rules = append(rules, rule(from.neighbour(n), accept))
	}
	for _, local := range r.Proved {
		rules = append(rules, rule(from.linkAt(local.Link.Index), setMark(passMark), accept))
	}
	for _, e := range r.Entrances {
		if e.Aside && r.live {
			rules = append(rules, rule(from.linkAt(e.Link.Index), to.host(e.Own), broughtByAGateway, setMark(passMark), accept))
		}
	}
	return rules
}

// acceptOwn keeps from the mesh address a guest's packet that NAT has not taken elsewhere.
// While the LAN has given that address to the uplink, it lets only replies reach it.
func (r ruleset) acceptOwn() []phrase {
	if r.hasGuests() {
		return append(r.throughTunnel(from), rule(to.host(r.Address), from.notLoopback(), jump("unwelcome")))
	}
	if !r.Off || !r.Address.IsValid() {
		return nil
	}
	known := rule(conntrack(expr.CtKeySTATE), masked(number(expr.CtStateBitESTABLISHED|expr.CtStateBitRELATED)...), isNot(number(0)...))
	return slices.Concat([]phrase{rule(from.loopback(), accept), rule(known, accept)}, r.pass(from, r.Listening()), r.openings(from), []phrase{rule(to.host(r.Address), jump("unwelcome"))})
}

// sort marks what this machine passes on for others. A bridge shows its frames to these chains under br_netfilter.
func (r ruleset) sort() []phrase {
	rules := slices.Concat(r.misdirected(), r.throughTunnel(to), []phrase{rule(from.in(ownSet), to.in(fencedSet), accept)}, []phrase{rule(to.in(fencedSet), jump(routedChain))}, queries(jump(stayChain)))
	return append(rules, rule(from.in(fencedSet), jump(stayChain)), rule(to.in(fencedSet), jump(stayChain)), rule(to.in(ownSet), jump(stayChain)))
}

// routed keeps the guards' hold on a packet that a router would take off its link. It names no
// such router, since a new one is in use before the guards hear of it. It compares two registers as staysOnLink does.
func (r ruleset) routed() (rules []phrase) {
	for _, router := range r.Onward {
		rules = append(rules, rule(nextHop(router), back))
	}
	const second = unix.NFT_REG32_01
	again := &expr.Payload{DestRegister: second, Base: expr.PayloadBaseNetworkHeader, Offset: 16, Len: 4}
	return append(rules,
		rule(to.address(), phrase{again}, renew(hopsSet)),
		rule(to.address(), phrase{&expr.Rt{Register: second, Key: expr.RtNexthop4}}, lookup(hopsSet, true), accept))
}

// noRedirects keeps the kernel from telling a sender to take a guarded address to the router, which it does before any chain can refuse the packet.
func (r ruleset) noRedirects() []phrase {
	const icmpRedirect = 5
	redirect := rule(proto(unix.IPPROTO_ICMP), transport(0, 1), is(icmpRedirect))
	if !r.Address.IsValid() { // it knows no subnet yet
		return []phrase{rule(redirect, drop)}
	}
	return []phrase{rule(redirect, to.in(fencedSet), drop)} // any other sender's packet is routed into the tunnel
}

// staysOnLink marks a packet that leaves by the link that it came by. Old kernels
// cannot compare two registers, so it adds the pair (in, in) to a set and looks for (in, out).
func staysOnLink() []phrase {
	pair := func(second expr.MetaKey) phrase {
		return append(meta(expr.MetaKeyIIFNAME), &expr.Meta{Key: second, Register: 2})
	}
	return []phrase{
		append(pair(expr.MetaKeyIIFNAME), &expr.Dynset{SrcRegKey: 1, SetName: linksSet, Operation: unix.NFT_DYNSET_OP_ADD}),
		rule(pair(expr.MetaKeyOIFNAME), lookup(linksSet, false), setMark(othersMark)),
	}
}

// takeOn judges the source of a packet that is passed on.
func (r ruleset) takeOn() []phrase {
	return slices.Concat(r.outOfTunnel(), []phrase{rule(hasMark(othersMark), accept)}, r.toBehind(),
		[]phrase{rule(from.in(ownSet), to.in(fencedSet), jump(fromServedChain)), jump(comeChain), jump("unwelcome")})
}

// outOfTunnel passes what the tunnel has brought on to a served host, a guest or a published port, and to nobody else.
func (r ruleset) outOfTunnel() []phrase {
	if r.tunnel == "" {
		return nil
	}
	rules := append(r.throughTunnel(to), rule(to.in(ownSet), accept), jump(toGuestChain))
	if r.Forwards {
		rules = append(rules, rule(published, accept))
	}
	return only(from.link(r.tunnel), append(rules, jump("stray")))
}

// release lets go of what is others', unless NAT has made it this machine's.
func (r ruleset) release() (rules []phrase) {
	if len(r.Neighbours) > 0 {
		rules = append(rules, rule(hasMark(othersMark), masqueraded, setMark(0)))
	}
	if r.live {
		return append(rules, rule(hasMark(othersMark), accept))
	}
	return append(rules, rule(hasMark(othersMark), setMark(0), accept))
}

// passOn counts what goes downstream as others', and keeps a served subnet's packets off other links. It also lowers the
// segment size that a machine there announces, because a firewall on the way may drop the ICMP that would correct it.
func (r ruleset) passOn() (rules []phrase) {
	for _, n := range r.Neighbours {
		if n.Downstream {
			rules = append(rules, rule(to.neighbour(n), from.notIn(ownSet), setMark(othersMark)))
		}
	}
	if !r.watched() {
		return rules
	}
	const headers, mssOption = 40, 2
	clamp := phrase{
		&expr.Immediate{Register: 1, Data: binaryutil.BigEndian.PutUint16(uint16(r.mtu - headers))},
		&expr.Exthdr{Op: expr.ExthdrOpTcpopt, Type: mssOption, Offset: 2, Len: 2, SourceRegister: 1}, // the kernel never raises it
	}
	served := rule(from.link(r.tunnel), to.in(ownSet))
	return append(rules, rule(from.link(r.tunnel), tcpFlags(syn, syn), clamp), rule(to.link(r.tunnel), tcpFlags(syn, syn), clamp),
		rule(served, jump(toServedChain)), rule(served, phrase{&expr.Reject{Type: unix.NFT_REJECT_ICMP_UNREACH}}))
}
