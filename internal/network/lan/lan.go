// Package lan says what a device's site is: its subnets, and the neighbours whose beacons it
// hears on them. It is pure: beacons and time in, beacons out.
package lan

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/timing"
)

// A Beacon says that a key is at the address that it came from. It is not signed, since a
// signed one could be replayed just as well: it only suggests where to send a challenge.
type Beacon struct {
	// Log stands for the log's id, so that organisations can share a LAN.
	Log uint64
	Key wire.Key
	// Run changes when the sender starts or moves, and so has forgotten its neighbours.
	Run uint64
	// Ask says who should reply, and Want names the one device if it is AskOne.
	Ask  Ask
	Want packet.ID
	// Border is set if the sender can be reached from outside the LAN at any time.
	Border bool
	_      struct{} `cbor:",toarray"`
}

// An Ask says who should reply to a beacon.
type Ask uint8

// The asks.
const (
	AskNobody Ask = iota
	AskEveryone
	AskOne
	// AskAddress is sent to one address, on the LAN or off it.
	AskAddress
	// UplinkBack wants no reply. It says that the uplink is worth trying again.
	UplinkBack
)

// Large is the number of neighbours past which a device paces what would otherwise grow with its site.
const Large = 100

// reportGap is what each further neighbour adds to the time between two reports of changes.
const reportGap = 3 * time.Millisecond

const (
	// greetings is how many times a newcomer asks everyone, unless enough reply.
	greetings, enough = 3, 3
	// maxStrangers is how many neighbours there may be beyond the number of members.
	maxStrangers = 2000
)

type neighbour struct {
	key    wire.Key
	addr   netip.AddrPort
	heard  time.Duration
	run    uint64
	border bool
	// lans has a bit for each of Site.lans on which it has been heard.
	lans uint32
}

// A place is an index of Site.neighbours.
type place int32

// A Site is one device's view of its LANs.
type Site struct {
	// Prefixes holds this machine's addresses, each with its subnet's length.
	Prefixes []netip.Prefix
	// Changed is set when Nearby changes, and BordersChanged when Borders does. Reported clears them.
	Changed, BordersChanged bool

	self     wire.Key
	log, run uint64
	rand     *rand.Rand
	// neighbours is in the order of their arrival, and places gives each one's place in it.
	neighbours []neighbour
	places     map[wire.Key]place
	// sorted holds them all in key order, and borders those that have said that they are.
	sorted, borders []place
	// keys is that of each of sorted, or nil after a change.
	keys   []wire.Key
	sample view.Sample
	// lans names all that any has been heard on.
	lans []string
	// subnet is the last that lanOf named, and subnetName its name.
	subnet     netip.Prefix
	subnetName string
	// border says that this device is one, and said whether its last broadcast said so.
	border, said bool
	// greeted counts the beacons of this run that asked everyone.
	greeted int
	// next is when this device's beacon is due, and called when any device last called for another.
	next, called time.Duration
	reported     time.Duration
}

// New returns the site of a device that has just started.
func New(self wire.Key, log wire.Hash, random *rand.Rand) *Site {
	digest := wire.Digest("path/lan/1", log)
	s := &Site{self: self, log: binary.BigEndian.Uint64(digest[:]), rand: random, places: map[wire.Key]place{}}
	s.Greet()
	return s
}

// Greet has the next few beacons ask every neighbour to reply.
func (s *Site) Greet() { s.run, s.greeted, s.next = s.rand.Uint64(), 0, 0 }

// OnLink reports whether addr is on one of this machine's subnets.
func (s *Site) OnLink(addr netip.AddrPort) bool {
	ip := addr.Addr()
	return ip.Zone() != "" || slices.ContainsFunc(s.Prefixes, func(p netip.Prefix) bool { return p.Contains(ip) })
}

// Own reports whether ip is this machine's.
func (s *Site) Own(ip netip.Addr) bool {
	return slices.ContainsFunc(s.Prefixes, func(p netip.Prefix) bool { return p.Addr() == ip })
}

// find returns a neighbour until the next one comes or goes, or nil.
func (s *Site) find(key wire.Key) *neighbour {
	if i, ok := s.places[key]; ok {
		return &s.neighbours[i]
	}
	return nil
}

// insert adds a place to a list that is in key order.
func (s *Site) insert(list []place, p place) []place {
	i, _ := slices.BinarySearchFunc(list, p, func(a, b place) int { return s.neighbours[a].key.Compare(s.neighbours[b].key) })
	return slices.Insert(list, i, p)
}

// Addr returns where a neighbour was last heard, or no address.
func (s *Site) Addr(key wire.Key) netip.AddrPort {
	if n := s.find(key); n != nil {
		return n.addr
	}
	return netip.AddrPort{}
}

// Near reports whether key is a neighbour's.
func (s *Site) Near(key wire.Key) bool { return s.find(key) != nil }

