package fleet

import (
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// A spare is a standby, or a voucher that has replaced another. It is often set up elsewhere and
// driven out later, so it answers for its site only once it has met that site's computers on a LAN.

const askSpareEvery = time.Second

type spares struct {
	// arrived is set once this device is a spare that has met its site.
	arrived bool
	// arrivals holds the spares that have said so, and askedAt when each of the others was last asked.
	arrivals     map[wire.Key]bool
	spareAskedAt map[wire.Key]time.Duration
}

func isSpare(r *roster.Roster, heirs map[wire.Key]bool, m *roster.Member) bool {
	return m.IsStandby() || heirs[m.Key] && r.Authority().IsVoucher(m.Key)
}

// noteArrival takes two computers, or the only one, since a single laptop may be visiting the bench.
func (n *Node) noteArrival(self *roster.Member, nearby []wire.Key) {
	if n.arrived || !self.IsStandby() && !n.view.IsVoucher(self.Key) {
		return
	}
	met := n.atHome(self, nearby)
	if met > 0 && met >= min(2, n.computersOf(self.Networks[0])) {
		n.arrived = isSpare(n.view.Roster, n.view.Roster.Heirs(), self)
	}
}

// Away returns the spares among some members that are not known to be at their sites, and asks those. Poll it.
func (n *Node) Away(now time.Duration, v *view.View, keys []wire.Key) ([]wire.Key, Effects) {
	n.begin(now, v)
	heirs := v.Roster.Heirs()
	away := lists.Filter(keys, func(key wire.Key) bool {
		m, member := v.Member(key)
		arrived := n.arrivals[key] || key == v.Self && n.arrived
		return member && !arrived && isSpare(v.Roster, heirs, m)
	})
	for _, key := range away {
		if at, asked := n.spareAskedAt[key]; key != v.Self && (!asked || now-at >= askSpareEvery) {
			n.spareAskedAt[key] = now
			n.send(key, encode(kindWhere, n.timestamp()))
		}
	}
	return away, n.out
}

func (n *Node) heardArrival(from wire.Key) {
	if _, asked := n.spareAskedAt[from]; asked {
		n.arrivals[from] = true
	}
}
