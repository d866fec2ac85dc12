package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// watch is what a voucher makes of the collectors' words.
type watch struct {
	// sites is in the order of their names, as of the roster listed.
	sites  []*site
	listed *roster.Roster
	// doubtedAt is when most vouchers last seemed late, which says more of this one than of them. touchedAt is when they last did not.
	doubtedAt, touchedAt time.Duration
	// touched is set once they have not, and cutOff once this voucher has said that it is.
	touched, cutOff bool
	// touchedBefore is touched for the earlier runs.
	touchedBefore  bool
	errandsAskedAt time.Duration
}

type site struct {
	network string
	// speakers holds its vouchers, and last whichever device stands in for them.
	speakers []*speaker
	// former has the last word of the vouchers that the site has lost, since its silence and its leases are its own.
	former speaker
	// handedAt is when it last lost one that was in touch.
	listedAt, handedAt time.Duration
	// dark is set from the alert until the all-clear, and told once this run has raised that alert.
	dark, told bool
	// paired means that it has a standby that is no voucher, and which therefore always stands in.
	paired bool
	// apartAt is when it was last heard by only one of a voucher and a stand-in, or by neither.
	// standbySpeaks is set once both have spoken for longer than any other stand-in takes to give way.
	apartAt       time.Duration
	standbySpeaks bool
	// awaited means that a stand-in alone spoke for it in an earlier run.
	awaited bool
	// hadBenched means that one of its vouchers was benched when the last run ended.
	hadBenched bool
	// earlier is its last word before this voucher was off for too long to know that it has not spoken since.
	earlier speaker
	// filesEnd is when the leases end that were last fetched for it in a file, or 0.
	filesEnd time.Duration
}

type speaker struct {
	id  id
	key wire.Key
	// word is the newest that M collectors have agreed on, if known is set.
	word
	known bool
	// leasedAt is the last time that it was not known to lack a lease.
	leasedAt time.Duration
	// lease is the longest that its site can have been granted, and grace is for how long after it was heard.
	// A site that is silent hears of no new length.
	lease, grace time.Duration
	// benchedAt is when it last said that it waits at another site, or 0.
	benchedAt time.Duration
	// visited is set once it has been in touch with another of its network's devices.
	visited bool
}

// A speaker that keeps in touch is never older than three rounds here.
func (n *Node) lateAfter() time.Duration { return 7 * n.round / 2 }
func (n *Node) darkAfter() time.Duration { return 5 * n.round }

// patience is how long it takes to find other collectors, and for the sites to find them too.
func (n *Node) patience() time.Duration { return 3 * n.round }

// list follows the membership, and keeps what is known of the sites and speakers that remain.
func (n *Node) list() {
	same := n.listed == n.view.Roster || n.listed != nil && n.listed.SameSites(n.view.Roster)
	if n.listed = n.view.Roster; same {
		return
	}
	was, now, speakers := map[string]*site{}, map[string]*site{}, map[id]*speaker{}
	spoke, wasDark := map[*site][]*speaker{}, map[*site]bool{}
	for _, s := range n.sites {
		was[s.network], spoke[s], wasDark[s] = s, s.speakers, s.dark && n.best(s) != nil
		for _, sp := range s.speakers {
			speakers[sp.id] = sp
		}
	}
	for home := range n.listed.Homes() {
		standIn := cmp.Or(speakers[idOf(home)], &speaker{id: idOf(home)})
		now[home] = cmp.Or(was[home], &site{network: home})
		now[home].speakers, now[home].paired = []*speaker{standIn}, false
	}
	for _, key := range n.authority().Vouchers {
		if m, ok := n.listed.Member(key); ok {
			s, sp := now[m.Networks[0]], speakers[idOf(key)]
			if sp == nil {
				sp = &speaker{id: idOf(key), key: key}
				if !wasDark[s] {
					s.listedAt = n.now
				}
			}
			s.speakers, s.awaited = slices.Insert(s.speakers, 0, sp), false
			if standby, ok := n.listed.Standby(key); ok && !n.view.IsVoucher(standby.Key) {
				now[standby.Networks[0]].paired = true
			}
		}
	}
	n.sites = slices.SortedFunc(maps.Values(now), func(a, b *site) int { return cmp.Compare(a.network, b.network) })
	for _, s := range n.sites {
		n.succeed(s, lists.Without(spoke[s], s.speakers))
	}
}

