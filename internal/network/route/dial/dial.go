// Package dial keeps the TCP connections that a device asks for, where UDP does not reach an open peer.
package dial

import (
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/liveness"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/route/ways"
	"qmesh/internal/network/timing"
)

// maxDialled leaves room for two ports at each of a few hundred hubs.
const maxDialled = 512

// Load says which hubs are too congested for connections, as load.Budgets does.
type Load interface {
	TakeDial(*peers.Peer) bool
	KeepsToUDP(*peers.Peer) bool
	IsTight(*peers.Peer) bool
}

// A Dialer holds those connections.
type Dialer struct {
	ev       *event.Context
	peers    *peers.Table
	ways     *ways.Map
	timeouts *liveness.Timeouts
	load     Load

	dials []*dial
	// farUDPAt is when a datagram last came from beyond the LAN, at this address.
	farUDPAt time.Duration
}

// A dial is one of them.
type dial struct {
	key wire.Key
	// hop has no Stream until it is connected.
	hop event.Hop
	// asked is when dialling began, and once it has opened, when it was first turned to since a packet came on it, at heard.
	asked, heard time.Duration
	// checked is when a check was last written on it.
	checked time.Duration
	// first is the message that it was opened for, if any.
	first *packet.Packet
	// waiting is set until UDP has had its head start.
	waiting *event.Dial
}

func (d *dial) connected() bool { return d.hop.Stream != 0 }

// New returns a Dialer with none.
func New(ev *event.Context, table *peers.Table, m *ways.Map, timeouts *liveness.Timeouts, load Load) *Dialer {
	return &Dialer{ev: ev, peers: table, ways: m, timeouts: timeouts, load: load}
}

// Dial returns the connection to an open peer, if there is one. If not, or if it is silent, it races all the peer's ports.
// They have some time to take a connection, and the winner is then sent first, unless that is nil.
func (r *Dialer) Dial(p *peers.Peer, first *packet.Packet, within time.Duration) (connected []peers.Path) {
	if r.ev.Loopback || !r.ev.Dir.Open(p.Key) {
		return nil
	}
	r.Await(p)
	if d := r.connection(p.Key); d != nil {
		connected = []peers.Path{{Hop: d.hop}}
		if r.ev.Within(r.patience(p), d.asked) {
			return connected
		}
	}
	if !r.load.TakeDial(p) {
		return connected
	}
	places := r.ways.Places(p.Key, true)
	for _, place := range places {
		d := r.at(event.Hop{Addr: place.Addr})
		if d == nil {
			d = r.begin(p, directory.TargetAt(places, place.Addr), within)
		}
		if d != nil && d.key == p.Key && first != nil {
			d.first = new(*first)
			d.first.Body = slices.Clone(first.Body)
		}
	}
	return connected
}

// patience is how long a connection may be silent before another is dialled. A new one would wait in a congested hub's queue too.
func (r *Dialer) patience(p *peers.Peer) time.Duration {
	if r.load.IsTight(p) {
		return timing.Unacked
	}
	return r.timeouts.Of(p)
}

// begin returns nil if the target is not to be dialled.
func (r *Dialer) begin(p *peers.Peer, to directory.Target, within time.Duration) *dial {
	if len(r.dials) >= maxDialled || r.ev.Site.OnLink(to.Addr) {
		return nil
	}
	d := &dial{key: p.Key, hop: event.Hop{Addr: to.Addr}, asked: r.ev.Now, waiting: &event.Dial{Key: p.Key, Target: to, Within: within}}
	r.dials = append(r.dials, d)
	r.startIfDue(d)
	return d
}

// headStart is how long a dial waits for a datagram to call it off. Thousands find a hub late at once, and their connections would
// crowd out those who have no other way. A gateway never waits, so a site whose UDP has just been blocked does not either.
// Nor does a device that searches for a site which lacks hubs: that search has its own pace, and no time to spare.
func (r *Dialer) headStart() time.Duration {
	ev := r.ev
	mayLackUDP := ev.Links.Border && !ev.Within(timing.Idle, r.farUDPAt)
	if mayLackUDP || ev.Links.Enlisted || ev.View.IsVoucher(ev.Key) || ev.View.Roster.Len() <= timing.LargeMesh {
		return 0
	}
	return timing.HeadStart
}

func (r *Dialer) startIfDue(d *dial) {
	if d.waiting != nil && r.ev.Due(d.asked+r.headStart()) {
		r.ev.Out.Dials, d.waiting = append(r.ev.Out.Dials, *d.waiting), nil
	}
}

