package choice

import (
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/network/column"
	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/overlay/place"
	"qmesh/internal/network/timing"
)

// Spares leaves a lone device, or a border beside a gateway, one link to the hubs. Orders, checks and leases are datagrams, so its other hubs need none for those.
// The link carries the log, and its hub may be dead or lying. So the other hubs say how long their logs are, in each answer
// and after each entry, and the device links to them too if a difference lasts.
type Spares struct {
	picker
	review    *place.Review
	congested func() bool

	gaps *column.Column[gap]
	// toldAt is when this hub last said that its log had grown, to the length told.
	told   uint32
	toldAt time.Duration
}

// A gap is how a hub's log has stood to this device's.
type gap struct {
	// said is the length that the hub last gave. Since some time the shorter of the two logs has been under goal.
	said, goal uint32
	since      time.Duration
	// doubted is set once the gap has had the link's hub checked. The hub is linked to until linkUntil.
	doubted   bool
	linkUntil time.Duration
}

func newSpares(k picker, review *place.Review, congested func() bool) *Spares {
	return &Spares{picker: k, review: review, congested: congested, gaps: column.New(&k.peers.Slots, gap{})}
}

// Length is that of this device's log.
func (s *Spares) Length() uint32 { return uint32(s.ev.View.Position) + 1 }

// wantsOne reports whether one link will do. An admin's signatures must get past a liar at once, and a lost device's may have no other way to meet.
func (s *Spares) wantsOne(lost bool) bool {
	return (s.alone() || s.bordersWhileHubsAreSilent()) && s.mayGoByChecks(lost)
}

func (s *Spares) alone() bool {
	return !s.place.Voucher && len(s.place.Members)+len(s.place.Gateways) == 0
}

// bordersWhileHubsAreSilent reports whether this is a border beside a gateway, which has several hubs only until its own returns.
func (s *Spares) bordersWhileHubsAreSilent() bool {
	passedOver := func(p *peers.Peer) bool { return p.Role == peers.PassedOver && !s.ev.Near(p.Key) }
	return s.place.PlainBorder() && s.place.Gateway != nil && slices.ContainsFunc(s.peers.All(), passedOver)
}

func (s *Spares) mayGoByChecks(lost bool) bool {
	return s.ev.Member() && !s.ev.View.Attended && !lost
}

// unlink follows the choice of sources. A link that stands is kept. A new one goes to the first hub, and to the next as well if that one has had time to take it.
func (s *Spares) unlink(lost bool) {
	for _, hub := range s.place.Far {
		hub.Needed = s.ev.Now < s.gaps.Read(hub.Slot).linkUntil || s.ev.View.Attended && s.alone()
		hub.Linkable = hub.Linkable || hub.Needed
	}
	if !s.wantsOne(lost) {
		return
	}
	var enough bool
	kept := slices.IndexFunc(s.place.Far, (*peers.Peer).Linked)
	for i, hub := range s.place.Far {
		if enough || i < kept {
			hub.Linkable = hub.Needed
		}
		enough = enough || i == kept || kept < 0 && s.ev.Now < hub.WantedAt+timing.Chores
	}
}

// Take notes the length in a source's answer. That may be a replay, so it only ever adds a check or a link.
func (s *Spares) Take(p *peers.Peer, length uint32) {
	if p.Role != peers.Source || p.Linkable || length == 0 || !slices.Contains(s.place.Far, p) {
		return
	}
	g := s.gaps.Edit(p.Slot)
	if !s.isOpen(g) {
		g.goal, g.since, g.doubted = max(length, s.Length()), s.ev.Now, false
	}
	if g.said = length; s.isOpen(g) && !g.doubted {
		s.ev.Wake(max(g.since+timing.Round, s.ev.Now+timing.Settle))
	}
}

func (s *Spares) isOpen(g *gap) bool { return min(g.said, s.Length()) < g.goal }

// Tend acts on the gaps that have lasted. One hub that is ahead is enough, since it may be the only honest one. One that is
// behind may only be late, and should get no more work. But two may be all that are honest, and lack what only this device holds.
func (s *Spares) Tend() {
	for _, hub := range s.place.Far {
		if said := s.gaps.Read(hub.Slot).said; said > s.Length() { // it may have gone on while the last gap closed
			s.Take(hub, said)
		}
	}
	open := lists.Filter(s.place.Far, func(hub *peers.Peer) bool { return !hub.Linkable && s.isOpen(s.gaps.Read(hub.Slot)) })
	ahead := lists.Filter(open, func(hub *peers.Peer) bool { return s.Length() < s.gaps.Read(hub.Slot).goal })
	for _, hub := range ahead {
		if g := s.gaps.Edit(hub.Slot); !g.doubted && s.ev.Due(g.since+timing.Round) {
			g.doubted = true
			for _, linked := range lists.Filter(s.place.Far, (*peers.Peer).Linked) {
				s.peers.Prompt(linked)
			}
		}
	}
	if lasting := lists.Filter(ahead, s.hasLasted); len(lasting) > 0 {
		s.link(lasting[0], open)
	} else if lasting = lists.Filter(lists.Without(open, ahead), s.hasLasted); len(lasting) > 1 {
		s.link(lasting[0], open)
	}
}

func (s *Spares) hasLasted(hub *peers.Peer) bool {
	patience := timing.Chores
	if s.congested() { // the entry is on its way, and handshakes would hold it up
		patience = timing.Pass
	}
	return s.ev.Due(s.gaps.Read(hub.Slot).since + patience)
}

// link takes one more hub, and gives it a moment before the next.
func (s *Spares) link(hub *peers.Peer, open []*peers.Peer) {
	for _, other := range open {
		s.gaps.Edit(other.Slot).since += timing.FirstPass
	}
	*s.gaps.Edit(hub.Slot) = gap{linkUntil: s.ev.Now + timing.Linger}
	hub.Linkable, hub.Needed = true, true
	s.review.Rechoose()
}

// Tell has a hub say that its log has grown, to the callers that have no link to it. It does so at most once a second.
func (s *Spares) Tell(digest datagram.Digest) {
	if s.told == s.Length() || !s.ev.Due(s.toldAt+time.Second) {
		return
	}
	s.told, s.toldAt = s.Length(), s.ev.Now
	for _, p := range s.peers.All() {
		if s.peers.Follows(p) && !p.Linked() && !s.ev.Near(p.Key) {
			s.ev.Send(p.Key, datagram.Message{Kind: datagram.Answer, Digest: digest, Length: s.told}, datagram.Routed)
		}
	}
}
