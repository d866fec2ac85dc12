package fleet

import (
	"time"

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
	n.arrived = met > 0 && met >= min(2, n.computersOf(self.Networks[0]))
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
