package path

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/wire"
)

// A beacon says that a key is at the address that it came from. It is not signed,
// since a signed one could be replayed just as well: it only suggests where to send
// a challenge.
type beacon struct {
	// Log stands for the log's id, so that organisations can share a LAN.
	Log uint64
	Key wire.Key
	// Run changes when the sender starts or moves, and so has forgotten its neighbours.
	Run uint64
	// Ask says who should reply, and Want names the one device if it is askOne.
	Ask  ask
	Want id
	// Door is set if the sender can be reached from outside the LAN at any time.
	Door bool
	_    struct{} `cbor:",toarray"`
}

type ask uint8

const (
	askNobody ask = iota
	askEveryone
	askOne
	// askAddress is sent to one address, on the LAN or off it, by Hail.
	askAddress
	// askUplink wants no reply. It says that the uplink is worth trying again.
	askUplink
)

type neighbour struct {
	key   wire.Key
	addr  netip.AddrPort
	heard time.Duration
	run   uint64
	door  bool
}

type lan struct {
	log        uint64
	run        uint64
	neighbours map[id]*neighbour
	door       bool
	// asks counts the announcements still to make that ask for replies. The next is at nextAt.
	asks   int
	nextAt time.Duration
	// calledAt is when any device on the LAN last called out for another.
	calledAt time.Duration
	hails    map[*hail]struct{}
}

const maxAsks = 3

// doorEvery is how often a door says so. Its neighbours stop naming it after three misses.
const doorEvery = 30 * time.Second

// maxNearStrangers is how many neighbours there may be beyond the number of members.
const maxNearStrangers = 2000

func newLAN(log wire.Hash) lan {
	digest := wire.Digest("path/lan/1", log)
	l := lan{log: binary.BigEndian.Uint64(digest[:]), neighbours: map[id]*neighbour{}, hails: map[*hail]struct{}{}}
	l.startAsking()
	return l
}

func (l *lan) startAsking() { l.run, l.asks, l.nextAt = rand.Uint64(), maxAsks, 0 }

func (l *lan) addr(key wire.Key) (netip.AddrPort, bool) {
	if n := l.neighbours[idOf(key)]; n != nil && n.key == key {
		return n.addr, true
	}
	return netip.AddrPort{}, false
}

// interval keeps a LAN to about one beacon in four seconds, whatever its size.
func (l *lan) interval() time.Duration {
	if len(l.neighbours) == 0 {
		return 2 * time.Minute
	}
	return max(doorEvery, time.Duration(len(l.neighbours))*4*time.Second)
}

// Nearby lists, in order, the keys heard on this LAN that are not barred. Anyone on the
// LAN can add to it, and it includes strangers.
func (m *Mux) Nearby() []wire.Key { return m.nearby(func(*neighbour) bool { return true }) }

// Doors lists those of Nearby that say that they can be reached from outside: the gateway and its scouts.
func (m *Mux) Doors() []wire.Key { return m.nearby(func(n *neighbour) bool { return n.door }) }

func (m *Mux) nearby(wanted func(*neighbour) bool) []wire.Key {
	m.lock()
	defer m.mu.Unlock()
	var keys []wire.Key
	for _, n := range m.lan.neighbours {
		if wanted(n) && !m.view.IsBarred(n.key) {
			keys = append(keys, n.key)
		}
	}
	slices.SortFunc(keys, wire.Key.Compare)
	return keys
}

func (m *Mux) beacon(a ask, want id) []byte {
	b := beacon{Log: m.lan.log, Key: m.key, Run: m.lan.run, Ask: a, Want: want, Door: m.claimsDoor()}
	return append([]byte{typeBeacon}, wire.Encode(b)...)
}

func (m *Mux) broadcast(a ask, want id) {
	if !m.loopback {
		packet := m.beacon(a, want)
		m.stats.Control.sent(1, len(packet))
		m.socket.Broadcast(packet)
	}
}

// announce broadcasts this device's beacon when it is due.
func (m *Mux) announce() {
	l := &m.lan
	if m.loopback || !m.due(l.nextAt) {
		return
	}
	wait, a := l.interval(), askNobody
	if m.announcesDoor() && l.door {
		wait = doorEvery
	}
	// Asking again is for when the first was lost, which a few replies rule out.
	answered := l.asks > 0 && l.asks < maxAsks && len(l.neighbours) >= 3
	if answered {
		l.asks = 0
	}
	if l.asks > 0 {
		if l.asks, a = l.asks-1, askEveryone; l.asks > 0 {
			wait = time.Duration(maxAsks-l.asks) * time.Second
		}
	}
	l.nextAt = m.now + wait*3/4 + rand.N(wait/4)
	m.wake(l.nextAt)
	if !answered || l.door && m.announcesDoor() {
		m.broadcast(a, 0)
	}
}

// announcesDoor reports whether neighbours may need this device as a door. Where
// everyone is open, nobody needs one.
func (m *Mux) announcesDoor() bool {
	return len(m.lan.neighbours) > 0 && (!m.self.open || m.self.voucher)
}

