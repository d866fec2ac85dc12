package policy

import (
	"encoding/binary"
	"math"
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

func (f *flow) open() bool { return f.answered && f.closed != [2]bool{true, true} }

// mayAnswer reports whether the rules would let a segment's destination have opened its connection.
func (p *Pass) mayAnswer(h *header, from, to End) bool {
	_, ok := Allows(p.layout.Roster, to, from, h.reverse().service())
	return ok
}

// A beginning says which end a flow's rule must let open it. The opener is the end that it is filed under.
type beginning uint8

const (
	byOpener beginning = iota
	byOther
	// byEither needs the rules to allow both, or to name the port of one.
	byEither
)

// firstEphemeral is the lowest port that Linux picks for a caller by default. Other systems start at 49152.
const firstEphemeral = 32768

// began judges who opened the connection of a segment that belongs to no flow. A caller's port is nearly always ephemeral, and
// a service's is not, unless a rule names it.
func (p *Pass) began(h *header, from, to End) beginning {
	calls, called := h.sport >= firstEphemeral, h.dport >= firstEphemeral
	switch {
	case h.role == opening, calls && !called && !p.names(to, from, h.sport):
		return byOpener
	case called && !calls && !p.names(from, to, h.dport):
		return byOther
	case p.mayAnswer(h, from, to):
		return byEither
	}
	return byOpener
}

// allows judges a flow again.
func (p *Pass) allows(key tuple, began beginning, opener, other End) bool {
	_, forth := Allows(p.layout.Roster, opener, other, key.service())
	if began == byOpener {
		return forth
	}
	_, back := Allows(p.layout.Roster, other, opener, key.reverse().service())
	if began == byOther {
		return back
	}
	return forth && back || p.names(opener, other, key.dport) || p.names(other, opener, key.sport)
}

// names reports whether the rules let one end call a TCP port of another's, other than as one of a wide range.
func (p *Pass) names(from, to End, port uint16) bool {
	const wide = 256
	allowed := func(port int) bool {
		_, ok := Allows(p.layout.Roster, from, to, Service{TCP, uint16(port)})
		return ok && port > 0 && port <= math.MaxUint16
	}
	return allowed(int(port)) && !allowed(int(port)-wide) && !allowed(int(port)+wide)
}

// admitTCP judges a segment that belongs to no flow, given what the rules say of it. One that is no SYN began before this
// gate knew it, as before a restart. It goes on only if it is sure to reach the machine that it began with.
func (p *Pass) admitTCP(h *header, from, to End, byRule wire.Refusal) wire.Refusal {
	if h.role == opening {
		// A routed machine cannot tell two connections apart that differ only in the address by which they call it.
		if f := p.flow(h.tuple, from, to); byRule == "" && h.intoSubnet && f != nil && f.allowed && f.open() && f.alias != h.alias {
			return ErrEnded
		}
		return byRule
	}
	forbidden := !p.mayAnswer(h, from, to) && (byRule != "" || p.began(h, from, to) == byOther)
	if forbidden || p.doubts(h, h.dst, to, from) || p.doubts(h, h.src, from, to) {
		return ErrEnded
	}
	return byRule
}

// doubts reports whether this device, or a machine behind it, calls an end by a plain address that has meant another machine too.
func (p *Pass) doubts(h *header, address [4]byte, called, caller End) bool {
	plain := called.Routed() && addr(address) == called.Hosts.Addr() && (called.Member.Key != p.view.Self || h.alias == [4]byte{})
	return plain && viewpoint(p.layout.Roster, caller.Member).Key == p.view.Self && p.layout.Memory.doubts(addr(address), caller.Member)
}

// otherName is for a connection that a routed machine has taken up after a restart, and whose other end knows nothing of it
// under the address that was tried. It returns the alias for the machine's other address.
func (p *Pass) otherName(f *flow, h *header) (alias [4]byte) {
	self, _ := p.layout.Roster.Member(p.view.Self)
	if host, ok := hostBehind(p.layout.Roster, self, addr(h.dst)); ok && f.alias == alias {
		return host.Unique().As4()
	}
	return alias
}

// over reports whether a connection cannot go on, even after a renewal.
func (p *Pass) over(key tuple, f *flow) bool {
	opener, _, _, refusal := p.place(key.src)
	other, _, _, otherRefusal := p.place(key.dst)
	if refusal == "" && otherRefusal == "" {
		return p.flow(key, opener, other) != nil && !f.allowed
	}
	gone := func(a [4]byte, e End) bool {
		return (e.Member == nil || e.Member.Key != p.view.Self) && p.Gone(addr(a)) != ""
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

// stranded reports whether a segment that was refused for its addresses, or for a lapse, belongs to a connection that is over.
func (p *Pass) stranded(h header, verdict Verdict) bool {
	if h.role == opening || h.role == stateless || p.Holder(addr(h.src)) != "" {
		return false
	}
	if to, _, ok := p.layout.Locate(addr(h.dst)); ok && to.Member.Key == p.view.Self {
		h.dst = to.Hosts.Addr().As4()
	}
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	for i, key := range []tuple{h.tuple, h.reverse()} {
		if f := p.gate.table.flows[key]; f != nil && f.ends != nil && p.now.Boot < f.expires {
			p.sender = &f.ends[i]
			return p.over(key, f) && !p.evicted(h.src, h.dst)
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

// A Reset ends a TCP connection at one end.
type Reset struct {
	From, To netip.AddrPort
	// Via is the tunnel neighbour that leads to To, or nil for this device and its subnets.
	Via *roster.Member
	// Expects is the sequence number to send.
	Expects uint32
}

// Ended returns a reset for each end of the open connections that are over. It returns each once, when that end can be reached.
func (p *Pass) Ended() (resets []Reset) {
	if _, ok := p.view.Member(p.view.Self); !ok {
		return nil
	}
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	for key, f := range p.gate.table.flows {
		if f.ends == nil || !f.open() || p.now.Boot >= f.expires || f.ends[0].told && f.ends[1].told || !p.over(key, f) {
			continue
		}
		for i, sent := range []tuple{key, key.reverse()} {
			end, expects := &f.ends[i], f.ends[i].expects.Load()
			if end.told || expects == 0 || end.via != nil && Tunnel(p.view, p.now, end.via.Key) != "" || p.evicted(sent.src, sent.dst) {
				continue
			}
			if end.told = true; end.via != nil && f.alias != [4]byte{} {
				sent.dst = f.alias
			}
			resets = append(resets, Reset{netip.AddrPortFrom(addr(sent.dst), sent.dport), netip.AddrPortFrom(addr(sent.src), sent.sport), end.via, uint32(expects)})
		}
	}
	return resets
}
