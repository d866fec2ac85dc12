// Package servers gets an order to a member that anyone can reach, is no voucher, and reaches no hub.
//
// Such a server cannot open any site's NAT, so the sites must call it. Its hubs check it until it shows their digest. If it does not answer
// they name it in a Seek, which falls on every link, and each device checks it until the two agree. Its lease ends the need, so it is named for that long.
package servers

import (
	"cmp"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/overlay/event"
	"qmesh/internal/network/overlay/hubs"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/overlay/place"
	"qmesh/internal/network/overlay/search"
	"qmesh/internal/network/timing"
)

const (
	// MaxSought is how many servers one datagram names, and how many a device looks for on one source's word.
	MaxSought = 24
	// maxUnadvertised is how many with no endpoint a hub names. They may be laptops that are off, and each costs every site.
	maxUnadvertised = 4
)

// Orders says what this device has barred, and which keys have shown the same, as orders.Held does.
type Orders interface {
	Digest() datagram.Digest
	Agreed() map[wire.Key]bool
}

// A Seeker is how a device stands to the servers.
type Seeker struct {
	ev     *event.Context
	peers  *peers.Table
	hubs   *hubs.List
	site   *place.Site
	orders Orders
	poll   datagram.Poll

	// unheard holds, at a hub, since when each server that differs has been asked in vain. They were last asked at askedAt, about askedOn.
	unheard                   map[wire.Key]time.Duration
	askedOn                   datagram.Digest
	askedAt, repeatAt, nameAt time.Duration
	missing                   []*missing
	calledAt                  time.Duration
	// knocks holds the checks that are to be repeated by TCP unless they are answered, the earliest first.
	knocks []knock
	// spokeUpAt is when this device last answered a Seek for itself.
	spokeUpAt time.Duration
}

type knock struct {
	server wire.Key
	at     time.Duration
}

// A missing server is one that a source has named.
type missing struct {
	key, by                   wire.Key
	namedAt, passedAt, callAt time.Duration
	calls                     int
}

// New returns a Seeker that misses no server.
func New(ev *event.Context, table *peers.Table, list *hubs.List, site *place.Site, orders Orders, poll datagram.Poll) *Seeker {
	return &Seeker{
		ev: ev, peers: table, hubs: list, site: site, orders: orders, poll: poll,
		unheard: map[wire.Key]time.Duration{}, askedAt: event.LongAgo, repeatAt: pace.Never, nameAt: pace.Never, calledAt: event.LongAgo, spokeUpAt: event.LongAgo,
	}
}

// Missing counts the servers that this device looks for.
func (s *Seeker) Missing() int { return len(s.missing) }

// Tend makes the checks that are due.
func (s *Seeker) Tend() {
	if len(s.ev.Around.Servers) > 0 && s.hubs.HasSelf() {
		s.mindOwn()
	}
	s.callMissing()
	for ; len(s.knocks) > 0 && s.ev.Due(s.knocks[0].at); s.knocks = s.knocks[1:] {
		s.poll(s.knocks[0].server, datagram.Knock)
	}
}

// mindOwn is a hub's part.
func (s *Seeker) mindOwn() {
	agreed := s.orders.Agreed()
	differing := lists.Filter(s.ev.Around.Servers, func(key wire.Key) bool { return !agreed[key] && s.ev.View.Known(key) })
	if s.ev.Due(s.nameAt) {
		s.nameAt, s.repeatAt = pace.Never, pace.Never
		s.seek(s.ev.View.Self, s.worthSeeking(differing))
	}
	if s.ev.Due(s.repeatAt) { // or one lost datagram would set the whole mesh looking
		s.repeatAt += time.Second
		s.ev.Wake(s.repeatAt)
		for _, key := range lists.Filter(differing, s.hasJustFallenSilent) {
			s.poll(key, datagram.Direct)
		}
	}
	gap := timing.Pass
	if s.askedOn != s.orders.Digest() {
		gap = timing.FirstPass
	}
	if len(differing) == 0 || !s.ev.Due(s.askedAt+gap) {
		return
	}
	s.askedOn, s.askedAt, s.nameAt = s.orders.Digest(), s.ev.Now, s.ev.Now+timing.FirstPass
	s.repeatAt = s.ev.Now + time.Second
	s.ev.Wake(s.repeatAt)
	for _, key := range differing {
		if _, asked := s.unheard[key]; !asked {
			s.unheard[key] = s.ev.Now
		}
		s.call(key)
	}
}

func (s *Seeker) call(key wire.Key) {
	s.poll(key, datagram.Direct)
	s.knocks = append(s.knocks, knock{key, s.ev.Now + peers.LateAfter*s.peers.FarRTT.Timeout()})
}

