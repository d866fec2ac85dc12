package path

import (
	"bytes"
	"cmp"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// identity is what this device knows and says about itself.
type identity struct {
	prefixes []netip.Prefix
	open     bool
	// roster is what anchors and voucher were derived from.
	roster  *roster.Roster
	anchors []wire.Key
	voucher bool
	// hinted are the vouchers named by the invitation.
	hinted []*peer
	// holds are open members beyond the LAN that hear from this device often enough
	// to keep its NAT open. via lists those that answer, and doors stands in for them.
	holds      []*peer
	via, doors []wire.Key

	record    *record
	seq, over uint64
	// outranked is set once another record for this key is known to beat record.
	// While a twin is about, nothing is signed before quietUntil.
	outranked  bool
	quietUntil time.Duration
	// lazyUntil is drawn at random at the start.
	lazyUntil time.Duration
	// signing slows a run of changes.
	signing backoff
	// published has an entry for each voucher that should hold record.
	published map[*peer]*publication
}

type publication struct {
	held  bool
	retry backoff
}

const (
	// keepAlive is below the shortest NAT timeout that we know of, 20 s, by choresEvery.
	keepAlive = 12 * time.Second
	// republish repairs an anchor that lost its disk. A linked one is repaired at once, and
	// doing so daily for the others would cost a relay almost as much as all lease renewals.
	republish = 7 * 24 * time.Hour
)

// describeSelf signs a new record if anything in it has changed.
func (m *Mux) describeSelf() {
	s := &m.self
	if s.roster != m.view.Roster {
		anchors := m.view.Roster.Anchors(m.key)
		if len(anchors) > len(s.anchors) || s.voucher != m.view.IsVoucher(m.key) {
			m.directory.restock = backoff{}
		}
		if len(s.anchors) == 0 {
			s.published = nil // what was ignored while it waited is worth sending again at once
		}
		s.roster, s.anchors, s.voucher = m.view.Roster, anchors, m.view.IsVoucher(m.key)
		m.reviewReach()
	}
	s.open = m.isOpen()
	s.doors = m.doors()
	m.chooseHolds(len(s.doors) > 0)
	s.via = nil
	for _, p := range s.holds {
		if p.reachable() {
			s.via = append(s.via, p.key)
		}
	}
	m.setDoor(s.open || len(s.via) > 0)
	if len(s.via) > 1 {
		s.doors = nil
	}

	// Every other voucher would seek it in vain, by a record that named no relay yet.
	if s.voucher && !s.open && s.record == nil && len(s.via) == 0 && m.now < epoch+lostAfter {
		m.choresAt = min(m.choresAt, m.now+settle)
		return
	}
	l := location{
		Key: m.key, Seq: s.seq, Run: m.run, Over: s.over,
		Open: s.open, Advertised: m.config.Advertise, Addrs: m.localAddrs(), Via: s.via, Doors: s.doors,
	}
	if s.open && len(l.Advertised) > 0 { // anyone's relay can reach it, so its record need never change
		l.Via = nil
	}
	for _, p := range s.holds {
		// A hard NAT shows each of them another port, and none is of use to others.
		if p.seen.IsValid() && !slices.ContainsFunc(l.Addrs, func(a netip.AddrPort) bool { return a.Addr() == p.seen.Addr() }) {
			l.Addrs = append(l.Addrs, p.seen)
		}
	}
	if s.record != nil && !s.outranked && bytes.Equal(wire.Encode(l), wire.Encode(s.record.location)) || m.now < s.quietUntil {
		return
	}
	if m.now-s.signing.at > 2*choresEvery {
		s.signing = backoff{}
	}
	if !s.outranked && !s.signing.take(m.now, settle, choresEvery) {
		m.choresAt = min(m.choresAt, s.signing.at)
		return
	}
	s.seq++
	l.Seq = s.seq
	sig, _ := m.config.Key.Sign(m.signed(l)) // never fails
	s.record, s.outranked, s.published = &record{location: l, Sig: sig}, false, nil
	m.saving.dirty = true
}

func (m *Mux) localAddrs() (addrs []netip.AddrPort) {
	if m.loopback {
		return []netip.AddrPort{m.LocalAddr()}
	}
	for _, p := range m.self.prefixes {
		if p.Addr().IsGlobalUnicast() && len(addrs) < maxLocal {
			addrs = append(addrs, netip.AddrPortFrom(p.Addr(), m.socket.Port()))
		}
	}
	return addrs
}

// isOpen guesses whether anyone can reach this device unasked. An IPv6 address says
// nothing, since most have a firewall in front. A private advertised address is
// believed until a NAT shows.
func (m *Mux) isOpen() bool {
	if m.loopback {
		return true
	}
	seen := m.uplink.lastSeen4
	local := seen.Port() == m.socket.Port() && m.isOwn(seen.Addr()) && !seen.Addr().IsPrivate()
	return local || slices.ContainsFunc(m.config.Advertise, func(s string) bool {
		a, _ := parseAdvert(s) // Open checked it
		ip, err := netip.ParseAddr(a.host)
		return err != nil || !ip.IsPrivate() || !seen.IsValid() || seen.Addr() == ip
	})
}

// chooseHolds takes the open members that gossip's links pass through anyway. Only if
// those are too few does it add open vouchers, and keep them alive itself.
func (m *Mux) chooseHolds(doorNearby bool) {
	s := &m.self
	old := s.holds
	s.holds = nil
	if m.loopback || !m.view.Known(m.key) {
		return
	}
	suits := func(p *peer) bool { return p != nil && p.open && m.view.Known(p.key) && !slices.Contains(s.holds, p) }
	var hops []*peer
	for _, link := range m.links {
		hops = append(hops, link.firstHop())
	}
	// The old ones keep their places, since a change is a new record.
	for _, p := range slices.Concat(old, hops) {
		if slices.Contains(hops, p) && suits(p) && p.reachable() && m.outside(p.route) && len(s.holds) < maxHolds {
			s.holds = append(s.holds, p)
		}
	}
	want := 1
	switch {
	case s.open:
		return
	case s.voucher && !doorNearby:
		want = 2
	case !s.voucher && (doorNearby || m.uplink.down):
		return
	}
	for _, p := range slices.Concat(old, m.openVouchers()) {
		if len(s.holds) >= want {
			break
		}
		_, near := m.lan.addr(p.key)
		if !suits(p) || near || p.route.relay != nil || p.lost && (p.search != nil || m.now-p.wanted < time.Minute) {
			continue
		}
		s.holds = append(s.holds, p)
		if m.now-max(p.sent, p.confirmed) >= keepAlive || !p.reachable() {
			m.demand(p, m.own())
			m.seek(p, 0)
		}
	}
}

// openVouchers lists the vouchers believed to be open, in this device's order of anchors.
func (m *Mux) openVouchers() (open []*peer) {
	for _, key := range m.self.anchors {
		if p := m.find(key); p != nil && p.open && !m.view.IsBarred(key) {
			open = append(open, p)
		}
	}
	return open
}

// publish sends this device's record to each voucher that should hold it and has not
// said that it does. Vouchers also tell those in their invitation, so that a new
// organisation has somewhere to meet. So does a device that holds no log yet: it is
// ignored until its key is admitted, which shows if a clone was admitted in its place.
func (m *Mux) publish() {
	s := &m.self
	waiting, atMost := len(s.anchors) == 0 && !s.voucher, 30*time.Minute
	if waiting {
		atMost = 10 * time.Second
	}
	if s.record == nil || !waiting && !m.view.Known(m.key) {
		return
	}
	var targets []*peer
	for _, key := range s.anchors[:min(len(s.anchors), anchors)] {
		if p := m.peer(key); p != nil {
			targets = append(targets, p)
		}
	}
	if !waiting {
		targets = append(targets, m.links...)
	}
	if s.voucher || waiting {
		targets = append(targets, s.hinted...)
	}
	published := map[*peer]*publication{}
	for _, p := range targets {
		if !waiting && !m.view.IsVoucher(p.key) || published[p] != nil {
			continue
		}
		pub := cmp.Or(s.published[p], &publication{})
		published[p] = pub
		// After a power cut, a site's devices do not all seek their other anchors at once.
		if !p.reachable() && m.now < s.lazyUntil && m.gatewayNearby() && p.key != s.anchors[0] {
			continue
		}
		if pub.retry.take(m.now, 4*m.patience(p), atMost) {
			pub.held = false
			tell(m, p, channelRecords, records{List: []record{*s.record}, Publish: true}, m.own())
		}
		if !pub.held {
			m.choresAt = min(m.choresAt, pub.retry.at)
		}
	}
	s.published = published
}

// linked prompts what a new link makes possible. The peer may have restarted.
func (m *Mux) linked(p *peer) {
	delete(m.self.published, p)
	if r := &m.directory.restock; r.gap < time.Hour || m.self.voucher && m.view.IsVoucher(p.key) {
		*r = backoff{at: min(r.at, m.now+2*choresEvery)}
	}
}

func (m *Mux) acknowledged(holder *peer, seq uint64) {
	if pub := m.self.published[holder]; pub != nil && seq == m.self.record.Seq {
		*pub = publication{held: true, retry: backoff{at: m.now + republish}}
	}
}

// takeOwnRecord handles a holder's copy of this device's record.
func (m *Mux) takeOwnRecord(r *record) error {
	s := &m.self
	// A record that names this run was signed after it began, so by a live twin.
	twin := r.Over == m.run
	if r.Run == m.run || r.Seq < s.seq && !twin {
		return nil
	}
	if err := m.verify(r); err != nil {
		return err
	}
	if twin {
		if _, known := m.directory.twins[m.key]; known && !s.outranked {
			s.quietUntil = m.now + time.Minute
		}
		m.noteTwin(m.key)
	}
	if r.Seq >= s.seq {
		s.seq, s.over, s.outranked = r.Seq, r.Run, true
		m.review(0)
	}
	return nil
}
