// Package search looks for the hubs to which a device has no link. planSearch decides how, and [Searcher.Look] obeys.
//
// A partition may heal between any site and any one hub, and only the site can open its NAT. So each hub names the hubs
// that are silent to it, and every border tries those in turn. A device that lacks hubs tries them all. No event makes
// the turns come faster, which bounds both the time to find a heal and the load on each hub.
package search

import (
	"cmp"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/network/column"
	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/overlay/event"
	"qmesh/internal/network/overlay/footing"
	"qmesh/internal/network/overlay/hubs"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/overlay/place"
	"qmesh/internal/network/timing"
)

// When a fault seems to be ending, a device tries the hubs that it would rather have mostRetries times, retryGap apart.
const mostRetries, retryGap = 3, 2 * time.Second

// An Asker sends checks.
type Asker struct {
	// Repeat sends the last ask again, so that the next is not put off.
	Ask, Repeat func(*peers.Peer, datagram.Way)
}

// Names says which hubs other hubs have named as silent, as footing.Names does.
type Names interface {
	Named(*peers.Peer) bool
	NamedAt(*peers.Peer) time.Duration
	StillNames(*peers.Peer) bool
}

// A Searcher is the state of a device's search.
type Searcher struct {
	ev    *event.Context
	peers *peers.Table
	hubs  *hubs.List
	place *place.Place
	names Names
	asker Asker

	targets                          *column.Column[target]
	lookedAt, doubtedAt, recoveredAt time.Duration
	// retries counts the tries of its passed-over hubs that are still to come. The next is due at retryAt.
	retries int
	retryAt time.Duration
}

// A target is the search's note of one hub.
type target struct {
	// doubted is set if it is to be asked once.
	doubted bool
	// looks counts those by a device that is one of a crowd. TCP follows the last at dialAt, or pace.Never, and by dialWay.
	looks   int
	dialAt  time.Duration
	dialWay datagram.Way
}

// New returns a Searcher that has not looked yet.
func New(ev *event.Context, table *peers.Table, list *hubs.List, at *place.Place, names Names, asker Asker) *Searcher {
	return &Searcher{
		ev: ev, peers: table, hubs: list, place: at, names: names, asker: asker,
		targets: column.New(&table.Slots, target{dialAt: pace.Never}), lookedAt: event.LongAgo, doubtedAt: event.LongAgo,
		retryAt: event.LongAgo,
	}
}

// CrowdAt returns the crowd of which a device is one.
func CrowdAt(site *place.Site, list *hubs.List) Crowd {
	return Crowd{Neighbours: len(site.Members), Hubs: len(list.Others())}
}

// Look asks the hub that has waited longest, if it is time.
func (s *Searcher) Look(v footing.Verdict) {
	s.retryPassedOver()
	var sought []*peers.Peer
	plan, ok := planSearch(situation{
		Verdict: v, Crowd: CrowdAt(&s.place.Site, s.hubs), members: s.ev.View.Roster.Len(),
		border: s.place.Border, voucher: s.place.Voucher, hub: s.hubs.HasSelf(), lone: !s.place.Voucher && len(s.ev.Around.Nearby) == 0,
		byNeighbours: !s.place.Border && peers.Count(s.place.Sources, s.isSoundHub) < s.ev.M(),
		seek: func(r reasons) int {
			sought = lists.Filter(s.hubs.Others(), func(hub *peers.Peer) bool { return s.reasonsFor(hub, &v)&r != 0 })
			return len(sought)
		},
	})
	if !ok {
		return
	}
	next := slices.MinFunc(sought, func(a, b *peers.Peer) int {
		order := cmp.Or(cmp.Compare(s.turn(a, &plan, &v), s.turn(b, &plan, &v)), cmp.Compare(a.AskedAt(), b.AskedAt()))
		if order == 0 && plan.scattered {
			return cmp.Compare(a.Salt, b.Salt)
		}
		return order
	})
	if !s.ev.Due(s.turn(next, &plan, &v)) {
		return
	}
	s.asker.Ask(next, s.way(next, plan.tcp))
	if plan.looksPerKnock > 0 {
		s.followByTCP(next, &plan)
	}
	s.lookedAt = s.ev.Now
	s.ev.Wake(s.ev.Now)
}

func (s *Searcher) isSoundHub(p *peers.Peer) bool { return s.hubs.Has(p.Key) && s.peers.Sound(p) }

// reasonsFor returns none for a hub that is being asked anyway.
func (s *Searcher) reasonsFor(hub *peers.Peer, v *footing.Verdict) reasons {
	if hub.Role >= peers.Transient || hub.Owing() {
		return 0
	}
	return always |
		doubted.when(s.targets.Read(hub.Slot).doubted) |
		namedByHub.when(s.names.Named(hub)) |
		stillNamed.when(hub.Silent() && s.names.StillNames(hub)) |
		namedOnLAN.when(s.hubs.In(v.Silent, hub)) |
		unheard.when(hub.Silent() || hub.AskedAt() == event.LongAgo)
}