// Size counts the neighbours.
func (s *Site) Size() int { return len(s.neighbours) }

// ReportAt is when a change may next be passed on. Choosing links again takes time for each neighbour, and
// a whole site may be arriving, so a large one gathers the changes. The work in a second is then the same at any size.
func (s *Site) ReportAt() time.Duration {
	return s.reported + time.Duration(max(0, s.Size()-Large))*reportGap
}

// Reported says that the change has been passed on.
func (s *Site) Reported(now time.Duration) {
	s.Changed, s.BordersChanged, s.reported = false, false, now
}

// Nearby lists, in order, the neighbours that are not barred. Anyone on the LAN can add to it. The caller must not change it.
func (s *Site) Nearby(v *view.View) []wire.Key {
	if s.keys == nil && len(s.sorted) > 0 {
		s.keys = lists.Map(s.sorted, func(i place) wire.Key { return s.neighbours[i].key })
	}
	if s.sample.Update(v, s.keys); slices.ContainsFunc(s.sample.Others, v.IsBarred) {
		return lists.Without(s.keys, lists.Filter(s.sample.Others, v.IsBarred))
	}
	return s.keys
}

// Borders lists those of Nearby that have lately said that they can be reached from outside.
func (s *Site) Borders(now time.Duration, v *view.View) (keys []wire.Key) {
	for _, i := range s.borders {
		if n := &s.neighbours[i]; n.claims(now) && !v.IsBarred(n.key) {
			keys = append(keys, n.key)
		}
	}
	return keys
}

func (n *neighbour) claims(now time.Duration) bool {
	return n.border && now-n.heard < 3*timing.BorderBeacon
}

// interval keeps a LAN to about one beacon every timing.Beacon, whatever its size. Nothing tells a device that
// a cut in its LAN has healed, and the order that it lacks may be on the other side, so a small part beacons as often as it checks.
func (s *Site) interval() time.Duration {
	return max(timing.IdleCheck, time.Duration(len(s.neighbours))*timing.Beacon)
}

// SetBorder says whether this device is a border.
func (s *Site) SetBorder(now time.Duration, border bool) {
	if border != s.border && len(s.neighbours) > 0 {
		s.next = min(s.next, now+timing.Settle)
	}
	s.border = border
}

// Beacon returns this device's.
func (s *Site) Beacon(ask Ask, want packet.ID) packet.Packet {
	return encode(Beacon{Log: s.log, Key: s.self, Run: s.run, Ask: ask, Want: want, Border: s.border})
}

func encode(b Beacon) packet.Packet { return packet.Packet{Type: packet.Beacon, Body: wire.Encode(b)} }

// Deadline is when Announce is next due.
func (s *Site) Deadline() time.Duration { return s.next }

// Announce returns the beacon to broadcast at Deadline, if there is one.
func (s *Site) Announce(now time.Duration) (_ packet.Packet, ok bool) {
	wait, ask, claims := s.interval(), AskNobody, s.border && len(s.neighbours) > 0
	if claims {
		wait = min(wait, timing.BorderBeacon)
	}
	answered := s.greeted > 0 && s.greeted < greetings && len(s.neighbours) >= enough
	switch {
	case answered:
		s.greeted = greetings
	case s.greeted < greetings:
		s.greeted, ask = s.greeted+1, AskEveryone
	}
	if s.greeted < greetings {
		wait = time.Duration(s.greeted) * timing.Call
	}
	s.next = now + wait - time.Duration(s.rand.Int64N(int64(wait/4)))
	news := s.border != s.said
	s.said = s.border
	return s.Beacon(ask, 0), claims || news || !answered
}

// Call returns a beacon that asks for one device. Every device holds back after any calls,
// which keeps a dead peer from causing a storm.
func (s *Site) Call(now time.Duration, key wire.Key) (_ packet.Packet, ok bool) {
	if now-s.called <= timing.Call {
		return packet.Packet{}, false
	}
	s.called = now
	return s.Beacon(AskOne, packet.IDOf(key)), true
}

// BeyondBroadcast lists the members to which a broadcast must be copied. A machine that has IPv4 broadcasts only by that,
// which a neighbour with only IPv6 does not hear.
func (s *Site) BeyondBroadcast(v *view.View) (addrs []netip.AddrPort) {
	if !slices.ContainsFunc(s.Prefixes, func(p netip.Prefix) bool { return p.Addr().Is4() }) {
		return nil
	}
	for _, n := range s.neighbours {
		if n.addr.Addr().Is6() && v.Known(n.key) {
			addrs = append(addrs, n.addr)
		}
	}
	return addrs
}

// Foreign reports whether a beacon is another organisation's.
func (s *Site) Foreign(b Beacon) bool { return b.Log != s.log }

