package orders

import (
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/column"
	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/overlay/event"
	"qmesh/internal/network/overlay/hubs"
	"qmesh/internal/network/overlay/load"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/timing"
)

const (
	// One repair sends at most repairBytes beyond its first order.
	repairBytes = 16 << 10
	// After visitAfter answers with one digest that is not this device's, datagrams have done what they can.
	visitAfter = 3
)

// An Uplink is this device's own budget, as load.Uplink keeps it.
type Uplink interface {
	Level() datagram.Congestion
}

// A Visitor links to peers for a while, as choice.Transients does.
type Visitor interface {
	Visit(p *peers.Peer, lasts time.Duration)
	VisitEnds(*peers.Peer) time.Duration
}

// A Repairer sends orders to the peers whose checks show that they lack them. One half of a check is enough.
// On a full uplink most datagrams are lost, so every further step of an exchange would multiply the wait.
type Repairer struct {
	ev      *event.Context
	peers   *peers.Table
	hubs    *hubs.List
	held    *Held
	uplink  Uplink
	visitor Visitor

	repairs *column.Column[repair]
	// visitAt is the earliest that a difference may cause another link.
	visitAt time.Duration
}

// A repair is how one peer stands.
type repair struct {
	// repeats counts its answers in a row with one digest that is not this device's. The first came at differsAt.
	repeats   int
	differsAt time.Duration
	// tradedAt is when it was last sent orders, and behindAt when that was a hub's answer to its ask.
	tradedAt, behindAt time.Duration
	// listedAt is when it was last sent all that it may lack, while it lacked over ManyKeys.
	listedAt time.Duration
}

// NewRepairer returns one that knows of no difference.
func NewRepairer(ev *event.Context, table *peers.Table, list *hubs.List, held *Held, uplink Uplink, visitor Visitor) *Repairer {
	return &Repairer{
		ev: ev, peers: table, hubs: list, held: held, uplink: uplink, visitor: visitor,
		repairs: column.New(&table.Slots, repair{tradedAt: event.LongAgo, behindAt: event.LongAgo, listedAt: event.LongAgo}),
	}
}

func (r *Repairer) agrees(p *peers.Peer) bool { return p.Said.Digest == r.held.Digest() }

// lead is how many more keys this device may have barred than a peer.
func (r *Repairer) lead(p *peers.Peer) int { return r.held.gap(p.Said.Digest).Lead }

// Differs reports whether a peer's last answer had another digest.
func (r *Repairer) Differs(p *peers.Peer) bool { return r.repairs.Read(p.Slot).repeats > 0 }

// Chases reports whether this is a hub, and a peer off site has lately shown that it lacks an order. It may not get another check through.
func (r *Repairer) Chases(p *peers.Peer) bool {
	return r.ev.Now-r.repairs.Read(p.Slot).behindAt < timing.IdleCheck && r.lead(p) > 0
}

// MayHaveMissed reports whether this is a hub, and a caller has yet to show that it holds a new order. The caller's other
// hubs may be dead, so this one goes on asking until the caller would have asked by itself. With little room it leaves that to its polls.
func (r *Repairer) MayHaveMissed(p *peers.Peer) bool {
	switch {
	case r.ev.Now-r.held.newestAt >= timing.IdleCheck, !r.hubs.HasSelf(), r.uplink.Level() > datagram.Tight:
		return false
	}
	return !r.agrees(p) && r.peers.Calls(p) && r.ev.View.Known(p.Key)
}

// Resend repeats orders with an ask, since a spare copy costs less than the wait for a repair. It would not if either end were congested.
// A hub that is late gets only what no hub has been seen to hold. All its callers have the rest, and its answer will show if it lacks any.
func (r *Repairer) Resend(p *peers.Peer, theirs datagram.Congestion) {
	switch callsHub := r.hubs.HasOffSite(p.Key) && !r.hubs.HasSelf(); {
	case max(r.uplink.Level(), theirs) > 0, !r.ev.View.Known(p.Key):
	case r.Chases(p):
		r.Trade(p.Key, p.Said.Digest)
	default:
		unanswered := func(o *order) bool { return r.held.isFresh(o) && o.at > p.AnswerTo() }
		for _, o := range r.held.unseenIn(p.Said.Digest, func(o *order) bool { return unanswered(o) && !o.awaitsLink() && (o.rising || !callsHub) }) {
			r.ev.Send(p.Key, offer(o.first), datagram.Direct)
		}
	}
}

