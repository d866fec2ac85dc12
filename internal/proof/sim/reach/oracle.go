package reach

import (
	"math/bits"
	"slices"
	"time"

	"qmesh/internal/proof/sim/simnet"
)

// promised is the longest that an order may take by any route of the Offered kind.
const promised = 30 * time.Second

// promisedPairs is how many pairs of a device and a hub a site may have, and a Scarce route still be held to that.
const promisedPairs = 110 * 14

// A Kind says how hard a route is to find. A route is a chain of honest, running devices in
// which each step crosses a LAN or is opened by one end, and it is as hard as its hardest step.
// A device is outside if it can reach too few of the advertised vouchers to be sure that
// no other part reaches as many, given that liars may answer in both.
type Kind uint8

// The kinds of route.
const (
	// Plain steps join devices that are not outside, or cross a LAN.
	Plain Kind = iota
	// Searched steps are opened by a device that is outside, to an advertised voucher. Its whole LAN can take them.
	// So are those at either end of which a device was outside lately, and has regained only some of the vouchers.
	Searched
	// Private steps are those that only some of its LAN can take, as through a tether or a hole in a firewall.
	Private
	// Offered steps are opened by a device that is not outside, to an advertised voucher that is.
	// The opener has an uplink to itself, or its whole site can take the same step.
	Offered
	// Single steps are the same, but only some devices of that site can take them.
	Single
	// Scarce steps are Private ones that the design has to try more slowly, since their site has so many devices and hubs to pair.
	Scarce
	// Hidden steps lead to a device that advertises no address. They are counted, and have no bound.
	Hidden

	kinds
	// unconnected is the kind of no route.
	unconnected = kinds
)

func (k Kind) String() string {
	return [...]string{"plain", "searched", "private", "offered", "single", "scarce", "hidden", "no"}[k]
}

// A debt is an order that a device should get.
type debt struct {
	since, limit time.Duration
	kind         Kind
	busy, open   bool
}

type oracle struct {
	issued Orders
	// debts holds, for each order, one for each seat.
	debts [maxOrders][]debt
	// owed counts the open ones that have a bound.
	owed int
	// liedAt is when a liar was last seen, and changedAt when anything last changed but for one starting to lie.
	liedAt, changedAt time.Duration
	lying             bool
	// noticed is Case.Noticed, and scarce the slowest Scarce step that the network offers.
	noticed bool
	scarce  Case
}

// sets is a union-find over seats.
type sets []int

func (s sets) find(i int) int {
	for s[i] != i {
		s[i], i = s[s[i]], s[s[i]]
	}
	return i
}

// routes holds, for each kind, who is joined by routes of that kind or an easier one.
type routes [kinds]sets

func (r *routes) join(a, b *Seat, kind Kind) {
	for _, s := range r[kind:] {
		s[s.find(a.Host.Index)] = s.find(b.Host.Index)
	}
}

// survey works out the routes that the network offers now.
func (w *world) survey() *routes {
	var r routes
	w.scarce = Case{}
	for kind := range r {
		for i := range w.seats {
			r[kind] = append(r[kind], i)
		}
	}
	honest := slices.DeleteFunc(slices.Clone(w.seats), func(s *Seat) bool { return !s.honest() })
	lans := make([][]*Seat, len(w.net.Sites()))
	tolerated := min(w.roster.Authority().M()-1, (len(w.hubs)-1)/3)
	for _, s := range honest {
		lans[s.Host.Site().Index] = append(lans[s.Host.Site().Index], s)
		answering, running := w.answering(s)
		if s.outside {
			s.outsideAt = w.net.Now()
		}
		s.outside = 2*answering <= len(w.hubs)+tolerated
		s.rejoining = answering < running && s.outsideAt > 0 && w.net.Now()-s.outsideAt < promised
	}
	for _, a := range honest {
		lan := lans[a.Host.Site().Index]
		for _, b := range lan {
			if r[Plain].find(a.Host.Index) != r[Plain].find(b.Host.Index) && a.Host.Ways(b.Host).LAN {
				r.join(a, b, Plain)
			}
		}
		for _, b := range w.hubs {
			if ways := a.Host.Ways(b.Host); b.honest() && (ways.UDP || ways.TCP) {
				r.join(a, b, w.judgeStep(a, b, lan))
			}
		}
	}
	for _, b := range honest {
		if b.Host.Site().Uplink().NAT != simnet.Public {
			continue
		}
		for _, a := range honest {
			if r[Hidden].find(a.Host.Index) != r[Hidden].find(b.Host.Index) && a.Host.Ways(b.Host).Any() {
				r.join(a, b, Hidden)
			}
		}
	}
	return &r
}

// answering counts the advertised vouchers that would answer a device, liars included, and those that run.
func (w *world) answering(s *Seat) (answering, running int) {
	for _, hub := range w.hubs {
		if !hub.Host.Running() {
			continue
		}
		if running++; hub == s || s.Host.Ways(hub.Host).Any() {
			answering++
		}
	}
	return answering, running
}

// judgeStep is kindOfStep, but tells Scarce steps from Private ones.
func (w *world) judgeStep(opener, hub *Seat, lan []*Seat) Kind {
	kind := kindOfStep(opener, hub, lan)
	if kind != Private || opener.Voucher || opener.tethered() {
		return kind
	}
	step, lower := Case{Kind: Scarce, Noticed: true, Hubs: len(w.hubs), OnlyTCP: !opener.Host.Ways(hub.Host).UDP}, 0
	for _, s := range lan {
		if s != opener && !s.Voucher && opener.Host.Ways(s.Host).LAN {
			step.Neighbours++
			lower += max(0, opener.Key.Compare(s.Key))
		}
	}
	if border := lower < max(w.roster.Authority().M(), 2); border || w.Design.Bound(step) <= w.Design.Bound(Case{Kind: Private, Noticed: true}) {
		return Private
	}
	if w.Design.Bound(step) > w.Design.Bound(w.scarce) || w.scarce.Kind != Scarce {
		w.scarce = step
	}
	return Scarce
}