// Hear takes in a beacon, and returns the reply to its source, if there is one.
func (s *Site) Hear(now time.Duration, v *view.View, b Beacon, from netip.AddrPort) (_ packet.Packet, ok bool) {
	if s.Foreign(b) { // say only that this is another organisation
		return encode(Beacon{Log: s.log}), b.Ask == AskAddress
	}
	reply := b.Ask == AskAddress
	if b.Ask == AskOne {
		s.called, reply = now, b.Want == packet.IDOf(s.self)
	}
	s.Saw(now, v, b.Key, from)
	if n := s.find(b.Key); n != nil && n.addr == from {
		if b.Ask == AskEveryone {
			reply, n.run = n.run != b.Run, b.Run
		}
		s.setClaim(n, b.Border)
	}
	if !reply {
		return packet.Packet{}, false
	}
	return s.Beacon(AskNobody, 0), true
}

func (s *Site) setClaim(n *neighbour, border bool) {
	if n.border == border {
		return
	}
	n.border, s.BordersChanged = border, true
	s.borders = slices.DeleteFunc(s.insert(s.borders, s.places[n.key]), func(i place) bool { return !s.neighbours[i].border })
}

// Saw notes a key at an address, if that is on the LAN and there is room.
func (s *Site) Saw(now time.Duration, v *view.View, key wire.Key, addr netip.AddrPort) {
	full := len(s.neighbours) >= v.Roster.Len()+maxStrangers
	if !s.OnLink(addr) || full && !s.Near(key) && !v.Known(key) {
		return
	}
	if !s.Near(key) {
		s.places[key], s.neighbours = place(len(s.neighbours)), append(s.neighbours, neighbour{key: key})
		s.sorted, s.keys, s.Changed = s.insert(s.sorted, s.places[key]), nil, true
	}
	n := s.find(key)
	n.addr, n.heard = addr, now
	if lan := s.lanOf(addr.Addr()); lan != "" {
		if !slices.Contains(s.lans, lan) {
			s.lans = append(s.lans, lan)
		}
		bit := lanBit(slices.Index(s.lans, lan))
		n.lans, s.Changed = n.lans|bit, s.Changed || n.lans&bit == 0
	}
}

// lanBit takes all the LANs after the 31st for one.
func lanBit(i int) uint32 { return 1 << min(i, 31) }

// lanOf names a LAN by the kind of address that its beacons come from: an IPv4 subnet, or else a link.
func (s *Site) lanOf(ip netip.Addr) string {
	if i := slices.IndexFunc(s.Prefixes, func(p netip.Prefix) bool { return p.Contains(ip) }); i >= 0 && ip.Is4() {
		if s.subnet != s.Prefixes[i] {
			s.subnet, s.subnetName = s.Prefixes[i], s.Prefixes[i].Masked().String()
		}
		return s.subnetName
	}
	return ip.Zone()
}

// LANs divides Nearby among the LANs, if there are neighbours on several.
func (s *Site) LANs(v *view.View) (lans [][]wire.Key) {
	if len(s.lans) < 2 {
		return nil
	}
	on := map[string][]wire.Key{}
	for _, key := range s.Nearby(v) {
		for i, lan := range s.lans {
			if s.find(key).lans&lanBit(i) != 0 {
				on[lan] = append(on[lan], key)
			}
		}
	}
	if len(on) < 2 {
		return nil
	}
	for _, lan := range slices.Sorted(maps.Keys(on)) {
		lans = append(lans, on[lan])
	}
	return lans
}

// Lose forgets a neighbour that does not answer.
func (s *Site) Lose(key wire.Key) { s.forget(func(n *neighbour) bool { return n.key == key }) }

func (s *Site) forget(gone func(*neighbour) bool) {
	if !slices.ContainsFunc(s.sorted, func(i place) bool { return gone(&s.neighbours[i]) }) {
		return
	}
	was, order := s.neighbours, s.sorted
	s.neighbours, s.sorted, s.borders, s.keys, s.Changed = nil, nil, nil, nil, true
	clear(s.places)
	for _, i := range order {
		if n, p := &was[i], place(len(s.neighbours)); !gone(n) {
			s.neighbours, s.sorted, s.places[n.key] = append(s.neighbours, *n), append(s.sorted, p), p
			if n.border {
				s.borders = append(s.borders, p)
			}
		}
	}
}

// Expire forgets the neighbours that have missed three beacons or more.
func (s *Site) Expire(now time.Duration) {
	silence := 3 * max(s.interval(), timing.BorderBeacon)
	s.forget(func(n *neighbour) bool { return now-n.heard > silence })
	for _, i := range slices.Clone(s.borders) {
		if n := &s.neighbours[i]; !n.claims(now) {
			s.setClaim(n, false)
		}
	}
}

// Leave forgets every neighbour, as the machine has moved.
func (s *Site) Leave() {
	clear(s.places)
	s.neighbours, s.sorted, s.borders, s.keys, s.lans = nil, nil, nil, nil, nil
}
