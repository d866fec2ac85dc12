package simnet

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A NAT is how a site's hosts appear from outside. None lets a host reach its own site's outside address.
type NAT uint8

const (
	// Public hosts have addresses that anyone can reach.
	Public NAT = iota
	// Easy gives a host one outside port, and lets in only replies.
	Easy
	// Hard gives it another port for each destination.
	Hard
)

func (n NAT) String() string { return [...]string{"public", "easy", "hard"}[n] }

// An Uplink joins a site to the others. The zero value is unimpaired. Each figure
// applies in both directions, so a packet between two sites meets both sites'.
type Uplink struct {
	// Jitter adds up to that much to Delay, and reorders nothing.
	Delay, Jitter time.Duration
	// Loss is the fraction of packets lost. With Burst they go in outages of that length.
	Loss  float64
	Burst time.Duration
	// Up and Down are in bits a second, and zero for no limit. A packet that would
	// wait longer than Queue, 100 ms by default, is dropped.
	Up, Down int64
	Queue    time.Duration
	NAT      NAT
	// Subnet tells private ranges apart: 0 is 192.168.0.0/16, and n is 10.n.0.0/16.
	Subnet uint8
	// NATTimeout closes a UDP mapping that has sent nothing. The default is 30 s.
	NATTimeout time.Duration
	// NoUDP drops all UDP. OnlyPort, if set, is the only port that may be dialled over TCP.
	NoUDP    bool
	OnlyPort uint16
	// Off drops everything.
	Off bool
}

// Traffic counts IP bytes.
type Traffic struct{ In, Out uint64 }

// Total adds both directions.
func (t Traffic) Total() uint64 { return t.In + t.Out }

type direction int

const (
	in direction = iota
	out
)

// A Site is a LAN and its uplink.
type Site struct {
	// Index counts sites from 0.
	Index int

	net    *Net
	uplink Uplink
	// nics holds the interface in each slot of the LAN, or nil. Slot 0 stays empty.
	nics      []*nic
	forwarded *nic
	// generation is part of the NAT's outside address.
	generation uint32
	slots      uint32
	lanes      [2]lane
	// dials holds the connections opened from here that the router may still remember.
	dials []*Conn
}

// A lane is one direction of an uplink.
type lane struct {
	// free is when its queue will be empty, and last when its newest packet comes out.
	free, last time.Duration
	bytes      uint64
}

// AddSite adds a site with no hosts.
func (n *Net) AddSite(u Uplink) *Site {
	if len(n.sites) == maxSites {
		panic("simnet: too many sites")
	}
	s := &Site{Index: len(n.sites), net: n, uplink: u, nics: []*nic{nil}, slots: fewSlots}
	n.sites = append(n.sites, s)
	return s
}

// AddLargeSite is AddSite with room for 4,000 hosts. Their addresses and ports repeat sooner.
func (n *Net) AddLargeSite(u Uplink) *Site {
	s := n.AddSite(u)
	s.slots = manySlots
	return s
}

// Uplink returns the site's settings.
func (s *Site) Uplink() Uplink { return s.uplink }

// Set replaces the site's settings, and tells nobody. It cannot change the LAN's addresses.
func (s *Site) Set(u Uplink) {
	if (u.NAT == Public) != (s.uplink.NAT == Public) || u.Subnet != s.uplink.Subnet {
		panic("simnet: a site cannot change its subnet")
	}
	s.uplink = u
}

// Renumber gives the site's NAT a new outside address and empties it. Nobody is told.
func (s *Site) Renumber() {
	s.generation++
	for _, c := range s.nics {
		if c != nil && s.uplink.NAT != Public {
			c.forget()
		}
	}
}

// Traffic returns what has crossed the uplink.
func (s *Site) Traffic() Traffic { return Traffic{In: s.lanes[in].bytes, Out: s.lanes[out].bytes} }

// tcpEntry is how long a router remembers a connection after its last packet, as Linux does one that is closed or unanswered.
const tcpEntry = 2 * time.Minute

// A host dials again from the port of a dial that had no answer, for portLife and up to portSpread more.
const portLife, portSpread = 2 * time.Minute, 10 * time.Minute

// remember makes an entry for a dial, unless it takes over an earlier one's.
func (s *Site) remember(c *Conn) {
	i := slices.IndexFunc(s.dials, func(o *Conn) bool {
		failed := o.state == dead && !o.greeted()
		return o.nic == c.nic && o.Remote == c.Remote && failed && s.net.now <= o.portUntil
	})
	if i < 0 {
		c.portUntil = s.net.now + portLife + time.Duration(s.net.random.Int64N(int64(portSpread)))
		s.dials = append(s.dials, c)
	} else {
		c.portUntil, s.dials[i] = s.dials[i].portUntil, c
	}
}

// Entries counts what a NAT remembers of the flows that its hosts began: one for each destination
// of a host's datagrams, and one for each source port of its dials.
func (s *Site) Entries() int {
	now := s.net.now
	s.dials = slices.DeleteFunc(s.dials, func(c *Conn) bool { return now-c.sentAt > tcpEntry })
	count := len(s.dials)
	for _, c := range s.nics {
		if c != nil {
			maps.DeleteFunc(c.mappings, func(_ uint64, m mapping) bool { return m.until <= now })
			count += len(c.mappings)
		}
	}
	return count
}

// cross takes a packet over the uplink, and returns when it comes out.
func (s *Site) cross(d direction, e *event) (due time.Duration, ok bool) {
	u, l, now := &s.uplink, &s.lanes[d], s.net.now
	if u.Off || u.NoUDP && e.segment.to == nil {
		return 0, false
	}
	due = now
	if rate := [2]int64{in: u.Down, out: u.Up}[d]; rate > 0 {
		if l.free-now > cmp.Or(u.Queue, 100*time.Millisecond) {
			return 0, false
		}
		l.free = max(l.free, now) + time.Duration(int64(e.size)*8*int64(time.Second)/rate)
		due = l.free
	}
	l.bytes += uint64(e.size)
	if s.net.OnUplink != nil {
		s.net.OnUplink(s, e.body, e.size)
	}
	if s.loses() {
		return 0, false
	}
	due += u.Delay
	if u.Jitter > 0 {
		due += time.Duration(s.net.random.Int64N(int64(u.Jitter)))
	}
	l.last = max(l.last, due)
	return l.last, true
}

// loses decides one packet's fate. An outage depends only on the seed, the site and the time.
func (s *Site) loses() bool {
	switch u := &s.uplink; {
	case u.Loss == 0:
		return false
	case u.Burst == 0:
		return s.net.random.Float64() < u.Loss
	default:
		draw := mix(mix(s.net.seed+uint64(s.Index)<<32) + uint64(s.net.now/u.Burst))
		return float64(draw>>11)/(1<<53) < u.Loss
	}
}