// kindOfStep takes the opener's neighbours, itself among them.
func kindOfStep(opener, hub *Seat, lan []*Seat) Kind {
	barred := func(s *Seat) bool { return !s.Host.Ways(hub.Host).Any() }
	switch {
	case opener.outside && slices.ContainsFunc(lan, func(s *Seat) bool { return barred(s) && !s.tethered() }):
		return Private
	case opener.outside:
		return Searched
	case hub.outside && slices.ContainsFunc(lan, func(s *Seat) bool { return barred(s) && s.Host.Way() == opener.Host.Way() }):
		return Single
	case hub.outside:
		return Offered
	case opener.tethered() && slices.ContainsFunc(lan, func(s *Seat) bool { return s.outside && !s.tethered() }):
		return Private
	case opener.rejoining || hub.rejoining:
		return Searched
	}
	return Plain
}

// reckon starts the clock afresh for every order that a connected device lacks. Call it after each change.
func (w *world) reckon() {
	w.collect()
	r, c := w.survey(), Case{RTT: w.longestRTT(), Noticed: w.noticed}
	w.reckonFlows()
	w.owed, c.Compound = 0, w.compound()
	for o := range w.issued.All {
		var informed [kinds]map[int]bool
		for kind := range informed {
			informed[kind] = map[int]bool{}
			for _, s := range w.seats {
				if s.honest() && s.held.Has(o) {
					informed[kind][r[kind].find(s.Host.Index)] = true
				}
			}
		}
		for i, s := range w.seats {
			c.Kind, c.Busy = Plain, s.busy()
			for c.Kind < unconnected && !informed[c.Kind][r[c.Kind].find(i)] {
				c.Kind++
			}
			w.debts[o][i] = debt{}
			if c.Kind != unconnected && s.honest() && !s.held.Has(o) {
				w.debts[o][i] = w.newDebt(c)
			}
		}
	}
}

// compound reports whether a liar has lately been at work together with any other change.
func (w *world) compound() bool {
	lying := slices.ContainsFunc(w.seats, func(s *Seat) bool { return s.Lying })
	if lying || w.lying {
		w.liedAt = w.net.Now()
	}
	w.lying = lying
	lately := func(t time.Duration) bool { return t > 0 && w.net.Now()-t < promised }
	return lately(w.liedAt) && lately(w.changedAt)
}

func (w *world) newDebt(c Case) debt {
	d := debt{since: w.net.Now(), limit: promised, kind: c.Kind, busy: c.Busy, open: true}
	switch c.Kind {
	case Single, Hidden:
	case Scarce:
		c.Neighbours, c.Hubs, c.OnlyTCP = w.scarce.Neighbours, w.scarce.Hubs, w.scarce.OnlyTCP
		d.limit = w.Design.Bound(c)
		if c.Neighbours*c.Hubs <= promisedPairs {
			d.limit = min(promised, d.limit)
		}
	default:
		d.limit = min(promised, w.Design.Bound(c))
	}
	if c.Kind != Hidden {
		w.owed++
	}
	return d
}

func (w *world) longestRTT() time.Duration {
	var delays []time.Duration
	for _, s := range w.net.Sites() {
		delays = append(delays, s.Uplink().Delay+s.Uplink().Jitter)
	}
	slices.Sort(delays)
	return 2 * (delays[len(delays)-1] + delays[len(delays)-2])
}

// issue hands a new order to a device.
func (w *world) issue(at *Seat) {
	o := Order(bits.OnesCount16(uint16(w.issued)))
	w.issued, w.debts[o] = w.issued|1<<o, make([]debt, len(w.seats))
	w.trace("order %d is signed at %s", o, at)
	at.device.Take(o, w.sign(o, at))
	w.allowRemoval()
	w.changed()
	w.reckon()
}

func (w *world) learnt(s *Seat, o Order) {
	d := &w.debts[o][s.Host.Index]
	if !d.open {
		s.Trace("learns order %d, which it was not owed", o)
		return
	}
	if took := w.net.Now() - d.since; took > time.Second || s.watched {
		w.trace("%s learns order %d after %v, by a %s route", s, o, took.Round(ms), d.kind)
	}
	w.settle(s, o, true)
}

// collect closes the debts that are past their limit.
func (w *world) collect() {
	for o := range w.issued.All {
		for i, d := range w.debts[o] {
			if d.open && w.net.Now()-d.since > d.limit {
				w.settle(w.seats[i], o, false)
			}
		}
	}
}

func (w *world) settle(s *Seat, o Order, paid bool) {
	d := &w.debts[o][s.Host.Index]
	took, state := w.net.Now()-d.since, 0
	if d.busy {
		state = 1
	}
	d.open = false
	w.Waits[d.kind][state].add(took, paid && took <= d.limit)
	if d.kind == Hidden {
		return
	}
	w.owed--
	if took > d.limit {
		w.miss(CutOff, "%s, %s, %s order %d %v after %.3f s, by a %s route; the bound is %v",
			s, []string{"idle", "busy"}[state], map[bool]string{true: "got", false: "still lacked"}[paid], o, took.Round(ms), d.since.Seconds(), d.kind, d.limit.Round(ms))
	}
}
