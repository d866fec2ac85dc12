package route

import (
	"cmp"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/network/column"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/lan"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/dial"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/improve"
	"qmesh/internal/network/route/liveness"
	"qmesh/internal/network/route/load"
	"qmesh/internal/network/route/mtu"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/route/probe"
	"qmesh/internal/network/route/rank"
	"qmesh/internal/network/route/search"
	"qmesh/internal/network/route/self"
	"qmesh/internal/network/route/send"
	"qmesh/internal/network/route/survey"
	"qmesh/internal/network/route/ways"
	"qmesh/internal/network/timing"
)

// epoch is added to the caller's times, so that a zero time is always long ago.
const epoch = 24 * time.Hour

// A Node is one device's routes. It is not safe for concurrent use. After each call that takes
// the time, which must never go back, call Flush, and then Tick at the Deadline.
type Node struct {
	view  func() *view.View
	ev    *event.Context
	peers *peers.Table

	ways       *ways.Map
	crowd      *liveness.Crowd
	timeouts   *liveness.Timeouts
	ranking    *rank.Ranking
	budgets    *load.Budgets
	pacer      *load.Pacer
	rations    *load.Rations
	handshakes *load.Handshakes
	strangers  *load.Strangers
	who        *load.Who
	dialer     *dial.Dialer
	sender     *send.Sender
	courier    *send.Courier
	prober     *probe.Prober
	mtu        *mtu.Meter
	address    *self.Address
	record     *self.Record
	spares     *search.Spares
	search     *search.Searcher
	relays     *search.Relays
	upgrader   *improve.Upgrader
	watch      *improve.Watch
	surveyor   *survey.Surveyor

	moves moves
	early []early
	// hails holds the addresses that Hail is trying, and the last beacon from each.
	hails map[Hop]*lan.Beacon
	// publishers holds where each peer last published its record from.
	publishers *column.Column[peers.Path]
}

// New returns the Node of a device that has just started. Call SetPrefixes next.
func New(cfg Config, now time.Duration) *Node {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	var secret [32]byte
	for i := range secret {
		secret[i] = byte(cfg.Rand.Uint32())
	}
	ev := &event.Context{
		Key: cfg.Key, Listen: cfg.Listen, Loopback: cfg.Listen.Addr().IsLoopback(), Rand: cfg.Rand, Logger: cfg.Logger,
		Site: lan.New(cfg.Key, cfg.Log, cfg.Rand), Now: epoch + now, Deadline: epoch + now, View: cfg.View(), Drops: map[wire.Refusal]uint64{},
	}
	table, m := peers.NewTable(ev), ways.New(ev)
	n := &Node{view: cfg.View, ev: ev, peers: table, ways: m, moves: newMoves(), hails: map[Hop]*lan.Beacon{}, publishers: column.New(&table.Slots, peers.Path{})}
	n.strangers = load.NewStrangers(ev, table, cfg.Rand.Uint64())
	ev.Dir = directory.New(cfg.Config, ev.Site, ev.Now, ev.View)

	n.crowd = liveness.NewCrowd(ev, table)
	n.timeouts = liveness.NewTimeouts(ev, m, n.crowd)
	n.ranking = rank.New(ev, table)
	n.budgets, n.handshakes, n.who = load.NewBudgets(ev, table), load.NewHandshakes(ev), load.NewWho(ev)
	n.dialer = dial.New(ev, table, m, n.timeouts, n.budgets)
	n.sender = send.New(ev, table, m, n.timeouts, func(p *peers.Peer, pkt packet.Packet) { n.mtu.Sending(p, &pkt) })
	held, lookups := send.NewHeld(n.sender, cfg.Leased), send.NewLookups(ev, table, m, n.timeouts)
	n.courier = send.NewCourier(n.sender, n.dialer, held, lookups)
	n.pacer, n.rations = load.NewPacer(ev, table, cfg.Uplink), load.NewRations(ev, table)
	n.prober = probe.New(ev, table, m, n.timeouts, n.crowd, n.sender, n.ranking.ShunsHere, secret)
	n.mtu = mtu.New(ev, table, n.timeouts, n.prober, send.NewHeld(n.sender, cfg.Leased), n.budgets.LatelyLimited)
	n.address = self.NewAddress(ev, table, m, n.prober, n.courier, cfg.Advertise, len(cfg.Saved) == 0)
	n.record = self.NewRecord(ev, m, n.address, cfg.Uplink, cfg.Source)
	n.spares = search.NewSpares(ev, table, m, n.timeouts, n.sender, lookups, n.prober)
	n.search = search.New(ev, table, m, search.Needs{
		Timeouts: n.timeouts, Crowd: n.crowd, Ranking: n.ranking, Sender: n.sender, Held: held, Lookups: lookups, Prober: n.prober, Spares: n.spares,
		Explorer: search.NewExplorer(ev, table, m, n.ranking, n.prober, n.spares, n.address.Whereabouts),
	})
	n.relays = search.NewRelays(n.search, n.dialer)
	n.upgrader = improve.NewUpgrader(ev, table, m, n.timeouts, n.ranking, n.dialer, n.prober, n.search, n.address)
	n.watch = improve.NewWatch(n.upgrader, lookups)
	n.surveyor = survey.New(ev, table, m, survey.Needs{
		Timeouts: n.timeouts, Crowd: n.crowd, Ranking: n.ranking, Lookups: lookups, Prober: n.prober, Search: n.search, Detours: n.spares.Detours, Recovered: n.upgrader.Hasten,
	})
	return n
}

