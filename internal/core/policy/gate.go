package policy

import (
	"cmp"
	"math"
	"net/netip"
	"sync"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// A Gate judges the packets of one device. It remembers flows, so that replies
// pass, but never who belongs: it asks the view that for every packet. Any
// goroutine may use it.
type Gate struct {
	// barredPairs holds, by gateway, the clock.Time.Boot at which awaitsHeirs first met each.
	barredPairs sync.Map

	mu         sync.Mutex
	layout     *Layout
	generation uint32
	leaders    leaders
	astray     bool
	table      flowTable
	// ownStack is set by Resume, and stackEnding by EndStack.
	ownStack, stackEnding bool
}

// NewGate returns a gate that knows no flows.
func NewGate() *Gate { return Memory{}.Gate() }

// Gate is NewGate for a device that has run before.
func (memory Memory) Gate() *Gate {
	return &Gate{layout: &Layout{Memory: memory}, table: flowTable{flows: map[tuple]*flow{}, counts: map[[4]byte]int{}, fragments: map[fragmentKey]fragmented{}}}
}

// A Pass judges one batch of packets, by one view at one instant.
type Pass struct {
	gate       *Gate
	view       *view.View
	now        clock.Time
	layout     *Layout
	generation uint32
	leaders    leaders
	astray     bool
	ownStack   bool

	// A batch mostly repeats one flow, and such a run is judged once.
	last        header
	lastVerdict Verdict
	repeatable  bool
	judged      Usage
	// sender is the end of a TCP connection that they come from, if that is known.
	sender *talker
	// lingering has no flow unless theirs lingers.
	lingering lingering
	// timed is set by allows when it goes by a rule with a start or an end.
	timed bool
}

// A Verdict says where a packet comes from and where it goes.
type Verdict struct {
	// Refusal is empty if the packet may pass.
	Refusal wire.Refusal
	// Over is true of a refused TCP segment whose connection cannot go on, so that its sender is to be reset.
	Over bool
	// Abandoned adds that the gate has no note of the connection, and that its receiver is to be told too. It is set for the first of a run.
	Abandoned bool
	// Certain adds instead that the gate knows the connection, so that no note from its partner could save it.
	Certain bool
	// From and To are tunnel neighbours. Nil is this device or one of its subnets.
	From, To *roster.Member
	// Source and Target are the prefixes by which From and To hold the packet's addresses.
	// The caller must know that the packet did come through From's tunnel.
	Source, Target netip.Prefix
	// Pair is the gateway of the end that lies beyond another daemon, if that gateway has a standby, and this device is neither.
	Pair wire.Key

	translation translation
}

// Layout returns where addresses lie under v.
func (g *Gate) Layout(v *view.View) *Layout { return g.Begin(v, clock.Time{}).layout }

// Begin starts a batch.
func (g *Gate) Begin(v *view.View, now clock.Time) Pass {
	g.mu.Lock()
	defer g.mu.Unlock()
	if last := g.layout; last.Roster != v.Roster || last.ended != lastEnded(v) {
		g.layout = last.next(v)
		if last.Roster != nil {
			g.table.followPromotions(last.Roster, v.Roster)
			g.table.followPhones(last, g.layout)
		}
		g.generation++
	}
	return Pass{gate: g, view: v, now: now, layout: g.layout, generation: g.generation, leaders: g.leaders, astray: g.astray, ownStack: g.ownStack}
}

// An Origin checks where a packet really came from, given where the log says that its source lies.
type Origin func(from *roster.Member, source netip.Prefix) bool

// Local is the Origin of a packet from this device's own network stack.
func Local(from *roster.Member, _ netip.Prefix) bool { return from == nil }

// Check judges a packet. Every packet of a Pass must have the same origin.
func (p *Pass) Check(packet []byte, origin Origin) Verdict {
	h, ok := parse(packet)
	if !ok {
		return Verdict{Refusal: wire.ErrMalformed}
	}
	if !p.repeatable || h != p.last {
		p.last, p.repeatable, p.sender, p.lingering.flow = h, h.role != complaint, nil, nil
		p.lastVerdict = p.judge(h, packet, origin)
	} else {
		p.lastVerdict.Abandoned = false
	}
	if p.sender != nil && !h.later {
		if p.sender.said(packet[ipHeader:]); p.lingering.flow != nil {
			p.followFIN(packet[ipHeader:])
		}
	}
	return p.lastVerdict
}

// Now returns the instant that the batch is judged at.
func (p *Pass) Now() clock.Time { return p.now }

// Until returns the reading of clock.Time.Boot at which a lapse would refuse a packet that Check has passed.
func (p *Pass) Until(packet []byte) time.Duration {
	h, _ := parse(packet)
	defer p.restore(p.between(h.src, h.dst))
	from, _, _, _ := p.place(h.src)
	to, _, _, _ := p.place(h.dst)
	if p.leaders.lapseAllows(p.view, p.now, from, to) {
		return math.MaxInt64
	}
	return p.view.LeaseEnd
}

// Carries says why no packet may pass between two addresses now, whatever the rules, or "".
func (p *Pass) Carries(src, dst [4]byte) wire.Refusal {
	defer p.restore(p.between(src, dst))
	verdict, _, _ := p.route(src, dst, func(*roster.Member, netip.Prefix) bool { return true })
	return verdict.Refusal
}

func (p *Pass) judge(h header, packet []byte, origin Origin) Verdict {
	defer p.restore(p.between(h.src, h.dst))
	verdict, from, to := p.route(h.src, h.dst, origin)
	if verdict.Refusal == "" {
		p.untranslate(&h, verdict, from, to)
		verdict.Refusal = p.filter(&h, packet, from, to)
		stray := verdict.Refusal == ErrNoRule && h.role != opening && !h.later
		verdict.translation, verdict.Over = h.translation(), h.proto == TCP && (stray || verdict.Refusal == ErrEnded)
		verdict.Certain = verdict.Over && p.sender != nil && p.view.Settled(p.now)
		verdict.Abandoned = h.abandoned && !h.later && h.role != resetting
	} else if h.proto == TCP && !h.later && from.Member != nil && origin(verdict.From, verdict.Source) {
		verdict.Over = p.stranded(h, from, verdict)
	} else if h.proto == TCP && !h.later && from.Member == nil && origin(nil, verdict.Source) {
		verdict.Over = p.view.Settled(p.now) && p.fromWithdrawn(h)
	}
	p.judged = h.usage()
	return verdict
}

// route judges a packet by its addresses alone: who holds them, and the lease.
func (p *Pass) route(src, dst [4]byte, origin Origin) (verdict Verdict, from, to End) {
	if _, ok := p.view.Member(p.view.Self); !ok {
		return Verdict{Refusal: ErrNotAdmitted}, from, to
	}
	if from, verdict.From, verdict.Source, verdict.Refusal = p.place(src); verdict.Refusal != "" {
		return verdict, from, to
	}
	if to, verdict.To, verdict.Target, verdict.Refusal = p.place(dst); verdict.Refusal != "" {
		return verdict, from, to
	}
	if !origin(verdict.From, verdict.Source) {
		partner, ok := p.otherCarrier(from, verdict.From)
		if !ok || !origin(partner, verdict.Source) {
			verdict.Refusal = ErrSpoofed
			return verdict, from, to
		}
		verdict.From = partner
	}
	verdict.Pair = cmp.Or(p.pairBeyond(from, verdict.From), p.pairBeyond(to, verdict.To))
	switch {
	case verdict.From == verdict.To && !p.turnsBack(verdict, from, to), remote(verdict.From) && remote(verdict.To):
		verdict.Refusal = ErrTransit
	case p.astray && (onOwnLAN(from, verdict.From) || onOwnLAN(to, verdict.To)):
		verdict.Refusal = ErrAstray
	case !p.view.Leased(p.now) && !p.leaders.lapseAllows(p.view, p.now, from, to):
		verdict.Refusal = ErrLapsed
	}
	return verdict, from, to
}

// turnsBack reports whether a packet passes between this device and a machine of a subnet that it carries. Only the kernel brings the gate such packets.
func (p *Pass) turnsBack(verdict Verdict, from, to End) bool {
	return verdict.To == nil && from.Routed() != to.Routed() && !p.ownStack
}

// remote reports whether a neighbour is another daemon, rather than this device or its phone.
func remote(neighbour *roster.Member) bool { return neighbour != nil && !neighbour.Phone() }

func (p *Pass) place(a [4]byte) (End, *roster.Member, netip.Prefix, wire.Refusal) {
	end, prefix, ok := p.layout.Locate(addr(a))
	if !ok {
		return end, nil, prefix, p.layout.whyNowhere(addr(a))
	}
	via, refusal := p.leaders.neighbour(p.view, p.now, end)
	return end, via, prefix, refusal
}

func (p *Pass) filter(h *header, packet []byte, from, to End) wire.Refusal {
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	if h.role == complaint {
		return p.related(h, packet, from, to)
	}
	if h.later {
		p.gate.table.recallFragment(h, p.now.Boot)
	}
	refusal := p.track(h, from, to)
	if h.first && refusal == "" {
		p.gate.table.rememberFragment(h, p.now.Boot)
	}
	return refusal
}

// related lets an ICMP error through if it returns to the sender of a packet
// in a live flow, from that packet's destination or the gateway in front of it.
func (p *Pass) related(h *header, packet []byte, from, to End) wire.Refusal {
	quoted, ok := parseQuoted(packet[ipHeader+8:])
	if !ok || h.first || quoted.src != [4]byte(packet[dstOffset:]) {
		return ErrUnrelated
	}
	quoted.src = h.dst
	target, _, _, refusal := p.place(quoted.dst)
	if refusal != "" || target.Member != from.Member && (!MayCarry(p.view.Roster, from.Member.Key, target) || from.Routed()) {
		return ErrUnrelated
	}
	openings := [2]tuple{quoted.tuple, quoted.reverse()}
	for i, f := range []*flow{p.flow(openings[0], to, target), p.flow(openings[1], target, to)} {
		if f != nil && f.allowed {
			if target == from { // a gateway's error about another machine is the gateway's own packet
				h.about, h.reply, h.served = openings[i].service(), i == 0, f.served
			}
			if !h.intoSubnet {
				h.alias = f.alias
			}
			return ""
		}
	}
	return ErrUnrelated
}
