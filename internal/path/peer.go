package path

import (
	"crypto/cipher"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/wire"
)

// A route is one way to a peer. At most one field is set.
type route struct {
	addr   netip.AddrPort
	stream *stream
	relay  *peer
}

// A peer is what a Mux knows of another key. It has no timer or goroutine, and
// causes no traffic unless something is sent to it.
type peer struct {
	key wire.Key
	// pair is derived on first use.
	pair cipher.AEAD
	// route is where packets go. Only an answered challenge changes it, unless it is idle: see resume.
	route route
	// prior is the route that was in use before the newest round of challenges.
	prior route
	// proven lists the routes that packets are taken from, oldest first.
	proven []route
	rtt    time.Duration
	// confirmed is when the newest challenge that route answered was made.
	confirmed time.Duration
	// answeredUDP is when an answer last came with no relay and no TCP.
	answeredUDP time.Duration
	// heard and sent are the times of the last packets. wanted is when someone last
	// needed the peer, wantedHere when that someone was this device, and wantedSoon
	// when the need was pressing.
	heard, sent, wanted, wantedHere, wantedSoon time.Duration
	// unanswered counts packets sent since heard.
	unanswered int
	search     *search
	// wide paces the costly steps of searches, upgrade the tries for a better route, rival the
	// checks of another that the peer uses, warm Warm, and absent the costly steps once the peer is gone.
	wide, upgrade, rival, warm, absent backoff
	mtu                                mtu
	relaying                           *relaying

	record *record
	// lookups counts the wide lookups for record, which take its holders in turn.
	lookups int
	// lag is how the peer answers this device's lookups.
	lag lag
	// hints are addresses from the invitation or from Hail.
	hints []string
	// seen is this device's address as the peer last reported it.
	seen netip.AddrPort
	// publisher is where record came from, if the peer published it here.
	publisher *route
	allowance *rate.Limiter

	// replies is set by any traffic from the peer but probes and keepalives, and cleared when a check finds
	// that the route works though none has come.
	replies bool
	// lost is set when route has stopped answering, which it did at lostAt.
	lost   bool
	lostAt time.Duration
	// disowned is set when the peer has asked who this device is, until it answers a challenge.
	disowned bool
	// open is the peer's claim that anyone can reach it.
	open bool
	// invited is set if this device asked for the peer before it was heard from.
	invited bool
}

const maxProven = 4

func (p *peer) reachable() bool { return p.route != route{} && !p.lost }

// firstHop returns the peer that p's packets are handed to: p itself, or a relay.
func (p *peer) firstHop() *peer {
	for depth := 0; p.route.relay != nil && depth < maxDepth; depth++ {
		p = p.route.relay
	}
	return p
}

// A backoff spaces out something that may keep failing. Its zero value is due.
type backoff struct{ at, gap time.Duration }

// take reports whether the next try is due, and if so schedules the one after.
func (b *backoff) take(now, first, most time.Duration) bool {
	if now+grain < b.at {
		return false
	}
	b.gap = min(max(2*b.gap, first), most)
	b.at = now + b.gap
	return true
}

// find returns the peer with a key if there is one, barred or not.
func (m *Mux) find(key wire.Key) *peer {
	if p := m.peers[idOf(key)]; p != nil && p.key == key {
		return p
	}
	return nil
}

// peer returns the peer with a key, made if need be. It returns nil for a key
// that nothing may be sent to.
func (m *Mux) peer(key wire.Key) *peer {
	if m.view.IsBarred(key) {
		return nil
	}
	if p := m.find(key); p != nil {
		return p
	}
	p := m.insert(key)
	if p != nil {
		p.invited = true
	}
	return p
}

