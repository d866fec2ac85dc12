package footing

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/column"
	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/overlay/event"
	"qmesh/internal/network/overlay/hubs"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/overlay/place"
	"qmesh/internal/network/timing"
)

// Names holds which hubs others say are silent. Each hub names those that are silent to it.
// Borders pass on the names that they have tried in vain, and the other devices go by their neighbours.
type Names struct {
	ev     *event.Context
	peers  *peers.Table
	hubs   *hubs.List
	place  *place.Place
	review *place.Review

	marks *column.Column[mark]
}

// A mark is set on a hub while another says that it is silent, as one has since some time. A border may go on naming it until another.
type mark struct {
	named        bool
	since, until time.Duration
}

// NewNames returns a set of none.
func NewNames(ev *event.Context, table *peers.Table, list *hubs.List, at *place.Place, review *place.Review) *Names {
	return &Names{ev: ev, peers: table, hubs: list, place: at, review: review, marks: column.New(&table.Slots, mark{})}
}

// Take notes which hubs a hub or a neighbour says are silent.
func (n *Names) Take(p *peers.Peer, silent datagram.HubSet) {
	if bytes.Equal(p.Said.Silent, silent) {
		return
	}
	if n.hubs.Has(p.Key) || n.ev.Near(p.Key) {
		p.Said.Silent = bytes.Clone(silent)
		n.review.Rechoose()
	}
}

// TakeLack notes whether a neighbour on the LAN lacks hubs.
func (n *Names) TakeLack(p *peers.Peer, flags datagram.Flags) {
	if lacking := flags.Has(datagram.Lacking) && n.ev.Near(p.Key); lacking != p.Said.Lacking {
		p.Said.Lacking = lacking
		n.ev.Wake(n.ev.Now)
	}
}

// Mark follows a choice, and marks the hubs that any hub among this device's neighbours names.
func (n *Names) Mark() {
	names := n.peers.NamedBy(n.hubs.Others())
	for _, hub := range n.hubs.Others() {
		m := n.marks.Edit(hub.Slot)
		if !m.named {
			m.since = n.ev.Now
		}
		if m.named = n.hubs.In(names, hub); m.named {
			m.until = n.ev.Now + 2*timing.Idle
		}
	}
}

// Named reports whether a hub is marked.
func (n *Names) Named(hub *peers.Peer) bool { return n.marks.Read(hub.Slot).named }

// NamedAt is when it came to be.
func (n *Names) NamedAt(hub *peers.Peer) time.Duration { return n.marks.Read(hub.Slot).since }

// StillNames reports whether a border goes on naming a hub that its own hub no longer does, and that has yet to answer it.
// A liar could otherwise name one just often enough not to be contradicted, and too briefly for the site to look.
func (n *Names) StillNames(hub *peers.Peer) bool {
	leadsOthers := n.place.PlainBorder() && len(n.place.Members) > 0
	return leadsOthers && hub.Silent() && n.ev.Now < n.marks.Read(hub.Slot).until
}

// Reconsider comes before a peer is noted as heard. If a hub answers that this one had given up on, the fault may have been here,
// as when this one was overloaded. So the answer pays for checks of two more that are silent here and not to its neighbours.
func (n *Names) Reconsider(answered *peers.Peer) {
	const paidFor = 2
	if !n.hubs.HasSelf() || !answered.Silent() || !n.hubs.Has(answered.Key) {
		return
	}
	doubtful := lists.Filter(n.hubs.Others(), func(hub *peers.Peer) bool {
		return hub != answered && hub.Silent() && !n.Named(hub) && hub.Due() == pace.Never
	})
	slices.SortStableFunc(doubtful, func(a, b *peers.Peer) int { return cmp.Compare(a.AskedAt(), b.AskedAt()) })
	for _, hub := range doubtful[:min(len(doubtful), paidFor)] {
		n.peers.Prompt(hub)
	}
}

// Missing is directory.Links.Missing.
func (n *Names) Missing() []wire.Key {
	if !n.place.NoGateway {
		return nil
	}
	silent := n.findSilent()
	return peers.Keys(n.hubs.Others(), func(hub *peers.Peer) bool { return n.hubs.In(silent, hub) })
}

// findSilent returns the hubs that this device's followers should look for.
func (n *Names) findSilent() datagram.HubSet {
	switch {
	case n.hubs.HasSelf(), n.scant():
		return n.hubs.SetOf((*peers.Peer).Silent)
	case n.place.PlainBorder():
		return n.hubs.SetOf(func(hub *peers.Peer) bool { return hub.Silent() && (n.Named(hub) || n.StillNames(hub)) })
	case n.place.Border, !slices.ContainsFunc(n.place.Sources, func(p *peers.Peer) bool { return len(p.Said.Silent) > 0 }):
		return nil
	}
	// One stolen neighbour can neither set the site looking nor keep it from doing so.
	lower := n.place.LowerSources(n.ev)
	return n.hubs.SetOf(func(hub *peers.Peer) bool {
		return peers.Most(lower, func(p *peers.Peer) bool { return n.hubs.In(p.Said.Silent, hub) })
	})
}

// scant reports whether this is a border that has tried every hub, and has found so few that all of them may be lying.
// What they say of the others is then worth nothing, so it names those itself, and its whole LAN looks for them.
func (n *Names) scant() bool {
	if triesAll := n.place.PlainBorder() && (n.place.Lacking || n.neighbourLacks()); !triesAll {
		return false
	}
	others := n.hubs.Others()
	return len(others)-peers.Count(others, (*peers.Peer).Silent) < n.ev.View.Roster.Authority().M()
}

func (n *Names) neighbourLacks() bool {
	return slices.ContainsFunc(n.peers.Awake(), func(p *peers.Peer) bool {
		return p.Said.Lacking && !p.Silent() && n.peers.Neighbour(p) && n.ev.Near(p.Key)
	})
}
