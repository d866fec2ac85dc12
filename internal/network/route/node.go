package route

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/lan"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/called"
	"qmesh/internal/network/timing"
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
	// owners says who answered a challenge at each hop, and presumed who was lately sent to at one where nobody has.
	owners, presumed map[Hop]*peer
	// translated holds those of the owners' hops that have an address on the LAN, and lead beyond it.
	translated map[Hop]bool
	// busy holds the peers with a search or a measurement under way, and changed those with a new Snapshot.
	busy, changed []*peer
	// early holds packets that came from a source before it had proved itself, and proved is set when one has.
	early  []early
	proved bool
	dials  []*dial
	hails  map[Hop]*lan.Beacon

	// links is the last that was set, and silent its Silent.
	links   Links
	silent  map[wire.Key]bool
	self    self
	limits  limits
	callers callers
	moves   int
	// crowd counts the neighbours that have a tunnel to this device, and is 0 if they are few.
	crowd int

	started, deadline, ticked, choresAt, swept time.Duration
}

// New returns the Node of a device that has just started. Call SetPrefixes next.
func New(cfg Config, now time.Duration) *Node {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	n := &Node{
		cfg: cfg, loopback: cfg.Listen.Addr().IsLoopback(), secret: randomBytes(cfg.Rand), site: lan.New(cfg.Key, cfg.Log, cfg.Rand),
		now: epoch + now, view: cfg.View(), stats: Stats{Drops: map[wire.Refusal]uint64{}},
		peers: map[packet.ID]*peer{}, owners: map[Hop]*peer{}, presumed: map[Hop]*peer{}, translated: map[Hop]bool{}, hails: map[Hop]*lan.Beacon{},
		limits: newLimits(cfg.Rand.Uint64()), callers: newCallers(), started: epoch + now, deadline: epoch + now,
	}
	n.dir, n.cfg.Saved = directory.New(cfg.Config, n.site, n.now, n.view), nil
	n.self.called = called.New(n.dir.Called(), len(cfg.Saved) == 0)
	return n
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
	report := (n.site.Changed || n.site.BordersChanged) && n.due(n.site.ReportAt())
	if n.dir.Outranked() || report && n.site.BordersChanged {
		n.review(timing.Settle)
	}
	if report {
		n.out.Changed = true
		n.site.Reported(n.now)
	}
	for _, p := range n.changed {
		p.changed, n.out.Snapshots = false, append(n.out.Snapshots, n.snapshot(p))
	}
	n.keepToBudgets()
	n.noteContacts()
	out := n.out
	n.out, n.changed = Effects{}, nil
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
		if m.Channel == packet.Lookups {
			n.stats.Lookups++
		}
		switch {
		case m.Way == directory.ByRoute && n.view.Known(n.cfg.Key):
			n.sendControl(p, message)
		case m.Way == directory.ByRoute: // no relay serves a stranger
			n.try(p, message, false)
		case m.Way == directory.ToPublisher:
			n.sendOn(p, p.publisher, message)
		default:
			n.sendOn(p, back, message)
		}
		if m.Way == directory.Accept {
			p.publisher = back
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
	n.serveBusy()
	if !n.loopback && n.due(n.site.Deadline()) {
		n.broadcast(n.site.Announce(n.now))
		n.wake(n.site.Deadline())
	}
}

func (n *Node) broadcast(beacon packet.Packet, ok bool) {
	if ok && !n.loopback {
		n.out.Broadcasts = append(n.out.Broadcasts, beacon)
		for _, addr := range n.site.BeyondBroadcast(n.view) {
			n.sendWhole(Hop{Addr: addr}, beacon)
		}
	}
}

func (n *Node) chores() {
	n.dir.Review()
	n.countCrowd()
	n.forgetCallers()
	n.describe()
	n.askForCall()
	if own := n.findOwnWayOut(); own != n.self.ownWayOut {
		n.self.ownWayOut, n.out.Changed = own, true
	}
	n.choresAt = n.dir.Chores(n.choresAt)
	n.site.Expire(n.now)
	if n.now-n.swept > timing.Sweep {
		n.sweep(timing.StrangerIdle)
	}
}

// ViewChanged prompts the Node to publish its address to any new holders, and to move tunnels off
// removed relays. Barring a key needs no call: every packet is checked against the view.
func (n *Node) ViewChanged(now time.Duration) {
	n.begin(now)
	for _, p := range n.sorted(func(p *peer) bool { return n.crossesBarred(p.path) || slices.ContainsFunc(p.left, n.leftBarred) }) {
		if n.leaveBarred(p); p.path != (path{}) {
			n.resendLeft(p)
		}
	}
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
	first, r := n.firstHop(p), Route{Kind: n.kind(p), RTT: time.Duration(p.rtt)}
	if first != p {
		r.Relay = first.key
	}
	r.Addr, r.MaxPacket = first.path.Addr, first.mtu.limit
	return r
}

// At gives the time and reads the view again, ahead of a question.
func (n *Node) At(now time.Duration) *Node { n.begin(now); return n }

// Surroundings says what links can be chosen from. Nearby includes strangers, and no barred key.
func (n *Node) Surroundings() directory.Surroundings {
	servers := n.dir.Servers()
	return directory.Surroundings{
		Nearby: n.site.Nearby(n.view), Borders: n.site.Borders(n.now, n.view), LANs: n.site.LANs(n.view),
		Hubs: n.hubs(), Uplinks: n.dir.Uplinks(), FormerHubs: n.dir.FormerHubs(), Unrecorded: n.dir.Unrecorded(),
		Servers: servers, Unadvertised: n.dir.Unadvertised(servers), OwnWayOut: n.self.ownWayOut, Moves: n.moves,
	}
}

// Partners lists the peers with which a tunnel is in use, the most lately heard first.
func (n *Node) Partners() (keys []wire.Key) {
	partners := n.sorted(func(p *peer) bool { return n.now-min(p.usedAt, p.heard) < timing.Idle && !n.view.IsBarred(p.key) })
	slices.SortStableFunc(partners, func(a, b *peer) int { return cmp.Compare(b.heard, a.heard) })
	for _, p := range partners {
		keys = append(keys, p.key)
	}
	return keys
}

// hubs lists the vouchers that say that anyone can reach them, this device included.
// The order is the log's, but that those with a TCP endpoint come first.
func (n *Node) hubs() (hubs []wire.Key) {
	var rest []wire.Key
	for _, key := range lists.Filter(n.dir.OpenOrSelf(), n.view.Roster.Authority().IsVoucher) {
		open, endpoints := n.dir.Open(key), n.dir.Endpoints(key)
		if key == n.cfg.Key {
			open, endpoints = n.isOpen(), n.cfg.Advertise
		}
		switch {
		case !open || n.view.IsBarred(key):
		case directory.OffersTCP(endpoints):
			hubs = append(hubs, key)
		default:
			rest = append(rest, key)
		}
	}
	return append(hubs, rest...)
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
