// Package improve moves a tunnel off a path that works and is roundabout, or that passes probes and withholds data.
package improve

import (
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/network/column"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/route/dial"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/liveness"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/route/probe"
	"qmesh/internal/network/route/rank"
	"qmesh/internal/network/route/ways"
	"qmesh/internal/network/timing"
)

// Search is what this package needs of the search, as search.Searcher gives it.
type Search interface {
	Explore(*peers.Peer)
	Unreached(*peers.Peer) bool
	Doubt(p *peers.Peer, within time.Duration)
}

// Self is what it needs of this device's address, as self.Address gives it.
type Self interface {
	WasSeen() bool
	AskOutside()
}

// An Upgrader tries now and then for a better path, while a tunnel's is relayed, shunned, or a TCP connection.
type Upgrader struct {
	ev       *event.Context
	peers    *peers.Table
	ways     *ways.Map
	timeouts *liveness.Timeouts
	ranking  *rank.Ranking
	dialer   *dial.Dialer
	prober   *probe.Prober
	search   Search
	self     Self

	tries *column.Column[tries]
}

type tries struct {
	timing.Backoff
	// punched is when the peer last had this device probe its addresses.
	punched time.Duration
}

// NewUpgrader returns one whose first tries are due.
func NewUpgrader(
	ev *event.Context, table *peers.Table, m *ways.Map, timeouts *liveness.Timeouts, ranking *rank.Ranking, dialer *dial.Dialer, prober *probe.Prober, search Search, self Self,
) *Upgrader {
	u := &Upgrader{
		ev: ev, peers: table, ways: m, timeouts: timeouts, ranking: ranking, dialer: dialer, prober: prober, search: search, self: self,
		tries: column.New(&table.Slots, tries{}),
	}
	table.OnAdopt(func(p *peers.Peer, next peers.Path) {
		if next.UDP() || p.Path.UDP() {
			u.Hasten(p)
		}
	})
	return u
}

// Hasten makes the next try due, and starts their pauses afresh.
func (u *Upgrader) Hasten(p *peers.Peer) {
	if t := u.tries.Find(p.Slot); t != nil {
		t.Backoff = timing.Backoff{}
	}
}

// FoundLate follows a search that took several rounds. The fault may be brief, and the way that it found the worst.
func (u *Upgrader) FoundLate(p *peers.Peer) {
	if p.Path.Relayed() && u.peers.Flows(p) {
		u.tries.Edit(p.Slot).Backoff = timing.Backoff{At: u.ev.Now + time.Second, Gap: time.Second}
	}
}

// Try probes for a better path than a peer's, if it is time.
func (u *Upgrader) Try(p *peers.Peer) {
	t := u.tries.Edit(p.Slot)
	if !t.Take(u.ev.Now, u.timeouts.Of(p), timing.Upgrade) {
		return
	}
	if roundabout := p.Path.Relayed() || p.Path.UDP(); !roundabout { // a path by UDP is then shunned
		if u.ev.Dir.Open(p.Key) { // it is for the end that dialled to try
			u.prober.PingAddresses(p, true)
		}
		return
	}
	switch {
	case u.triedByPeer(p, t):
	case u.cannotPunch(p, t):
		u.prober.PingAddresses(p, false)
	default:
		u.prober.PingPath(p)
		u.search.Explore(p)
	}
	u.prober.PingOthers(p, p.ProvenByUDP()) // exploring needs the peer's record, which the end that was called may lack
	if udpFails := t.Gap > 4*u.timeouts.Of(p); udpFails {
		u.prober.PingOthers(p, u.dialer.Dial(p, nil, timing.Dial))
	}
}

// TryUDP follows control traffic, and probes an open peer's endpoints now and then if its path is a connection.
func (u *Upgrader) TryUDP(p *peers.Peer) {
	if leavable := p.Path.Stream != 0 && u.ev.Dir.Open(p.Key); leavable && u.tries.Edit(p.Slot).Take(u.ev.Now, timing.IdleCheck, timing.Upgrade) {
		u.prober.PingAddresses(p, true)
	}
}

// isSlow reports whether a peer's path is one that each end must find its own way off.
func isSlow(p *peers.Peer) bool { return p.RTT.Timeout() >= time.Second }

// cannotPunch reports whether to leave out one of the early tries by relay, as no UDP has ever been answered from outside
// and so this device has no address to offer. The first tries are made all the same, and so are the rare late ones.
// One first try is enough if its relay had to be reached by TCP.
func (u *Upgrader) cannotPunch(p *peers.Peer, t *tries) bool {
	streamed := u.peers.IsStreamed(p)
	if isSlow(p) && !streamed || len(u.ranking.Avoided(p)) > 0 {
		return false
	}
	first := timing.Early
	if streamed {
		first = u.timeouts.Of(p)
	}
	early := t.Gap > first && t.Gap < timing.Upgrade/2
	return early && !u.self.WasSeen()
}

// triedByPeer reports whether the first tries have failed, and the peer has made one since this device's last. Either end's punch serves both.
func (u *Upgrader) triedByPeer(p *peers.Peer, t *tries) bool {
	return t.Gap > timing.Early && u.ev.Within(t.Gap/2, t.punched) && !isSlow(p)
}

// JoinPunch probes the addresses that a peer sent through a relay. It has just probed
// this device's, so each side's NAT takes the other's packet for a reply.
func (u *Upgrader) JoinPunch(p *peers.Peer, pr *probe.Probe) {
	u.ranking.TakeAvoided(p, pr.Avoid)
	switch {
	case !u.ev.View.Known(p.Key), len(pr.Punch) > directory.MaxAddrs, u.ev.Within(timing.MinTimeout, u.tries.Read(p.Slot).punched):
		return
	}
	u.tries.Edit(p.Slot).punched = u.ev.Now
	u.self.AskOutside()
	u.prober.PingOthers(p, lists.Map(lists.Filter(pr.Punch, u.ways.WorthTrying), peers.At))
}
