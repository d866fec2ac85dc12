package policy

import (
	"net/netip"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// Holder says why no member answers for an address any more, or "" if one does.
func (p *Pass) Holder(address netip.Addr) wire.Refusal {
	if _, ok := p.view.Member(p.view.Self); !ok {
		return ErrNotAdmitted
	}
	if !address.Is4() {
		return ErrNotMember
	}
	_, _, _, refusal := p.place(address.As4())
	return refusal
}

// Gone is Holder for ending connections. While the date is not known, one whose access may have run out waits, as in a lapse.
// So does a phone whose gateway's removal is not in the log yet, since the same entry may give it another.
func (p *Pass) Gone(address netip.Addr) wire.Refusal {
	refusal := p.Holder(address)
	if self, _ := p.view.Member(p.view.Self); refusal == "" && address != self.Addr { // the others end theirs with a device that is shut out
		refusal = p.Holder(self.Addr)
	}
	if _, known := p.view.Date(p.now); refusal == ErrExpired && !known {
		return ""
	}
	if refusal == wire.ErrBarred && p.awaitsHeirs(address) {
		return ""
	}
	if refusal == ErrNoGateway {
		if phone, ok := p.view.Roster.ByAddr(address); ok && viewpoint(p.view.Roster, phone) != phone {
			return ""
		}
	}
	return refusal
}

// Opens says why the gate would refuse a new flow, or "". It records nothing.
func (p *Pass) Opens(src, dst netip.Addr, s Service) wire.Refusal {
	if src.Is4() && dst.Is4() {
		defer p.restore(p.between(src.As4(), dst.As4()))
	}
	for _, address := range []netip.Addr{src, dst} {
		if refusal := p.Holder(address); refusal != "" {
			return refusal
		}
	}
	h := header{tuple: tuple{src: src.As4(), dst: dst.As4(), proto: s.Proto, dport: s.Port}, role: stateless}
	return p.judge(h, nil, func(*roster.Member, netip.Prefix) bool { return true }).Refusal
}

// Progress reports whether the first packet of a TCP connection has passed the gate, and whether an answer has.
func (g *Gate) Progress(from, to netip.AddrPort) (sent, answered bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	f := g.table.flows[tuple{from.Addr().As4(), to.Addr().As4(), from.Port(), to.Port(), TCP}]
	return f != nil, f != nil && f.answered
}

// Moot reports whether a reset is not to be sent again: its end has answered with a reset, or a newer connection has those addresses and ports.
// A successor's gate answers whether or not it could reach that end.
func (g *Gate) Moot(r Reset) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for i, key := range []tuple{r.sent, r.sent.reverse()} {
		f := g.table.flows[key]
		if f == nil {
			continue
		}
		if answered, newer := f.ends[i].gone && !r.BySuccessor, f.certain && !f.told(); answered || newer {
			return true
		}
	}
	return false
}

func (f *flow) told() bool { return f.ends[0].told || f.ends[1].told }

// Knows reports whether the gate has a TCP connection between two ends on file.
func (g *Gate) Knows(a, b netip.AddrPort) bool {
	there, _ := g.Progress(a, b)
	back, _ := g.Progress(b, a)
	return there || back
}
