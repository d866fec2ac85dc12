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
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/overlay/place"
	"qmesh/internal/network/timing"
)

// Turns has a device's hubs take turns to send it an order: the first at once, and each other a timing.Turn later, unless the
// device has shown by then that it holds it. So one burst of loss cannot take every copy, and a hub's own burst is a quarter as long.
// A hub goes by its own clock and waits for no other, so one that lies or is dead costs a turn.
type Turns struct {
	ev    *event.Context
	peers *peers.Table
	hubs  *hubs.List
	place *place.Place
	held  *Held

	// given holds the turn that each follower has given this device.
	given *column.Column[datagram.Turn]
	waves []wave
}

// A wave is the copies of one order that are due together.
type wave struct {
	order *order
	at    time.Duration
	to    []wire.Key
}

func newTurns(ev *event.Context, table *peers.Table, list *hubs.List, at *place.Place, held *Held) *Turns {
	return &Turns{ev: ev, peers: table, hubs: list, place: at, held: held, given: column.New(&table.Slots, datagram.Turn{})}
}

// Of returns the turn that this device gives a source. The hubs of a site's borders share its turns, and come after its gateway's first.
func (t *Turns) Of(source *peers.Peer) datagram.Turn {
	const lastTurn = datagram.Turns - 1
	at := t.place
	index, last := slices.Index(at.Far, source), len(at.Far)-1
	if index < 0 || t.hubs.HasSelf() || t.ev.Near(source.Key) {
		return datagram.Turn{}
	}
	if shares := !at.Voucher && !t.ev.Around.OwnWayOut; shares && at.Border {
		before := at.Rank
		if at.Gateway != nil {
			before++
		}
		index, last = index+before, last+before
	}
	return datagram.Turn{Index: uint8(min(index, lastTurn)), Last: uint8(min(last, lastTurn)), Far: t.peers.IsFar()}
}

// Take notes the turn that a follower gives this device.
func (t *Turns) Take(p *peers.Peer, turn datagram.Turn) {
	if *t.given.Read(p.Slot) != turn {
		*t.given.Edit(p.Slot) = turn
	}
}

// checkAfter is how long after an order a follower is checked, and so sent another copy, unless it has shown by then that it holds
// the order. That is a second round of turns, at twice the pace: a follower that needs it has lost copies, or has dead hubs.
// It has the least time and a round trip to show that. A far one could show nothing in time, so it is not waited for.
func (t *Turns) checkAfter(p *peers.Peer, o *order, least time.Duration) time.Duration {
	turn := t.given.Read(p.Slot)
	first := time.Duration(turn.Index) * timing.Turn
	second := time.Duration(turn.Last+1)*timing.Turn + first/2
	if turn.Far {
		return max(second, first+least)
	}
	return max(second*time.Duration(o.waves), first*time.Duration(o.waves)+least+time.Duration(p.RTT))
}

// putOff returns those of some peers that get a new order at once, and keeps the rest for their turns.
// The far ones lead each turn, since its last copy leaves a thin uplink long after its first.
func (t *Turns) putOff(o *order, from wire.Key, keys []wire.Key) (atOnce []wire.Key) {
	var far, others [datagram.Turns][]wire.Key
	var onLAN []wire.Key
	for _, key := range lists.Without(keys, []wire.Key{from}) {
		switch turn := t.given.Read(t.peers.Get(key).Slot); {
		case t.ev.Near(key):
			onLAN = append(onLAN, key)
		case turn.Far:
			far[turn.Index] = append(far[turn.Index], key)
		default:
			others[turn.Index] = append(others[turn.Index], key)
		}
	}
	sendAfter := func(turns int, to []wire.Key) {
		if at := t.ev.Now + time.Duration(turns)*timing.Turn; turns == 0 {
			atOnce = append(atOnce, to...)
		} else if len(to) > 0 {
			t.waves = append(t.waves, wave{o, at, to})
			t.ev.Wake(at)
		}
	}
	far[0] = append(far[0], outOfTurn(slices.Concat(far[1:]...), len(keys))...)
	for i, to := range far {
		sendAfter(i, to)
	}
	o.waves = wavesFor(len(others[0]), len(o.first))
	for i, to := range others {
		for j := range o.waves {
			sendAfter(i*o.waves+j, to[len(to)*j/o.waves:len(to)*(j+1)/o.waves])
		}
	}
	return append(atOnce, onLAN...)
}

// outOfTurn returns those of some far callers that get a copy at once, as well as in their turn. They set the cut-off, so they get the
// quickest of all their hubs' copies, and the later ones outlast a burst of loss. However many say that they are far, they add little to a hub's burst.
func outOfTurn(far []wire.Key, callers int) []wire.Key {
	const few, oneIn = 16, 16
	return far[:min(len(far), max(few, callers/oneIn))]
}

// wavesFor is how many waves a turn takes. None outweighs that of an ordinary order, which a hub's router has room for.
func wavesFor(copies, bytes int) int {
	const ordinaryBytes, fewCopies = 1000, 100
	room := max(copies, fewCopies) * ordinaryBytes
	return max(1, (copies*bytes+room-1)/room)
}

// Tend sends the copies whose turn has come.
func (t *Turns) Tend() {
	t.waves = slices.DeleteFunc(t.waves, func(w wave) bool {
		due := t.ev.Due(w.at)
		if due && slices.Contains(t.held.orders, w.order) { // a suspension may have ended
			t.send(w)
		}
		return due
	})
}

func (t *Turns) send(w wave) {
	for _, key := range w.to {
		if p := t.peers.Find(key); p != nil && t.ev.View.Known(key) && t.held.mayLack(p.Said.Digest, w.order) {
			t.ev.Send(key, offer(w.order.first), datagram.Routed)
		}
	}
}