func (m *Mux) insert(key wire.Key) *peer {
	member, known := m.view.Member(key)
	if key == m.key || known && member.Phone() {
		return nil
	}
	if clash := m.peers[idOf(key)]; clash != nil {
		if !known || m.view.Known(clash.key) {
			return nil
		}
		m.remove(clash)
	}
	full := func() bool { return !known && len(m.peers) >= m.view.Roster.Len()+maxStrangers }
	if full() && m.now-m.sweptAt > time.Second {
		m.sweep(5 * time.Second)
	}
	if full() {
		return nil
	}
	p := &peer{key: key, wanted: m.now}
	m.peers[idOf(key)] = p
	return p
}

// sweep forgets barred keys, strangers idle for the given time, and members idle
// for an hour unless an order might have to reach them at once.
func (m *Mux) sweep(strangersAfter time.Duration) {
	m.sweptAt = m.now
	for _, p := range m.peers {
		idle := m.now - max(p.heard, p.wanted)
		switch {
		case m.view.IsBarred(p.key):
		case p.hints != nil || slices.Contains(m.links, p):
			continue
		case !m.view.Known(p.key):
			// Before the replica has opened, saved records look like strangers'.
			if idle < strangersAfter || p.record != nil && m.view.Roster.Len() == 0 {
				continue
			}
		case idle < time.Hour || m.self.voucher || m.view.IsVoucher(p.key):
			continue
		}
		m.remove(p)
	}
}

func (m *Mux) remove(p *peer) {
	for len(p.proven) > 0 {
		m.disprove(p, p.proven[0])
	}
	delete(m.peers, idOf(p.key))
	delete(m.busy, p)
	p.search = nil
}

// prove records that p answered a challenge on r.
func (m *Mux) prove(p *peer, r route) {
	if slices.Contains(p.proven, r) {
		return
	}
	if len(p.proven) == maxProven {
		m.disprove(p, p.proven[slices.IndexFunc(p.proven, func(o route) bool { return o != p.route })])
	}
	if r.relay == nil {
		if other := m.sources[r]; other != nil {
			m.disprove(other, r)
		}
		m.sources[r] = p
	}
	p.proven = append(p.proven, r)
}

func (m *Mux) disprove(p *peer, r route) {
	p.proven = slices.DeleteFunc(p.proven, func(o route) bool { return o == r })
	delete(m.sources, r)
	if p.route == r {
		p.route = route{}
	}
}

// cipher returns the key shared with p, or nil if p's key is unusable.
func (m *Mux) cipher(p *peer) cipher.AEAD {
	if p.pair == nil {
		var err error
		if p.pair, err = pairCipher(m.exchange, m.key, p.key, m.config.Log); err != nil {
			m.drop(wire.ErrMalformed)
		}
	}
	return p.pair
}

func (m *Mux) kind(p *peer) Kind {
	switch {
	case !p.reachable() || m.view.IsBarred(p.key):
		return None
	case p.route.relay != nil:
		return Relayed
	case p.route.stream != nil:
		return TCP
	case m.onLink(p.route.addr):
		return LAN
	}
	return Direct
}

// The costs of routes. Each further relay adds one.
const (
	costLAN = iota
	costDirect
	costTCP
	costRelay
	costShunned = 10
	costLoop    = 100
)

// cost ranks a route to p.
func (m *Mux) cost(p *peer, r route) int {
	switch {
	case r.stream != nil:
		return costTCP
	case r.relay == nil && m.onLink(r.addr):
		return costLAN
	case r.relay == nil:
		return costDirect
	}
	cost := costTCP
	if p.shuns(r.relay) {
		cost += costShunned
	}
	for depth := 0; r.relay != nil; depth++ {
		if r.relay == p || depth == maxDepth {
			return costLoop
		}
		cost, r = cost+1, r.relay.route
	}
	return cost
}

// outside reports whether a route's first hop lies beyond the LAN.
func (m *Mux) outside(r route) bool {
	if r.relay != nil {
		r = r.relay.firstHop().route
	}
	return r.stream != nil || r.addr.IsValid() && !m.onLink(r.addr)
}
