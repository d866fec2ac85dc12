package route

import (
	"bytes"
	"cmp"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/directory"
	"qmesh/internal/packet"
	"qmesh/internal/timing"
	"qmesh/internal/view"
	"qmesh/internal/wire"
)

const (
	// earlyRounds take about a second and a half, after which a search is likely to fail.
	earlyRounds = 4
	// A search holds the newest few packets of each channel: older ones have mostly been retried
	// since. maxHeldOther is shared by tunnels, links, this package's own messages and what it relays.
	maxHeld, maxHeldOther = 3, 8
)

// A search looks for a path to one peer, in rounds. The first tries what is cheap and likely,
// and the others go wide: every address, lookups, relays and TCP.
type search struct {
	began, next time.Duration
	rounds      int
	// waiting is set before the first round, while hearing anything from the peer would settle the doubt.
	waiting bool
	held    []held
}

// A held packet is sent again if it may have been lost.
type held struct {
	packet packet.Packet
	// left is the path by which it left, if any.
	left path
	// lease is the view whose lease a tunnel's packet depends on.
	lease *view.View
}

func (h held) class() packet.Channel { return max(h.packet.Channel, packet.Records) }

func (n *Node) leased(v *view.View) bool { return n.cfg.Leased != nil && n.cfg.Leased(v) }

func (n *Node) hold(p *peer, pkt packet.Packet, left path) {
	pkt.Sample, pkt.Body = false, bytes.Clone(pkt.Body)
	s, h, room := p.search, held{packet: pkt, left: left}, maxHeldOther
	if pkt.Type == packet.Tunnel && n.leased(n.view) {
		h.lease = n.view
	}
	if h.class() > packet.Records {
		room = maxHeld
	}
	for i, other := range slices.Backward(s.held) {
		if other.class() == h.class() {
			room--
		}
		if room == 0 {
			s.held = slices.Delete(s.held, i, i+1)
			break
		}
	}
	s.held = append(s.held, h)
}

// timeout is how long p may take to answer. Other outsiders stand in for one that has not yet.
func (n *Node) timeout(p *peer) time.Duration {
	switch {
	case p.RTT != 0 || n.site.Near(p.key):
		return p.Timeout()
	case p.path.relay != nil:
		return timing.Presence{RTT: 2 * n.uplink.rtt}.Timeout()
	}
	return timing.Presence{RTT: n.uplink.rtt}.Timeout()
}

func (n *Node) setBusy(p *peer, until time.Duration) {
	if !p.busy {
		p.busy, n.busy = true, append(n.busy, p)
	}
	n.wake(until)
}

// check starts a search for p, unless it is heard from in time.
func (n *Node) check(p *peer, within time.Duration) {
	if p.search == nil {
		p.search = &search{began: n.now, next: n.now + within, waiting: true}
		n.setBusy(p, p.search.next)
	}
}

// seek starts a search for p at the next tick, so that the rest of a fan-out leaves first.
func (n *Node) seek(p *peer) {
	n.check(p, 0)
	switch s := p.search; {
	case s.waiting:
		s.waiting, s.next = false, n.now
	case s.next > n.now+timing.MaxTimeout && !n.gone(p): // it was, until this need came
		s.next = n.now
	}
	n.wake(p.search.next)
}

// likely reports whether p's path probably still works. A NAT closes on one that is idle.
func (n *Node) likely(p *peer) bool {
	kept := n.dir.Open(p.key) || n.onLAN(p.path) || p.path.relay != nil
	return p.routed() && (kept || n.now-p.Heard < timing.Idle)
}

// gone reports whether p has long been down, and nothing presses.
func (n *Node) gone(p *peer) bool {
	return p.Gone(n.now) && n.now-n.uplink.rechecked > timing.GoneAfter && !n.needOf(p).pressing
}

