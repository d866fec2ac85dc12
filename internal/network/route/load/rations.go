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

// A sender is cut off once it has sent over twice its ration in mostExcesses periods in a row.
const period, mostExcesses = time.Second, 2

// Rations keeps each member's relayed tunnel data to what an overfull hub has room for.
//
// The hub drops the excess, which frees its uplink. Only the senders can free its downlink, so it also tells
// those that send much, and they drop the excess before it leaves them. A light flow is never touched.
// A sender that goes on regardless gets nothing relayed until it keeps to that ration, even if the others' has ended.
type Rations struct {
	ev    *event.Context
	peers *peers.Table

	// senders is the hub's side. untold lists those that are to be told of the ration.
	senders *column.Column[sender]
	untold  []Telling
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
	// It has offered some bytes in the period that began at since. known is the ration that it should have heard of by then, or 0.
	offered, known int
	since          time.Duration
	// excesses counts the periods in a row in which it has ignored that.
	excesses int
}

func (s *sender) isCutOff() bool { return s.excesses >= mostExcesses }

// endPeriod judges it. due is the sender's ration from now on.
func (s *sender) endPeriod(now time.Duration, due int) {
	if allowed := float64(s.known) * (now - s.since).Seconds(); s.known > 0 && float64(s.offered) > 2*allowed {
		s.excesses = min(s.excesses+1, mostExcesses)
	} else {
		s.excesses = 0
	}
	s.offered, s.known, s.since = 0, due, now
}

// A Telling names a ration to a sender.
type Telling struct {
	To    *peers.Peer
	Bytes int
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

func (r *ration) cost(pkt *packet.Packet) int { return min(pkt.Size(), r.limiter.Burst()) }

// take counts a packet, or its drop.
func (r *ration) take(ev *event.Context, pkt *packet.Packet) bool {
	ok := r.limiter.AllowN(ev.Clock(), r.cost(pkt))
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
	bytes := r.rationOf(from)
	if bytes == 0 || !isData(pkt) {
		return true
	}
	s := r.senders.Edit(from.Slot)
	if wasCutOff := s.isCutOff(); !r.ev.Within(period, s.since) {
		if s.endPeriod(r.ev.Now, bytes); s.isCutOff() != wasCutOff {
			r.peers.Touch(from)
		}
	}
	s.set(r.ev.Clock(), bytes)
	s.offered += s.cost(pkt)
	if s.bytes += pkt.Size(); s.bytes >= bytes/4 && !r.ev.Within(tellEvery, s.toldAt) {
		s.bytes, s.toldAt, r.untold = 0, r.ev.Now, append(r.untold, Telling{from, bytes})
	}
	if s.isCutOff() {
		r.ev.Drop(wire.ErrRateLimited)
		return false
	}
	return s.take(r.ev, pkt)
}

func (r *Rations) rationOf(p *peers.Peer) int {
	if s := r.senders.Read(p.Slot); s.isCutOff() {
		return s.known
	}
	return r.ev.Links.Ration
}

// HasCutOff reports whether a peer ignores its ration, so that MayRelay must see its data.
func (r *Rations) HasCutOff(p *peers.Peer) bool { return r.senders.Read(p.Slot).isCutOff() }

// Untold returns what the senders are now to be told.
func (r *Rations) Untold() (senders []Telling) {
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