// Connected sends a hub the orders that no hub has been seen to hold, on a new connection to it. They wait for
// no check, since a hub that is overloaded may answer none, and one that has barred more keys does not seem to lack any.
func (r *Repairer) Connected(hub *peers.Peer) {
	if !r.hubs.HasOffSite(hub.Key) {
		return
	}
	for _, o := range r.held.unseenIn(hub.Said.Digest, isRising) {
		r.ev.Send(hub.Key, offer(o.body), datagram.Knock)
	}
}

// Trade sends a member whose digest differs the orders that it seems to lack. It names any that do not fit.
func (r *Repairer) Trade(to wire.Key, theirs datagram.Digest) {
	switch {
	case theirs == 0, theirs == r.held.Digest(), len(r.held.orders) == 0, !r.ev.View.Known(to):
		return
	}
	orders, most := r.owed(to, theirs)
	if len(orders) == 0 {
		return
	}
	p, owed := r.peers.Get(to), len(orders)
	if orders = lists.Filter(orders, func(o *order) bool { return r.mayOffer(p, o) }); len(orders) == 0 {
		return
	}
	state := r.repairs.Edit(p.Slot)
	if r.ev.Now-state.tradedAt < r.tradeGap() {
		return
	}
	if r.held.gap(theirs).Lead > ManyKeys {
		if orders = r.besideList(state, theirs, orders, len(orders) == owed); len(orders) == 0 {
			return
		}
	}
	state.tradedAt = r.ev.Now
	p.Use(r.ev.Now)
	r.send(to, orders, most)
}

// owed returns the orders for a peer with a digest, and how many of them to send. One that has barred more keys
// sends its own first, but a hub is not left to do that while it may be the only way out for an order.
func (r *Repairer) owed(to wire.Key, theirs datagram.Digest) (orders []*order, most int) {
	switch l := r.held.lackOf(theirs); {
	case l.exact:
		return l.orders, len(l.orders)
	case r.held.gap(theirs).Side() != datagram.Behind:
		return r.held.guess(theirs), Guesses
	case r.hubs.HasOffSite(to):
		return r.held.unseenIn(theirs, isRising), Guesses
	}
	return nil, 0
}

// besideList returns what to send a peer that waits for a long list, or for the log. That is seldom all, but no theft waits with it.
// If the orders are not all that it is owed, the rest may follow as soon as they are due.
func (r *Repairer) besideList(state *repair, theirs datagram.Digest, orders []*order, all bool) []*order {
	if r.ev.Now-state.listedAt >= timing.FirstPass {
		if all {
			state.listedAt = r.ev.Now
		}
		return orders
	}
	exact := r.held.lackOf(theirs).exact
	return lists.Filter(orders, func(o *order) bool { return !o.awaitsLink() && (exact || r.held.isFresh(o)) })
}

func (r *Repairer) send(to wire.Key, orders []*order, most int) {
	var names []datagram.Name
	for i, room := 0, repairBytes+len(orders[0].body); i < len(orders); i++ {
		if o := orders[i]; i < most && len(o.body) <= room {
			room -= len(o.body)
			if o.long && o.brief { // which spares a request for the list
				r.sendBody(to, o.first)
			}
			r.sendBody(to, o.body)
		} else {
			names = append(names, o.name)
		}
	}
	if len(names) > 0 {
		r.ev.Send(to, datagram.Message{Kind: datagram.Have, Names: names}, datagram.Routed)
	}
}

func (r *Repairer) sendBody(to wire.Key, body []byte) {
	r.ev.Send(to, offer(body), datagram.Routed)
}

