package search

import (
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/column"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/liveness"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/route/probe"
	"qmesh/internal/network/route/send"
	"qmesh/internal/network/route/ways"
	"qmesh/internal/network/timing"
)

// maxSpares lets two hubs fail together. mostCopied is the bytes that one search sends by them, so that a doubt cannot fill an uplink.
const maxSpares, mostCopied = 2, 64 << 10

// Spares keeps spare ways ready for each tunnel that carries a flow by relays. While its path is in doubt, each packet goes
// by those too, and WireGuard drops the copies. So the flow moves before a search has ended, and a false alarm loses nothing.
type Spares struct {
	ev       *event.Context
	peers    *peers.Table
	ways     *ways.Map
	timeouts *liveness.Timeouts
	sender   *send.Sender
	lookups  *send.Lookups
	prober   *probe.Prober

	tunnels *column.Column[spares]
}

type spares struct {
	// ways were chosen at some time, to stand in for a path.
	ways     []ways.Way
	chosenAt time.Duration
	of       peers.Path
	// left lists the relayed paths that were lately given up, the oldest first. One search may take several in turn.
	left []leftPath
}

type leftPath struct {
	peers.Path
	at time.Duration
}

// NewSpares returns a set of none.
func NewSpares(ev *event.Context, table *peers.Table, m *ways.Map, timeouts *liveness.Timeouts, sender *send.Sender, lookups *send.Lookups, prober *probe.Prober) *Spares {
	s := &Spares{ev: ev, peers: table, ways: m, timeouts: timeouts, sender: sender, lookups: lookups, prober: prober, tunnels: column.New(&table.Slots, spares{})}
	table.OnAdopt(s.leaving)
	return s
}

func (s *Spares) leaving(p *peers.Peer, next peers.Path) {
	if p.Path.Relayed() {
		t := s.tunnels.Edit(p.Slot)
		t.left = slices.DeleteFunc(t.left, func(l leftPath) bool { return l.Path == p.Path || !s.ev.Within(timing.Queued, l.at) })
		if len(t.left) <= MaxSwept {
			t.left = append(t.left, leftPath{p.Path, s.ev.Now})
		}
	}
	if t := s.tunnels.Find(p.Slot); t != nil && next.Direct() {
		t.ways, t.chosenAt = nil, 0
	}
}

// outdate has a peer's spare ways chosen again at the next Keep.
func (s *Spares) outdate(p *peers.Peer) {
	if t := s.tunnels.Find(p.Slot); t != nil {
		t.chosenAt = 0
	}
}

// Keep chooses a peer's spare ways again now and then, and keeps paths open to their hubs.
func (s *Spares) Keep(p *peers.Peer) {
	t, dir := s.tunnels.Edit(p.Slot), s.ev.Dir
	if t.of == p.Path && s.ev.Within(timing.Chores, t.chosenAt) {
		return
	}
	switch _, borders := s.ways.To(p.Key); {
	case !dir.Located(p.Key), !lists.Every(borders, dir.Located):
		s.lookups.Locate(p)
	case s.ev.Now-s.lookups.Last(p) > timing.Upgrade, slices.ContainsFunc(t.ways, s.startsInDoubt):
		s.lookups.LookUp(p)
	}
	s.choose(p)
	for _, way := range t.ways {
		s.prober.OpenPath(way[0], s.ev.Now-timing.Idle/2)
	}
}

func (s *Spares) choose(p *peers.Peer) {
	t, detours := s.tunnels.Edit(p.Slot), s.Detours(p)
	t.ways, t.of, t.chosenAt = detours[:min(len(detours), maxSpares)], p.Path, s.ev.Now
	for _, key := range slices.Concat(detours...) { // a path has only their IDs, and CrossesBarred needs their keys
		if slices.Contains(p.Path.Through(), packet.IDOf(key)) {
			s.peers.Get(key)
		}
	}
}

// copy sends a packet by a peer's spare ways, as far as a search has room.
func (s *Spares) copy(p *peers.Peer, during *search, pkt packet.Packet) {
	for _, way := range s.tunnels.Read(p.Slot).ways {
		if during.copied += pkt.Size(); during.copied <= mostCopied {
			s.sender.Via(p, way, pkt)
		}
	}
}

// Detours lists the ways to a peer, each from a hub on where that is known. Each shares as few relays as it can with the peer's path and with those before it.
func (s *Spares) Detours(p *peers.Peer) (ordered []ways.Way) {
	used := map[packet.ID]int{}
	for _, id := range p.Path.Through() {
		used[id]++
	}
	shared := func(way ways.Way) (count int) {
		for _, key := range way {
			count += used[packet.IDOf(key)]
		}
		if s.startsInDoubt(way) {
			count += 4 * packet.MaxRelays
		}
		return count + used[packet.IDOf(way[0])] // a shared hub counts twice
	}
	for all := s.fromHubs(p.Key); len(all) > 0; {
		best := slices.MinFunc(all, func(a, b ways.Way) int { return shared(a) - shared(b) })
		all, ordered = slices.DeleteFunc(all, func(way ways.Way) bool { return slices.Equal(way, best) }), append(ordered, best)
		for _, key := range best {
			used[packet.IDOf(key)]++
		}
	}
	return ordered
}

// fromHubs is Detours in no order.
func (s *Spares) fromHubs(to wire.Key) (all []ways.Way) {
	given, _ := s.ways.To(to)
	for _, way := range given {
		var starts []wire.Key
		switch {
		case len(way) == 0:
			starts = lists.Without(s.ways.Exits(), []wire.Key{to})
		case !s.ev.Dir.Open(way[0]):
			starts = s.ways.Homes(way[0])
		}
		for _, start := range lists.Filter(starts, s.ev.View.Known) {
			all = append(all, append(ways.Way{start}, way...))
		}
		if len(way) > 0 && (len(starts) == 0 || s.ev.IsHub()) {
			all = append(all, way)
		}
	}
	return all
}

func (s *Spares) startsInDoubt(way ways.Way) bool {
	hub := s.peers.Find(way[0])
	return hub != nil && s.timeouts.Doubts(hub)
}

func (s *Spares) crossesBarred(l leftPath) bool { return s.peers.CrossesBarred(l.Path) }

// LeftBarred reports whether a peer has lately left a path that has a removed relay.
func (s *Spares) LeftBarred(p *peers.Peer) bool {
	return slices.ContainsFunc(s.tunnels.Read(p.Slot).left, s.crossesBarred)
}

// ResendLeft sends again what went by such a path. The other end may hear of the removal first and move
// the tunnel, and the spare ways may fail. So the last time is once both the removal and a new path are known.
func (s *Spares) ResendLeft(p *peers.Peer) {
	if !s.LeftBarred(p) {
		return
	}
	t := s.tunnels.Edit(p.Slot)
	if since := s.ev.Now - t.left[slices.IndexFunc(t.left, s.crossesBarred)].at; since < timing.Queued {
		s.ev.Out.Resends = append(s.ev.Out.Resends, event.Resend{Key: p.Key, Within: since + s.timeouts.Of(p) + timing.MinTimeout})
	}
	if !p.Path.None() {
		t.left = slices.DeleteFunc(t.left, s.crossesBarred)
	}
}