// worthSeeking picks the servers to name. Of those with no endpoint it takes the last to fall silent.
func (s *Seeker) worthSeeking(differing []wire.Key) []wire.Key {
	silent := lists.Filter(differing, s.mayBeLeased)
	rest := lists.Among(silent, s.ev.Around.Unadvertised)
	slices.SortStableFunc(rest, func(a, b wire.Key) int { return cmp.Compare(s.unheard[b], s.unheard[a]) })
	return lists.Without(silent, rest[min(len(rest), maxUnadvertised):])
}

func (s *Seeker) hasJustFallenSilent(key wire.Key) bool {
	since, unheard := s.unheard[key]
	return unheard && s.ev.Now-since < timing.FirstPass
}

// mayBeLeased reports whether a server is silent, and has been for less than a lease.
func (s *Seeker) mayBeLeased(key wire.Key) bool {
	since, unheard := s.unheard[key]
	return unheard && s.ev.Now-since < s.ev.View.Roster.Authority().Lease
}

// TakeSeek looks for others only on the word of those that this device counts on for news.
func (s *Seeker) TakeSeek(from wire.Key, keys []wire.Key) {
	v := s.ev.View
	if p := s.peers.Find(from); p != nil && p.Role == peers.Source {
		s.seek(from, lists.Filter(keys, v.Known))
	}
	if v.Known(from) && slices.Contains(keys, v.Self) {
		s.speakUp()
	}
}

// speakUp has a server that hears of the search for it check the hubs, through its relays. They would otherwise take it to have lapsed.
func (s *Seeker) speakUp() {
	if s.ev.Now-s.spokeUpAt < timing.Pass/2 {
		return
	}
	s.spokeUpAt = s.ev.Now
	for _, hub := range s.hubs.Others() {
		s.poll(hub.Key, datagram.Routed)
	}
}

// seek notes some servers, and passes each on at most twice in a pass.
func (s *Seeker) seek(by wire.Key, keys []wire.Key) {
	var news []wire.Key
	for _, key := range s.ev.Usable(keys) {
		if m := s.noteMissing(by, key); m != nil && s.ev.Now-m.passedAt >= timing.Pass/2 {
			m.passedAt, news = s.ev.Now, append(news, key)
		}
	}
	for some := range slices.Chunk(news, MaxSought) {
		told := func(p *peers.Peer) bool { return s.peers.Follows(p) || p.Linked() && slices.Contains(some, p.Key) }
		for _, to := range lists.Filter(peers.Keys(s.peers.All(), told), s.ev.View.Known) {
			s.ev.Send(to, datagram.Message{Kind: datagram.Seek, Servers: some}, datagram.Routed)
		}
	}
}

// noteMissing returns nil if a source has named too many.
func (s *Seeker) noteMissing(by, key wire.Key) *missing {
	if m := s.find(key); m != nil {
		m.namedAt = s.ev.Now
		return m
	}
	if len(lists.Filter(s.missing, func(m *missing) bool { return m.by == by })) == MaxSought {
		return nil
	}
	phase := time.Duration(s.ev.Rand.Int64N(int64(s.meshRound()) + 1))
	m := &missing{key: key, by: by, namedAt: s.ev.Now, passedAt: event.LongAgo, callAt: s.ev.Now + phase}
	s.missing = append(s.missing, m)
	s.ev.Wake(m.callAt)
	return m
}

func (s *Seeker) find(key wire.Key) *missing {
	if i := slices.IndexFunc(s.missing, func(m *missing) bool { return m.key == key }); i >= 0 {
		return s.missing[i]
	}
	return nil
}

func (s *Seeker) meshRound() time.Duration { return search.MeshRound(s.ev.View.Roster.Len()) }

// callMissing checks the missing server that has waited longest, if it is time.
func (s *Seeker) callMissing() {
	now := s.ev.Now
	s.missing = slices.DeleteFunc(s.missing, func(m *missing) bool { return now-m.namedAt > 3*timing.Pass })
	differing := lists.Filter(s.missing, func(m *missing) bool { return !s.orders.Agreed()[m.key] })
	if len(differing) == 0 {
		return
	}
	next := slices.MinFunc(differing, func(a, b *missing) int { return cmp.Compare(a.callAt, b.callAt) })
	if !s.ev.Due(max(next.callAt, s.calledAt+search.CrowdAt(s.site, s.hubs).LeastGap(len(differing)))) {
		return
	}
	next.calls, next.callAt, s.calledAt = next.calls+1, now+max(s.meshRound(), timing.Pass), now
	if next.calls == 1 { // which may only have fetched its address
		next.callAt = now + timing.FirstPass
	}
	s.call(next.key)
	s.ev.Wake(now)
}

// Heard follows either half of a check, and reports whether that was a server's.
func (s *Seeker) Heard(from wire.Key) bool {
	delete(s.unheard, from)
	s.knocks = slices.DeleteFunc(s.knocks, func(k knock) bool { return k.server == from })
	return event.Among(s.ev.Around.Servers, from) || s.find(from) != nil
}
