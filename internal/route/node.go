package route

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"time"

	"qmesh/internal/directory"
	"qmesh/internal/lan"
	"qmesh/internal/pace"
	"qmesh/internal/packet"
	"qmesh/internal/timing"
	"qmesh/internal/view"
	"qmesh/internal/wire"
)

// epoch is added to the caller's times, so that a zero time is always long ago.
const epoch = 24 * time.Hour

// A Node is one device's routes. It is not safe for concurrent use. After each call that takes
// the time, which must never go back, call Flush, and then Tick at the Deadline.
type Node struct {
	cfg      Config
	loopback bool
	// secret keys the challenges in probes.
	secret [32]byte
	site   *lan.Site
	dir    *directory.Directory

	// now and view are read once, so one event sees one time and one membership.
	now   time.Duration
	view  *view.View
	out   Effects
	stats Stats

	peers map[packet.ID]*peer
	// sources says who answered a challenge at each hop.
	sources map[Hop]*peer
	// busy holds the peers with a search or a measurement under way, and changed those with a new Snapshot.
	busy, changed []*peer
	// early holds packets that came from a source before it had proved itself, and proved is set when one has.
	early  []early
	proved bool
	dials  []*dial
	hails  map[Hop]*lan.Beacon

	self   self
	uplink uplink
	limits limits

	started, deadline, ticked, choresAt, swept time.Duration
}

// New returns the Node of a device that has just started. Call SetPrefixes next.
func New(cfg Config, now time.Duration) *Node {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	n := &Node{
		cfg: cfg, loopback: cfg.Listen.Addr().IsLoopback(), secret: randomBytes(cfg.Rand), site: lan.New(cfg.Key, cfg.Log, cfg.Rand),
		now: epoch + now, view: cfg.View(), stats: Stats{Drops: map[wire.Refusal]uint64{}},
		peers: map[packet.ID]*peer{}, sources: map[Hop]*peer{}, hails: map[Hop]*lan.Beacon{},
		limits: newLimits(cfg.Rand.Uint64()), started: epoch + now, deadline: epoch + now,
	}
	n.dir, n.cfg.Saved = directory.New(cfg.Config, peers{n}, n.now, n.view), nil
	return n
}

// peers is a Node as its directory reads it.
type peers struct{ n *Node }

func (v peers) Routed(key wire.Key) bool { return v.n.routed(key) }
func (v peers) Near(key wire.Key) bool   { return v.n.site.Near(key) }
func (v peers) Links() []wire.Key        { return v.n.self.links }
func (v peers) Homes() []wire.Key        { return v.n.self.homes }

// A neighbour's silence cannot be the uplink's fault.
func (v peers) Down(key wire.Key) bool {
	p := v.n.find(key)
	return p != nil && p.State == timing.Down && (!v.n.uplink.down || v.n.onLAN(p.path))
}

// begin starts an event.
func (n *Node) begin(now time.Duration) {
	n.now, n.view = epoch+now, n.cfg.View()
	n.dir.At(n.now, n.view)
}

// Flush ends an event, and returns its effects.
func (n *Node) Flush() Effects {
	for again := true; again; {
		n.wake(n.dir.Flush())
		again = n.serveDirectory(path{})
	}
	if n.proved && len(n.early) > 0 {
		n.wake(n.now)
	}
	if n.dir.Outranked() || n.site.BordersChanged && !n.self.open {
		n.review(timing.Settle)
	}
	for _, p := range n.changed {
		p.changed, n.out.Snapshots = false, append(n.out.Snapshots, p.snapshot())
	}
	out := n.out
	out.Changed = out.Changed || n.site.Changed
	n.out, n.changed, n.site.Changed, n.site.BordersChanged = Effects{}, nil, false, false
	return out
}

// serveDirectory empties its outbox, and reports whether that may have led to more.
// back is the way by which the message that it has just been given came.
func (n *Node) serveDirectory(back path) bool {
	out := n.dir.Out
	n.dir.Out = directory.Outbox{}
	for _, m := range out.Messages {
		p := n.peer(m.To)
		if p == nil {
			continue
		}
		message := n.message(p, m.Channel, m.Body)
		switch {
		case m.Channel == packet.Lookups && n.now-p.wanted < timing.Persist: // on behalf of a search
			n.stats.Lookups++
			n.send(p, message, need{})
		case m.Way == directory.ByRoute:
			n.send(p, message, n.own())
		case m.Way == directory.ToPublisher:
			n.sendOn(p, p.publisher, message, n.own())
		case slices.Contains(p.proven, back):
			n.sendOn(p, back, message, n.own())
			if m.Way == directory.Accept {
				p.publisher = back
			}
		}
	}
	for _, key := range out.Learned {
		n.learned(key)
	}
	if !n.loopback {
		n.out.Resolves = append(n.out.Resolves, out.Resolve...)
	}
	if out.Save != nil {
		n.out.Save = out.Save
	}
	n.out.Changed = n.out.Changed || out.Changed
	return len(out.Messages)+len(out.Learned) > 0
}

