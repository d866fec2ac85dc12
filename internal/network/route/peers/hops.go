package peers

import (
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/network/route/event"
)

const maxProven = 4

// hops says who is at each hop.
type hops struct {
	// owners says who answered a challenge at each, and presumed who was lately sent to at one where nobody has.
	owners, presumed map[event.Hop]*Peer
	// translated holds those of the owners' hops that have an address on the LAN, and lead beyond it.
	translated map[event.Hop]bool
	// Proved is set whenever a hop gains an owner. Its reader clears it.
	Proved bool
}

func newHops() hops {
	return hops{owners: map[event.Hop]*Peer{}, presumed: map[event.Hop]*Peer{}, translated: map[event.Hop]bool{}}
}

// Owner returns the peer that has proved to be at a hop, or nil.
func (h *hops) Owner(hop event.Hop) *Peer { return h.owners[hop] }

// Presume notes for whom a packet that names no sender went to a hop, unless that has an owner.
func (h *hops) Presume(p *Peer, hop event.Hop) {
	if h.owners[hop] == nil {
		h.presumed[hop] = p
	}
}

// Presumed returns that peer, or nil.
func (h *hops) Presumed(hop event.Hop) *Peer { return h.presumed[hop] }

// Translated reports whether a hop's address is on the LAN, though its owner is not.
func (h *hops) Translated(hop event.Hop) bool { return h.translated[hop] }

// OnLAN reports whether a path goes straight to a neighbour.
func (t *Table) OnLAN(r Path) bool {
	return r.UDP() && t.ev.Site.OnLink(r.Addr) && !t.translated[r.Hop]
}

// Proves takes an answer by r, to a challenge made at some time, for proof of where a peer is. The peer saw that
// challenge come from seen. It returns false if the address has changed hands since.
func (t *Table) Proves(p *Peer, r Path, at time.Duration, seen netip.AddrPort) bool {
	if !r.Direct() {
		return true
	}
	if owner := t.owners[r.Hop]; owner != p {
		if owner != nil && owner.Confirmed > at {
			return false
		}
		t.prove(p, r.Hop)
	}
	if r.UDP() && seen.IsValid() && t.ev.Site.OnLink(r.Addr) {
		t.noteTranslation(p, r.Hop, seen)
	}
	return true
}

func (t *Table) prove(p *Peer, hop event.Hop) {
	if len(p.proven) == maxProven {
		t.Disprove(p, p.proven[slices.IndexFunc(p.proven, func(o event.Hop) bool { return o != p.Path.Hop })])
	}
	if other := t.owners[hop]; other != nil {
		t.Disprove(other, hop)
	}
	t.owners[hop], p.proven, t.Proved = p, append(p.proven, hop), true
	t.Touch(p)
}

// noteTranslation follows a proof at an address on the LAN. A balancer or a forwarded
// port may give every caller such an address, but only a neighbour sees this device at one.
func (t *Table) noteTranslation(p *Peer, hop event.Hop, seen netip.AddrPort) {
	site := t.ev.Site
	if site.OnLink(seen) || hop.Addr.Addr().IsLinkLocalUnicast() {
		delete(t.translated, hop)
		return
	}
	t.translated[hop] = true
	if site.Addr(p.Key) == hop.Addr {
		site.Lose(p.Key)
	}
}

// Disprove says that a peer is no longer at one of its hops.
func (t *Table) Disprove(p *Peer, hop event.Hop) {
	p.proven = slices.DeleteFunc(p.proven, func(o event.Hop) bool { return o == hop })
	delete(t.owners, hop)
	delete(t.translated, hop)
	if p.Path.Hop == hop {
		t.endPath(p)
	}
	if p.Back.Hop == hop {
		p.Back = Path{}
	}
	t.Touch(p)
}

// IsLocal reports whether a peer's path stays on this machine or its LAN, so that a tunnel would gain nothing by another.
func (t *Table) IsLocal(p *Peer) bool { return t.ev.Loopback || t.OnLAN(p.Path) }