// serveBusy takes the steps that are due. Searches that must wait for the budget go newest first,
// since those that have long been failing are the least likely to succeed.
func (n *Node) serveBusy() {
	var due []*peer
	for _, p := range slices.Clone(n.busy) {
		if p.mtu.deadline != 0 && n.due(p.mtu.deadline) {
			n.concludeMTU(p)
		}
		if p.search != nil && n.continues(p) && n.due(p.search.next) {
			due = append(due, p)
		}
	}
	slices.SortStableFunc(due, func(a, b *peer) int {
		return cmp.Or(min(a.search.rounds, earlyRounds)-min(b.search.rounds, earlyRounds), cmp.Compare(a.search.next, b.search.next))
	})
	for _, p := range due {
		if p.search != nil && n.affords(p) {
			n.charge(p, func() { n.round(p) })
		}
	}
	n.busy = slices.DeleteFunc(n.busy, func(p *peer) bool {
		p.busy = p.search != nil || p.mtu.deadline != 0
		return !p.busy
	})
}

// continues ends p's search if it has no more reason to go on, and notes when p is down.
func (n *Node) continues(p *peer) bool {
	s := p.search
	if p.Expire(n.now) {
		n.lose(p)
	}
	switch settled := s.waiting && p.Heard > s.began && p.routed(); {
	case settled && p.unanswered >= doubtAfter:
		s.began, s.next, s.held = n.now, n.now+n.timeout(p), nil
	case settled, n.view.IsBarred(p.key):
		p.search = nil
	case s.waiting && p.path.relay.sought() && !n.needOf(p).pressing: // nothing has left yet
		s.next = n.now + n.timeout(p)
	case n.now-p.wanted <= timing.Persist:
	case p.State != timing.Suspect:
		p.search = nil
	case n.now-p.Since > timing.Persist: // it is heard, but hears nothing
		p.search, p.State = nil, timing.Down
	}
	return p.search != nil
}

// sought reports whether a first path to p, which may be nil, is being looked for.
func (p *peer) sought() bool {
	return p != nil && p.search != nil && p.path == path{} && p.State != timing.Down
}

// round takes a search's next step.
func (n *Node) round(p *peer) {
	s, timeout, first := p.search, n.timeout(p), p.search.rounds == 0 && p.State != timing.Down
	likely, near := n.likely(p), n.site.Addr(p.key)
	p.Probe(n.now)
	n.touch(p)
	s.waiting, s.next = false, n.now+min(timeout<<min(s.rounds/2, 3), timing.MaxTimeout)
	s.rounds++
	most := timing.Wide
	if n.gone(p) {
		s.next, most = n.now+timing.Persist+timing.MinTimeout, timing.GoneAfter
	}
	n.wake(s.next)

	n.ping(p, p.path, probe{Opening: true})
	n.remeasure(p)
	switch {
	case first && likely:
		return
	case first && near.IsValid():
		n.pingAll(p, []path{{Hop: Hop{Addr: near}}})
		return
	case first && !n.dir.Located(p.key):
		n.lookUp(p, false)
		return
	}
	n.pingAll(p, n.candidates(p, false))
	open, late := n.dir.Open(p.key), s.rounds >= earlyRounds || p.State == timing.Down
	switch {
	case p.State == timing.Down && n.needOf(p).relayed: // whoever wants it makes the costly search
		return
	case p.State == timing.Down && n.uplink.down: // every relay and holder is behind that too
		n.refreshOutside()
	case first && !open:
		n.tryRelays(p, false)
	case !first && p.wide.Take(n.now, timeout, most):
		n.lookUp(p, !n.gone(p) || !n.view.IsVoucher(p.key)) // a voucher that returns tells all the others
		if n.needOf(p).pressing || !late && n.onLAN(p.path) {
			n.broadcast(n.site.Call(n.now, p.key))
		}
		if !open || late || n.blocked() {
			n.tryRelays(p, late)
		}
	}
	// A busy machine answers late too, and connections would only make it busier.
	silent := s.rounds >= earlyRounds-1 && n.uplink.heardUDP < s.began
	if n.blocked() || silent || p.State == timing.Down {
		n.pingAll(p, n.dial(p, nil))
	}
}

func (n *Node) lookUp(p *peer, wide bool) {
	for _, key := range n.dir.LookUp(p.key, wide) {
		if holder := n.peer(key); holder != nil {
			// A newer record is a long shot, and not worth a pressing search for its holder.
			holder.want(need{at: p.wanted, pressing: n.needOf(p).pressing && !n.dir.Located(p.key)})
		}
	}
}

