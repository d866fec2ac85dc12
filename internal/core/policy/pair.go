package policy

import (
	"cmp"
	"iter"
	"maps"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A gateway and its standby may both carry the gateway's subnets and phones. Which of them leads only chooses
// a tunnel. Membership and rules are judged by the ends, so a wrong idea of the leader can lose a packet, and pass none.

// leaders holds the standby of each gateway that is thought to have lost the lead to it. It is immutable.
type leaders map[wire.Key]wire.Key

// SetLeader says which member of a gateway's pair carries its subnets and phones.
func (g *Gate) SetLeader(gateway, leader wire.Key) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if cmp.Or(g.leaders[gateway], gateway) == leader {
		return
	}
	next := leaders{}
	maps.Copy(next, g.leaders)
	if next[gateway] = leader; leader == gateway {
		delete(next, gateway)
	}
	g.leaders = next
}

// SetAstray closes this device's subnets while it may be on another LAN with their numbers. It reports whether that is news.
func (g *Gate) SetAstray(astray bool) (changed bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	changed, g.astray = g.astray != astray, astray
	return changed
}

func onOwnLAN(e End, neighbour *roster.Member) bool { return neighbour == nil && e.Routed() }

// Gateway returns the member whose route or phone an end is, or zero if the end is a daemon.
func (e End) Gateway() wire.Key {
	if e.Routed() {
		return e.Member.Key
	}
	return e.Member.Via
}

// MayCarry reports whether the log lets a daemon send and receive for an end.
func MayCarry(r *roster.Roster, daemon wire.Key, e End) bool {
	standby, paired := r.Standby(e.Gateway())
	return daemon == e.Member.Key || daemon == e.Member.Via || paired && daemon == standby.Key
}

// Holds reports whether an end is this device, or lies in a subnet that it routes or stands by for.
func (l *Layout) Holds(e End) bool {
	return e.Member != nil && (e.Member.Key == l.Self || e.Member.Key == l.Principal && e.Routed())
}

// Carrier returns the daemon that sends and receives for an address now.
func (p *Pass) Carrier(address netip.Addr) (*roster.Member, bool) {
	end, _, ok := p.layout.Locate(address)
	if !ok {
		return nil, false
	}
	via, refusal := p.leaders.carrier(p.view, p.now, end)
	return via, refusal == ""
}

// otherCarrier returns the partner of the neighbour that leads to an end, if that may carry the end too.
func (p *Pass) otherCarrier(e End, neighbour *roster.Member) (*roster.Member, bool) {
	if !remote(neighbour) || e.Gateway() == (wire.Key{}) {
		return nil, false
	}
	partner, ok := p.view.Roster.Partner(neighbour.Key)
	return partner, ok && partner.Key != p.view.Self && Standing(p.view, p.now, partner) == ""
}

// pairBeyond returns the gateway of an end that lies beyond another daemon, if that gateway has a standby, and this device is neither.
func (p *Pass) pairBeyond(e End, neighbour *roster.Member) (gateway wire.Key) {
	if remote(neighbour) && e.Gateway() != p.layout.Principal {
		if _, paired := p.view.Roster.Standby(e.Gateway()); paired {
			return e.Gateway()
		}
	}
	return gateway
}

// followPromotions files the connections of a removed gateway's subnets under the standby that has them now, so that they go on.
func (t *flowTable) followPromotions(before, after *roster.Roster) {
	if slices.Equal(before.Routers(), after.Routers()) {
		return
	}
	t.heirs = map[[4]byte][4]byte{}
	for _, gateway := range before.Routers() {
		if heir, ok := after.PromotedFrom(gateway.Key); ok {
			t.heirs[gateway.Addr.As4()] = heir.Addr.As4()
		}
	}
	if len(t.heirs) == 0 {
		return
	}
	for key, f := range t.flows {
		t.uncount(f.opener)
		t.bequeath(key, f)
		t.counts[f.opener]++
	}
	t.diary.rewrite()
}

// bequeath gives the routed ends of a flow to the standbys that were last promoted.
func (t *flowTable) bequeath(key tuple, f *flow) {
	if heir, ok := t.heirs[f.opener]; ok && key.src != f.opener {
		f.opener = heir
	}
	if heir, ok := t.heirs[f.other]; ok && key.dst != f.other {
		f.other = heir
	}
}

// isHeldBy reports whether an end is still the machine that a flow has under a member's address.
// A batch that began before a promotion finds the flow under the standby's already.
func (p *Pass) isHeldBy(e End, member [4]byte) bool {
	if holder(e) == member {
		return true
	}
	standby, paired := p.layout.Roster.Standby(e.Member.Key)
	return paired && e.Routed() && standby.Addr.As4() == member
}

