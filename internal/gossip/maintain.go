package gossip

import (
	"maps"
	"slices"
	"time"

	"qmesh/internal/path"
	"qmesh/internal/view"
	"qmesh/internal/wire"
)

const (
	// settle gathers changes into one review.
	settle = 50 * time.Millisecond
	// invitedFor is how long a peer that the user named is kept.
	invitedFor = 5 * time.Minute
	// A device looks over its links at least this often, and more so while it awaits admission.
	idleReview, waitingReview = time.Minute, 3 * time.Second
)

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
	defer m.mu.Unlock()
	m.invited[peer] = time.Now().Add(invitedFor)
	if s := m.suits[peer]; s != nil {
		s.knocks = 0
	}
	m.Review()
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
		before := nearby
		nearby = m.cfg.Mux.Nearby()
		for _, key := range nearby {
			if _, known := slices.BinarySearchFunc(before, key, wire.Key.Compare); known {
				continue
			}
			if m.Heard(key); voucher && time.Since(started) < steady {
				m.greet(key)
			}
		}
		next := m.choose(nearby, started)
		m.survey(nearby)
		if now := m.Peers(); !slices.Equal(now, peers) {
			peers = now
			m.cfg.Mux.SetLinks(peers)
		}
		if !m.rest(next) {
			return
		}
	}
}

// rest waits until next, or until something changes. It returns false once the Mesh is closed.
func (m *Mesh) rest(next time.Time) bool {
	for changed := m.cfg.Mux.Changed(); time.Now().Before(next) && !m.listen(); {
		select {
		case <-m.ctx.Done():
			return false
		case <-time.After(min(time.Until(next), listenEvery)):
			continue
		case <-changed:
			m.hasten()
		case <-m.review:
		}
		time.Sleep(settle)
		break
	}
	return m.ctx.Err() == nil
}

// listen reports whether a link has fallen silent, or has stopped being so, or there is
// news of who is reachable, and by which way.
func (m *Mesh) listen() (changed bool) {
	now := time.Now()
	for _, l := range m.allLinks() {
		changed = l.listen(now, m.cfg.Mux.LostOutside) || changed
	}
	return changed || !maps.Equal(m.reaches, m.cfg.Mux.Reaches()) || m.ownWayOut != m.cfg.Mux.OwnWayOut()
}

// hasten returns to the shortest pauses, since the uplink may be back.
func (m *Mesh) hasten() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, s := range m.suits {
		s.knocks = min(s.knocks, 1)
	}
}

// standings takes one consistent look at how every peer is doing.
func (m *Mesh) standings(now time.Time) (all map[wire.Key]standing, failures int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	all = make(map[wire.Key]standing, len(m.links))
	for key, s := range m.suits {
		if s.failing(now) && m.links[key] == nil {
			all[key] = failing
			failures++
		}
	}
	for key, l := range m.links {
		if all[key] = linked; l.silent {
			all[key] = failing
		}
	}
	return all, failures
}

// wishes returns each peer that this device wants a link to, and how hard to try.
// stranded means that its first choices have failed, and nothing has replaced them.
func wishes(s surroundings) (paces map[wire.Key]pace, stranded bool) {
	paces = map[wire.Key]pace{}
	voucher := s.view.IsVoucher(s.view.Self)
	for i, d := range s.demands() {
		keys, _ := d.wanted(s.standingOf)
		unmet := !slices.ContainsFunc(keys, func(key wire.Key) bool { return s.standingOf(key) == linked })
		for rank, key := range keys {
			p := idle
			switch best := rank <= d.count; {
			case best && unmet && i == 0:
				p, stranded = eager, stranded || rank > 0 && s.standingOf(key) == failing
			case best && (voucher || unmet), voucher && unmet && i == 0, s.standingOf(key) == untried:
				p = brisk
			}
			if old, ok := paces[key]; !ok || p.longest < old.longest {
				paces[key] = p
			}
		}
	}
	return paces, stranded
}

