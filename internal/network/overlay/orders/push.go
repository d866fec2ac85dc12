package orders

import (
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/overlay/event"
	"qmesh/internal/network/overlay/hubs"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/overlay/place"
	"qmesh/internal/network/timing"
)

// A gateway sends each order to the first mostTold of its LAN. A device counts on that if it has at most allTold neighbours.
const mostTold, allTold = 168, 128

// A Pusher decides who is sent a new order. An order rises to the hubs on every link, each hub that
// gets it from below tells all the others, and it falls on every link from there, crossing at the borders.
type Pusher struct {
	ev     *event.Context
	peers  *peers.Table
	hubs   *hubs.List
	place  *place.Place
	review *place.Review
	held   *Held
	// Turns holds back the copies that are not due yet.
	Turns *Turns
}

// NewPusher returns one.
func NewPusher(ev *event.Context, table *peers.Table, list *hubs.List, at *place.Place, review *place.Review, held *Held) *Pusher {
	return &Pusher{ev: ev, peers: table, hubs: list, place: at, review: review, held: held, Turns: newTurns(ev, table, list, at, held)}
}

// Push holds an order, sends it on, and has checks follow it. An old one goes only to neighbours.
// One that only suspends some keys is held for as long as they all stay suspended.
func (s *Pusher) Push(o Order) {
	from, rising := o.From, s.rises(o)
	held := s.held.add(o, rising && !o.Old)
	body := held.first
	var across []wire.Key
	if held.rising && s.hubs.HasSelf() {
		across = lists.Map(s.hubs.Others(), func(hub *peers.Peer) wire.Key { return hub.Key })
	}
	down := slices.DeleteFunc(s.downwards(from, rising), func(key wire.Key) bool {
		return s.held.leavesToLinks(held, s.peers.Get(key), s.peers, s.hubs)
	})
	s.offer(body, from, s.upwards(from, rising), across, s.Turns.putOff(held, from, down))
	if from == s.ev.View.Self || s.ev.Near(from) { // no other path is as short, and of 139 datagrams one is usually lost
		s.offer(body, from, across)
	}
	s.offer(body, from, lists.Without(s.beyondFollowers(), down))
	for _, p := range s.peers.All() {
		if s.peers.Neighbour(p) && s.ev.View.Known(p.Key) {
			s.peers.Recheck(p, s.ev.Now+s.checkAfter(p, held))
		}
	}
}

// rises reports whether an order from a peer has yet to reach the hubs. A hub tells its own sources
// first, and they repeat its work, so that it does not matter how thin its uplink is.
func (s *Pusher) rises(o Order) bool {
	from := o.From
	p := s.peers.Find(from)
	follower := p != nil && s.peers.Follows(p)
	switch {
	case from == s.ev.View.Self:
		return true
	case follower && s.hubs.HasSelf():
		return !s.hasFallen(o)
	case s.hubs.Has(from):
		return false
	case s.place.Voucher:
		return true
	case s.place.IsGateway(from):
		return false
	case p == nil, follower:
		return true
	}
	sourceOnLAN := p.Role >= peers.Transient && s.ev.Near(from)
	return !sourceOnLAN
}

// upwards lists those that this device turns to, and that are to have an order.
func (s *Pusher) upwards(from wire.Key, rising bool) []wire.Key {
	return peers.Keys(s.peers.All(), func(p *peers.Peer) bool {
		if p.Role == peers.Reserve {
			return !s.ev.Near(from)
		}
		return p.Role >= peers.Transient && (rising || s.crossesBorder(from, p.Key))
	})
}

// crossesBorder reports whether a border passes a falling order from one of its sources to another. What its hub brings goes to the
// lower borders and the gateway, and so falls over the whole LAN. What a lower border brings goes to its hub, in case it began there.
func (s *Pusher) crossesBorder(from, to wire.Key) bool {
	return !s.place.Voucher && !s.place.IsGateway(from) && s.ev.Near(from) != s.ev.Near(to)
}

// downwards lists those that turn to this device, and may lack an order.
func (s *Pusher) downwards(from wire.Key, rising bool) []wire.Key {
	toldByGateway := !s.place.Voucher && s.place.IsGateway(from) && len(s.place.Members) <= allTold
	return peers.Keys(s.peers.All(), func(p *peers.Peer) bool {
		switch {
		case toldByGateway && s.ev.Near(p.Key):
			return false
		case rising:
			return s.peers.Follows(p) || p.Linked()
		}
		return s.peers.Follows(p) && !s.hubs.Has(p.Key)
	})
}

// beyondFollowers lists the devices of its LAN to which a gateway sends a new order, whether or not they follow it.
// If the order removes one of them it goes to all, since it may have removed every source that some device has.
func (s *Pusher) beyondFollowers() []wire.Key {
	members := s.place.Members
	switch {
	case !s.place.Voucher, len(members) <= place.TopTier:
		return nil
	case lists.Every(members, s.ev.View.Known):
		return members[:min(len(members), mostTold)]
	}
	s.review.Replan()
	return members
}

// offer sends an order to each member in some groups once, in that order.
func (s *Pusher) offer(body []byte, from wire.Key, groups ...[]wire.Key) {
	told := map[wire.Key]bool{from: true}
	for _, key := range slices.Concat(groups...) {
		if !told[key] && s.ev.View.Known(key) {
			told[key] = true
			s.ev.Send(key, offer(body), datagram.Routed)
		}
	}
}

// checkAfter is how long after an order a neighbour is checked.
func (s *Pusher) checkAfter(p *peers.Peer, o *order) time.Duration {
	wait := timing.AfterOrder
	if s.ev.Near(p.Key) {
		wait = timing.Round
	}
	if p.Role < peers.Transient { // its own check should come first
		wait = s.Turns.checkAfter(p, o, 2*wait)
	}
	return wait
}
