package choice

import (
	"slices"
	"time"

	"qmesh/internal/core/lease"
	"qmesh/internal/network/column"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/timing"
)

// Leads names the hubs from which a lone device should fetch entries in datagrams. That takes one round trip where a new link takes
// four, and costs the hub no handshake. It is for when the one link has died or has stalled: [Spares] makes another only if this fails too.
type Leads struct {
	spares *Spares
	said   *column.Column[lead]
	list   []lease.Lead
}

// A lead is the length that a hub last gave for its log, which has been longer than this device's was since some time.
type lead struct {
	length uint32
	since  time.Duration
}

// NewLeads returns an empty list.
func NewLeads(s *Spares) *Leads { return &Leads{spares: s, said: column.New(&s.peers.Slots, lead{})} }

// List returns them, the best first.
func (l *Leads) List() []lease.Lead { return l.list }

// Take notes the length in a source's answer. That may be a replay, so it only ever adds a pull.
func (l *Leads) Take(p *peers.Peer, length uint32) {
	s := l.spares
	if length <= s.Length() || !s.alone() || !slices.Contains(s.place.Far, p) {
		return
	}
	said := l.said.Edit(p.Slot)
	if said.length <= s.Length() {
		said.since = s.ev.Now
	}
	if said.length = length; l.isDue(said) {
		s.ev.Wake(s.ev.Now)
	}
}

// Tend brings the list up to date.
func (l *Leads) Tend() {
	var list []lease.Lead
	s := l.spares
	for _, hub := range s.place.Far {
		if said := l.said.Read(hub.Slot); said.length > s.Length() && !hub.Linked() && l.isDue(said) {
			list = append(list, lease.Lead{Hub: hub.Key, Length: uint64(said.length)})
		}
	}
	if !slices.Equal(list, l.list) {
		l.list = list
		s.review.Rechoose()
	}
}

// isDue gives a link to a hub that answers half the time that Spares does. While hubs are congested it gets nearly all, since
// the entry is on its way, and a second copy for each caller would make them later still.
func (l *Leads) isDue(said *lead) bool {
	patience := timing.Chores / 2
	if l.spares.congested() {
		patience = timing.Pass - timing.Queued
	}
	return !slices.ContainsFunc(l.spares.place.Far, l.serves) || l.spares.ev.Due(said.since+patience)
}

// serves reports whether a hub has a link, and may yet answer. One that is congested is given up on only after 10 s, and asked every 2.
func (l *Leads) serves(hub *peers.Peer) bool {
	s := l.spares
	if !hub.Linked() || !s.peers.Owes(hub, peers.LateAfter) {
		return hub.Linked()
	}
	return s.congested() && !s.ev.Due(hub.OwedSince()+timing.Queued*3/2)
}
