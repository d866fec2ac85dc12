package linuxfw

import (
	"net/netip"

	"github.com/google/nftables/expr"
)

// A served host reaches this machine's mesh address as it reaches any member's: through the gate, in both directions.
// The daemon hands each packet that passes back to the kernel.

// toGate sends the tunnel what a served host sends to the mesh address. Routing cannot, since the address is local.
func (r ruleset) toGate() []phrase {
	if !r.watched() || len(r.Served) == 0 || !r.Resolver.IsValid() {
		return nil
	}
	served := rule(to.host(r.Address), from.in(ownSet), from.notHost(r.Address))
	divert := func(hop netip.Addr) phrase {
		return rule(phrase{&expr.Immediate{Register: 1, Data: hop.AsSlice()}, &expr.Dup{RegAddr: 1}}, drop)
	}
	// Both hops lie in the tunnel. The kernel sets "don't fragment" on its copy, so what may be fragmented
	// takes the route to the spare address, which has room for any size, and the daemon cuts it up.
	return []phrase{rule(served, jump(fromServedChain)), rule(served, mayFragment, divert(r.Spare)), rule(served, divert(r.Resolver))}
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