// pingAll pings the paths other than the one in use.
func (n *Node) pingAll(p *peer, paths []path) {
	for _, r := range paths {
		if r != p.path {
			n.ping(p, r, probe{Opening: true})
		}
	}
}

// candidates lists the UDP addresses at which p may be, or with fixed only its endpoints if it has any.
func (n *Node) candidates(p *peer, fixed bool) (paths []path) {
	if near := n.site.Addr(p.key); near.IsValid() {
		paths = append(paths, path{Hop: Hop{Addr: near}})
	}
	for _, place := range n.places(p.key, fixed) {
		if !place.TCPOnly {
			paths = directory.AppendNew(paths, path{Hop: Hop{Addr: place.Addr}})
		}
	}
	return paths
}

func (n *Node) places(key wire.Key, fixed bool) []directory.Place {
	places := slices.DeleteFunc(n.dir.Places(key), func(place directory.Place) bool { return !n.worthTrying(place.Addr) })
	if fixed && len(places) > 0 && places[0].Fixed {
		return slices.DeleteFunc(places, func(place directory.Place) bool { return !place.Fixed })
	}
	return places
}

// worthTrying reports whether an address that someone gave could be another host's on the underlay.
func (n *Node) worthTrying(addr netip.AddrPort) bool {
	ip := addr.Addr()
	_, overlay := n.view.Roster.ByAddr(ip)
	switch {
	case addr.Port() == 0, ip.Is4In6(), ip.Zone() != "", overlay && !n.site.OnLink(addr):
		return false
	case addr.Port() == n.cfg.Listen.Port() && n.site.Own(ip): // private ranges repeat from site to site
		return false
	}
	return ip.IsLoopback() || ip.IsGlobalUnicast() && !n.loopback
}

// Resolved takes the addresses of a name from Effects.Resolves.
func (n *Node) Resolved(now time.Duration, host string, ips []netip.Addr) {
	n.begin(now)
	n.dir.Resolved(host, ips)
}

// learned starts a search again, when there is news of where its peer is.
func (n *Node) learned(key wire.Key) {
	p := n.find(key)
	if p == nil || p.search == nil || p.search.waiting {
		return
	}
	s := p.search
	s.rounds, s.next, p.wide = min(s.rounds, 1), n.now, timing.Backoff{}
	if p.path == (path{}) {
		s.rounds = 0
	}
	// Messages need only its home relay.
	messages := len(s.held) > 0 && !slices.ContainsFunc(s.held, func(h held) bool { return h.packet.Type != packet.Message || h.packet.Relays != nil })
	if home := n.homeOf(p); home != nil && messages && p.path == (path{}) {
		n.startOver(p, len(s.held))
		return
	}
	n.wake(s.next)
}

// startOver treats p as if it had never been tried, and sends again the newest of the messages that were held for it.
func (n *Node) startOver(p *peer, newest int) {
	s := cmp.Or(p.search, &search{})
	p.search, p.State, p.unanswered = nil, timing.Unknown, 0
	for _, h := range s.held[max(0, len(s.held)-newest):] {
		if h.packet.Type != packet.Tunnel {
			n.send(p, h.packet, n.needOf(p))
		}
	}
}

// lose notes that p is down. Packets still go by its path, since nothing better is known.
func (n *Node) lose(p *peer) {
	n.touch(p)
	if !n.site.Near(p.key) && n.uplink.heard < p.Since {
		n.uplink.down = true
	}
	n.site.Lose(p.key)
	if n.isHome(p) || n.view.IsVoucher(p.key) || slices.Contains(n.self.borders, p.key) {
		n.review(0)
	}
}

// found ends any search for p, now that its path has answered.
func (n *Node) found(p *peer) {
	s := p.search
	if s == nil {
		return
	}
	p.search = nil
	for _, h := range s.held {
		// A relay may drop what comes from a NAT's new port, until that has answered a challenge.
		lost := h.left != p.path || s.rounds > 1 || s.rounds > 0 && p.path.relay != nil
		if lost && (h.lease == nil || n.leased(h.lease)) {
			n.sendOn(p, p.path, h.packet, n.needOf(p))
		}
	}
}
