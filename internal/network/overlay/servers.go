package overlay

import (
	"cmp"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/timing"
)

// A server is a member that anyone can reach, and no voucher. One that reaches no hub cannot open any site's NAT, so the
// sites must call it. Its hubs check it until it shows their digest. If it does not answer they name it in a Seek, which
// falls on every link, and each device checks it until the two agree. Its lease ends the need, so it is named for that long.

// maxSought is how many servers one datagram names, and how many a device looks for on one source's word.
const maxSought = 24

// maxUnadvertised is how many servers with no endpoint a hub names. They may be laptops that are off, and each costs every site.
const maxUnadvertised = 4

// seeking is how a device stands to the servers.
type seeking struct {
	// unheard holds, at a hub, since when each server that differs has been asked in vain. They were last asked at askedAt, about askedOn.
	unheard         map[wire.Key]time.Duration
	askedOn         Digest
	askedAt, nameAt time.Duration
	missing         []*missingServer
	calledAt        time.Duration
	// knocks holds the checks that are to be repeated by TCP unless they are answered, the earliest first.
	knocks []pendingKnock
	// spokeUpAt is when this device last answered a Seek for itself.
	spokeUpAt time.Duration
}

type pendingKnock struct {
	server wire.Key
	at     time.Duration
}

// A missingServer is one that a source has named.
type missingServer struct {
	key, by                   wire.Key
	namedAt, passedAt, callAt time.Duration
	calls                     int
}

func newSeeking() seeking {
	return seeking{unheard: map[wire.Key]time.Duration{}, askedAt: longAgo, nameAt: pace.Never, calledAt: longAgo, spokeUpAt: longAgo}
}

// mindServers is a hub's part.
func (n *Node) mindServers() {
	s := &n.seeking
	if len(n.around.Servers) == 0 || !n.hub() {
		return
	}
	agreed := n.agreement()
	differing := lists.Filter(n.around.Servers, func(key wire.Key) bool { return !agreed[key] && n.view.Known(key) })
	if n.due(s.nameAt) {
		s.nameAt = pace.Never
		n.seek(n.view.Self, n.worthSeeking(differing))
	}
	gap := timing.Pass
	if s.askedOn != n.digest() {
		gap = timing.FirstPass
	}
	if len(differing) == 0 || !n.due(s.askedAt+gap) {
		return
	}
	s.askedOn, s.askedAt, s.nameAt = n.digest(), n.now, n.now+timing.FirstPass
	n.wake(s.nameAt)
	for _, key := range differing {
		if _, asked := s.unheard[key]; !asked {
			s.unheard[key] = n.now
		}
		n.callServer(key)
	}
}

func (n *Node) callServer(key wire.Key) {
	n.send(key, n.report(Ask, key, 0), Direct)
	n.seeking.knocks = append(n.seeking.knocks, pendingKnock{key, n.now + lateAfter*n.farRTT.Timeout()})
}

func (n *Node) knockAtServers() {
	for s := &n.seeking; len(s.knocks) > 0 && n.due(s.knocks[0].at); s.knocks = s.knocks[1:] {
		key := s.knocks[0].server
		n.send(key, n.report(Ask, key, 0), Knock)
	}
}

// worthSeeking picks the servers to name. Of those with no endpoint it takes the last to fall silent.
func (n *Node) worthSeeking(differing []wire.Key) []wire.Key {
	silent := lists.Filter(differing, n.mayBeLeased)
	rest := lists.Among(silent, n.around.Unadvertised)
	slices.SortStableFunc(rest, func(a, b wire.Key) int { return cmp.Compare(n.seeking.unheard[b], n.seeking.unheard[a]) })
	return lists.Without(silent, rest[min(len(rest), maxUnadvertised):])
}

// mayBeLeased reports whether a server is silent, and has been for less than a lease.
func (n *Node) mayBeLeased(key wire.Key) bool {
	since, unheard := n.seeking.unheard[key]
	return unheard && n.now-since < n.view.Roster.Authority().Lease
}