// choose pursues the peers that are wanted, ends the links that are not, and
// returns when it next has work.
func (m *Mesh) choose(nearby []wire.Key, started time.Time) (next time.Time) {
	v, now := m.cfg.View(), time.Now()
	standings, failures := m.standings(now)
	m.reaches, m.ownWayOut = m.cfg.Mux.Reaches(), m.cfg.Mux.OwnWayOut()
	starting := now.Sub(started) < late
	m.mu.Lock()
	adriftUntil := m.siteAdrift
	m.mu.Unlock()
	around := surroundings{
		view: v, nearby: nearby, doors: m.cfg.Mux.Doors, contacts: m.cfg.Contacts, reaches: m.reaches, starting: starting, ownWayOut: m.ownWayOut,
		standingOf: func(key wire.Key) standing { return standings[key] }, siteAdrift: now.Before(adriftUntil),
	}
	paces, stranded := wishes(around)
	next = now.Add(idleReview)
	if v.IsVoucher(v.Self) {
		next = m.lookOut(v, standings, started, now, next)
	}

	m.mu.Lock()
	defer m.mu.Unlock()
	for _, key := range around.usable(m.leads(now)) {
		if paces[key] != eager {
			paces[key] = brisk
		}
	}
	for key, until := range m.invited {
		if paces[key] = eager; now.After(until) || v.IsBarred(key) {
			delete(m.invited, key)
		}
	}
	if stranded && v.IsVoucher(v.Self) {
		m.sweep(v, paces, now)
	}
	if next = earliest(next, m.prune(v, paces, now)); starting {
		next = earliest(next, started.Add(late))
	}
	if next = m.tellAdrift(around, started, now, next); around.siteAdrift && adriftUntil.Before(next) {
		next = adriftUntil
	}
	for key, p := range paces {
		if m.links[key] != nil {
			continue
		}
		s := m.suits[key]
		if s == nil {
			// The more peers fail, the likelier it is that the network is slow or
			// down, and that trying further ones would only add to the trouble.
			s = &suit{late: now.Add(late * time.Duration(1+failures/6))}
			m.suits[key] = s
		}
		if at := m.pursue(key, s, p, now); at.After(now) && at.Before(next) {
			next = at
		}
	}
	return next
}

func earliest(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// sweep adds every voucher to the wanted peers. Any will do, and trying them two at a time could
// take minutes. Counted as failing, they are all knocked at, and only the best that answer are
// dialled. The rest are then forgotten, so without a pause a slow dial would set off one sweep
// after another. The caller holds mu.
func (m *Mesh) sweep(v *view.View, wanted map[wire.Key]pace, now time.Time) {
	if now.Sub(m.swept) < brisk.longest {
		return
	}
	m.swept = now
	for _, key := range v.Roster.Authority().Vouchers {
		// Two that are behind NAT could meet only through a third, which would do as well.
		apart := m.reaches[v.Self] == path.BehindNAT && m.reaches[key] == path.BehindNAT
		if m.suits[key] == nil && m.links[key] == nil && key != v.Self && !v.IsBarred(key) && !apart {
			m.suits[key], wanted[key] = new(suit), brisk
		}
	}
}

// prune drops the links and suits that are not wanted, and returns when to look again. The caller holds mu.
func (m *Mesh) prune(v *view.View, wanted map[wire.Key]pace, now time.Time) time.Time {
	pause := idleReview
	for key, l := range m.links {
		if _, ok := wanted[key]; v.IsBarred(key) || l.dialled && !ok {
			go l.close("not wanted")
		} else if l.dialled && v.Roster.Len() == 0 { // no digests cross the link yet
			l.prod()
			pause = waitingReview
		}
	}
	for key, s := range m.suits {
		if _, ok := wanted[key]; !ok && !s.dialling {
			delete(m.suits, key)
		}
	}
	return now.Add(pause)
}
