package gossip

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"qmesh/internal/path"
	"qmesh/internal/wire"
)

const (
	// settle gathers changes into one review, and keeps it out of the way of an order.
	settle = 100 * time.Millisecond
	// late is when a dial stops counting towards a demand, so that the next candidate starts.
	late = 2 * time.Second
	// maxHandshakes bounds the dials under way. Without it, a network that is only
	// slow makes every dial late, and each late dial starts another.
	maxHandshakes = 6
	// A failing peer is tried again after a pause that doubles up to slowRetry, or
	// up to fastRetry while it is among the best hopes of a device with no way out.
	fastRetry = 500 * time.Millisecond
	slowRetry = 5 * time.Minute
	// steady is how long a link must last for its peer's failures to be forgotten.
	steady = 10 * time.Second
	// invitedFor is how long a peer that the user named is kept.
	invitedFor = 5 * time.Minute
	// A device looks over its links at least this often, and more so while it awaits admission.
	idleReview    = time.Minute
	waitingReview = 3 * time.Second
)

// A dial is the history of this device's attempts to reach one peer.
type dial struct {
	busy     bool // dialling, or serving the link that it made
	began    time.Time
	ended    time.Time
	failures int
	jitter   float64
}

func (d *dial) tries() int {
	if d == nil {
		return 0
	}
	return d.failures
}

// due returns when to try again.
func (d *dial) due(limit time.Duration) time.Time {
	if d.failures == 0 {
		return d.ended
	}
	pause := min(fastRetry<<min(d.failures-1, 12), limit)
	return d.ended.Add(time.Duration(float64(pause) * (1 - d.jitter/2)))
}

// Review has the choice of neighbours made again soon. Call it when the view changes.
func (m *Mesh) Review() {
	select {
	case m.review <- struct{}{}:
	default:
	}
}

// Invite links to a peer for a while, whether or not it is a known member.
func (m *Mesh) Invite(peer wire.Key) {
	m.mu.Lock()
	m.invited[peer] = time.Now().Add(invitedFor)
	m.mu.Unlock()
	m.Heard(peer)
	m.Review()
}

// Heard notes that a peer is alive, so that if it is wanted it is dialled at once.
func (m *Mesh) Heard(peer wire.Key) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if d := m.dials[peer]; d != nil && d.failures > 1 && m.links[peer] == nil {
		d.failures = 1
		m.Review()
	}
}

// greet tells a peer that this device has just started, so that a link which the
// peer still believes in is replaced now and not when it times out.
func (m *Mesh) greet(peer wire.Key) {
	if v := m.cfg.View(); peer != v.Self && v.Known(peer) && m.link(peer) == nil {
		m.cfg.Mux.Send(peer, path.Gossip, nil)
	}
}

func (m *Mesh) greeted(peer wire.Key, _ []byte) {
	if l := m.link(peer); l != nil {
		l.prod()
	}
	m.Heard(peer)
}

func (m *Mesh) maintain() {
	var peers, nearby []wire.Key
	started, v := time.Now(), m.cfg.View()
	voucher := v.IsVoucher(v.Self)
	if voucher {
		for _, key := range v.Roster.Authority().Vouchers {
			m.greet(key)
		}
	}
	for {
		now := m.cfg.Mux.Nearby()
		for _, key := range now {
			if slices.Contains(nearby, key) {
				continue
			}
			if m.Heard(key); voucher && time.Since(started) < steady {
				m.greet(key)
			}
		}
		nearby = now
		next := m.choose(nearby)
		m.survey(nearby)
		if now := m.Peers(); !slices.Equal(now, peers) {
			peers = now
			m.cfg.Mux.SetLinks(peers)
		}
		select {
		case <-m.ctx.Done():
			return
		case <-time.After(time.Until(next)):
			continue
		case <-m.review:
		case <-m.cfg.Mux.Changed():
		}
		select {
		case <-m.ctx.Done():
			return
		case <-time.After(settle):
		}
	}
}

