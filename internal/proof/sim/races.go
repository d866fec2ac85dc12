package sim

import (
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// The acts here set up races that chance alone would seldom bring about.

// race has a bare quorum save one change at far, and perhaps regret it. At
// near, the other admins start on a second in ignorance, and then ask the first to help.
func (w *world) race(far, near *node, first, second signer.Proposal) {
	if !far.usable() || !near.usable() {
		return
	}
	a := far.view.Roster.Authority()
	need := a.K
	if first.Reseat {
		need = a.ReseatK()
	}
	insiders := some(w, w.admins, func(a *admin) bool { return !a.gone && a.serves(far) })
	insiders = insiders[:min(need, len(insiders))]
	var hidden signer.Item
	sit := func(a *admin, at *node, decide func(*signer.Session)) {
		if at.usable() && a.cheat {
			a.signAll(at)
		} else if at.usable() {
			_ = a.sit(at, func(s *signer.Session) signer.Options {
				decide(s)
				return signer.Options{}
			})
		}
		w.wait(w.upTo(4 * time.Millisecond))
	}
	turns := insiders
	if first.Reseat { // some or all of them come back to confirm it
		turns = slices.Concat(insiders, insiders[:min(len(insiders), w.rng.IntN(2*len(insiders)+1))])
	}
	for _, a := range turns {
		sit(a, far, func(s *signer.Session) {
			a.approveAll(s)
			hidden = a.want(s, first)
		})
	}
	if w.wait(w.span(8 * w.Latency)); !near.usable() {
		return
	}
	others := some(w, w.admins, func(a *admin) bool { return !a.gone && a.serves(near) && !slices.Contains(insiders, a) })
	helpers := some(w, insiders, func(a *admin) bool { return a.serves(near) })
	regret := w.chance(0.6)
	helpers = helpers[:w.rng.IntN(len(helpers)+1)]
	for _, a := range slices.Concat(others, helpers, others, helpers) {
		sit(a, near, func(s *signer.Session) {
			if regret {
				s.Reject(hidden)
			}
			a.approveAll(s)
			a.want(s, second)
		})
	}
}

// outpost is a race with a device that is cut off, perhaps as the admins change.
func (w *world) outpost() {
	far := one(w, w.nodes, (*node).usable)
	near := one(w, w.nodes, func(n *node) bool { return n.usable() && n != far })
	if near == nil {
		return
	}
	w.say("%s is cut off", far.name)
	w.net.split([]*node{far}, false)
	if w.AdminChanges && w.chance(0.7) {
		a := near.view.Roster.Authority()
		c := w.adminChange(a)
		admins := some(w, w.admins, func(a *admin) bool { return a.present() && a.serves(near) })
		for _, a := range admins[:min(a.K, len(admins))] {
			_ = a.sit(near, func(s *signer.Session) signer.Options {
				a.want(s, signer.Proposal{Change: c})
				return signer.Options{}
			})
		}
	}
	w.race(far, near, signer.Proposal{Change: w.plainChange()}, signer.Proposal{Change: w.plainChange()})
}

// falseAlarm cuts two devices off, where the admins reseat to them, while the
// old vouchers are alive and sealing on the other side.
func (w *world) falseAlarm() {
	side := w.nodes[w.Vouchers : w.Vouchers+devices]
	side = filter(side, func(n *node) bool { return !n.stolen })
	w.say("partition: %v", namesOf(side))
	w.net.split(side, false)
	var keys []wire.Key
	for _, n := range side {
		n.mayVouch, keys = true, append(keys, n.key)
	}
	old := filter(w.oracle.head().roster.Authority().Vouchers, func(key wire.Key) bool { return !slices.Contains(keys, key) })
	reseat := signer.Proposal{Change: roster.Change{DropVouchers: old, AddVouchers: keys}, Reseat: true}
	if plain := (signer.Proposal{Change: w.plainChange()}); w.chance(0.5) {
		w.race(side[0], w.nodes[0], reseat, plain)
	} else {
		w.race(w.nodes[0], side[0], plain, reseat)
	}
}
