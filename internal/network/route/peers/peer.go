// Package peers records each peer's path, and the hops at which it has proved to be. Any part of the
// routes may read that. What only one part needs to know of a peer goes in a column of that part's own.
package peers

import (
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/column"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/timing"
)

// A Path is one way to a peer: a hop, or relays, the nearest first. The zero value is none.
type Path struct {
	event.Hop
	Relays [packet.MaxRelays]packet.ID
}

// At returns the path by UDP to an address.
func At(addr netip.AddrPort) Path { return Path{Hop: event.Hop{Addr: addr}} }

// None reports whether it is the zero value.
func (r *Path) None() bool { return !r.Direct() && !r.Relayed() }

// Direct reports whether it has no relays, by UDP or TCP.
func (r *Path) Direct() bool { return r.Addr.IsValid() }

// UDP reports whether it is direct and no connection.
func (r *Path) UDP() bool { return r.Direct() && r.Stream == 0 }

// Relayed reports whether it has relays.
func (r *Path) Relayed() bool { return r.Relays[0] != 0 }

// Through lists them.
func (r *Path) Through() []packet.ID {
	if end := slices.Index(r.Relays[:], 0); end >= 0 {
		return r.Relays[:end]
	}
	return r.Relays[:]
}

// Name is the same at both ends of a relayed path.
func (r *Path) Name() (sum packet.ID) {
	for _, id := range r.Relays {
		sum += id
	}
	return sum
}

// InitialLimit is the size at which packets for a hop are split, until that has been measured.
func InitialLimit(hop event.Hop) int {
	if hop.Stream != 0 || hop.Addr.Addr().IsLoopback() {
		return packet.MaxSize
	}
	return packet.SafeSize
}

// A Peer is what a device knows of another key. It causes no traffic unless something is sent to it.
type Peer struct {
	Key  wire.Key
	Slot column.Slot
	// serial counts the changes of path.
	serial uint32

	// Path is where packets go, as they have since some time. Only the Table changes it.
	Path  Path
	Since time.Duration
	// Limit is the size at which they are split.
	Limit int
	RTT   timing.RTT
	// Confirmed is when the newest challenge that Path answered was made, and Took how long its last answer took.
	Confirmed, Took time.Duration
	// proven lists the hops at which the peer has answered a challenge, oldest first.
	proven []event.Hop

	// Heard is when a packet last came by Path or by a proven hop, and HeardByUDP when a message last came straight in a datagram.
	Heard, HeardByUDP time.Duration
	// Back is the way by which its last message came, at BackAt. That may have been a replay.
	Back   Path
	BackAt time.Duration
	// ChallengedAt is when it was last challenged. AskedAt is when the first probe of a hub's path left, of those since it was heard.
	ChallengedAt, AskedAt time.Duration

	// SentAt is when anything was last sent to it, and UsedAt when a tunnel's packet last passed in either direction.
	SentAt, UsedAt time.Duration
	// DataAt is when a tunnel's data was last sent, and flowAt when that was last part of a flow.
	DataAt, flowAt time.Duration
	// Turn picks the way to try next.
	Turn int

	// Invited is set if this device asked for the peer before it was heard from, and Lost when a search for it goes unanswered.
	Invited, Lost bool
	// busy and changed say that it is in the Table's lists of those names.
	busy, changed bool
}

// flowGap is the most that lies between two packets of a flow.
const flowGap = 1500 * time.Millisecond

// SendsData notes a tunnel's packet that is no keepalive.
func (p *Peer) SendsData(now time.Duration) {
	if now-p.DataAt < flowGap {
		p.flowAt = now
	}
	p.DataAt = now
}

// Proven lists the hops at which it has answered a challenge. The caller must not change the list.
func (p *Peer) Proven() []event.Hop { return p.proven }

// ProvenByUDP lists the paths straight to those.
func (p *Peer) ProvenByUDP() (paths []Path) {
	for _, hop := range p.proven {
		if r := (Path{Hop: hop}); r.UDP() {
			paths = append(paths, r)
		}
	}
	return paths
}

// Serial changes with its path.
func (p *Peer) Serial() uint32 { return p.serial }

// Works reports whether it has a path, which no search has found dead.
func (p *Peer) Works() bool { return !p.Path.None() && !p.Lost }

// CameStraight reports whether its last message came with no relay, lately, and after its path last answered.
func (p *Peer) CameStraight(now time.Duration) bool {
	return p.Back.Direct() && p.BackAt > p.Confirmed && now-p.BackAt < timing.Idle
}