// standings takes one consistent look at how every peer is doing.
func (m *Mesh) standings(now time.Time) map[wire.Key]standing {
	m.mu.Lock()
	defer m.mu.Unlock()
	all := make(map[wire.Key]standing, len(m.links))
	for key, d := range m.dials {
		if d.failures > 0 || d.busy && now.Sub(d.began) >= late {
			all[key] = failing
		}
	}
	for key := range m.links {
		all[key] = linked
	}
	return all
}

// choose dials the peers that are wanted and due, ends the links that are not,
// and returns when it next has work.
func (m *Mesh) choose(nearby []wire.Key) (next time.Time) {
	v, now := m.cfg.View(), time.Now()
	standings := m.standings(now)
	standingOf := func(key wire.Key) standing { return standings[key] }

	retry := map[wire.Key]time.Duration{} // the longest pause for each wanted peer
	var ranked []wire.Key
	for i, d := range (surroundings{v, nearby, m.cfg.Contacts, standingOf}).demands() {
		keys, _ := d.wanted(standingOf)
		stranded := i == 0 && !slices.ContainsFunc(keys, func(key wire.Key) bool {
			return standings[key] == linked && !slices.Contains(nearby, key)
		})
		ranked = append(ranked, keys...)
		for rank, key := range keys {
			if stranded && rank <= d.count {
				retry[key] = fastRetry
			} else if retry[key] == 0 {
				retry[key] = slowRetry
			}
		}
	}

	m.mu.Lock()
	defer m.mu.Unlock()
	for key, until := range m.invited {
		ranked = append(ranked, key)
		if retry[key] = fastRetry; now.After(until) || v.IsBarred(key) {
			delete(m.invited, key)
		}
	}
	next = now.Add(idleReview)
	for key, l := range m.links {
		if v.IsBarred(key) || l.dialled && retry[key] == 0 {
			go l.close("not wanted")
		} else if l.dialled && v.Roster.Len() == 0 { // no digests cross the link yet
			l.prod()
			next = now.Add(waitingReview)
		}
	}
	for key, d := range m.dials {
		if retry[key] == 0 && !d.busy {
			delete(m.dials, key)
		}
	}
	// Peers that have failed least go first, so that the dead never starve the untried.
	slices.SortStableFunc(ranked, func(a, b wire.Key) int { return cmp.Compare(m.dials[a].tries(), m.dials[b].tries()) })
	for _, key := range ranked {
		if m.links[key] == nil {
			if at := m.pursue(key, retry[key], now); at.After(now) && at.Before(next) {
				next = at
			}
		}
	}
	return next
}

// pursue dials a peer if that is due, and returns when to look at it again.
func (m *Mesh) pursue(peer wire.Key, limit time.Duration, now time.Time) time.Time {
	d := m.dials[peer]
	if d == nil {
		d = new(dial)
		m.dials[peer] = d
	}
	if !d.busy {
		// The end of a handshake prompts a review, so a dial that must wait needs no timer.
		if due := d.due(limit); due.After(now) || m.handshakes >= maxHandshakes && limit != fastRetry {
			return due
		}
		d.busy, d.began = true, now
		m.handshakes++
		m.running.Go(func() { m.dial(peer, d) })
	}
	return d.began.Add(late)
}

func (m *Mesh) dial(peer wire.Key, d *dial) {
	conn, err := m.transport.Dial(m.ctx, path.Addr(peer), m.tls, quicConfig())
	began := time.Now()
	m.mu.Lock()
	m.handshakes--
	m.mu.Unlock()
	if err == nil {
		m.serve(conn, true)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	d.busy, d.ended, d.jitter = false, time.Now(), rand.Float64()
	if d.failures++; d.ended.Sub(began) > steady || m.links[peer] != nil {
		d.failures = 0
	}
	m.Review()
}
