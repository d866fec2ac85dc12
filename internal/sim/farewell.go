package sim

import (
	"qmesh/internal/chain"
	"qmesh/internal/roster"
	"qmesh/internal/signer"
	"qmesh/internal/wire"
)

// farewell replaces or retires an admin while a removal is one signature short. The retired key, and others, may then sign it.
func (w *world) farewell() {
	at, victim := one(w, w.nodes, (*node).usable), w.victim()
	if at == nil || victim == nil || w.plans.newAdmins == spareAdmins {
		return
	}
	a := at.view.Roster.Authority()
	admins := some(w, w.admins, func(admin *admin) bool { return admin.present() && a.IsAdmin(admin.key()) })
	if len(admins) <= a.K {
		return
	}
	victim.stolen = true
	sign := func(admin *admin) {
		admin.submit(at, chain.Bundle{Orders: []chain.Order{must(chain.SignOrder(w.scope, admin.Key, []wire.Key{victim.key}))}})
	}
	for _, admin := range admins[:a.K-1] {
		sign(admin)
	}
	next, old := w.admins[w.Admins+w.plans.newAdmins], pick(w.rng, admins...)
	w.plans.newAdmins++
	c := roster.Change{DropAdmins: []wire.Key{old.key()}, AddAdmins: []roster.Admin{{Key: next.key(), Name: next.name}}}
	if lowers := len(a.Admins)%2 == 0; lowers && old == admins[a.K] {
		c.AddAdmins = nil // the signatures are then a quorum
	}
	for _, admin := range admins {
		_ = admin.sit(at, func(s *signer.Session) signer.Options {
			admin.want(s, signer.Proposal{Change: c})
			return signer.Options{}
		})
	}
	w.wait(w.span(4 * w.Pace))
	if last := admins[a.K]; at.usable() && last != old && w.chance(0.5) {
		sign(last)
	}
	w.collude()
}
