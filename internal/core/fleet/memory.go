package fleet

import (
	"net/netip"
	"slices"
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
	Earlier  silentSpeaker        `cbor:"4,keyasint,omitzero"`
	// FilesLeft is what remains of the leases that were fetched for it in a file.
	FilesLeft time.Duration `cbor:"5,keyasint,omitzero"`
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
		if s.filesEnd > 0 {
			site.FilesLeft = max(s.filesEnd-n.now, 0)
		}
		if s.former.known {
			site.Speakers[formerID] = n.silent(s, &s.former)
		}
		if s.earlier.known {
			site.Earlier = n.silent(s, &s.earlier)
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

// newest returns the last word that is known of a site.
func (was silentSite) newest() silentSpeaker {
	newest := was.Earlier
	for _, sp := range was.Speakers {
		if sp.Known && (!newest.Known || sp.Silence < newest.Silence) {
			newest = sp
		}
	}
	return newest
}

// Recall gives a new Node a Memory of some age. One that is older than a site needs to go dark bounds no
// lease, since the site may have come back meanwhile, and renewed unseen.
func (n *Node) Recall(now time.Duration, v *view.View, m Memory, age time.Duration) {
	if n.begin(now, v); age < 0 {
		return
	}
	n.list()
	for _, s := range n.sites {
		was, silent := m[s.network]
		if !silent {
			continue
		}
		if was.FilesLeft > age {
			s.filesEnd = now + was.FilesLeft - age
		}
		if age > n.darkAfter() {
			was.newest().restore(&s.earlier, now-age)
			continue
		}
		was.Earlier.restore(&s.earlier, now-age)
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

// Expectations say whom a voucher has heard, so that it misses them after a restart, however long it was off.
type Expectations struct {
	// Vouchers is set if it has heard most of the others.
	Vouchers bool `cbor:"1,keyasint,omitzero"`
	// StandIns lists the sites with no voucher for which a device has spoken.
	StandIns []string `cbor:"2,keyasint,omitempty"`
	// Standbys lists the sites whose standbys have spoken beside their gateways.
	Standbys []string `cbor:"3,keyasint,omitempty"`
	// Arrived is set if it is a gateway that has met its site.
	Arrived bool `cbor:"4,keyasint,omitzero"`
	// SiteAddress is its own address on its site's LAN.
	SiteAddress []byte `cbor:"5,keyasint,omitempty"`
	// Benched lists the sites whose new gateways wait elsewhere.
	Benched []string `cbor:"6,keyasint,omitempty"`
}

// Expectations returns them as of the last Tick. They seldom change.
func (n *Node) Expectations() Expectations {
	e := Expectations{Vouchers: n.touched || n.touchedBefore, Arrived: n.arrived, SiteAddress: n.siteAddress.AsSlice()}
	for _, s := range n.sites {
		if len(s.speakers) == 1 && n.best(s) != nil {
			e.StandIns = append(e.StandIns, s.network)
		}
		if s.paired && s.standbySpeaks {
			e.Standbys = append(e.Standbys, s.network)
		}
		if n.hasBenched(s) {
			e.Benched = append(e.Benched, s.network)
		}
	}
	return e
}

// Expect gives a new Node an earlier run's Expectations.
func (n *Node) Expect(now time.Duration, v *view.View, e Expectations) {
	n.begin(now, v)
	n.list()
	n.touchedBefore, n.arrived = e.Vouchers, e.Arrived
	n.siteAddress, _ = netip.AddrFromSlice(e.SiteAddress) // there may be none
	for _, s := range n.sites {
		s.awaited = slices.Contains(e.StandIns, s.network)
		s.standbySpeaks = slices.Contains(e.Standbys, s.network)
		s.hadBenched = slices.Contains(e.Benched, s.network)
	}
}
