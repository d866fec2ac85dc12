package choice

import (
	"slices"

	"qmesh/internal/core/lease"
	"qmesh/internal/network/column"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/timing"
)

// Leads names the hubs from which a lone device should fetch entries in datagrams, while no hub that answers has a link to it.
// That takes one round trip, where giving a hub up and linking to the next take many.
//
// A hub that answers and withholds an entry is left to [Spares]. It may withhold more than a length shows, so only another link will do.
type Leads struct {
	spares *Spares
	// said holds the length that each hub last gave for its log, if that was longer than this device's.
	said *column.Column[uint32]
	list []lease.Lead
}

// NewLeads returns an empty list.
func NewLeads(s *Spares) *Leads {
	return &Leads{spares: s, said: column.New(&s.peers.Slots, uint32(0))}
}

// List returns them, the best first.
func (l *Leads) List() []lease.Lead { return l.list }

// Take notes the length in a source's answer. That may be a replay, so it only ever adds a pull.
func (l *Leads) Take(p *peers.Peer, length uint32) {
	s := l.spares
	if length <= s.Length() || !s.alone() || !slices.Contains(s.place.Far, p) {
		return
	}
	if *l.said.Edit(p.Slot) = length; !l.served() {
		s.ev.Wake(s.ev.Now)
	}
}

// Tend brings the list up to date.
func (l *Leads) Tend() {
	var list []lease.Lead
	s := l.spares
	for _, hub := range s.place.Far {
		if said := *l.said.Read(hub.Slot); said > s.Length() && !hub.Linked() && !l.served() {
			list = append(list, lease.Lead{Hub: hub.Key, Length: uint64(said)})
		}
	}
	if !slices.Equal(list, l.list) {
		l.list = list
		s.review.Rechoose()
	}
}

func (l *Leads) served() bool { return slices.ContainsFunc(l.spares.place.Far, l.serves) }

// serves reports whether a hub has a link, and may yet answer. One that is congested is given up on only after 10 s, and asked every 2.
func (l *Leads) serves(hub *peers.Peer) bool {
	s := l.spares
	if !hub.Linked() || !s.peers.Owes(hub, peers.LateAfter) {
		return hub.Linked()
	}
	return s.congested() && !s.ev.Due(hub.OwedSince()+timing.Queued*3/2)
}
