package fleet

import (
	"time"

	"qmesh/internal/core/view"
)

// A Memory is what a voucher knows of the sites that are silent. Collectors forget that when they restart.
type Memory map[string]silentSite

type silentSite struct {
	Dark bool `cbor:"1,keyasint"`
	// Listened is for how long the voucher has listened for the site.
	Listened time.Duration        `cbor:"2,keyasint"`
	Speakers map[id]silentSpeaker `cbor:"3,keyasint"`
}

type silentSpeaker struct {
	Known   bool          `cbor:"1,keyasint"`
	Silence time.Duration `cbor:"2,keyasint"`
	Lease   time.Duration `cbor:"3,keyasint"`
	Grace   time.Duration `cbor:"4,keyasint"`
}

// Remember returns the Memory as of the last Tick, and how soon to ask again.
func (n *Node) Remember() (m Memory, again time.Duration) {
	m = Memory{}
	for _, s := range n.sites {
		if best := n.best(s); best == nil && !s.former.known || best != nil && !n.late(best) {
			continue
		}
		site := silentSite{Dark: s.dark, Listened: n.now - s.listedAt, Speakers: map[id]silentSpeaker{}}
		for _, sp := range s.speakers {
			site.Speakers[sp.id] = n.silent(s, sp)
		}
		if s.former.known {
			site.Speakers[formerID] = n.silent(s, &s.former)
		}
		m[s.network] = site
	}
	return m, n.round
}

func (n *Node) silent(s *site, sp *speaker) silentSpeaker {
	return silentSpeaker{Known: sp.known, Silence: n.silence(s, sp), Lease: sp.lease, Grace: sp.grace}
}

func (last silentSpeaker) restore(sp *speaker, asOf time.Duration) {
	sp.known, sp.heard, sp.lease, sp.grace = last.Known, asOf-last.Silence, last.Lease, last.Grace
}

// Recall gives a new Node a Memory of some age. From one that is older than a site needs to go dark it takes
// no times, since the site may have come back meanwhile, and renewed its leases unseen.
func (n *Node) Recall(now time.Duration, v *view.View, m Memory, age time.Duration) {
	n.begin(now, v)
	fresh := 0 <= age && age <= n.darkAfter()
	n.list()
	for _, s := range n.sites {
		was, silent := m[s.network]
		s.awaited = len(was.Speakers) == 1
		if !silent || !fresh {
			continue
		}
		if s.dark, s.listedAt = was.Dark, now-age-was.Listened; s.dark {
			n.Inherit(s.network)
		}
		was.Speakers[formerID].restore(&s.former, now-age)
		for _, sp := range s.speakers {
			if last, ok := was.Speakers[sp.id]; ok {
				last.restore(sp, now-age)
			} else { // a new voucher, which has not been listened for
				s.listedAt = now
			}
		}
	}
}