func (r reasons) when(holds bool) reasons {
	if holds {
		return r
	}
	return 0
}

// turn is when a plan lets a hub be looked at.
func (s *Searcher) turn(hub *peers.Peer, p *plan, v *footing.Verdict) time.Duration {
	at := hub.AskedAt() + p.round
	if p.gap > 0 {
		at = max(at, s.lookedAt+p.gap)
	}
	switch {
	case p.fromLAN:
		return max(at, v.SilentSince+hub.Share(p.spread))
	case p.spread > 0:
		return max(at, s.names.NamedAt(hub)+hub.Share(p.spread))
	case p.usualGap == 0:
		return at
	case s.targets.Read(hub.Slot).doubted:
		return s.lookedAt + p.gap
	case hub.AskedAt() < s.ev.MovedAt, !hub.Silent() && v.Footing != footing.Served: // it may well answer
		return at
	}
	return max(at, min(s.lookedAt+p.usualGap, hub.AskedAt()+timing.Pass))
}

func (s *Searcher) way(hub *peers.Peer, t tcp) datagram.Way {
	switch inDoubt := hub.Silent() || s.names.Named(hub); {
	case t == tcpAlways, t == tcpInDoubt && inDoubt:
		return datagram.Wide
	}
	return datagram.Direct
}

// followByTCP follows a look by UDP with a knock, unless the hub answers first. So a hub that returns is not buried in handshakes, however many
// were looking for it. One that takes connections and answers none is knocked at too, since a middlebox may be taking all but this device's.
// If the hub has long been silent, one look in so many is followed by a patient dial.
func (s *Searcher) followByTCP(hub *peers.Peer, p *plan) {
	t := s.targets.Edit(hub.Slot)
	t.looks++
	hasTurn := func(every int) bool { return every > 0 && (t.looks+int(hub.Salt>>16))%every == 0 } // at a phase of its own, since a whole site is lost at once
	switch at := s.ev.Now + s.peers.Timeout(hub); {
	case hasTurn(p.looksPerDial) && s.ev.Now-hub.OwedSince() >= timing.Idle:
		t.dialAt, t.dialWay = at, datagram.Wide
	case hasTurn(p.looksPerKnock):
		t.dialAt, t.dialWay = at, datagram.Knock
	}
}

// DialIfDue makes that try.
func (s *Searcher) DialIfDue(p *peers.Peer) {
	if t := s.targets.Read(p.Slot); s.ev.Due(t.dialAt) {
		s.targets.Edit(p.Slot).dialAt = pace.Never
		s.asker.Repeat(p, t.dialWay)
	}
}

// Asked follows every ask, by this search or not.
func (s *Searcher) Asked(p *peers.Peer) {
	if s.targets.Read(p.Slot).doubted {
		s.targets.Edit(p.Slot).doubted = false
	}
}

// Heard comes before a peer is noted as heard. A silent hub's answer is a sign that the uplink is back.
func (s *Searcher) Heard(p *peers.Peer) {
	if p.Silent() && s.hubs.HasOffSite(p.Key) {
		s.askFirstChoices()
		s.Mending()
	}
	if s.targets.Read(p.Slot).dialAt != pace.Never {
		s.targets.Edit(p.Slot).dialAt = pace.Never
	}
}

func (s *Searcher) askFirstChoices() {
	if s.recoveredAt != 0 && s.ev.Now-s.recoveredAt < timing.CheckAll {
		return
	}
	s.recoveredAt = s.ev.Now
	for _, p := range s.peers.All() {
		if p.Best && p.Silent() {
			s.peers.Prompt(p)
		}
	}
}

// Mending follows a sign that a fault is ending. Hubs seldom all return in the same instant, so those that this device has passed over
// get a few more tries. It is then back with its own hubs in seconds, and not at the search's pace. A sign that comes and goes causes no more.
func (s *Searcher) Mending() {
	if s.retries == 0 && s.ev.Now-s.retryAt >= retryGap {
		s.retries, s.retryAt = mostRetries, s.ev.Now+timing.Round
		s.ev.Wake(s.retryAt)
	}
}

func (s *Searcher) retryPassedOver() {
	if s.retries == 0 || !s.ev.Due(s.retryAt) {
		return
	}
	s.retries, s.retryAt = s.retries-1, s.ev.Now+retryGap
	s.ev.Wake(s.retryAt)
	for _, hub := range s.hubs.Others() {
		if hub.Role == peers.PassedOver && s.ev.Now-hub.AskedAt() > retryGap/2 {
			s.peers.Prompt(hub)
		}
	}
}

// FellSilent has a hub ask every other once, if the peer that has gone was one that it counted on.
func (s *Searcher) FellSilent(p *peers.Peer) {
	if counted := p.Role == peers.Source && s.hubs.HasSelf(); !counted || s.ev.Now-s.doubtedAt < timing.CheckAll {
		return
	}
	s.doubtedAt = s.ev.Now
	for _, hub := range s.hubs.Others() {
		s.targets.Edit(hub.Slot).doubted = !hub.Silent()
	}
}
