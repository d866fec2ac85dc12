package search

import (
	"bytes"
	"slices"
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/column"
	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/overlay/event"
	"qmesh/internal/network/overlay/hubs"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/overlay/place"
	"qmesh/internal/network/timing"
)

// Doors knows at which hubs a device may knock.
//
// Any one device of a large site may have a way to a silent hub that passes only TCP, so each follows an unanswered look with a knock.
// But a hub that is only stalled or overloaded would accept them all, and be buried in handshakes. So the borders, which dial
// anyway, tell their LAN which hubs are closed to them: those that take no connection, or have long taken them in vain.
// The others knock only there.
type Doors struct {
	ev    *event.Context
	peers *peers.Table
	hubs  *hubs.List
	place *place.Place
	asker Asker

	doors *column.Column[door]
	// told holds what each neighbour last said is closed, and closed what this device did.
	told   *column.Column[closedList]
	closed datagram.HubSet
}

// A door is what has been learnt of a hub's TCP ports since it was last heard.
type door struct {
	// The last dial is judged at judgeAt, by when the hub last took a connection.
	judgeAt, acceptedAt time.Duration
	// impostor is set if some other machine took that one.
	closed, impostor bool
	// muteSince is when it took the first of the connections that it has taken in a row.
	muteSince time.Duration
	// knockAt is when a knock follows the last look, or pace.Never.
	knockAt time.Duration
}

type closedList struct {
	hubs datagram.HubSet
	at   time.Duration
}

// NewDoors returns doors of which none has been tried.
func NewDoors(ev *event.Context, table *peers.Table, list *hubs.List, at *place.Place, asker Asker) *Doors {
	return &Doors{
		ev: ev, peers: table, hubs: list, place: at, asker: asker, told: column.New(&table.Slots, closedList{}),
		doors: column.New(&table.Slots, door{judgeAt: pace.Never, acceptedAt: event.LongAgo, knockAt: pace.Never}),
	}
}

// Accepted says that the machine at a hub's address has taken a connection, or without mayBeHub that it was some other machine.
func (d *Doors) Accepted(now time.Duration, hub *peers.Peer, mayBeHub bool) {
	door := d.doors.Edit(hub.Slot)
	if door.impostor = !mayBeHub; door.impostor {
		return
	}
	if now-door.acceptedAt > timing.Mute {
		door.muteSince = now
	}
	door.acceptedAt = now
}

func (d *Doors) heard(p *peers.Peer) { d.doors.Reset(p.Slot) }

// dialled follows a Wide ask.
func (d *Doors) dialled(p *peers.Peer) {
	if d.place.PlainBorder() && d.hubs.Has(p.Key) && CrowdAt(&d.place.Site, d.hubs).Large() {
		door := d.doors.Edit(p.Slot)
		door.judgeAt = min(door.judgeAt, d.ev.Now+peers.LateAfter*d.peers.Timeout(p))
	}
}

func (d *Doors) knockUnlessHeard(hub *peers.Peer) {
	d.doors.Edit(hub.Slot).knockAt = d.ev.Now + d.peers.Timeout(hub)
}

// Tend works out which hubs are closed, passes on any change, and makes the knocks that are due.
func (d *Doors) Tend() {
	for _, hub := range d.hubs.Others() {
		if d.ev.Due(d.doors.Read(hub.Slot).judgeAt) {
			door := d.doors.Edit(hub.Slot)
			door.judgeAt, door.closed = pace.Never, !d.mayBeStalled(hub, door)
		}
	}
	if closed := d.findClosed(); !bytes.Equal(closed, d.closed) {
		d.closed = closed
		for _, p := range d.peers.All() {
			d.tell(p)
		}
	}
	for _, hub := range d.hubs.Others() {
		if d.ev.Due(d.doors.Read(hub.Slot).knockAt) {
			d.knock(hub)
		}
	}
}

// mayBeStalled reports whether a hub takes connections, and has not been mute for so long that a middlebox may be taking them.
func (d *Doors) mayBeStalled(hub *peers.Peer, door *door) bool {
	takes := d.ev.Now-door.acceptedAt <= timing.Claim+peers.LateAfter*d.peers.Timeout(hub) // no port is dialled again while its handshake waits
	return takes && !door.impostor && d.ev.Now-door.muteSince <= timing.Mute
}

// findClosed goes by a border's own dials. Any other device goes by most of its neighbours, as it does for silent hubs.
func (d *Doors) findClosed() datagram.HubSet {
	if d.place.Border {
		return d.hubs.SetOf(func(hub *peers.Peer) bool { return hub.Silent() && d.doors.Read(hub.Slot).closed })
	}
	if !slices.ContainsFunc(d.place.Sources, func(p *peers.Peer) bool { return len(d.told.Read(p.Slot).hubs) > 0 }) {
		return nil
	}
	lower := d.place.LowerSources(d.ev)
	return d.hubs.SetOf(func(hub *peers.Peer) bool {
		return peers.Most(lower, func(p *peers.Peer) bool {
			told := d.told.Read(p.Slot)
			return d.hubs.In(told.hubs, hub) && d.ev.Now-told.at < timing.Idle
		})
	})
}

// Remind follows a peer's ask, and tells it again of any closed hubs.
func (d *Doors) Remind(p *peers.Peer) {
	if len(d.closed) > 0 {
		d.tell(p)
	}
}

func (d *Doors) tell(p *peers.Peer) {
	if d.peers.FollowsOnLAN(p) && d.ev.View.Known(p.Key) {
		closed := datagram.HubSet{0}.Union(d.closed) // no datagram is empty
		d.ev.Send(p.Key, datagram.Message{Kind: datagram.Closed, ClosedHubs: closed}, datagram.Routed)
	}
}

// Take notes which hubs a neighbour says are closed.
func (d *Doors) Take(from wire.Key, closed datagram.HubSet) {
	if p := d.peers.Find(from); p != nil && d.ev.Near(from) {
		*d.told.Edit(p.Slot) = closedList{bytes.Clone(closed), d.ev.Now}
		d.ev.Wake(d.ev.Now)
	}
}

// knock repeats the last look by TCP. The borders' word may still be on its way, so it waits for that until the next look.
func (d *Doors) knock(hub *peers.Peer) {
	door := d.doors.Edit(hub.Slot)
	door.knockAt = pace.Never
	switch {
	case d.hubs.In(d.closed, hub):
		d.asker.Repeat(hub, datagram.Knock)
	case d.ev.Now-hub.AskedAt() < timing.Idle:
		door.knockAt = d.ev.Now + timing.KnockAgain
		d.ev.Wake(door.knockAt)
	}
}
