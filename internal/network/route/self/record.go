package self

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/ways"
	"qmesh/internal/network/timing"
)

// A Record keeps this device's record true, and knows whether the device uses its site's uplink.
type Record struct {
	ev      *event.Context
	ways    *ways.Map
	address *Address
	uplink  directory.Kbits
	source  func(netip.AddrPort) netip.Addr

	homes, awaited, borders []wire.Key
	// displaceAt is when borders gives up one that is no longer on offer, or 0.
	displaceAt time.Duration
	ownWayOut  bool
	stirs      stirs
}

// NewRecord returns one that says nothing yet. uplink is the rate that the user gave, or 0.
// source returns the address that a datagram would leave from, and may be nil.
func NewRecord(ev *event.Context, m *ways.Map, address *Address, uplink directory.Kbits, source func(netip.AddrPort) netip.Addr) *Record {
	return &Record{ev: ev, ways: m, address: address, uplink: uplink, source: source}
}

// Describe is a chore. It has the record say how this device can be reached.
func (r *Record) Describe() {
	ev := r.ev
	voucher, open := ev.View.IsVoucher(ev.Key), r.address.IsOpen()
	if voucher && open != ev.Open {
		ev.Out.Changed = true
	}
	ev.Open = open
	hubs := lists.Filter(ev.Links.Sources, func(key wire.Key) bool { return ev.Dir.Open(key) && r.ways.OffSite(key) })
	r.renewHomes(hubs)
	r.renewBorders()
	if !ev.Links.Border || ev.IsHub() || ev.Loopback {
		r.homes = nil
	}
	if voucher || ev.Site.Size() == 0 {
		r.borders, r.displaceAt = nil, 0
	}
	ev.Site.SetBorder(ev.Now, ev.IsHub() || min(len(r.homes), len(hubs)) > 0)
	l := directory.Location{Open: open, Advertised: r.address.endpoints, Addrs: r.address.Local(), Homes: r.homes, Borders: r.borders}
	if ev.IsHub() {
		l.Uplink = r.uplink
	}
	ev.ChoresAt = min(ev.ChoresAt, ev.Dir.Describe(l))
}

// renewHomes takes the hubs that answer. Once one does, the awaited ones count until they fall silent, so that the record need not change as they answer one by one.
func (r *Record) renewHomes(hubs []wire.Key) {
	awaited := lists.Filter(r.ev.Links.Awaited, r.ways.OffSite)
	offered := slices.Concat(hubs, awaited)
	r.homes, r.awaited = lists.Without(r.homes, lists.Without(r.awaited, offered)), awaited
	if len(hubs) > 0 {
		r.homes = renew(r.homes, offered, directory.MaxHomes)
	}
}

// renewBorders waits before it displaces any, since after an outage they return one by one.
func (r *Record) renewBorders() {
	ev, offered := r.ev, r.ways.Borders()
	next := renew(r.borders, offered, directory.MaxBorders)
	if gateways := lists.Filter(offered, ev.View.IsVoucher); len(gateways) > 0 && len(lists.Among(next, gateways)) == 0 {
		next = slices.Concat(gateways[:1], next[:len(next)-1]) // every hub knows the way to it
	}
	if len(lists.Without(r.borders, next)) == 0 {
		r.borders, r.displaceAt = next, 0
		return
	}
	if r.displaceAt = cmp.Or(r.displaceAt, ev.Now+timing.Chores); r.displaceAt <= ev.Now+timing.Grain {
		r.borders, r.displaceAt = next, 0
	} else {
		ev.ChoresAt = min(ev.ChoresAt, r.displaceAt)
	}
}

// renew returns up to limit of the keys on offer, old ones first. Every change is a new record, so
// the old list stands unless there is something to add to it, as it does through an outage.
func renew(old, offered []wire.Key, limit int) []wire.Key {
	keys := directory.AppendNew(lists.Among(old, offered), offered...)
	keys = keys[:min(len(keys), limit)]
	if len(lists.Without(keys, old)) == 0 {
		return old
	}
	return keys
}

// OwnWayOut reports whether this machine reaches other sites by another IPv4 network
// than the one that it shares with its gateway, such as a mobile network.
func (r *Record) OwnWayOut() bool { return r.ownWayOut }

// CheckWayOut is a chore.
func (r *Record) CheckWayOut() {
	if own := r.findOwnWayOut(); own != r.ownWayOut {
		r.ownWayOut, r.ev.Out.Changed = own, true
	}
}

func (r *Record) findOwnWayOut() bool {
	site := r.ev.Site
	subnets := lists.Filter(site.Prefixes, func(p netip.Prefix) bool { return p.Addr().Is4() })
	if len(subnets) < 2 || r.source == nil {
		return false
	}
	elsewhere := slices.DeleteFunc(slices.Clone(subnets), func(subnet netip.Prefix) bool {
		return slices.ContainsFunc(r.ev.View.Roster.Authority().Vouchers, func(key wire.Key) bool { return subnet.Contains(site.Addr(key).Addr()) })
	})
	if len(elsewhere) == len(subnets) {
		return false
	}
	for _, key := range r.ev.Dir.Reachable() {
		for _, place := range r.ways.Places(key, false) {
			if place.Addr.Addr().Is4() && !site.OnLink(place.Addr) {
				source := r.source(place.Addr)
				return slices.ContainsFunc(elsewhere, func(p netip.Prefix) bool { return p.Addr() == source })
			}
		}
	}
	return false
}

// Hubs lists the vouchers that anyone can reach, this device included, in the order in which it ranks them. So the callers of
// a dead hub all look in different places. But the first that has a TCP endpoint leads, in case this network passes nothing else.
func (r *Record) Hubs() []wire.Key {
	ev := r.ev
	hubs := ev.Dir.Hubs(r.address.IsOpen())
	if i := slices.IndexFunc(hubs, func(key wire.Key) bool { return directory.OffersTCP(ev.Dir.Endpoints(key)) }); i > 0 {
		return slices.Concat(hubs[i:i+1], hubs[:i], hubs[i+1:])
	}
	return hubs
}
