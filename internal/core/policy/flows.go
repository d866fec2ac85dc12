package policy

import (
	"math"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// Limits on what the gate remembers. Past one, a member's new flow displaces
// one of its own, so no member can push out another's.
const (
	MaxFlows       = 1 << 18
	MaxMemberFlows = 1 << 15
	maxFragmented  = 1 << 12
)

// How long the gate remembers a silent flow.
const (
	tcpIdle      = 24 * time.Hour
	otherIdle    = 3 * time.Minute
	fragmentIdle = 30 * time.Second
	sweepEvery   = 30 * time.Second
)

// A flow is filed under the tuple of the end that opened it.
type flow struct {
	expires time.Duration
	layout  uint32  // the generation of the layout that last judged it, or 0
	opener  [4]byte // the address of the member that it counts against
	other   [4]byte // that of the member at its other end
	alias   [4]byte // as in a header
	allowed bool
	// timed is set if a rule with a start or an end allowed it.
	timed bool
	// certain is set if this gate, or one before a restart, saw the TCP SYN, and so knows which end opened it.
	certain, answered bool
	closed            [2]bool // by the opener, and by the other end
	// session is set for a UDP flow that is noted. retell is when it is next noted.
	session bool
	retell  time.Duration
	// carried is when it last had a packet of its own, at the latest. A session that is known from a note may stay on file for longer than it admits replies.
	carried time.Duration
	// undated is set while a TCP connection waits for the date, without which its rule cannot be judged.
	undated bool
	// owed is set if it ended while its phone was shut out. That has no gate of its own, and so is told on its return.
	owed bool
	// served is set once the other end has answered with anything but a reset.
	served bool
	// resumed is set if it is known from a note, and a later one may have been lost.
	resumed bool
	// mirrored is set if that note is a partner's.
	mirrored bool
	// guessed is set while alias may not be the address by which the other end called.
	guessed bool
	// atHome is set if the other end was of the routed machine's clinic when that last sent.
	atHome bool
	// notedSilent is set while its last note has it fall silent, so that the next gate would forget it early.
	notedSilent bool
	// outlivedStack is set if it dates from before this daemon, and so before the network stack in it.
	outlivedStack bool
	// lingers is set while the FIN of this daemon's stack has not been acknowledged. afterFIN is what a talker expects once it has.
	lingers  bool
	afterFIN uint64
	// ends are set for TCP: the opener, and the other.
	ends *[2]talker
}

var both = [2]bool{true, true}

func (f *flow) admitsReplies(now time.Duration) bool {
	return f.allowed && now < f.carried+otherIdle
}

func (f *flow) touch(h *header, reply bool, now time.Duration) {
	f.answered, f.served = f.answered || reply, f.served || reply && h.role != resetting
	h.reply, h.served = reply, f.served
	// A routed machine answers under the address that it was called by. Its own stream gives up the plain one when the other end leaves home.
	if atHome := h.alias == [4]byte{}; h.outOfSubnet {
		left := f.atHome && !atHome && !reply && f.alias == [4]byte{}
		if f.atHome = atHome; h.proto == TCP || f.answered && !left {
			h.alias = f.alias
		}
	}
	f.alias = h.alias
	switch {
	case h.role == resetting:
		f.closed = both
	case h.role == accepting && reply: // a reset before it was for the last connection between these ports
		f.closed = [2]bool{}
	case h.role == closing && reply:
		f.closed[1] = true
	case h.role == closing:
		f.closed[0] = true
	}
	f.expires = now + otherIdle
	if h.proto == TCP && f.open() {
		f.expires = now + tcpIdle
	}
}

type flowTable struct {
	flows     map[tuple]*flow
	counts    map[[4]byte]int
	fragments map[fragmentKey]fragmented
	nextSweep time.Duration
	// heirs holds the address of each standby that the last change of gateways promoted, by its gateway's.
	heirs map[[4]byte][4]byte
	// diary is read for the disk, and mirror for a partner.
	diary, mirror diary
}

type fragmentKey struct {
	src, dst [4]byte
	id       uint16
	proto    uint8
}

// fragmented is a datagram whose first fragment passed.
type fragmented struct {
	tuple   tuple
	expires time.Duration
}

// track judges a packet by the flow that it belongs to, or else as opening one.
func (p *Pass) track(h *header, from, to End) wire.Refusal {
	t, now := &p.gate.table, p.now.Boot
	if h.role == stateless {
		return p.byRule(h, from, to)
	}
	if h.role != opening {
		p.followLead(h, from, to)
		if f := p.flow(h.reverse(), to, from); f != nil && (f.admitsReplies(now) || h.proto == TCP) {
			return p.carry(f, h, true)
		} else if f != nil && !p.callsBack(h, from, to) {
			// It may be a reply on a flow that has ended, so it opens none, or the forbidden packets would pass as replies to it.
			f.touch(h, true, now)
			return p.byRule(h, from, to)
		}
		if f := p.flow(h.tuple, from, to); f != nil {
			return p.carry(f, h, false)
		}
	}
	p.timed = false
	refusal := p.byRule(h, from, to)
	if h.proto == TCP {
		refusal = p.admitTCP(h, from, to, refusal)
	}
	if refusal != "" {
		return refusal
	}
	f := &flow{
		layout: p.generation, opener: holder(from), other: holder(to), alias: h.alias,
		allowed: true, timed: p.timed, certain: h.role == opening && h.proto == TCP,
		session: h.proto == UDP && h.dport != dnsPort, retell: now + retellAfter, carried: now,
	}
	if h.proto == TCP {
		f.ends = &[2]talker{{via: h.via[0]}, {via: h.via[1]}}
		p.sender, f.guessed = &f.ends[0], h.outOfSubnet && !f.certain
	}
	if p.generation != p.gate.generation { // the log has moved on during this batch
		t.bequeath(h.tuple, f)
	}
	f.touch(h, false, now)
	t.insert(h.tuple, f, now)
	return ""
}

// callsBack reports whether a packet that looks like a reply on an ended flow is a call of its own. That takes equal ports, as in SIP,
// so that both ends are the same service. For UDP it also takes a rule for that one port, which shows that the admins mean such calls.
func (p *Pass) callsBack(h *header, from, to End) bool {
	if h.sport != h.dport || h.proto != UDP {
		return h.sport == h.dport
	}
	_, named := findGrant(p.layout.Roster, from, to, func(rule *roster.Rule) bool {
		return serves(rule, h.service()) && slices.Contains(rule.Ports, roster.PortRange{First: h.dport, Last: h.dport}) && p.view.InForce(rule, p.now)
	})
	return named
}

// carry keeps an ended flow on file for as long as its packets come, so that
// they are not taken for a new flow in the other direction.
func (p *Pass) carry(f *flow, h *header, reply bool) wire.Refusal {
	if f.guessed && reply && f.allowed && p.guessesAgain(f, h) {
		return ErrUnrelated
	}
	// A segment that calls a routed machine by its other address is of another connection.
	if h.proto == TCP && h.intoSubnet && h.alias != f.alias {
		return ErrEnded
	}
	if f.undated {
		return ErrLapsed
	}
	if f.ends != nil {
		p.sender = f.end(reply)
		p.sender.via = h.via[0]
		p.sender.gone = p.sender.gone || h.role == resetting && !f.allowed
	}
	if p.gate.ownStack && f.ends != nil && f.allowed {
		p.linger(f, h, reply)
	}
	key := h.tuple
	if reply {
		key = key.reverse()
	}
	f.carried = p.now.Boot
	if f.session && p.now.Boot >= f.retell {
		f.retell = p.now.Boot + retellAfter
		p.gate.table.note(f.opening(key, p.now.Boot))
	}
	was, stage := f.closed, f.stage()
	if f.touch(h, reply, p.now.Boot); !f.allowed {
		f.closed = was // the other end has not heard it, and is still to be told
		return ErrEnded
	}
	if p.gate.stackEnding && h.role == resetting {
		f.closed = was // if it is lost, only the next gate can send it again
	}
	if f.certain && (f.stage() != stage || f.notedSilent) {
		p.gate.table.note(f.opening(key, p.now.Boot))
	}
	return ""
}

func (p *Pass) allows(key tuple, opener, other End) bool {
	grant, ok := Allows(p.view, p.now, opener, other, key.service())
	p.timed = p.timed || grant.Timed
	return ok
}

// awaitsDate reports whether this device knows no date, and a rule would allow a flow at some date.
func (p *Pass) awaitsDate(key tuple, opener, other End) bool {
	if _, known := p.view.Date(p.now); known {
		return false
	}
	_, ok := findGrant(p.view.Roster, opener, other, func(rule *roster.Rule) bool {
		return serves(rule, key.service()) && !slices.Contains(p.view.Ended, rule.Ends)
	})
	return ok
}

func (p *Pass) byRule(h *header, from, to End) wire.Refusal {
	if !p.allows(h.tuple, from, to) {
		return ErrNoRule
	}
	return ""
}

// changesWithTime reports whether the clock alone could reverse a flow's verdict: its rule may end, or another may start.
// A TCP connection that has been ended does not come back when a rule starts.
func (f *flow) changesWithTime(proto uint8) bool {
	if f.allowed {
		return f.timed
	}
	return proto != TCP || f.undated
}

// flow finds a live flow, and judges it again if its verdict may be out of date.
func (p *Pass) flow(key tuple, opener, other End) *flow {
	f := p.gate.table.flows[key]
	if f == nil || p.now.Boot >= f.expires {
		return nil
	}
	if rosterChanged := f.layout != p.generation; rosterChanged || f.changesWithTime(key.proto) {
		f.layout, p.timed = p.generation, false
		if key.proto == TCP {
			f.allowed = p.continues(key, f, opener, other, p.allows)
			f.undated = !f.allowed && p.continues(key, f, opener, other, p.awaitsDate)
		} else {
			f.allowed = p.allows(key, opener, other)
			if rosterChanged && opener.Routed() && p.lostAlias(f) { // so that it takes a source afresh
				f.answered = false
			}
		}
		f.timed = p.timed
	}
	return f
}

// lostAlias reports whether a flow's unique address has gone with its route, as when that was widened.
func (p *Pass) lostAlias(f *flow) bool {
	if f.alias == [4]byte{} {
		return false
	}
	at, _, _ := p.layout.Locate(addr(f.alias))
	return !p.layout.Holds(at)
}

func holder(e End) [4]byte { return e.Member.Addr.As4() }

func (t *flowTable) insert(key tuple, f *flow, now time.Duration) {
	t.sweep(now)
	t.remove(key)
	if f.certain {
		t.remove(key.reverse())
	}
	if len(t.flows) >= MaxFlows || t.counts[f.opener] >= MaxMemberFlows {
		t.displace(f.opener)
	}
	if len(t.flows) < MaxFlows && t.counts[f.opener] < MaxMemberFlows {
		t.flows[key] = f
		if t.counts[f.opener]++; f.noted() {
			t.note(f.opening(key, now))
		}
	}
}

// displace forgets one flow from a random sample of opener's own and those of members that hold more. It takes the one that
// expires first, and so spares open connections, which may not survive being forgotten.
func (t *flowTable) displace(opener [4]byte) {
	var victim tuple
	soonest, visits, sample := time.Duration(math.MaxInt64), 256, 16
	for key, f := range t.flows {
		if f.opener == opener || t.counts[opener] < MaxMemberFlows && t.counts[f.opener] > t.counts[opener] {
			if sample--; f.expires < soonest {
				victim, soonest = key, f.expires
			}
		}
		if visits--; visits == 0 || sample == 0 {
			break
		}
	}
	t.remove(victim)
}

func (t *flowTable) remove(key tuple) {
	f := t.flows[key]
	if f == nil {
		return
	}
	delete(t.flows, key)
	t.uncount(f.opener)
}

func (t *flowTable) uncount(opener [4]byte) {
	if t.counts[opener]--; t.counts[opener] == 0 {
		delete(t.counts, opener)
	}
}

func (t *flowTable) sweep(now time.Duration) {
	if now < t.nextSweep {
		return
	}
	t.nextSweep = now + sweepEvery
	for key, f := range t.flows {
		if now < f.expires {
			continue
		}
		t.remove(key)
		if f.session {
			t.diary.note(Opening{Key: key.encode(), Stage: fellSilent})
		}
	}
}

func (h *header) fragmentKey() fragmentKey { return fragmentKey{h.src, h.dst, h.id, h.proto} }

func (t *flowTable) rememberFragment(h *header, now time.Duration) {
	for key := range t.fragments {
		if len(t.fragments) < maxFragmented {
			break
		}
		delete(t.fragments, key)
	}
	t.fragments[h.fragmentKey()] = fragmented{h.tuple, now + fragmentIdle}
}

// recallFragment gives a later fragment the ports of its first. One that
// outruns its first has none, so only a rule for every port lets it through.
func (t *flowTable) recallFragment(h *header, now time.Duration) {
	if first, ok := t.fragments[h.fragmentKey()]; ok && now < first.expires {
		h.tuple = first.tuple
	} else {
		h.role = stateless
	}
}
