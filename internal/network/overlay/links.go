package overlay

import (
	"reflect"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/lease"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/overlay/choice"
	"qmesh/internal/network/overlay/event"
	"qmesh/internal/network/overlay/footing"
	"qmesh/internal/network/overlay/hubs"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/overlay/place"
	"qmesh/internal/network/timing"
)

// Links is whom a device has chosen to turn to.
type Links struct {
	directory.Links
	// Tier, Above, Congested and Leads are those of lease.Surroundings.
	Tier      int
	Above     []wire.Key
	Congested bool
	Leads     []lease.Lead
	// Dead is its Silent. Unlike that of the routes, it holds a peer that is no longer wanted, such as a gateway that has left the LAN.
	Dead []wire.Key
}

// ForReplica returns what the replica is to know of a device's place.
func (l Links) ForReplica(around Surroundings, r *roster.Roster) lease.Surroundings {
	answering := lists.Without(around.Hubs, l.Silent)
	slices.SortFunc(answering, wire.Key.Compare)
	nearby := around.Nearby
	if slices.ContainsFunc(l.Silent, func(key wire.Key) bool { return event.Among(nearby, key) }) {
		nearby = lists.Without(nearby, l.Silent)
	}
	return lease.Surroundings{
		Sources: l.Sources, Followers: l.Followers, Silent: l.Dead, Hubs: answering, Duty: hubs.Duty(answering, directory.Ranking{Roster: r, Uplinks: around.Uplinks}),
		Tier: l.Tier, Above: l.Above, Congested: l.Congested, Leads: l.Leads,
		Inner:  !l.Border && around.LANs == nil && !around.OwnWayOut,
		Nearby: nearby, Borders: lists.Without(around.Borders, l.Silent), SilentHubs: lists.Among(around.Hubs, l.Silent),
	}
}

// choose has the choice made if it is due, and passes a change of links on to the routes and the replica.
func (n *Node) choose() {
	v, at, noGateway := n.judge.Verdict(), n.place, n.place.NoGateway
	if !n.chooser.Choose(choice.Needs{Lost: v.Lost, Enlisted: v.Alarm == footing.Enlisted, StrandedAt: v.StrandedAt}) {
		return
	}
	if tiersBelow := !at.Voucher && len(at.Members) >= place.TopTier; tiersBelow && at.NoGateway != noGateway {
		n.judge.Announce()
	}
	n.names.Mark()
	if n.hubs.HasSelf() {
		n.callers.Recount()
	}
	l := Links{Tier: at.Tier, Above: at.AnsweringAbove(), Leads: n.leads.List(), Links: n.chooser.Links()}
	l.Missing = n.names.Missing()
	if !n.hubs.HasSelf() {
		l.Dead = peers.Keys(n.peers.All(), func(p *peers.Peer) bool { return p.Linked() && p.Silent() })
	}
	l.Ration, l.Enlisted = n.uplink.Ration(), v.Alarm == footing.Enlisted && n.ev.InLargeMesh()
	if l.Congested, l.Budgets = n.reports.Publish(); !reflect.DeepEqual(l, n.told) {
		n.told, n.out.Links = l, &l
	}
}

func (n *Node) followView(was *view.View) {
	if v := n.ev.View; v.Attended != was.Attended || v.Position != was.Position {
		n.review.Rechoose()
	}
}

func (n *Node) tendSpares() {
	if n.hubs.HasSelf() {
		n.chooser.Spares.Tell(n.held.Digest())
	} else {
		n.chooser.Spares.Tend()
		n.leads.Tend()
	}
}

// LinkUp reports a new link, which replaces any other to that peer.
func (n *Node) LinkUp(now time.Duration, key wire.Key, dialled bool) {
	n.begin(now)
	p, link := n.peers.Get(key), peers.Inbound
	if dialled {
		link = peers.Outbound
	}
	p.SetLink(now, link)
	n.hear(p)
	n.rechooseFor(p)
}

// LinkDown reports that a link has ended, or that a dial has failed and left none.
func (n *Node) LinkDown(now time.Duration, key wire.Key) {
	n.begin(now)
	if p := n.peers.Find(key); p != nil && p.Link() != peers.Unlinked {
		n.unlink(p)
	}
}

// Heard reports a message on the peer's link.
func (n *Node) Heard(now time.Duration, key wire.Key) {
	n.begin(now)
	if p := n.peers.Find(key); p != nil {
		n.hear(p)
	}
}

// Invite links to a peer for a while, whether or not it is a known member.
func (n *Node) Invite(now time.Duration, key wire.Key) {
	n.begin(now)
	p := n.peers.Get(key)
	n.chooser.Transients.Visit(p, timing.Linger)
	n.peers.Prompt(p)
}

func (n *Node) tendLink(p *peers.Peer, enlisted bool) {
	switch {
	case n.linker.ShouldHangUp(p):
		n.hangUp(p)
	case n.linker.TakeDial(p, enlisted):
		p.SetLink(n.ev.Now, peers.Dialling)
		n.out.Dial = append(n.out.Dial, p.Key)
	}
}

func (n *Node) hangUp(p *peers.Peer) {
	n.out.HangUp = append(n.out.HangUp, p.Key)
	n.unlink(p)
}

func (n *Node) unlink(p *peers.Peer) {
	n.linker.Unlinking(p)
	p.SetLink(n.ev.Now, peers.Unlinked)
	if p.Role >= peers.Transient && !p.Silent() { // it is asked before it is dialled again
		n.ask(p, Direct)
	}
	n.rechooseFor(p)
}
