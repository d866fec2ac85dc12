package guard

import (
	"cmp"
	"net/netip"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/view"
	"qmesh/internal/device/host/netplan"
	"qmesh/internal/device/host/onlink"
)

// maxGuesses bounds the questions that one wide network can cause.
const maxGuesses = 128

// keepProofs returns those whose links show no sign of a move.
func keepProofs(proofs []netplan.Proof, n netplan.Neighbourhood) (kept []netplan.Proof) {
	for _, p := range proofs {
		if next, stands := followProof(p, n); stands {
			kept = append(kept, next)
		}
	}
	return kept
}

// followProof learns the link's router, and takes a new address from the same one. A router
// that is silent ends nothing, since it may be the gateway that is down.
func followProof(p netplan.Proof, n netplan.Neighbourhood) (_ netplan.Proof, stands bool) {
	if n.Links[p.Link.Index] != p.Link {
		return p, false
	}
	here := slices.DeleteFunc(n.Rivals(p.Hosts), func(local netplan.Network) bool { return local.Link != p.Link || !local.Attached() })
	if len(here) == 0 { // between two leases
		return p, true
	}
	routers := slices.Clone(n.Routers)
	for _, u := range n.Uplinks { // the subnet may be a part of the LAN that leaves the router out
		if u.Link == p.Link {
			routers = append(routers, u.Router)
		}
	}
	routers = slices.DeleteFunc(routers, func(router netip.Addr) bool { return !here[0].Prefix.Contains(router) })
	if len(routers) > 0 {
		if p.StandIn { // a router is the better sign
			p.Router, p.RouterMAC, p.StandIn = netip.Addr{}, "", false
		}
		p.Router = cmp.Or(p.Router, routers[0])
		if !slices.Contains(routers, p.Router) {
			return p, false
		}
	}
	if !p.Router.IsValid() { // with no router, any machine that this one talks to there can show a move
		p.Router = someNeighbour(p.Link, p.Hosts)
		p.StandIn = p.Router.IsValid()
	}
	mac := routerMAC(p.Link, p.Router)
	if mac == "" {
		return p, true
	}
	renumbered := !slices.ContainsFunc(here, func(local netplan.Network) bool { return local.Own == p.Own })
	if renumbered && mac == p.RouterMAC {
		p.Own = here[0].Own
	}
	p.RouterMAC = cmp.Or(p.RouterMAC, mac)
	return p, mac == p.RouterMAC
}

// maxPlaces is enough for a laptop that tours a region's clinics.
const maxPlaces = 32

// keepPlaces adds the proofs that know a router, unless a place has it and the same own address.
func keepPlaces(places, proofs []netplan.Proof) []netplan.Proof {
	for _, p := range proofs {
		same := func(place netplan.Proof) bool {
			return place.Hosts == p.Hosts && place.Own == p.Own && place.Router == p.Router && place.RouterMAC == p.RouterMAC
		}
		if p.RouterMAC != "" && !p.StandIn && !slices.ContainsFunc(places, same) { // a stand-in may be a laptop, which goes home too
			places = append(slices.Clip(places), p)
		}
	}
	return places[max(len(places)-maxPlaces, 0):]
}

// keepLastProofs replaces those of each link that has proofs now. A fence that an earlier release saved has only places.
func keepLastProofs(was netplan.Learned, proofs []netplan.Proof) []netplan.Proof {
	last := was.LastProofs
	if last == nil {
		last = was.Places
	}
	last = slices.DeleteFunc(slices.Clone(last), func(old netplan.Proof) bool {
		return slices.ContainsFunc(proofs, func(p netplan.Proof) bool { return p.Link.Name == old.Link.Name })
	})
	return append(last[max(len(last)-maxPlaces, 0):], proofs...)
}

// familiar returns the unproved networks on which the router of a place answers with its MAC. Anyone who has
// been at the clinic could copy that, so it opens only DNS. But no home or hotel has it by chance.
func familiar(known netplan.Learned, n netplan.Neighbourhood) (found []netplan.Network) {
	for _, place := range known.Places {
		if !slices.ContainsFunc(n.NameServers, place.Hosts.Contains) {
			continue
		}
		for _, local := range n.Rivals(place.Hosts) {
			here := netplan.Network{Prefix: place.Hosts, Link: local.Link, Own: local.Own}
			proved := slices.ContainsFunc(known.Proofs, func(p netplan.Proof) bool { return p.Network() == here })
			if !proved && local.Attached() && routerMAC(local.Link, place.Router) == place.RouterMAC {
				found = append(found, here)
			}
		}
	}
	return found
}

// prove asks about each guess that has no proof, and drops the proofs of gateways that no longer carry those hosts.
func prove(asker *onlink.Asker, known netplan.Learned, l *policy.Layout, v *view.View, n netplan.Neighbourhood) (_ []netplan.Proof, pending []netplan.Network) {
	proofs := known.Proofs
	self, admitted := v.Member(v.Self)
	if !admitted {
		asker.Test(nil)
		return proofs, nil
	}
	var kept []netplan.Proof
	var guesses []onlink.Guess
	attached := slices.DeleteFunc(slices.Clone(n.Networks), func(local netplan.Network) bool { return !local.Attached() })
	for c, witness := range l.Witnesses() {
		backs := func(p netplan.Proof) bool {
			return p.Gateway == witness.Key && netplan.Holds(c.Hosts, p.Hosts)
		}
		rivals := netplan.Neighbourhood{Networks: attached}.Rivals(c.Hosts)
		wanted := slices.ContainsFunc(proofs, backs) || len(rivals) > 0 && len(guesses) < maxGuesses
		served := witness.Key == l.Self || l.Holds(c.End) && !known.Astray
		if !wanted || served || !vouches(c, witness.Key, l, v) {
			continue
		}
		for _, p := range proofs {
			if backs(p) {
				kept = append(kept, p)
			}
		}
		for _, local := range rivals {
			hosts := netplan.Common(local.Prefix, c.Hosts)
			if !slices.ContainsFunc(kept, func(p netplan.Proof) bool {
				return p.Gateway == witness.Key && p.Network() == netplan.Network{Prefix: hosts, Link: local.Link, Own: local.Own}
			}) {
				guesses = append(guesses, onlink.Guess{
					Gateway: witness.Key, Self: self.Addr, GatewayAddr: witness.Addr,
					Hosts: hosts, Link: local.Link.Index, From: local.Own, Epoch: local.Link.Epoch,
				})
			}
		}
	}
	verdicts := asker.Test(guesses)
	for _, g := range guesses {
		switch verdicts[g] {
		case onlink.Proved:
			kept = append(kept, keepProofs([]netplan.Proof{{Gateway: g.Gateway, Hosts: g.Hosts, Link: n.Links[g.Link], Own: g.From}}, n)...)
		case onlink.Pending:
			pending = append(pending, netplan.Network{Prefix: g.Hosts, Link: n.Links[g.Link], Own: g.From})
		}
	}
	return kept, pending
}

// vouches reports whether a claim's gateway or standby may say where its hosts are.
func vouches(c policy.Claim, witness wire.Key, l *policy.Layout, v *view.View) bool {
	m, member := l.Roster.Member(witness)
	hosts := !c.Vacant || member && slices.Contains(l.Roster.Hosted(m), c.Hosts)
	return hosts && !v.IsBarred(witness) && !l.Shadowed(c)
}
