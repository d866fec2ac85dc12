// Package ways says at which addresses, and by which relays, a device may be reached. It goes by
// the directory, the LAN and the links, and knows nothing of who has answered.
package ways

import (
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/timing"
)

// A Way lists relays, the nearest first. With none, it leads to a voucher, whose way every hub knows.
type Way = []wire.Key

// A Map answers those questions.
type Map struct {
	ev *event.Context
	// newWay is the hub or the neighbour through which a new way out was found, at newWayAt.
	newWay   wire.Key
	newWayAt time.Duration
}

// New returns one.
func New(ev *event.Context) *Map { return &Map{ev: ev} }

// SetNewWay says that a new way out of the site leads through a key.
func (m *Map) SetNewWay(key wire.Key) { m.newWay, m.newWayAt = key, m.ev.Now }

// NewWay returns that key, until the older ways have had time to fall silent.
func (m *Map) NewWay() (_ wire.Key, ok bool) { return m.newWay, m.ev.Within(timing.Early, m.newWayAt) }

// To lists the relays by which a device says that it can be reached: a hub that it links to, or a border and a hub of
// that. missing lists the borders whose records would give more.
func (m *Map) To(key wire.Key) (ways []Way, missing []wire.Key) {
	v, dir := m.ev.View, m.ev.Dir
	for _, home := range m.Homes(key) {
		ways = append(ways, Way{home})
	}
	if l := dir.Location(key); l != nil {
		for _, border := range l.Borders {
			if !m.mayRelay(border) {
				continue
			}
			if v.IsVoucher(border) {
				ways = append(ways, Way{border})
			} else {
				for _, home := range m.Homes(border) {
					ways = append(ways, Way{home, border})
				}
			}
			if !m.IsHub(border) { // every device knows where a hub is
				missing = append(missing, border)
			}
		}
	}
	if v.IsVoucher(key) {
		ways = append(ways, nil)
	}
	return ways, missing
}

func (m *Map) mayRelay(key wire.Key) bool { return m.ev.View.Known(key) && key != m.ev.Key }

// IsHub reports whether another device is one.
func (m *Map) IsHub(key wire.Key) bool { return m.ev.View.IsVoucher(key) && m.ev.Dir.Open(key) }

// Homes lists the hubs that a device links to, but for this one. Those that are silent count only
// if all are, since a neighbour or another hub may reach what this device cannot.
func (m *Map) Homes(key wire.Key) []wire.Key {
	homes := lists.Filter(m.ev.Dir.Homes(key), m.mayRelay)
	if answering := lists.Without(homes, m.ev.Links.Silent); len(answering) > 0 {
		return answering
	}
	return homes
}

// OffSite reports whether a key is no neighbour's.
func (m *Map) OffSite(key wire.Key) bool { return !m.ev.Site.Near(key) }

// Exits lists the next steps towards the hubs: this device's own links off site, or else its gateway and its site's borders.
func (m *Map) Exits() []wire.Key {
	if far := lists.Filter(m.ev.Links.Sources, m.OffSite); len(far) > 0 {
		return far
	}
	return m.Borders()
}

// Borders lists the neighbours through which this device can reach other sites and be reached: its gateway first.
func (m *Map) Borders() []wire.Key {
	ev := m.ev
	gateways := lists.Filter(ev.Links.Sources, func(key wire.Key) bool { return ev.Site.Near(key) && ev.View.IsVoucher(key) })
	others := lists.Filter(ev.Site.Borders(ev.Now, ev.View), func(key wire.Key) bool { return ev.View.Known(key) && !ev.Silent[key] })
	return directory.AppendNew(gateways, others...)
}

// StepsTo lists the devices that are nearer to a key than this one, in groups of equals, the best first.
func (m *Map) StepsTo(key wire.Key) [][]wire.Key {
	dir := m.ev.Dir
	switch {
	case !m.ev.IsHub():
		return [][]wire.Key{m.bridges(m.Exits(), key), m.Exits(), m.Borders()}
	case dir.Open(key):
		return [][]wire.Key{m.bridges(m.Exits(), key), m.bridges(dir.Reachable(), key), m.Exits()}
	}
	homes := m.Homes(key)
	if len(homes) == 0 || slices.ContainsFunc(homes, m.SharesFamily) {
		return [][]wire.Key{homes}
	}
	return [][]wire.Key{m.bridges(dir.Reachable(), homes[0]), homes}
}

// Shortcut returns the hub that this device has just reached by TCP, if a packet for a key should go by that.
func (m *Map) Shortcut(to wire.Key) (hub wire.Key, ok bool) {
	switch hub, ok = m.NewWay(); {
	case !ok, m.ev.IsHub(), !m.OffSite(hub), to == hub:
		return hub, false
	}
	return hub, m.ev.View.IsVoucher(to) && m.OffSite(to)
}

// Candidates lists the UDP addresses at which a device may be, or with fixed only its endpoints if it has any.
func (m *Map) Candidates(key wire.Key, fixed bool) (paths []peers.Path) {
	if near := m.ev.Site.Addr(key); near.IsValid() {
		paths = append(paths, peers.At(near))
	}
	for _, place := range m.Places(key, fixed) {
		if !place.TCPOnly {
			paths = directory.AppendNew(paths, peers.At(place.Addr))
		}
	}
	return paths
}

// Places lists those that it gives itself, for TCP too.
func (m *Map) Places(key wire.Key, fixed bool) []directory.Place {
	places := slices.DeleteFunc(m.ev.Dir.Places(key), func(place directory.Place) bool { return !m.WorthTrying(place.Addr) })
	if fixed && len(places) > 0 && places[0].Fixed {
		return slices.DeleteFunc(places, func(place directory.Place) bool { return !place.Fixed })
	}
	return places
}

// WorthTrying reports whether an address that someone gave could be another host's on the underlay.
func (m *Map) WorthTrying(addr netip.AddrPort) bool {
	ip, site := addr.Addr(), m.ev.Site
	_, overlay := m.ev.View.Roster.ByAddr(ip)
	switch {
	case addr.Port() == 0, ip.Is4In6(), ip.Zone() != "", overlay && !site.OnLink(addr):
		return false
	case addr.Port() == m.ev.Listen.Port() && site.Own(ip): // private ranges repeat from site to site
		return false
	}
	return ip.IsLoopback() || ip.IsGlobalUnicast() && !m.ev.Loopback
}
