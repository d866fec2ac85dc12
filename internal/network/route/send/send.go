// Package send puts packets on their way, whether this device's or another's. It uses only what already stands:
// the LAN, links, and the paths between hubs. It probes nothing, so its cost is the same whatever has failed.
package send

import (
	"crypto/sha256"
	"slices"
	"time"

	"qmesh/internal/network/column"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/liveness"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/route/ways"
	"qmesh/internal/network/timing"
)

// A Sender writes packets to hops, and passes them on by relays.
type Sender struct {
	ev       *event.Context
	peers    *peers.Table
	ways     *ways.Map
	timeouts *liveness.Timeouts
	// measure is shown each packet that is about to go on a peer's own path.
	measure func(*peers.Peer, packet.Packet)

	streamed *column.Column[streamedOrder]
}

// A streamedOrder is the last order that was written on a peer's connection. A connection repeats
// what is lost by itself, so further copies would only wait behind the first, and fill the uplink that it needs.
type streamedOrder struct {
	stream uint64
	body   [sha256.Size]byte
	at     time.Duration
}

// take reports whether an order is worth writing. A copy is, once the first may have been dropped from the connection's queue.
func (s *streamedOrder) take(now time.Duration, hop event.Hop, body []byte) bool {
	next := streamedOrder{hop.Stream, sha256.Sum256(body), now}
	if s.stream == next.stream && s.body == next.body && now-s.at < timing.Queued {
		return false
	}
	*s = next
	return true
}

// New returns a Sender. It calls measure with each packet that is about to go on a peer's own path.
func New(ev *event.Context, table *peers.Table, m *ways.Map, timeouts *liveness.Timeouts, measure func(*peers.Peer, packet.Packet)) *Sender {
	return &Sender{ev: ev, peers: table, ways: m, timeouts: timeouts, measure: measure, streamed: column.New(&table.Slots, streamedOrder{})}
}

// Write puts a packet on the wire, for a hop that is or may be a peer's.
func (s *Sender) Write(p *peers.Peer, hop event.Hop, pkt packet.Packet) {
	straight := len(pkt.Relays) == 0
	if streamed := hop.Stream != 0 && straight && pkt.IsOrder(); streamed && !s.streamed.Edit(p.Slot).take(s.ev.Now, hop, pkt.Body) {
		return
	}
	limit := peers.InitialLimit(hop)
	if hop == p.Path.Hop {
		s.measure(p, pkt)
		limit = p.Limit
	}
	if anonymous := pkt.Type != packet.Message || !straight; anonymous {
		s.peers.Presume(p, hop)
	}
	if !pkt.Sample {
		relayed := slices.ContainsFunc(pkt.Relays, func(h packet.Header) bool { return h.Kind == packet.Forwarded })
		s.ev.Out.Sends = append(s.ev.Out.Sends, event.Send{Hop: hop, Limit: limit, Packet: pkt, Relayed: relayed})
	}
}

// On puts a packet on a path that has been seen to work.
func (s *Sender) On(p *peers.Peer, r peers.Path, pkt packet.Packet) {
	if r.Direct() {
		s.Write(p, r.Hop, pkt)
		return
	}
	first := s.peers.ByID(r.Relays[0])
	if first == nil || !first.Path.Direct() || s.ev.View.IsBarred(first.Key) {
		return
	}
	pkt.Relays = packet.Through(r.Through()[1:], p.Key)
	s.Write(first, first.Path.Hop, pkt)
}

// Via sends by some relays, and reaches the first as a relay would.
func (s *Sender) Via(p *peers.Peer, way ways.Way, pkt packet.Packet) {
	pkt = pkt.Wrap(packet.Introduce, p.Key)
	for _, key := range slices.Backward(way) {
		pkt = pkt.Wrap(packet.Forward, key)
	}
	s.pass(pkt, nil, p.Turn)
}

// hand gives a packet straight to a peer if that is at hand, and reports whether it was. A peer is at hand if it has been
// heard directly since a NAT could have closed, if it is on the LAN, or if both ends can be reached by anyone.
func (s *Sender) hand(p *peers.Peer, pkt packet.Packet) bool {
	followed := p.CameStraight(s.ev.Now) && p.Back != p.Path && s.isHarmless(p, &pkt)
	if followed {
		s.Write(p, p.Back.Hop, pkt)
	}
	near, bothOpen := s.ev.Site.Addr(p.Key), s.bothOpen(p)
	staysOpen := bothOpen && p.Path.UDP() && !near.IsValid()
	switch {
	case s.isSilent(p):
	case staysOpen, p.Path.Direct() && s.ev.Within(timing.Idle, p.Heard):
		s.Write(p, p.Path.Hop, pkt)
		return true
	case followed:
	case near.IsValid():
		s.Write(p, event.Hop{Addr: near}, pkt)
		return true
	case bothOpen:
		paths := s.ways.Candidates(p.Key, true)
		for _, r := range paths {
			s.Write(p, r.Hop, pkt)
		}
		return len(paths) > 0 && s.ways.SharesFamily(p.Key)
	}
	return followed
}

// isHarmless reports whether a packet may go to an address that has not answered a challenge.
// That may be forged, so nothing large goes there unless this device chose the peer.
func (s *Sender) isHarmless(p *peers.Peer, pkt *packet.Packet) bool {
	return pkt.Size() <= packet.SafeSize || pkt.Type == packet.Link || slices.Contains(s.ev.Links.Sources, p.Key)
}

// bothOpen reports whether anyone can reach both this device and a peer. With no hubs, all are taken to be.
func (s *Sender) bothOpen(p *peers.Peer) bool {
	if s.ev.Open && s.ev.Dir.Open(p.Key) {
		return true
	}
	return len(s.ev.Dir.Reachable()) == 0 && !s.ev.IsHub()
}

// isSilent reports whether the links have given a peer up, and it has not just been heard.
func (s *Sender) isSilent(p *peers.Peer) bool {
	return s.ev.Silent[p.Key] && s.ev.Now-p.Heard > timing.MinTimeout && !s.ev.Loopback
}