// takeSeek looks for others only on the word of those that this device counts on for news.
func (n *Node) takeSeek(from wire.Key, keys []wire.Key) {
	if p := n.byKey[from]; p != nil && p.role == source {
		n.seek(from, lists.Filter(keys, n.view.Known))
	}
	if n.view.Known(from) && slices.Contains(keys, n.view.Self) {
		n.speakUp()
	}
}

// speakUp has a server that hears of the search for it check the hubs, through its relays. They would otherwise take it to have lapsed.
func (n *Node) speakUp() {
	if n.now-n.seeking.spokeUpAt < timing.Pass/2 {
		return
	}
	n.seeking.spokeUpAt = n.now
	for _, hub := range n.targets {
		n.send(hub.key, n.report(Ask, hub.key, 0), Routed)
	}
}

// seek notes some servers, and passes each on at most twice in a pass.
func (n *Node) seek(by wire.Key, keys []wire.Key) {
	var news []wire.Key
	for _, key := range n.usable(keys) {
		m := n.noteMissing(by, key)
		if m != nil && n.now-m.passedAt >= timing.Pass/2 {
			m.passedAt, news = n.now, append(news, key)
		}
	}
	for some := range slices.Chunk(news, maxSought) {
		told := func(p *peer) bool { return n.follows(p) || p.linked() && slices.Contains(some, p.key) }
		for _, to := range lists.Filter(keysOf(n.peers, told), n.view.Known) {
			n.send(to, Message{Kind: Seek, Servers: some}, Routed)
		}
	}
}

// noteMissing returns nil if a source has named too many.
func (n *Node) noteMissing(by, key wire.Key) *missingServer {
	s := &n.seeking
	if m := n.missingServer(key); m != nil {
		m.namedAt = n.now
		return m
	}
	if len(lists.Filter(s.missing, func(m *missingServer) bool { return m.by == by })) == maxSought {
		return nil
	}
	phase := time.Duration(n.cfg.Rand.Int64N(int64(n.meshRound()) + 1))
	m := &missingServer{key: key, by: by, namedAt: n.now, passedAt: longAgo, callAt: n.now + phase}
	s.missing = append(s.missing, m)
	n.wake(m.callAt)
	return m
}

func (n *Node) missingServer(key wire.Key) *missingServer {
	if i := slices.IndexFunc(n.seeking.missing, func(m *missingServer) bool { return m.key == key }); i >= 0 {
		return n.seeking.missing[i]
	}
	return nil
}

// meshRound is how long all members take to try one address, one after another.
func (n *Node) meshRound() time.Duration {
	return time.Duration(n.view.Roster.Len()) * timing.MemberLook
}

// callServers checks the missing server that has waited longest, if it is time.
func (n *Node) callServers() {
	s := &n.seeking
	s.missing = slices.DeleteFunc(s.missing, func(m *missingServer) bool { return n.now-m.namedAt > 3*timing.Pass })
	differing := lists.Filter(s.missing, func(m *missingServer) bool { return !n.agreement()[m.key] })
	if len(differing) == 0 {
		return
	}
	next := slices.MinFunc(differing, func(a, b *missingServer) int { return cmp.Compare(a.callAt, b.callAt) })
	if !n.due(max(next.callAt, s.calledAt+n.leastGap(len(differing)))) {
		return
	}
	next.calls, next.callAt, s.calledAt = next.calls+1, n.now+max(n.meshRound(), timing.Pass), n.now
	if next.calls == 1 { // which may only have fetched its address
		next.callAt = n.now + timing.FirstPass
	}
	n.callServer(next.key)
	n.wake(n.now)
}

// serverChecked takes either half of a check, and reports whether that was a server's.
func (n *Node) serverChecked(from wire.Key) bool {
	delete(n.seeking.unheard, from)
	n.seeking.knocks = slices.DeleteFunc(n.seeking.knocks, func(k pendingKnock) bool { return k.server == from })
	return among(n.around.Servers, from) || n.missingServer(from) != nil
}