// Deadline is when Tick is next due.
func (n *Node) Deadline() time.Duration { return n.deadline - epoch }

// wake brings the Deadline forward. A tick visits every busy peer, so with many it comes less often.
func (n *Node) wake(at time.Duration) {
	n.deadline = min(n.deadline, max(at, n.now, n.ticked+time.Duration(len(n.busy))*50*time.Microsecond))
}

// due reports whether a time has come, and otherwise arranges to wake for it.
func (n *Node) due(at time.Duration) bool {
	if at > n.now+timing.Grain {
		n.wake(at)
	}
	return at <= n.now+timing.Grain
}

// review brings the next round of chores forward.
func (n *Node) review(within time.Duration) {
	n.choresAt = min(n.choresAt, n.now+within)
	n.wake(n.choresAt)
}

// Tick does what is due.
func (n *Node) Tick(now time.Duration) {
	n.begin(now)
	n.deadline, n.ticked = pace.Never, n.now
	if n.due(n.choresAt) {
		n.choresAt = n.now + timing.Chores
		n.chores()
		n.wake(n.choresAt)
	}
	n.replayEarly()
	n.watchDownload()
	n.serveBusy()
	if !n.loopback && n.due(n.site.Deadline()) {
		n.broadcast(n.site.Announce(n.now))
		n.wake(n.site.Deadline())
	}
}

func (n *Node) broadcast(beacon packet.Packet, ok bool) {
	if ok && !n.loopback {
		n.out.Broadcasts = append(n.out.Broadcasts, beacon)
	}
}

func (n *Node) chores() {
	n.dir.Review()
	n.describe()
	if own := n.findOwnWayOut(); own != n.self.ownWayOut {
		n.self.ownWayOut, n.out.Changed = own, true
	}
	n.choresAt = n.dir.Chores(n.choresAt)
	n.site.Expire(n.now)
	if n.now-n.swept > timing.Sweep {
		n.sweep(timing.StrangerIdle)
	}
}

// ViewChanged prompts the Node to publish its address to any new anchors. Barring
// a key needs no call: every packet is checked against the view.
func (n *Node) ViewChanged(now time.Duration) {
	n.begin(now)
	if n.dir.Outdated() {
		n.review(timing.Settle)
	}
}

// Unsaved returns the cache if it has changed since it was last in Effects.
func (n *Node) Unsaved() []byte { return n.dir.Unsaved() }

// Route says how a peer is reached.
func (n *Node) Route(key wire.Key) Route {
	p := n.find(key)
	if p == nil || n.kind(p) == None {
		return Route{Kind: None}
	}
	first := p.firstHop()
	r := Route{Kind: n.kind(p), Addr: first.path.Addr, RTT: p.RTT, MaxPacket: first.mtu.limit}
	if p.path.relay != nil {
		r.Relay = p.path.relay.key
	}
	return r
}

// At gives the time and reads the view again, ahead of a question.
func (n *Node) At(now time.Duration) *Node { n.begin(now); return n }

// Nearby lists, in order, the keys heard on this LAN that are not barred. It includes strangers.
func (n *Node) Nearby() []wire.Key { return n.site.Nearby(n.view) }

// Borders lists those of Nearby that say that they can be reached from outside.
func (n *Node) Borders() []wire.Key { return n.site.Borders(n.now, n.view) }

// Vouchers lists those that say that anyone can reach them, and those that say otherwise, this device
// included. The order is the log's, but that those with a TCP endpoint come first.
func (n *Node) Vouchers() (reachable, behindNAT []wire.Key) {
	var rest []wire.Key
	for _, key := range n.view.Roster.Authority().Vouchers {
		open, endpoints := n.dir.Open(key), n.dir.Endpoints(key)
		if key == n.cfg.Key {
			open, endpoints = n.isOpen(), n.cfg.Advertise
		}
		switch {
		case n.view.IsBarred(key):
		case open && directory.OffersTCP(endpoints):
			reachable = append(reachable, key)
		case open:
			rest = append(rest, key)
		case key == n.cfg.Key || n.dir.Located(key):
			behindNAT = append(behindNAT, key)
		}
	}
	return append(reachable, rest...), behindNAT
}

// Hints returns addresses for up to limit vouchers, for an invitation.
func (n *Node) Hints(limit int) []directory.Hint {
	return n.dir.Hints(directory.Location{Open: n.isOpen(), Advertised: n.cfg.Advertise, Addrs: n.localAddrs()}, limit)
}

// Stats returns the counters.
func (n *Node) Stats() Stats {
	s := n.stats
	s.Addrs, s.Open, s.Twins = n.whereabouts(), n.self.open, n.dir.Twins()
	s.Drops, s.Routes = maps.Clone(s.Drops), map[Kind]int{}
	for _, p := range n.peers {
		s.Routes[n.kind(p)]++
	}
	delete(s.Routes, None)
	return s
}

func (n *Node) drop(reason wire.Refusal) { n.stats.Drops[reason]++ }