// Tend starts the dials that have waited long enough.
func (r *Dialer) Tend() {
	for _, d := range r.dials {
		r.startIfDue(d)
	}
}

// Moved ends every connection, and forgets that UDP has worked.
func (r *Dialer) Moved() {
	r.farUDPAt = 0
	r.hangUpAll(func(*dial) bool { return true })
}

// Await notes that an answer is due on a peer's connection, if it has one.
func (r *Dialer) Await(p *peers.Peer) {
	if d := r.connection(p.Key); d != nil && d.asked <= d.heard {
		d.asked = r.ev.Now
	}
}

// TakeCheck reports whether a check is worth writing on a peer's connection. While the last is unanswered the
// connection repeats that by itself, and another would only wait behind it.
func (r *Dialer) TakeCheck(p *peers.Peer) bool {
	d := r.connection(p.Key)
	if d == nil {
		return true
	}
	if d.checked > d.heard && r.ev.Within(timing.Queued, d.checked) {
		return false
	}
	d.checked = r.ev.Now
	return true
}

// Heard notes a packet from a hop.
func (r *Dialer) Heard(hop event.Hop) {
	if d := r.at(hop); d != nil {
		d.heard = r.ev.Now
	}
}

// HeardByUDP follows a datagram from a peer, which has won any race. After a probe, the answer that a dial is for may still be lost.
func (r *Dialer) HeardByUDP(p *peers.Peer, isProbe bool) {
	if r.ways.OffSite(p.Key) {
		r.farUDPAt = r.ev.Now
	}
	r.hangUpAll(func(d *dial) bool {
		if d.key != p.Key {
			return false
		}
		awaited := isProbe && d.first != nil
		return !d.connected() && !awaited || r.load.KeepsToUDP(p)
	})
}

// IsOnlyPath reports whether this device has a connection to a peer, and no other peer's path is one.
func (r *Dialer) IsOnlyPath(p *peers.Peer) bool {
	other := r.find(func(d *dial) bool {
		owner := r.peers.Owner(d.hop)
		if owner == nil || owner == p {
			return false
		}
		return d.connected() && owner.Path.Hop == d.hop
	})
	return other == nil && r.connection(p.Key) != nil
}

func (r *Dialer) find(match func(*dial) bool) *dial {
	if i := slices.IndexFunc(r.dials, match); i >= 0 {
		return r.dials[i]
	}
	return nil
}

func (r *Dialer) at(hop event.Hop) *dial { return r.find(func(d *dial) bool { return d.hop == hop }) }

func (r *Dialer) connection(key wire.Key) *dial {
	return r.find(func(d *dial) bool { return d.key == key && d.connected() })
}

// Connected takes a new connection. If that is still wanted it returns its peer, and the message that it was opened for, if any.
func (r *Dialer) Connected(key wire.Key, hop event.Hop) (_ *peers.Peer, first *packet.Packet) {
	p, d, old := r.peers.Get(key), r.at(event.Hop{Addr: hop.Addr}), r.connection(key)
	switch {
	case p == nil, d == nil, d.key != key, old != nil && old.heard > d.asked: // the old one may have answered after all
		r.Disconnected(event.Hop{Addr: hop.Addr})
		r.hangUp(hop)
		return nil, nil
	}
	r.hangUpAll(func(other *dial) bool { return other.key == key && other != d })
	first, d.hop, d.asked, d.first = d.first, hop, r.ev.Now, nil
	return p, first
}

// Disconnected says that a connection has ended, or with no Stream that a dial has failed.
func (r *Dialer) Disconnected(hop event.Hop) {
	r.dials = slices.DeleteFunc(r.dials, func(d *dial) bool { return d.hop == hop })
	if p := r.peers.Owner(hop); p != nil && hop.Stream != 0 {
		r.peers.Disprove(p, hop)
	}
}

// HangUpOn ends the connections and dials to the keys that match.
func (r *Dialer) HangUpOn(match func(wire.Key) bool) {
	r.hangUpAll(func(d *dial) bool { return match(d.key) })
}

func (r *Dialer) hangUp(hop event.Hop) {
	r.ev.Out.Hangups = append(r.ev.Out.Hangups, hop)
	r.Disconnected(hop)
}

func (r *Dialer) hangUpAll(match func(*dial) bool) {
	for _, d := range lists.Filter(r.dials, match) {
		r.hangUp(d.hop)
	}
}
