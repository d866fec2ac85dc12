package policy

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sync/atomic"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A TCP connection stays with the machines that it began with, or is reset. It is over once the rules forbid it,
// an end is gone, or an address leads elsewhere. A lapse only makes it wait.

// A talker is one end of a TCP connection.
type talker struct {
	// via is the tunnel neighbour that leads to it, or nil for this device and its subnets.
	via *roster.Member
	// expects is the last sequence number that it has asked for, with heard added. Only a reset that bears it is believed.
	expects atomic.Uint64
	// told is set by Ended.
	told bool
	// gone is set once it has sent a reset on a connection that is over.
	gone bool
	// guest is set by Lent.
	guest bool
}

const heard = 1 << 32

func (t *talker) said(segment []byte) {
	if segment[13]&flagACK == 0 {
		return
	}
	if was, ack := t.expects.Load(), binary.BigEndian.Uint32(segment[8:]); was == 0 || int32(ack-uint32(was)) > 0 {
		t.expects.Store(heard | uint64(ack))
	}
}

func (f *flow) end(other bool) *talker {
	if other {
		return &f.ends[1]
	}
	return &f.ends[0]
}

// open is true only of a TCP connection.
func (f *flow) open() bool { return f.ends != nil && f.answered && f.closed != both }

// admitTCP judges a segment that belongs to no flow, given what the rules say of it. Nothing tells which end opened the connection
// of one that is no SYN. It goes on only if either may have, and if it is sure to reach the machine that it began with.
func (p *Pass) admitTCP(h *header, from, to End, byRule wire.Refusal) wire.Refusal {
	if h.role == opening {
		// A routed machine cannot tell two connections apart that differ only in the address by which they call it.
		if byRule == "" && h.intoSubnet && p.flow(h.tuple, from, to).callsOtherwise(h) {
			return ErrEnded
		}
		return byRule
	}
	if p.doubts(h, h.dst, to, from) || p.doubts(h, h.src, from, to) {
		return ErrEnded
	}
	if !p.allows(h.reverse(), to, from) {
		h.abandoned = byRule == ""
		return ErrEnded
	}
	// No rule lets the sender reach the receiver, so that is left to a gate which may have a note.
	h.abandoned = byRule != "" && remote(h.via[1])
	return byRule
}

// Receivers returns the resets for the other end of a segment that is Abandoned: one for each address by which it may know the sender.
// They bear the segment's own number, which is only near to what that end expects.
func (p *Pass) Receivers(packet []byte, verdict Verdict) (resets []Reset) {
	h, _ := parse(packet)
	defer p.restore(p.between(h.src, h.dst))
	from, _, _ := p.layout.Locate(addr(h.src))
	to, _, _ := p.layout.Locate(addr(h.dst))
	sources, target := []netip.Addr{addr(h.src)}, addr(h.dst)
	if verdict.To == nil && to.Routed() {
		target = to.Hosts.Addr()
	} else if verdict.From == nil && from.Routed() {
		if host, ok := hostBehind(p.layout.Roster, from.Member, from.Hosts.Addr()); ok {
			sources = append(sources, host.Unique())
		}
	}
	for _, source := range sources {
		r := Reset{From: netip.AddrPortFrom(source, h.sport), To: netip.AddrPortFrom(target, h.dport), Via: verdict.To, sent: h.reverse()}
		r.Expects = binary.BigEndian.Uint32(packet[ipHeader+4:])
		resets = append(resets, r)
	}
	return resets
}

// callsOtherwise reports whether f, which may be nil, is in use, and knows its routed machine by another address than h does.
func (f *flow) callsOtherwise(h *header) bool {
	return f != nil && f.allowed && f.open() && f.alias != h.alias
}

// doubts reports whether this device, or a machine behind it, calls an end by a plain address that has meant another machine too.
func (p *Pass) doubts(h *header, address [4]byte, called, caller End) bool {
	plain := called.Routed() && addr(address) == called.Hosts.Addr() && (!p.layout.Holds(called) || h.alias == [4]byte{})
	return plain && MayCarry(p.layout.Roster, p.view.Self, caller) && p.layout.Memory.doubts(addr(address), caller.Member)
}

// guessesAgain takes the first answer to a routed machine whose connection has no note. A reset under the address
// that was tried may only mean that the other end called by the other one, which is tried next.
func (p *Pass) guessesAgain(f *flow, h *header) bool {
	if h.role != resetting {
		f.guessed, f.alias = false, h.alias
		return false
	}
	self, _ := p.layout.Roster.Member(p.view.Self)
	host, ok := hostBehind(p.layout.Roster, self, addr(h.dst))
	if !ok || h.alias != f.alias {
		return false
	}
	if f.guessed, f.alias, p.repeatable = false, [4]byte{}, false; h.alias == f.alias {
		f.alias = host.Unique().As4()
	}
	return true
}