// claimsDoor reports whether beacons say that this device is a door. One that is seldom
// heard does not, since it would come and go in its neighbours' records.
func (m *Mux) claimsDoor() bool {
	return m.lan.door && (m.announcesDoor() || len(m.lan.neighbours) == 0 || m.lan.interval() < 3*doorEvery)
}

// gatewayNearby reports whether this device's first anchor is on its LAN.
func (m *Mux) gatewayNearby() bool {
	if m.self.voucher || len(m.self.anchors) == 0 {
		return false
	}
	_, near := m.lan.addr(m.self.anchors[0])
	return near
}

// callOut asks the LAN for p. Every device holds back after any does so, which keeps
// a dead peer from causing a storm.
func (m *Mux) callOut(p *peer, early bool) {
	if m.now-m.lan.calledAt > time.Second && (m.pressed(p) || early && m.onLink(p.route.addr)) {
		m.lan.calledAt = m.now
		m.broadcast(askOne, idOf(p.key))
	}
}

func (m *Mux) setDoor(door bool) {
	l := &m.lan
	if door != l.door && m.announcesDoor() {
		l.nextAt = min(l.nextAt, m.now+settle)
	}
	l.door = door
}

// doors picks the neighbours through which outsiders can reach this device: vouchers,
// then those already published, then others.
func (m *Mux) doors() (keys []wire.Key) {
	if m.self.open {
		return nil
	}
	for _, n := range m.lan.neighbours {
		if n.door && m.now-n.heard < 3*doorEvery && m.view.Known(n.key) {
			keys = append(keys, n.key)
		}
	}
	rank := func(key wire.Key) int {
		switch {
		case m.view.IsVoucher(key):
			return 0
		case slices.Contains(m.self.doors, key):
			return 1
		}
		return 2
	}
	slices.SortFunc(keys, func(a, b wire.Key) int { return cmp.Or(rank(a)-rank(b), a.Compare(b)) })
	keys = keys[:min(len(keys), maxDoors)]
	slices.SortFunc(keys, wire.Key.Compare)
	return keys
}

func (m *Mux) receiveBeacon(body []byte, from origin) {
	addr := from.route.addr
	b, err := wire.Decode[beacon](body)
	if err != nil || !addr.IsValid() {
		m.drop(wire.ErrMalformed)
		return
	}
	if b.Key == m.key || m.view.IsBarred(b.Key) || !m.limits.source(m, from) {
		return
	}
	for h := range m.lan.hails {
		h.offer(b, addr)
	}
	if b.Log != m.lan.log {
		if b.Ask == askAddress { // say only that this is another organisation
			m.writeWhole(from.route, append([]byte{typeBeacon}, wire.Encode(beacon{Log: m.lan.log})...))
		}
		return
	}
	reply := b.Ask == askAddress || b.Ask == askOne && b.Want == idOf(m.key)
	switch {
	case b.Ask == askOne:
		m.lan.calledAt = m.now
	case b.Ask == askUplink && m.uplink.down && m.onLink(addr):
		m.uplink.retryAt, m.uplink.dialAt = m.now, m.now
		m.wake(m.now + rand.N(firstGap))
	}
	if n := m.sawNeighbour(b.Key, addr); n != nil {
		reply = reply || n.run != b.Run && b.Ask == askEveryone
		if b.Ask == askEveryone {
			n.run = b.Run
		}
		if n.door != b.Door && !m.self.open {
			m.review(settle)
		}
		n.door = b.Door
		// A peer that is in use, and is now on the LAN, should leave the uplink at once.
		if p := m.find(b.Key); p != nil && (p.search != nil || p.route != route{} && p.route.addr != addr && !m.onLink(p.route.addr)) {
			m.challenge(p, from.route, probe{Opening: true})
		}
	}
	if reply {
		m.writeWhole(from.route, m.beacon(askNobody, 0))
	}
}

// sawNeighbour returns nil if addr is not on the LAN, or there is no room.
func (m *Mux) sawNeighbour(key wire.Key, addr netip.AddrPort) *neighbour {
	l := &m.lan
	n := l.neighbours[idOf(key)]
	known := m.view.Known(key)
	switch {
	case !m.onLink(addr):
		return nil
	case n != nil && n.key == key:
	case !known && (n != nil || len(l.neighbours) >= m.view.Roster.Len()+maxNearStrangers):
		return nil
	default:
		n = &neighbour{key: key}
		l.neighbours[idOf(key)] = n
		if len(l.neighbours) == 1 {
			l.nextAt = min(l.nextAt, m.now+doorEvery)
		}
		m.notify()
	}
	n.addr, n.heard = addr, m.now
	return n
}

// lostNeighbour forgets a key that does not answer, and reports whether it was nearby.
func (m *Mux) lostNeighbour(key wire.Key) bool {
	_, near := m.lan.addr(key)
	if near {
		delete(m.lan.neighbours, idOf(key))
		m.notify()
	}
	return near
}

func (m *Mux) forgetNeighbours() {
	before, silence := len(m.lan.neighbours), 3*m.lan.interval()
	maps.DeleteFunc(m.lan.neighbours, func(_ id, n *neighbour) bool { return m.now-n.heard > silence })
	if len(m.lan.neighbours) < before {
		m.notify()
	}
}