// At gives the time and reads the view again. Every event starts so, and so should a question.
func (n *Node) At(now time.Duration) *Node {
	n.ev.Now, n.ev.View = epoch+now, n.view()
	n.ev.Dir.At(n.ev.Now, n.ev.View)
	return n
}

// Flush ends an event, and returns its effects.
func (n *Node) Flush() Effects {
	ev, site := n.ev, n.ev.Site
	for again := true; again; {
		ev.Wake(ev.Dir.Flush())
		again = n.serveDirectory(peers.Path{})
	}
	if n.peers.Proved && len(n.early) > 0 {
		ev.Wake(ev.Now)
	}
	if ev.Dir.Outranked() {
		ev.Review(timing.Settle)
	}
	if changed := site.Changed || site.BordersChanged; changed && ev.Due(site.ReportAt()) {
		if site.BordersChanged {
			ev.Review(timing.Settle)
		}
		ev.Out.Changed = true
		site.Reported(ev.Now)
	}
	n.rations.Enforce()
	n.budgets.Enforce()
	for _, t := range n.rations.Untold() { // past the budget, since this is what ends the congestion
		n.prober.Send(t.To, t.To.Path, probe.Message{Ration: uint32(t.Bytes)})
	}
	for _, p := range n.peers.Touched() {
		ev.Out.Snapshots = append(ev.Out.Snapshots, n.snapshot(p))
	}
	n.pacer.Pace()
	n.address.Sending()
	out := ev.Out
	ev.Out = Effects{}
	return out
}

func (n *Node) snapshot(p *peers.Peer) Snapshot {
	s := Snapshot{
		Key: p.Key, Limit: p.Limit, Relayed: p.Path.Relayed(), Hops: slices.Clone(p.Proven()), Gone: n.peers.Find(p.Key) != p,
		NeedsTCP: !n.ev.Within(timing.Idle, p.HeardByUDP), Turn: max(n.crowd.Turn(p), n.crowd.FarTurn(p)), Way: packet.Way{Local: n.peers.IsLocal(p), Serial: p.Serial()},
		Rationed: n.rations.Limit(p), CutOff: n.rations.HasCutOff(p),
	}
	if !n.search.Searching(p) {
		s.Hop, s.Relays = p.Path.Hop, slices.Clone(p.Path.Through())
	}
	return s
}

