package directory

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/network/timing"
)

// The log says where the listed hubs are, and so also which of them each voucher behind NAT links to. A voucher's record is
// news, which others must be told, only if it says something else: that a hub has moved, that there is a hub which the log
// does not list, or that a voucher has had to take other hubs. While the log lists none, every voucher's record is news.

// Listed reports whether the log lists a key as a hub's. It may be this device's, or that of a voucher no longer.
func (d *Directory) Listed(key wire.Key) bool {
	_, listed := d.view.Roster.Hub(key)
	return listed
}

// listing returns the endpoints that the log gives for a key.
func (d *Directory) listing(key wire.Key) []string {
	hub, _ := d.view.Roster.Hub(key)
	return hub.Endpoints
}

// Fetch asks a listed hub for its record, unless that is held, and reports whether it had to.
func (d *Directory) Fetch(hub wire.Key) (asked bool) {
	if asked = d.Listed(hub) && hub != d.cfg.Key && d.Location(hub) == nil; asked {
		d.ask(hub, want{Key: hub})
	}
	return asked
}

// isNews takes a voucher's record, or nil.
func (d *Directory) isNews(r *record) bool {
	switch {
	case r == nil:
		return false
	case d.Listed(r.Key):
		return len(lists.Without(r.claimed(), d.listing(r.Key))) > 0
	case r.Open, len(d.listed) == 0:
		return true
	}
	usual := d.usualHomes(r.Key)
	return len(r.Homes) > 0 && (len(r.Homes) != len(usual) || len(lists.Without(r.Homes, usual)) > 0)
}

// claimed returns a listed hub's endpoints by its own word. If its user gave none, those are its public addresses.
func (l *Location) claimed() (endpoints []string) {
	if len(l.Advertised) > 0 {
		return l.Advertised
	}
	for _, addr := range l.Addrs {
		if IsPublic(addr.Addr()) {
			endpoints = append(endpoints, addr.String())
		}
	}
	return endpoints
}

// Homes lists the hubs that a device links to, by its record or else by the log. The caller must not change the list.
func (d *Directory) Homes(key wire.Key) []wire.Key {
	if l := d.Location(key); l != nil && len(l.Homes) > 0 {
		return l.Homes
	}
	if d.Open(key) || !d.view.IsVoucher(key) {
		return nil
	}
	return d.usualHomes(key)
}

// usualHomes returns those of a voucher behind NAT that all its first choices answer.
func (d *Directory) usualHomes(voucher wire.Key) []wire.Key {
	homes, known := d.usual[voucher]
	if !known && len(d.listed) > 0 {
		homes = roster.RankHubs(voucher, d.listed)
		homes = slices.Clone(homes[:min(len(homes), MaxHomes, max(d.m, 2))])
		d.usual[voucher] = homes
	}
	return homes
}

// reviewListed follows a change of membership at once, since what is news depends on it.
func (d *Directory) reviewListed() {
	a, listed := d.view.Roster.Authority(), d.view.Roster.Hubs()
	if vouches := func(h roster.Hub) bool { return a.IsVoucher(h.Key) }; !lists.Every(listed, vouches) {
		listed = lists.Filter(listed, vouches)
	}
	if d.m == a.M() && slices.EqualFunc(listed, d.listed, roster.Hub.Equal) {
		return
	}
	// A hub may be taken off the list because it is dead, and its record would keep everyone looking for it. One that lives tells them again.
	for _, key := range lists.Without(roster.HubKeys(d.listed), roster.HubKeys(listed)) {
		if a.IsVoucher(key) && d.entries[key] != nil {
			d.SetOpen(key, false)
			d.entry(key).record = nil
		}
	}
	if d.listed, d.m, d.usual = listed, a.M(), map[wire.Key][]wire.Key{}; d.voucher {
		d.own.published = nil
	}
	d.refresh, d.reachable, d.Out.Changed = timing.Backoff{}, nil, true
}
