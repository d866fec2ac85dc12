package fleet

import (
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
)

// Health is how a site is doing.
type Health string

// The states of health, from best to worst.
const (
	OK Health = "ok"
	// Degraded: it answers, or did until a moment ago, but something is amiss.
	Degraded Health = "degraded"
	// Dark: it has stopped answering. Its care goes on until its leases end.
	Dark Health = "dark"
	// Lapsed: its leases have ended.
	Lapsed Health = "lapsed"
)

// These are a Site's Why while some of its vouchers are Silent.
const (
	GatewaySilent  = "a gateway is not answering"
	GatewayUnheard = "a gateway is not heard yet"
)

// A Site is what a voucher knows of one home network.
type Site struct {
	Health Health
	// Why says what is amiss, unless the site is OK. Pressing is set if that needs a person.
	Why      string
	Pressing bool
	// LeaseLeft is the longest that its leases can last if it is cut off.
	LeaseLeft time.Duration
	// MayHaveLapsed means that LeaseLeft runs only from this voucher's start, and that the site was silent before that.
	MayHaveLapsed bool
	// Silence is the longest ago that any of its devices can have been heard last, if Heard is set.
	// OrLater means that it may have spoken since, while this voucher was off.
	Silence        time.Duration
	Heard, OrLater bool
	// Unsure means that it may be well, since this voucher is cut off.
	Unsure bool
	// Silent holds those of its vouchers that do not answer, though the site does.
	Silent []wire.Key
	// Up counts its devices that are running. It is 0 if that is not known.
	Up int
	// Speakers holds those of its vouchers that have been heard. Under the zero key is the device that last stood in for them.
	Speakers map[wire.Key]Speaker
}

// FellSilentWithin reports whether a site no longer answers, and surely did within some time before now.
func (s Site) FellSilentWithin(span time.Duration) bool {
	return s.Heard && s.Up == 0 && s.Silence < span
}

// HearsMost reports whether this is a voucher that is in touch with most sites, as of the last Tick.
func (n *Node) HearsMost() bool {
	return n.touched && n.touchedAt == n.tickedAt && n.doubtedAt != n.tickedAt
}

// A Speaker is a device that has given its site's pulse.
type Speaker struct {
	// Silence is the longest ago that it can have been heard last.
	Silence time.Duration
	Release string
}

// Sites describes each site as of the last Tick, and reports whether this voucher is cut off from most of them.
func (n *Node) Sites(now time.Duration, v *view.View) (sites map[string]Site, cutOff bool) {
	n.begin(now, v)
	if !v.IsVoucher(v.Self) {
		return nil, false
	}
	n.list()
	sites = map[string]Site{}
	for _, s := range n.sites {
		best := n.best(s)
		if best == nil {
			continue
		}
		site := Site{LeaseLeft: n.leaseLeft(s, best), Speakers: map[wire.Key]Speaker{}}
		site.Health, site.Why, site.Pressing = n.health(s, best)
		if !n.late(best) {
			site.Up, site.Silent = int(best.pulse.Up), n.silentVouchers(s)
		}
		last := n.lastWord(s)
		site.Silence, site.Heard, site.OrLater = now-last.heard, last.known, last.known && !best.known
		site.MayHaveLapsed = !best.known && site.Health != Degraded && (!last.known || n.leaseLeft(s, last) == 0)
		site.Unsure = n.cutOff && n.late(best) && !s.dark
		for _, sp := range s.speakers {
			if sp.known {
				site.Speakers[sp.key] = Speaker{Silence: now - sp.heard, Release: sp.pulse.Release}
			}
		}
		sites[s.network] = site
	}
	return sites, n.cutOff
}

// lastWord returns whichever of a site's speakers, present or past, was heard last.
func (n *Node) lastWord(s *site) *speaker {
	last := &s.earlier
	for _, sp := range append(slices.Clip(s.speakers), &s.former) {
		if sp.heardAfter(last) && !n.benched(s, sp) {
			last = sp
		}
	}
	return last
}

func (n *Node) isSelf(sp *speaker) bool { return sp.key == n.view.Self }

func (n *Node) gone(s *site, sp *speaker) bool {
	return n.isVoucher(sp) && n.silence(s, sp) > n.darkAfter()
}

// silentVouchers returns those of a site that have stopped answering, or have not been heard at all.
func (n *Node) silentVouchers(s *site) (keys []wire.Key) {
	for _, sp := range s.speakers {
		if n.gone(s, sp) || n.isVoucher(sp) && !sp.known {
			keys = append(keys, sp.key)
		}
	}
	return keys
}

func (n *Node) health(s *site, best *speaker) (_ Health, why string, pressing bool) {
	gone := func(sp *speaker) bool { return n.gone(s, sp) }
	switch left := n.leaseLeft(s, best); {
	case s.dark && left == 0:
		return Lapsed, "silent for longer than its leases", true
	case s.dark && left > n.leaseLeftByPulse(s, best):
		return Dark, "not answering, but files may have renewed its leases", true
	case s.dark && !best.known:
		return Dark, "not answering since before this voucher started, so its leases may have ended", true
	case s.dark:
		return Dark, "not answering", true
	case n.late(best) && n.cutOff:
		return Dark, "not heard from here", false
	case n.late(best) && n.raised[s.network] && best.key != n.view.Self:
		return Dark, "silent when this voucher last ran, and not heard since, so its leases may have ended", true
	case !best.known:
		return Degraded, "not heard yet", false
	case n.late(best):
		return Degraded, "late", false
	case best.pulse.Up == 0:
		return Degraded, "not heard since this voucher started", false
	case left == 0 && n.now-best.leasedAt > n.patience(): // a gateway may have none for a moment after it boots
		return Lapsed, "answers, but has no lease", true
	case n.cutOff && slices.ContainsFunc(s.speakers, n.isSelf):
		return Degraded, "cut off from most other sites", false
	case slices.ContainsFunc(s.speakers, gone):
		return Degraded, GatewaySilent, n.now-n.doubtedAt > n.patience()
	case n.hasIdleSpare(s):
		return Degraded, "its new gateway is still at another site", false
	case len(n.silentVouchers(s)) > 0:
		return Degraded, GatewayUnheard, false
	case s.paired && s.standbySpeaks && n.silence(s, s.standIn()) > n.darkAfter(): // an earlier release's standby speaks only in an outage
		return Degraded, "its standby is not answering", false
	case 4*left <= 3*n.authority().Lease:
		return Degraded, "is not renewing its leases", false
	}
	return OK, "", false
}
