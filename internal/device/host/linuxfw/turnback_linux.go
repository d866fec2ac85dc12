package linuxfw

import "github.com/google/nftables/expr"

// A served host reaches this machine's mesh address as it reaches any member's: through the gate, in both directions.
// The daemon hands each packet that passes back to the kernel.

// toGate sends the tunnel what a served host sends to the mesh address. Routing cannot, since the address is local.
func (r ruleset) toGate() []phrase {
	if !r.watched() || len(r.Served) == 0 || !r.Resolver.IsValid() {
		return nil
	}
	served := rule(to.host(r.Address), from.in(ownSet), from.notHost(r.Address))
	divert := phrase{
		&expr.Immediate{Register: 1, Data: r.Resolver.AsSlice()}, // as a next hop that lies in the tunnel
		&expr.Dup{RegAddr: 1},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}
	return []phrase{rule(served, jump(fromServedChain)), rule(served, divert)}
}

// markFromGate has the answers that the gate has passed routed to the host, and not into the tunnel again.
func (r ruleset) markFromGate() []phrase { return r.handedBack(setMark(RouteMark)) }

// fromGate lets them leave by the host's own link.
func (r ruleset) fromGate() []phrase { return r.handedBack(goTo(toServedChain)) }

func (r ruleset) handedBack(action phrase) []phrase {
	if r.tunnel == "" || r.Off || len(r.Served) == 0 {
		return nil
	}
	return []phrase{rule(from.link(r.tunnel), from.host(r.Address), to.in(ownSet), action)}
}