// continues reports whether a connection is the one that it was, and may be opened, whoever opened it.
func (p *Pass) continues(key tuple, f *flow, opener, other End, mayOpen func(key tuple, opener, other End) bool) bool {
	// What is left of a connection must not follow its address to another gateway.
	if !p.isHeldBy(opener, f.opener) || !p.isHeldBy(other, f.other) || p.orphaned(f, opener, other) || p.lostAlias(f) {
		return false
	}
	return mayOpen(key, opener, other) && (f.certain || mayOpen(key.reverse(), other, opener))
}

// orphaned reports whether one end of a connection died with the last daemon.
func (p *Pass) orphaned(f *flow, opener, other End) bool {
	return f.outlivedStack && (p.layout.Holds(opener) || p.layout.Holds(other))
}

// over reports whether a connection cannot go on, even after a renewal.
func (p *Pass) over(key tuple, f *flow) bool {
	if f.layout == 0 && !p.view.Settled(p.now) { // it may have begun under a newer log than this device has yet
		return false
	}
	opener, _, _, refusal := p.place(key.src)
	other, _, _, otherRefusal := p.place(key.dst)
	if refusal == "" && otherRefusal == "" {
		return p.flow(key, opener, other) != nil && !f.allowed && !f.undated
	}
	gone := func(a [4]byte, e End) bool {
		return !p.layout.Holds(e) && p.Gone(addr(a)) != ""
	}
	return gone(key.src, opener) || gone(key.dst, other)
}

// evicted reports whether an end is a socket of this device's, whose other end is a member that is cut off. Such
// sockets are aborted from within, so that nothing here seems to come from that member.
func (p *Pass) evicted(own, far [4]byte) bool {
	self, _ := p.layout.Roster.Member(p.view.Self)
	switch p.Holder(addr(far)) {
	case "", ErrNotMember, ErrNoRule, ErrAmbiguous:
		return false
	}
	return addr(own) == self.Addr
}

// Lent says that a connection's end at this device's address is a guest's, such as a container's. Only a reset can end that.
func (g *Gate) Lent(local, remote netip.AddrPort) {
	g.mu.Lock()
	defer g.mu.Unlock()
	sent := tuple{local.Addr().As4(), remote.Addr().As4(), local.Port(), remote.Port(), TCP}
	for i, key := range []tuple{sent, sent.reverse()} {
		if f := g.table.flows[key]; f != nil {
			f.ends[i].guest = true
		}
	}
}

// stranded reports whether a segment that was refused for its addresses, or for a lapse, belongs to a connection that is over.
func (p *Pass) stranded(h header, from End, verdict Verdict) bool {
	cutOff := !p.layout.Holds(from) && p.Holder(addr(h.src)) != ""
	if h.role == opening || h.role == stateless || cutOff {
		return false
	}
	if to, _, ok := p.layout.Locate(addr(h.dst)); ok && p.layout.Holds(to) && !p.layout.apart(to) {
		h.dst = to.Hosts.Addr().As4()
	}
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	for i, key := range []tuple{h.tuple, h.reverse()} {
		if f := p.gate.table.flows[key]; f != nil && f.ends != nil && p.now.Boot < f.expires {
			p.sender, f.ends[i].via = &f.ends[i], verdict.From
			return p.over(key, f) && (p.sender.guest || !p.evicted(h.src, h.dst))
		}
	}
	switch verdict.Refusal { // it began before this gate did
	case wire.ErrBarred:
		return !p.evicted(h.src, h.dst)
	case ErrNoRule, ErrAmbiguous, ErrNotMember:
		used := slices.ContainsFunc(p.layout.Memory.Used, func(use Use) bool { return use.Subnet.Contains(addr(h.dst)) })
		return p.view.Settled(p.now) && (used || verdict.Refusal != ErrNotMember)
	}
	return false
}

// withdrawn reports whether an end of a connection lies in a subnet that this device no longer routes.
func (p *Pass) withdrawn(address, heldBy [4]byte) bool {
	gateway, ok := p.layout.Roster.Member(p.layout.Principal)
	at, _, _ := p.layout.Locate(addr(address))
	return ok && gateway.Addr == addr(heldBy) && address != heldBy && !p.layout.Holds(at)
}

// fromWithdrawn reports whether a segment comes from such an end.
func (p *Pass) fromWithdrawn(h header) bool {
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	if f := p.gate.table.flows[h.tuple]; f != nil {
		return p.withdrawn(h.src, f.opener)
	}
	f := p.gate.table.flows[h.reverse()]
	return f != nil && p.withdrawn(h.src, f.other)
}