// succeed keeps the last word of those who have left a site, for as long as anyone is to speak for it, or it is dark.
func (n *Node) succeed(s *site, left []*speaker) {
	for _, sp := range left {
		if !n.late(sp) {
			s.handedAt = n.now
		}
		if sp.heardAfter(&s.former) {
			s.former = *sp
			s.former.key = wire.Key{}
		}
	}
	if n.best(s) == nil && !s.dark {
		s.former = speaker{}
	}
}

// formerID names a site's former speaker in a Memory. No network has that name.
var formerID = idOf("")

func (sp *speaker) heardAfter(other *speaker) bool {
	return sp.known && (!other.known || sp.heard > other.heard)
}

// silence is how long ago a speaker was heard, or if it never was, for how long this voucher has listened for it.
func (n *Node) silence(s *site, sp *speaker) time.Duration {
	if !sp.known {
		return n.now - s.listedAt
	}
	return n.now - sp.heard
}

func (n *Node) late(sp *speaker) bool {
	return !sp.known || n.now-sp.heard > min(n.lateAfter(), sp.grace)
}

func (sp *speaker) voucher() bool { return sp.key != wire.Key{} }

func (n *Node) isVoucher(sp *speaker) bool { return n.view.IsVoucher(sp.key) }

// best returns the speaker to go by: a voucher that is in touch, or else the last to be heard.
// It is nil for a network that has no voucher and has never spoken, such as one of lone laptops.
func (n *Node) best(s *site) (best *speaker) {
	for _, sp := range s.speakers {
		switch {
		case n.benched(s, sp):
		case sp.voucher() && !n.late(sp):
			return sp
		case best != nil && !best.known && n.bygone(s, sp):
		case best == nil && (sp.voucher() || sp.known || s.awaited), best != nil && sp.heardAfter(best):
			best = sp
		}
	}
	if best == nil && n.hasBenched(s) || best != nil && s.former.heardAfter(best) {
		return &s.former
	}
	return best
}

// bygone reports whether a stand-in's word is from before this voucher listened, with none of a former voucher's to hold
// it against. The site may have spoken long after that, by a gateway that it has since lost.
func (n *Node) bygone(s *site, sp *speaker) bool {
	return !sp.voucher() && !s.former.known && sp.heard < s.listedAt-n.lateAfter()
}

func (n *Node) update(sp *speaker) {
	if !sp.known || sp.pulse.Lease > 0 {
		sp.leasedAt = n.now
	}
	var room [8]word
	w, ok := n.agreed(n.appendWords(room[:0], sp.id))
	if sp.key == n.view.Self {
		w, ok = word{heard: n.now, pulse: n.pulse}, n.pulse.Up > 0
	}
	switch {
	case !ok:
	case !sp.known:
		sp.word, sp.known = w, true
	case w.heard > sp.heard-n.liveFor():
		sp.heard, sp.pulse = max(sp.heard, w.heard), w.pulse
	}
	sp.visited = sp.visited || sp.pulse.Up > 1
	n.boundLease(sp)
}

func (n *Node) boundLease(sp *speaker) {
	switch lease := n.authority().Lease; {
	case sp.known && sp.heard > n.leaseSince+n.round:
		sp.lease, sp.grace = lease, n.lateAfter()
	case !sp.known || sp.lease == 0 || n.now-sp.heard <= sp.grace: // it may go by either
		sp.lease, sp.grace = max(sp.lease, lease), max(sp.grace, n.lateAfter())
	}
}

