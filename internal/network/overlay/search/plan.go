package search

import (
	"time"

	"qmesh/internal/network/overlay/footing"
	"qmesh/internal/network/timing"
)

// reasons is a set of grounds for looking at a hub.
type reasons uint8

const (
	// always holds for every hub.
	always reasons = 1 << iota
	// doubted: this hub has lost a source, and asks all the others once.
	doubted
	// namedByHub: another hub says that it is silent. stillNamed is set for a while after that.
	namedByHub
	stillNamed
	// namedOnLAN: most of the neighbours that this device goes by say so.
	namedOnLAN
	// unheard: it is silent to this device, or has never been asked.
	unheard
)

// A situation is all that a search depends on.
type situation struct {
	footing.Verdict
	Crowd
	// These say what the device is. A lone one is no voucher, and has nobody on its LAN.
	border, voucher, hub, lone bool
	// byNeighbours is set if it goes by its LAN's word on the hubs. A border does not, and nor does one with so many sound hubs that one is honest.
	byNeighbours bool
	members      int
	// seek has the hubs sought for which any of some reasons holds, and returns how many they are.
	seek func(reasons) int
}

// A plan says how often to look at the hubs that are sought, and by which way.
type plan struct {
	// A hub has one look in round, and the device makes one in gap. With no gap, the looks do not wait for each other.
	round, gap time.Duration
	// If usualGap is set it is kept too, but for a hub that is new or in doubt, or has waited a whole timing.Pass.
	usualGap time.Duration
	// The first look at each hub comes at a point of its own within spread of when it was named, or with fromLAN when the LAN named any.
	spread  time.Duration
	fromLAN bool
	// scattered gives the device an order of hubs of its own, so that one of a lost site soon finds a way that is open to all.
	scattered bool

	tcp tcp
	// A knock follows one in looksPerKnock of the looks that are not answered, and a dial one in looksPerDial. At 0 none does.
	looksPerKnock, looksPerDial int
}

// tcp says which looks go by TCP too.
type tcp uint8

const (
	noTCP tcp = iota
	// tcpInDoubt is for a hub that is silent or named.
	tcpInDoubt
	tcpAlways
)

// planSearch decides. It returns false if there is no hub to look at.
//
//	search  who                              which hubs           each hub once in      by TCP too
//	hunt    offline or stranded              all                  FirstPass to Pass     yes
//	sweep   short, or a warned border        all                  Pass                  yes
//	watch   a border that is served, calm    those named          Pass                  if it is lost, or they are in doubt
//	assist  any other that is served, calm   those its LAN names  Pass or more          at a small site, or else by a knock
//	rescue  enlisted, at a small site        those, or if lost    Pass                  yes
//	        the same, at a larger one          all                Pass                  by a knock, and the site dials once in CrowdDial
//	        the same, with no room for all knocks                 Pass                  likewise, but a device knocks once in a Turn
//	        the same, with none for all looks                     the site makes one    a knock follows each
//	                                                                try in CrowdLook
func planSearch(s situation) (_ plan, ok bool) {
	sought := s.seek(s.reasons() | doubted)
	if sought == 0 {
		return plan{}, false
	}
	p := s.evenly(sought)
	switch {
	case s.Footing >= footing.Offline: // hunt, as the uplink is free
		p.usualGap = min(p.usualGap, s.offlineGap())
	case s.sweeps():
	case s.border:
		p = s.watch(p)
	case s.Alarm == footing.Calm:
		p = s.assist(sought)
	default:
		p = s.rescue(p)
	}

	return p, true
}

// sweeps reports whether the device looks for every hub on its own account.
func (s situation) sweeps() bool { return s.Footing != footing.Served || s.Alarm == footing.Warned }

func (s situation) reasons() reasons {
	switch {
	case s.sweeps(), s.byNeighbours && s.Lost:
		return always
	case s.byNeighbours:
		return namedOnLAN
	case s.hub:
		return namedByHub | unheard
	}
	return namedByHub | stillNamed
}

// evenly spreads the looks so that each hub that is sought has one in a pass.
func (s situation) evenly(sought int) plan {
	quick := min(timing.FirstPass/time.Duration(s.Hubs), timing.LookGap)
	return plan{round: timing.FirstPass, gap: quick, usualGap: timing.Pass / time.Duration(sought), tcp: tcpAlways}
}

func (s situation) offlineGap() time.Duration {
	if s.voucher {
		return timing.GatewayLook
	}
	return timing.OfflineLook
}

func (s situation) largeMesh() bool { return s.members > timing.LargeMesh }

func (s situation) watch(even plan) plan {
	switch {
	case s.Lost:
	case s.lone && s.largeMesh(): // so many lone devices could keep a hub silent by looking for it
		return plan{round: MeshRound(s.members), spread: MeshRound(s.members)}
	default:
		even.tcp = tcpInDoubt
	}
	return even
}

func (s situation) assist(sought int) plan {
	p := plan{round: max(MeshRound(s.members), timing.Pass), gap: s.LeastGap(sought), fromLAN: true, tcp: tcpAlways}
	p.spread = min(time.Duration(s.members)*timing.FirstLook, p.round/2)
	if s.Large() {
		// In a large mesh, the looks of the sites that are not lost are already all that a thin hub can bear.
		if p.tcp = noTCP; !s.largeMesh() {
			p.looksPerKnock = 1
		}
	}
	return p
}

func (s situation) rescue(even plan) plan {
	if !s.Large() {
		even.scattered = true
		return even
	}
	p := plan{round: timing.FirstPass, gap: s.Turn(), scattered: true, looksPerDial: s.looksPerDial(), looksPerKnock: s.looksPerKnock()}
	if s.RoomyByUDP() {
		p.round, p.gap = timing.Pass, timing.CrowdPass/time.Duration(s.Hubs)
	}
	return p
}