// A Reset ends a TCP connection at one end.
type Reset struct {
	From, To netip.AddrPort
	// Via is the tunnel neighbour that leads to To, or nil for this device and its subnets.
	Via *roster.Member
	// Expects is the sequence number to send.
	Expects uint32
	// Unheard is true if To has been silent since a restart, so that the number is not known. It
	// is prompted instead, and its answer draws the reset.
	Unheard bool
	// Opener is true if To opened the connection.
	Opener bool
	// Unforeseen is true if the log may not show that it is over, so that no other gate would tell To.
	Unforeseen bool
	// BySuccessor is true if Via has taken the place of To's gateway, and has no note of the connection. A segment
	// that From might have sent, acknowledging Acks, makes it tell To.
	BySuccessor bool
	Acks        uint32

	// sent is the tuple of To's own segments, as the gate files them.
	sent tuple
}

// Ended returns a reset for each end of the open connections that are over. It returns each once, when that end can be reached.
func (p *Pass) Ended() (resets []Reset) {
	if _, ok := p.view.Member(p.view.Self); !ok {
		return nil
	}
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	aside, own := p.standsAside(), p.layout
	defer p.restore(own)
	for key, f := range p.gate.table.flows {
		p.layout = own.Between(key.src, key.dst)
		if f.mirrored && aside { // the partner tells them
			continue
		}
		if f.ends == nil || !f.untold() || p.now.Boot >= f.expires || !f.owed && !p.over(key, f) {
			continue
		}
		for i, sent := range []tuple{key, key.reverse()} {
			end, heldBy := &f.ends[i], [2][4]byte{f.opener, f.other}[i]
			if end.told || !end.guest && p.evicted(sent.src, sent.dst) {
				continue
			}
			successor := p.successor(end, sent, heldBy)
			if successor != nil {
				end.via = successor
			} else if !p.reaches(end, sent.src, heldBy) {
				if !f.owed && p.shutsOutPhone(sent.src) {
					p.owe(key, f)
				}
				continue
			}
			if end.told = true; end.via == nil && f.outlivedStack {
				continue
			}
			from, expects := sent.dst, end.expects.Load()
			if end.via != nil && f.alias != [4]byte{} {
				from = f.alias
			}
			to := addr(sent.src)
			if at, _, _ := p.layout.Locate(to); end.via == nil && p.layout.apart(at) {
				to = at.Hosts.Addr()
			}
			resets = append(resets, Reset{
				From: netip.AddrPortFrom(addr(from), sent.dport), To: netip.AddrPortFrom(to, sent.sport), Via: end.via,
				Expects: uint32(expects), Unheard: expects == 0, Opener: i == 0, Unforeseen: f.outlivedStack || successor != nil,
				BySuccessor: successor != nil, Acks: uint32(f.ends[1-i].expects.Load()), sent: sent,
			})
		}
	}
	return resets
}

// successor returns the gateway that now leads to a routed end, if the one that held it has left the log. It is never another clinic's.
func (p *Pass) successor(end *talker, sent tuple, heldBy [4]byte) *roster.Member {
	if _, stays := p.layout.Roster.ByAddr(addr(heldBy)); stays {
		return nil
	}
	at, via, _, refusal := p.place(sent.src)
	caller, _, known := p.layout.Locate(addr(sent.dst))
	if refusal != "" || via == nil || !at.Routed() || !known {
		return nil
	}
	if end.via != nil && end.via.Shares(via) || !p.layout.Memory.doubts(addr(sent.src), caller.Member) {
		return via
	}
	return nil
}

// shutsOutPhone reports whether an address is that of one of this gateway's phones, which is suspended or has expired.
func (p *Pass) shutsOutPhone(address [4]byte) bool {
	m, ok := p.layout.Roster.ByAddr(addr(address))
	return ok && m.Via == p.layout.Principal && Standing(p.view, p.now, m) != ""
}

// owe leaves a phone's reset for its return, to this gate or the next.
func (p *Pass) owe(key tuple, f *flow) {
	if f.owed = true; f.certain {
		p.gate.table.note(f.opening(key, p.now.Boot))
	}
}

func (f *flow) untold() bool {
	mayBeOpen := f.open() || f.resumed && f.stage() == unanswered
	return mayBeOpen && !f.allTold()
}

func (f *flow) allTold() bool { return f.ends[0].told && f.ends[1].told }

// reaches reports whether an end can be sent a reset now. One that has not been heard is looked for at its address, if the same member still holds that.
func (p *Pass) reaches(end *talker, address, heldBy [4]byte) bool {
	if end.expects.Load() == 0 {
		at, via, _, refusal := p.place(address)
		if p.withdrawn(address, heldBy) {
			end.via = nil
			return true
		}
		here := p.layout.Holds(at) // even if this device is shut out
		if refusal != "" && !here || !p.isHeldBy(at, heldBy) {
			return false
		}
		end.via = via
	}
	return end.via == nil || Tunnel(p.view, p.now, end.via.Key) == ""
}