// serveDirectory empties its outbox, and reports whether that may have led to more.
// back is the way by which the message that it has just been given came.
func (n *Node) serveDirectory(back peers.Path) bool {
	ev, out := n.ev, n.ev.Dir.Out
	ev.Dir.Out = directory.Outbox{}
	for _, m := range out.Messages {
		if p := n.peers.Get(m.To); p != nil {
			n.sendForDirectory(p, m, back)
		}
	}
	for _, key := range out.Learned {
		if p := n.peers.Find(key); p != nil {
			if n.search.Learned(p); !n.search.Busy(p) {
				n.courier.Located(p)
			}
		}
	}
	if !ev.Loopback {
		ev.Out.Resolves = append(ev.Out.Resolves, out.Resolve...)
	}
	if out.Save != nil {
		ev.Out.Save = out.Save
	}
	ev.Out.Changed = ev.Out.Changed || out.Changed
	return len(out.Messages)+len(out.Learned) > 0
}

func (n *Node) sendForDirectory(p *peers.Peer, m directory.Message, back peers.Path) {
	if m.Channel == packet.Lookups {
		n.ev.Lookups++
	}
	switch message := n.ev.Message(p.Key, m.Channel, m.Body); {
	case m.Way == directory.ByRoute && n.ev.IsMember():
		n.courier.Send(p, message)
	case m.Way == directory.ByRoute: // no relay serves a stranger
		n.courier.Try(p, message, false)
		n.upgrader.TryUDP(p)
	case m.Way == directory.ToPublisher:
		n.sender.On(p, *n.publishers.Read(p.Slot), message)
	default:
		n.sender.On(p, back, message)
	}
	if m.Way == directory.Accept {
		*n.publishers.Edit(p.Slot) = back
	}
}

// Deadline is when Tick is next due.
func (n *Node) Deadline() time.Duration { return n.ev.Deadline - epoch }

// Tick does what is due.
func (n *Node) Tick(now time.Duration) {
	ev := n.At(now).ev
	ev.Deadline, ev.TickedAt = pace.Never, ev.Now
	if ev.Due(ev.ChoresAt) {
		ev.ChoresAt = ev.Now + timing.Chores
		n.chores()
		ev.Wake(ev.ChoresAt)
	}
	n.replayEarly()
	n.dialer.Tend()
	n.peers.VisitBusy(func(p *peers.Peer) {
		n.mtu.Tend(p)
		n.watch.Tend(p)
		n.surveyor.Tend(p)
		n.relays.Tend(p)
		if n.search.Tend(p); n.search.Searching(p) && n.peers.IsStreamed(p) {
			n.mindRelay(p)
		}
	}, func(p *peers.Peer) bool {
		measuring := n.mtu.Busy(p) || n.watch.Busy(p) || n.surveyor.Busy(p)
		return measuring || n.relays.Busy(p) || n.search.Busy(p) || n.search.AwaitsAck(p)
	})
	if !ev.Loopback && ev.Due(ev.Site.Deadline()) {
		ev.Broadcast(ev.Site.Announce(ev.Now))
		ev.Wake(ev.Site.Deadline())
	}
}

func (n *Node) chores() {
	ev := n.ev
	ev.Dir.Review()
	n.crowd.Count()
	n.handshakes.Forget()
	n.who.Forget()
	n.record.Describe()
	n.address.AskForCall()
	n.record.CheckWayOut()
	ev.ChoresAt = ev.Dir.Chores(ev.ChoresAt)
	ev.Site.Expire(ev.Now)
	if n.peers.SweepIfDue() {
		clear(n.hails)
	}
}

// ViewChanged prompts the Node to publish its address to any new holders, and to move tunnels off
// removed relays. Barring a key needs no call: every packet is checked against the view.
func (n *Node) ViewChanged(now time.Duration) {
	n.At(now)
	for _, p := range n.peers.Sorted(func(p *peers.Peer) bool { return n.peers.CrossesBarred(p.Path) || n.spares.LeftBarred(p) }) {
		if n.search.LeaveBarred(p); !p.Path.None() {
			n.spares.ResendLeft(p)
		}
	}
	if n.ev.Dir.Outdated() {
		n.ev.Review(timing.Settle)
	}
}

// Resolved takes the addresses of a name from Effects.Resolves.
func (n *Node) Resolved(now time.Duration, host string, ips []netip.Addr) {
	n.At(now).ev.Dir.Resolved(host, ips)
}
