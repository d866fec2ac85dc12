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

const askSpareEvery = time.Second

type spares struct {
	// arrived is set once this device is a gateway that has met its site.
	arrived bool
	// onBench is set while this device is a spare that waits at another site. It last told the vouchers so at benchToldAt.
	onBench     bool
	benchToldAt time.Duration
	// arrivals holds what gateways have said of that, and spareAskedAt when each was last asked.
	arrivals     map[wire.Key]bool
	spareAskedAt map[wire.Key]time.Duration
}

// noteArrival takes two computers, or the only one, since a single laptop may be visiting the bench.
func (n *Node) noteArrival(self *roster.Member, nearby []wire.Key) {
	if n.arrived || !self.IsStandby() && !n.view.IsVoucher(self.Key) {
		return
	}
	met := n.atHome(self, nearby)
	n.arrived = met > 0 && met >= min(2, n.censusOf(self).computers)
	n.onBench = !n.arrived && n.waitsElsewhere(self, nearby)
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
		}
	}
}

// benched reports whether a voucher's last pulse came from another site than its own.
func (n *Node) benched(sp *speaker) bool {
	return sp.benchedAt != 0 && (!sp.known || sp.heard-sp.benchedAt < n.lateAfter())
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
		if said || m.IsStandby() || heirs[key] {
			away = append(away, key)
		}
		if at, asked := n.spareAskedAt[key]; key != v.Self && (!asked || now-at >= askSpareEvery) {
			n.spareAskedAt[key] = now
			n.send(key, encode(kindWhere, n.timestamp()))
		}
	}
	return away, n.out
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
