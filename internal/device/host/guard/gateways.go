package guard

import (
	"net/netip"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/host/netplan"
)

// Whereabouts is what is known of a member's addresses. Any field may be empty.
type Whereabouts struct {
	// Answers is where it has answered a challenge on one of this machine's LANs, and AnswersOn the UDP port.
	Answers   netip.Addr
	AnswersOn uint16
	// Reached is where it has answered with no relay, on a LAN or beyond.
	Reached netip.Addr
	// Recorded is what its signed record says, which may be old. Beaconed is recent, but anyone on the LAN can choose it.
	Recorded []netip.Addr
	Beaconed netip.Addr
	// Port is the one that it listens on, and Endpoints are those that it announces.
	Port      uint16
	Endpoints []string
}

// on returns the address that a member can be trusted to have on a LAN, if any. Whoever has that address is given answers in the clear.
func (w Whereabouts) on(lan func(netip.Addr) bool) (netip.Addr, bool) {
	if lan(w.Answers) {
		return w.Answers, true
	}
	recorded := lists.Filter(w.Recorded, lan)
	if len(recorded) == 0 || lan(w.Beaconed) && !slices.Contains(recorded, w.Beaconed) {
		return netip.Addr{}, false
	}
	return recorded[0], true // a later one may be that of the router's NAT
}

// findGateways gives each proof its gateway's address on the link: one that the machine has as a router, or else a pair's, or else its own.
// A gateway that seems to have moved is sought, so that its answer shows where it is.
func findGateways(proofs []netplan.Proof, r *roster.Roster, n netplan.Neighbourhood, locate func(wire.Key) Whereabouts, seek func(wire.Key)) []netplan.Proof {
	proofs = slices.Clone(proofs)
	for i, p := range proofs {
		witness, ok := r.Member(p.Gateway)
		if !ok {
			continue
		}
		onLAN := func(a netip.Addr) bool {
			return slices.ContainsFunc(n.Networks, func(local netplan.Network) bool { return local.Own == p.Own && local.Prefix.Contains(a) })
		}
		known := lists.Filter(r.Principal(witness).Shared, onLAN)
		if len(known) > 0 && p.Via.IsValid() && !slices.Contains(known, p.Via) && routerMAC(p.Link, known[0]) == "" {
			known = nil // a new pair has yet to take its address
		}
		w := locate(p.Gateway)
		if own, sure := w.on(onLAN); sure {
			known = append(slices.Clip(known), own)
		} else if len(known) == 0 && onLAN(w.Beaconed) && w.Beaconed != p.Via {
			seek(p.Gateway)
		}
		proofs[i].Via = slices.Concat(lists.Among(known, n.Routers), known, []netip.Addr{p.Via})[0]
	}
	return proofs
}