// tradeGap is the least time between two trades with one peer.
func (r *Repairer) tradeGap() time.Duration {
	if r.uplink.Level() > 0 { // the last copies may still be in the queue
		return load.GaugeFor
	}
	return timing.Prompt // or every replay of an ask would draw them
}

// Chase follows an ask, and has a hub repeat what it has just traded.
func (r *Repairer) Chase(p *peers.Peer, theirs datagram.Digest) {
	if traded := r.repairs.Read(p.Slot).tradedAt == r.ev.Now; traded && r.hubs.HasSelf() && !r.ev.Near(p.Key) {
		p.Said.Digest, r.repairs.Edit(p.Slot).behindAt = theirs, r.ev.Now
		r.peers.Recheck(p, r.ev.Now+r.peers.Timeout(p))
	}
}

// TakeAsk notes the digest in an ask. A source that is ahead is checked, in case the order does not follow.
func (r *Repairer) TakeAsk(p *peers.Peer, theirs datagram.Digest) {
	p.Said.Digest = theirs
	if ahead := theirs != 0 && r.held.gap(theirs).Lag > 0; ahead && p.Role == peers.Source {
		r.peers.Recheck(p, r.ev.Now+timing.Round)
	}
}

// Compare follows an answer. While the digests differ it asks again, and in the end it links, so that the
// replicas trade what is too old for datagrams, or signed by admins that one of them has not heard of.
func (r *Repairer) Compare(p *peers.Peer, theirs datagram.Digest) {
	changed := theirs != p.Said.Digest
	if p.Said.Digest = theirs; r.hubs.Has(p.Key) && !p.Said.Lost {
		r.held.arrived(theirs)
	}
	settled := r.agrees(p)
	if (changed || settled) && r.Differs(p) {
		r.repairs.Edit(p.Slot).repeats = 0
	}
	if settled || theirs == 0 {
		return
	}
	state := r.repairs.Edit(p.Slot)
	if state.repeats == 0 {
		state.differsAt = r.ev.Now
	}
	r.Trade(p.Key, theirs)
	if state.repeats++; state.repeats <= visitAfter {
		r.peers.Recheck(p, r.ev.Now+timing.Round<<(state.repeats-1)/2)
	} else if r.mayVisit(p) && !r.awaitsList(p) && !r.leavesVisit(p) {
		r.visitAt = r.ev.Now + timing.FirstPass
		r.visitor.Visit(p, timing.Forget)
	}
}

func (r *Repairer) mayVisit(p *peers.Peer) bool {
	return !p.Linked() && r.ev.Now >= r.visitAt && r.ev.Now > r.visitor.VisitEnds(p)+timing.Forget
}

// awaitsList reports whether a hub and a caller differ by a long list that the caller's own links should bring. More handshakes would crowd it out.
func (r *Repairer) awaitsList(p *peers.Peer) bool {
	switch {
	case r.hubs.HasSelf():
		return !r.hubs.Has(p.Key) && r.lead(p) > ManyKeys
	case !r.hubs.Has(p.Key), r.held.gap(p.Said.Digest).Lag <= ManyKeys, r.ev.Now-r.repairs.Read(p.Slot).differsAt >= timing.Pass:
		return false
	}
	return slices.ContainsFunc(r.hubs.Others(), func(hub *peers.Peer) bool { return hub.Linked() && hub.Said.Digest == p.Said.Digest })
}

// SettleRecheck calls off a check that was only to show whether a peer agrees, if it does by now.
func (r *Repairer) SettleRecheck(p *peers.Peer) {
	if p.RecheckDue(r.ev.Now) && r.agrees(p) {
		p.CallOff()
	}
}

// Abreast reports whether one of some sources has answered its last check, and none has barred more than this device, or suspended other keys.
func (r *Repairer) Abreast(sources []*peers.Peer) bool {
	answered := func(p *peers.Peer) bool { return p.Answering() && !r.peers.Owes(p, 1) }
	ahead := func(p *peers.Peer) bool {
		return p.Answering() && !r.agrees(p) && r.held.gap(p.Said.Digest).Side() != datagram.Ahead
	}
	return slices.ContainsFunc(sources, answered) && !slices.ContainsFunc(sources, ahead)
}
