package fleet

import (
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// A gateway is often set up elsewhere and driven out later, so it answers for its site only once it has met that site's computers
// on a LAN. The seventh release does not say. It is taken to have, unless it is a spare: a standby, or a voucher that has replaced another.
// Its site's computers are then asked whether it is on their LAN.

const askSpareEvery, mostWitnesses = time.Second, 4

type spares struct {
	// arrived is set once this device is a gateway that has met its site.
	arrived bool
	// onBench is set while this device is a spare that waits at another site. It last told the vouchers so at benchToldAt.
	onBench     bool
	benchToldAt time.Duration
	// arrivals holds what gateways have said of that, and spareAskedAt when each was last asked.
	arrivals     map[wire.Key]bool
	spareAskedAt map[wire.Key]time.Duration
	// witnesses holds, for a spare that has not said, the computers that have it on their LAN.
	witnesses map[wire.Key][]wire.Key
	nearby    []wire.Key
}

// noteArrival takes two computers, or the only one, since a single laptop may be visiting the bench. Beside
// another site's voucher it takes most of them, or more than a household, since new ones are set up with their gateway.
func (n *Node) noteArrival(self *roster.Member, nearby []wire.Key) {
	if n.arrived || !self.IsStandby() && !n.view.IsVoucher(self.Key) {
		return
	}
	met, computers, elsewhere := n.atHome(self, nearby), n.censusOf(self).computers, n.waitsElsewhere(self, nearby)
	needs := min(2, computers)
	if elsewhere {
		needs = max(needs, min(computers/2, household)+1)
	}
	n.arrived = met > 0 && met >= needs
	n.onBench = !n.arrived && elsewhere
}

// waitsElsewhere needs more than that a gateway has not met its site, since one in a data centre never does.
// It must be beside another site's voucher, and have taken or be about to take the place of a gateway that is not beside it.
func (n *Node) waitsElsewhere(self *roster.Member, nearby []wire.Key) bool {
	vouchers := lists.Filter(nearby, n.view.IsVoucher)
	if len(vouchers) == 0 || n.atHome(self, vouchers) > 0 {
		return false
	}
	site := n.censusOf(self)
	return site.computers > 0 && (site.vouchers > 1 || self.IsStandby() || n.view.Roster.Heirs()[self.Key])
}

// tellOfBench keeps the vouchers from taking this one's pulse for its site's. It must give one all the same, to be told of the others.
func (n *Node) tellOfBench() {
	if !n.onBench || n.benchToldAt != 0 && n.now-n.benchToldAt < n.round {
		return
	}
	n.benchToldAt = n.now
	n.heardOfBench(n.view.Self)
	for _, key := range lists.Without(n.authority().Vouchers, []wire.Key{n.view.Self}) {
		n.send(key, encode(kindOnBench, n.timestamp()))
	}
}

func (n *Node) heardOfBench(from wire.Key) {
	if !n.view.IsVoucher(from) || !n.view.IsVoucher(n.view.Self) {
		return
	}
	n.list()
	for _, s := range n.sites {
		if i := slices.IndexFunc(s.speakers, func(sp *speaker) bool { return sp.key == from }); i >= 0 {
			s.speakers[i].benchedAt = n.now
			n.askFellows(s, from)
		}
	}
}

// askFellows asks the other vouchers of a spare's site whether they have met that site on a LAN.
func (n *Node) askFellows(s *site, spare wire.Key) {
	for _, sp := range s.speakers {
		if sp.voucher() && sp.key != spare && !n.isSelf(sp) && !n.hasArrived(sp) {
			n.askWhere(sp.key)
		}
	}
}

func (n *Node) hasArrived(sp *speaker) bool { return n.arrivals[sp.key] || n.isSelf(sp) && n.arrived }

// askWhere reports whether it was time to ask.
func (n *Node) askWhere(gateway wire.Key) bool {
	if at, asked := n.spareAskedAt[gateway]; asked && n.now-at < askSpareEvery {
		return false
	}
	n.spareAskedAt[gateway] = n.now
	n.send(gateway, encode(kindWhere, n.timestamp()))
	return true
}

// benched reports whether a voucher's last pulse came from another site than its own. It may only seem so to the voucher, since
// a network of lone laptops has no site. So a stand-in or another gateway must have shown that there is one. A gateway's mere
// company shows that only while the spare has had none, since laptops call their network's vouchers from anywhere.
func (n *Node) benched(s *site, sp *speaker) bool {
	if said := sp.benchedAt != 0 && (!sp.known || sp.heard-sp.benchedAt < n.lateAfter()); !said {
		return false
	}
	hadCompany := func(other *speaker) bool { return other.pulse.Up >= household }
	hasLAN := s.standIn().known || s.hadBenched || slices.ContainsFunc(s.speakers, n.hasArrived)
	return hasLAN || !sp.visited && (hadCompany(&s.former) || slices.ContainsFunc(s.speakers, hadCompany))
}

// hasIdleSpare leaves out one that its network's devices call, which may stand in a data centre for good.
func (n *Node) hasIdleSpare(s *site) bool {
	return slices.ContainsFunc(s.speakers, func(sp *speaker) bool { return n.benched(s, sp) && sp.pulse.Up <= 1 })
}

func (n *Node) hasBenched(s *site) bool {
	return slices.ContainsFunc(s.speakers, func(sp *speaker) bool { return n.benched(s, sp) })
}

// Away returns the gateways among some members that cannot be taken to be at their sites. It asks each that has not said that it is. Poll it.
func (n *Node) Away(now time.Duration, v *view.View, keys []wire.Key) (away []wire.Key, _ Effects) {
	n.begin(now, v)
	heirs := v.Roster.Heirs()
	for _, key := range keys {
		m, member := v.Member(key)
		arrived, said := n.arrivals[key]
		if key == v.Self {
			arrived, said = n.arrived, true
		}
		if gateway := member && (m.IsStandby() || v.IsVoucher(key)); !gateway || arrived {
			continue
		}
		spare := m.IsStandby() || heirs[key]
		if said || spare {
			away = append(away, key)
		}
		if key != v.Self && n.askWhere(key) && spare && !said {
			n.askWitnesses(m, keys)
		}
	}
	return away, n.out
}

func (n *Node) askWitnesses(spare *roster.Member, keys []wire.Key) {
	asked := 0
	for _, key := range keys {
		if asked < mostWitnesses && n.isComputerOf(spare, key) && !slices.Contains(n.witnesses[spare.Key], key) {
			n.send(key, encode(kindSeen, spare.Key))
			asked++
		}
	}
}

func (n *Node) isComputerOf(gateway *roster.Member, key wire.Key) bool {
	m, ok := n.view.Member(key)
	return ok && m.Networks[0] == gateway.Networks[0] && !n.view.IsVoucher(key) && !m.IsStandby()
}

func (n *Node) sayBeside(to, spare wire.Key) {
	if slices.Contains(n.nearby, spare) {
		n.send(to, encode(kindBeside, spare))
	}
}

// heardBeside takes two computers' word, as noteArrival does.
func (n *Node) heardBeside(from, key wire.Key) {
	spare, member := n.view.Member(key)
	if _, asked := n.spareAskedAt[key]; !asked || !member || n.arrivals[key] {
		return
	}
	if n.isComputerOf(spare, from) && !slices.Contains(n.witnesses[key], from) {
		n.witnesses[key] = append(n.witnesses[key], from)
	}
	if len(n.witnesses[key]) == 2 {
		n.arrivals[key] = true
		delete(n.witnesses, key)
	}
}

func (n *Node) sayWhere(to wire.Key) {
	kind := byte(kindUnmet)
	if n.arrived {
		kind = kindArrived
	}
	n.send(to, encode(kind, n.timestamp()))
}

func (n *Node) heardWhere(from wire.Key, arrived bool) {
	if _, asked := n.spareAskedAt[from]; asked {
		n.arrivals[from] = n.arrivals[from] || arrived
	}
}