// PartnerNotes is Notes for this device's partner. The connections of a network stack in this daemon cannot move, so it has none of those.
func (g *Gate) PartnerNotes(afresh bool, now time.Duration) []Opening {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.ownStack {
		return nil
	}
	g.table.mirror.wake = func() {}
	notes, _ := g.table.read(&g.table.mirror, afresh, now)
	for i, o := range notes { // they may have waited long for the partner
		if f := g.table.flows[o.tuple()]; o.Talking() && f != nil && f.session {
			notes[i] = f.opening(o.tuple(), now)
		} else if o.Talking() {
			notes[i].Stage = fellSilent
		}
	}
	return notes
}

// Mirror takes up the connections that this device's partner carries, so that they go on if this one takes over.
// The rules still judge each by its opener. The partner has no say over a connection that it could not carry.
func (p *Pass) Mirror(notes []Opening) {
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	if p.gate.ownStack {
		return
	}
	aside := p.standsAside()
	for _, o := range notes {
		key := o.tuple()
		known := p.gate.table.flows[key] != nil || p.gate.table.flows[key.reverse()] != nil
		if (aside || !known) && p.crossesPair(key) {
			f := o.flow(p.now.Boot)
			f.mirrored = true
			p.gate.table.insert(key, f, p.now.Boot)
		}
	}
}

// crossesPair reports whether a connection has an end behind this device's pair, and none at this device, which keeps its own notes.
func (p *Pass) crossesPair(key tuple) (behind bool) {
	defer p.restore(p.between(key.src, key.dst))
	for _, address := range [][4]byte{key.src, key.dst} {
		end, _, ok := p.layout.Locate(addr(address))
		if !ok || p.isSelf(end) {
			return false
		}
		behind = behind || end.Gateway() == p.layout.Principal
	}
	return behind
}

func (p *Pass) isSelf(e End) bool { return !e.Routed() && e.Member.Key == p.view.Self }

// followLead refiles a flow between this device and a machine that it calls by its unique address in the pair's subnet.
// That is filed under the plain address while this device leads, and otherwise under the unique one.
func (p *Pass) followLead(h *header, from, to End) {
	sent, machine := h.tuple, to
	if from.Routed() {
		sent, machine = h.reverse(), from
	}
	if !machine.Routed() || !p.layout.Holds(machine) || !p.isSelf(from) && !p.isSelf(to) {
		return
	}
	t := &p.gate.table
	if t.flows[sent] != nil || t.flows[sent.reverse()] != nil {
		return
	}
	host, ok := hostBehind(p.layout.Roster, machine.Member, machine.Hosts.Addr())
	if !ok {
		return
	}
	var oldAlias, alias [4]byte
	old, unique := sent, host.Unique().As4()
	switch {
	case sent.dst == unique:
		old.dst, oldAlias = machine.Hosts.Addr().As4(), unique
	case h.outOfSubnet, h.alias == unique:
		old.dst, alias = unique, unique
	}
	for was, key := range map[tuple]tuple{old: sent, old.reverse(): sent.reverse()} {
		if f := t.flows[was]; f != nil && f.alias == oldAlias {
			t.remove(was)
			f.alias, f.layout = alias, 0
			t.insert(key, f, p.now.Boot)
		}
	}
}

// standsAside reports whether this device's partner leads.
func (p *Pass) standsAside() bool {
	gateway, ok := p.view.Roster.Member(p.layout.Principal)
	if !ok {
		return false
	}
	leader, _ := p.leaders.leader(p.view, p.now, gateway)
	return leader != nil && leader.Key != p.view.Self
}

// Witnesses yields each claim with its gateway, and again with that gateway's standby.
func (l *Layout) Witnesses() iter.Seq2[Claim, *roster.Member] {
	return func(yield func(Claim, *roster.Member) bool) {
		for _, c := range l.Claims {
			gateway, member := l.Roster.Member(c.Member.Key) // a closed subnet's claim has only a stand-in
			if !member {
				gateway, member = l.Roster.Member(l.Roster.Carrier(c.Member.Key))
			}
			if !member || !c.Vacant && gateway.Key != c.Member.Key {
				gateway = c.Member
			}
			standby, paired := l.Roster.Standby(gateway.Key)
			if !yield(c, gateway) || paired && !yield(c, standby) {
				return
			}
		}
	}
}

// Mirrored counts the open connections that this device's partner has told it of.
func (g *Gate) Mirrored(now time.Duration) (n int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, f := range g.table.flows {
		if f.mirrored && f.open() && now < f.expires {
			n++
		}
	}
	return n
}