// listen brings each speaker up to date, and reports whether most vouchers are at sites that are late.
func (n *Node) listen() (mostLate bool) {
	late, vouchers := 0, 0
	for _, s := range n.sites {
		n.boundLease(&s.former)
		for _, sp := range s.speakers {
			n.update(sp)
			if n.isVoucher(sp) {
				vouchers++
			}
		}
		if best := n.best(s); best != nil && n.late(best) {
			late += len(lists.Filter(s.speakers, func(sp *speaker) bool { return n.isVoucher(sp) && n.late(sp) }))
		}
		n.listenForStandby(s)
	}
	return 2*late > vouchers
}

func (n *Node) listenForStandby(s *site) {
	gatewayHeard := slices.ContainsFunc(s.speakers, func(sp *speaker) bool { return sp.voucher() && !n.late(sp) })
	if !gatewayHeard || n.late(s.standIn()) || s.apartAt == 0 {
		s.apartAt = n.now
	}
	if n.now-s.apartAt > n.darkAfter()+n.round {
		s.standbySpeaks = true
	}
}

func (s *site) standIn() *speaker { return s.speakers[len(s.speakers)-1] }

// judge raises one alert for each site that goes dark, or one in all if this voucher is what is cut off.
func (n *Node) judge(lost bool) {
	n.list()
	self, _ := n.view.Member(n.view.Self)
	mostLate := n.listen()
	if mostLate {
		n.doubtedAt = n.now
		if !n.cutOff && n.missesMost(lost) {
			n.cutOff = true
			n.alert(view.SiteDark, self.Networks[0], "cannot hear most other sites: its own uplink is down, or most of theirs are; see 'qmesh status --sites'")
		}
	} else {
		n.touchedAt, n.touched, n.cutOff = n.now, true, false
	}
	for _, s := range n.sites {
		switch sp := n.best(s); {
		case sp == nil:
		case s.dark && !n.late(sp):
			s.dark, s.told = false, false
		case !s.told && n.overdue(s, sp) && n.now-n.doubtedAt > n.patience():
			s.dark, s.told = true, true
			n.alert(view.SiteDark, s.network, fmt.Sprintf("has not been heard for %v, and its leases end within %v; phone it, and check its power and uplink",
				n.silence(s, sp).Round(time.Second), n.leaseLeft(s, sp).Round(time.Second)))
		}
	}
	n.endAlarms(self.Networks[0], mostLate)
}

// missesMost reports whether most vouchers have been late for long enough to say so.
// One that has never heard most of the others, and has news from them, is among the first to be started.
func (n *Node) missesMost(lost bool) bool {
	if n.touched || lost {
		return n.now-n.touchedAt > 2*n.round
	}
	return n.touchedBefore && n.now-n.touchedAt > n.darkAfter()
}

// overdue gives whoever takes over from a voucher that was in touch as long to be heard as any speaker has.
func (n *Node) overdue(s *site, sp *speaker) bool {
	takingOver := s.handedAt != 0 && n.now-s.handedAt <= n.darkAfter()
	return n.silence(s, sp) > n.darkAfter() && !takingOver
}

// leaseLeft is the longest that a site's leases can last if it is cut off. A silent one may have renewed just after its
// last pulse, and its other devices may hold longer leases than the one that spoke.
func (n *Node) leaseLeft(s *site, sp *speaker) time.Duration {
	if n.late(sp) && s.filesEnd > 0 {
		return max(n.leaseLeftByPulse(s, sp), s.filesEnd-n.now)
	}
	return n.leaseLeftByPulse(s, sp)
}

func (n *Node) leaseLeftByPulse(s *site, sp *speaker) time.Duration {
	left := cmp.Or(sp.lease, n.authority().Lease)
	if sp.pulse.Up > 0 && !n.late(sp) {
		left = left / eighths * time.Duration(sp.pulse.Lease)
	}
	return max(left-max(n.silence(s, sp)-cmp.Or(sp.grace, n.lateAfter()), 0), 0)
}
