package load

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/column"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/peers"
)

// A hub names its ration to a sender at most once in tellEvery, and the sender keeps to it for rationLasts.
const tellEvery, rationLasts = 500 * time.Millisecond, 4 * time.Second

// Rations keeps each member's relayed tunnel data to what an overfull hub has room for.
//
// The hub drops the excess, which frees its uplink. Only the senders can free its downlink, so it also tells
// those that send much, and they drop the excess before it leaves them. A light flow is never touched.
type Rations struct {
	ev    *event.Context
	peers *peers.Table

	// senders is the hub's side. untold lists those that are to be told of the ration.
	senders *column.Column[sender]
	untold  []*peers.Peer
	// relays is the sender's side. named is set once any has named a ration.
	relays *column.Column[ration]
	named  bool
}

// A ration is a rate of bytes. One that a relay named lasts until some time.
type ration struct {
	limiter *rate.Limiter
	until   time.Duration
}

// A sender is one whose data this hub relays. It has sent some bytes since it was last told of the ration.
type sender struct {
	ration
	bytes  int
	toldAt time.Duration
}

// NewRations returns a set of none.
func NewRations(ev *event.Context, table *peers.Table) *Rations {
	return &Rations{ev: ev, peers: table, senders: column.New(&table.Slots, sender{}), relays: column.New(&table.Slots, ration{})}
}

// set lets a quarter of a second's bytes pass at once, and at least two packets.
func (r *ration) set(now time.Time, bytes int) {
	burst := max(bytes/4, hubBurst)
	if r.limiter == nil {
		r.limiter = rate.NewLimiter(rate.Limit(bytes), burst)
	}
	r.limiter.SetLimitAt(now, rate.Limit(bytes))
	r.limiter.SetBurstAt(now, burst)
}

// take counts a packet, or its drop.
func (r *ration) take(ev *event.Context, pkt *packet.Packet) bool {
	ok := r.limiter.AllowN(ev.Clock(), min(pkt.Size(), r.limiter.Burst()))
	if !ok {
		ev.Drop(wire.ErrRateLimited)
	}
	return ok
}

// isData leaves out keepalives, by which a tunnel knows that its route works.
func isData(pkt *packet.Packet) bool {
	return pkt.Type == packet.Tunnel && !pkt.Sample && !pkt.Keepalive()
}

// MayRelay reports whether to pass on a packet from a peer.
func (r *Rations) MayRelay(from *peers.Peer, pkt *packet.Packet) bool {
	bytes := r.ev.Links.Ration
	if bytes == 0 || !isData(pkt) {
		return true
	}
	s := r.senders.Edit(from.Slot)
	if s.bytes += pkt.Size(); s.bytes >= bytes/4 && !r.ev.Within(tellEvery, s.toldAt) {
		s.bytes, s.toldAt, r.untold = 0, r.ev.Now, append(r.untold, from)
	}
	s.set(r.ev.Clock(), bytes)
	return s.take(r.ev, pkt)
}

// Untold returns the senders that are now to be told of this hub's ration.
func (r *Rations) Untold() (senders []*peers.Peer) {
	senders, r.untold = r.untold, nil
	return senders
}

// Take notes the ration that a relay has named. It is believed, since the relay could drop as much by itself.
func (r *Rations) Take(relay *peers.Peer, bytes int) {
	if !r.Limit(relay) {
		r.peers.Touch(relay)
	}
	named := r.relays.Edit(relay.Slot)
	named.set(r.ev.Clock(), bytes)
	named.until, r.named = r.ev.Now+rationLasts, true
}

// Limit reports whether a relay has named a ration, so that Enforce must see the data that is given to it.
func (r *Rations) Limit(relay *peers.Peer) bool { return r.relays.Find(relay.Slot) != nil }

// Enforce takes out of the outbox the data that its relay has no room for.
func (r *Rations) Enforce() {
	if r.named {
		r.ev.Out.Sends = slices.DeleteFunc(r.ev.Out.Sends, r.exceeds)
	}
}

func (r *Rations) exceeds(s event.Send) bool {
	if !isData(&s.Packet) || s.Packet.Arrived() {
		return false
	}
	relay := r.peers.Owner(s.Hop)
	if relay == nil || !r.Limit(relay) {
		return false
	}
	named := r.relays.Edit(relay.Slot)
	if r.ev.Now >= named.until {
		r.relays.Reset(relay.Slot)
		r.peers.Touch(relay)
		return false
	}
	return !named.take(r.ev, &s.Packet)
}
