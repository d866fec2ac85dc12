package netplan

import (
	"net/netip"
	"slices"

	"go4.org/netipx"
)

// A member can be called through its gateway at its LAN address. Its default route would take the answers to the internet.
// So an answer leaves by the neighbour that its call came from, and a call that cannot be answered so is refused.

// MaxReturns bounds the routing tables and the marks, of which each Return has its own.
const MaxReturns = 8

// A Return sends what this machine has for some mesh addresses, from its address in a proof, to that proof's gateway.
type Return struct {
	Proof
	To []netip.Prefix
}

func (p *Plan) answerByGateways(n Neighbourhood, proofs []Proof, given *netipx.IPSet) {
	if len(p.Proved) > 0 {
		p.Peopled = p.around(given)
	}
	proofs = slices.DeleteFunc(slices.Clone(proofs), func(proof Proof) bool { return !proof.Via.IsValid() || !slices.Contains(p.Proved, proof.Network()) })
	for _, u := range n.Uplinks {
		proved := slices.ContainsFunc(p.Proved, func(local Network) bool { return local.Link == u.Link })
		gateway := slices.ContainsFunc(proofs, func(proof Proof) bool { return u == Uplink{proof.Link, proof.Via} })
		if proved && !gateway && u.Router.IsValid() {
			p.Outward = append(p.Outward, u)
		}
	}
	for _, proof := range proofs {
		taken := slices.ContainsFunc(p.Returns, func(r Return) bool { return r.Own == proof.Own })
		if proof.Hosts.Contains(proof.Own) && !taken && len(p.Returns) < MaxReturns {
			p.Returns = append(p.Returns, Return{proof, p.unrouted(n)})
		}
	}
}

// answerByLeader lets a member of a pair be called at its LAN address while its partner has the shared one, and so brings that call.
func (p *Plan) answerByLeader(shared []netip.Addr, n Neighbourhood) {
	for _, local := range n.Networks {
		at := slices.IndexFunc(shared, local.Prefix.Contains)
		if at < 0 || !local.Attached() || n.owns(shared[at]) || !SetOf(p.Served).Contains(local.Own) {
			continue
		}
		if isHome(p.Reaches, local.Link.Index, Single(local.Own)) && len(p.Returns) < MaxReturns {
			p.Returns = append(p.Returns, Return{Proof: Proof{Hosts: Single(local.Own), Link: local.Link, Own: local.Own, Via: shared[at]}})
			p.Entrances = append(p.Entrances, Entrance{Network: local, Aside: true})
		}
	}
	if len(p.Callers) == 0 && len(p.Entrances) > 0 {
		p.Callers = p.Ranges
	}
}

// unrouted returns the mesh's addresses for which the owner has chosen no way.
func (p *Plan) unrouted(n Neighbourhood) []netip.Prefix {
	var b netipx.IPSetBuilder
	b.AddSet(SetOf(p.Peopled))
	for _, local := range n.Networks {
		if local.Attached() || len(p.Onward) > 0 && slices.ContainsFunc(p.Ranges, local.Rivals) {
			b.RemovePrefix(local.Prefix)
		}
	}
	rest, _ := b.IPSet() // all are valid
	return rest.Prefixes()
}

// around returns the blocks of Ranges that hold some addresses. They are wide, so that an enrolment seldom changes them.
func (p *Plan) around(given *netipx.IPSet) []netip.Prefix {
	const block = 16
	var b netipx.IPSetBuilder
	for _, some := range given.Prefixes() {
		b.AddPrefix(netip.PrefixFrom(some.Addr(), min(some.Bits(), block)))
	}
	b.Intersect(SetOf(p.Ranges))
	blocks, _ := b.IPSet() // all are valid
	return blocks.Prefixes()
}
