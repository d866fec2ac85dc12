// Package hubs says which devices are hubs, and in which order a key ranks them.
package hubs

import (
	"maps"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/network/column"
	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/overlay/event"
	"qmesh/internal/network/overlay/peers"
)

// A List holds the hubs, as they were at the last Update.
type List struct {
	ev    *event.Context
	peers *peers.Table
	// contacts are the vouchers that the invitation names.
	contacts []wire.Key

	all    map[wire.Key]bool
	self   bool
	others []*peers.Peer
	seats  *column.Column[int]
	// view and around are what they were found from.
	view   *view.View
	around []wire.Key
}

// NewList returns an empty list.
func NewList(ev *event.Context, table *peers.Table, contacts []wire.Key) *List {
	return &List{ev: ev, peers: table, contacts: contacts, seats: column.New(&table.Slots, 0)}
}

// Update follows a change of view or of surroundings, and reports whether the hubs may have changed.
func (l *List) Update() (changed bool) {
	v := l.ev.View
	if v == l.view && slices.Equal(l.ev.Around.Hubs, l.around) {
		return false
	}
	l.view, l.around = v, l.ev.Around.Hubs
	keys := lists.Filter(l.ev.Around.Hubs, v.IsVoucher)
	switch {
	case !l.ev.Member():
		keys = slices.Concat(keys, lists.Without(l.contacts, keys))
	case len(keys) == 0: // as on one LAN
		keys = lists.Filter(v.Roster.Authority().Vouchers, v.IsVoucher)
	}
	l.all, l.others = lists.Set(keys), lists.Map(l.ev.Usable(keys), l.peers.Get)
	l.self = l.all[v.Self]
	return true
}

// Has reports whether a key is a hub's.
func (l *List) Has(key wire.Key) bool { return l.all[key] }

// HasOffSite reports whether it is that of a hub beyond this LAN.
func (l *List) HasOffSite(key wire.Key) bool { return l.all[key] && !l.ev.Near(key) }

// HasSelf reports whether this device is a hub.
func (l *List) HasSelf() bool { return l.self }

// Len counts the hubs, with this device.
func (l *List) Len() int { return len(l.all) }

// Others lists the hubs but for this device, in the order in which to look for them. The caller must not change the list.
func (l *List) Others() []*peers.Peer { return l.others }

// Contacts lists the vouchers that the invitation names.
func (l *List) Contacts() []wire.Key { return l.contacts }

// Ring lists the other hubs in key order, from this one's place on. This device must be a hub.
func (l *List) Ring() []wire.Key {
	ring := slices.SortedFunc(maps.Keys(l.all), wire.Key.Compare)
	i := slices.Index(ring, l.ev.View.Self)
	return l.ev.Usable(slices.Concat(ring[i:], ring[:i]))
}

// SetOf returns the other hubs that match, as a datagram names them.
func (l *List) SetOf(match func(*peers.Peer) bool) (set datagram.HubSet) {
	for _, hub := range l.others {
		if !match(hub) {
			continue
		}
		if i, ok := l.seatOf(hub); ok {
			set.Add(i)
		}
	}
	return set
}

// In reports whether such a set holds a hub.
func (l *List) In(set datagram.HubSet, hub *peers.Peer) bool {
	if len(set) == 0 {
		return false
	}
	i, ok := l.seatOf(hub)
	return ok && set.Has(i)
}

// seatOf returns a hub's place among the vouchers. Each tick asks for every hub's, so it first tries the last.
func (l *List) seatOf(hub *peers.Peer) (_ int, ok bool) {
	a, seat := l.ev.View.Roster.Authority(), l.seats.Edit(hub.Slot)
	if ok = *seat < len(a.Vouchers) && a.Vouchers[*seat] == hub.Key; !ok {
		*seat, ok = a.VoucherIndex(hub.Key)
	}
	return *seat, ok
}
