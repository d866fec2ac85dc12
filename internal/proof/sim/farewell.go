package sim

import (
	"cmp"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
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
	head := at.ledger().Head()
	sign := func(admin *admin) { admin.submit(at, admin.byHand(head, victim)) }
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

// darkRemoval has a bare quorum remove a device at a desk that is cut off, while one of its signers is replaced or retired.
// Some may have voted for that already. The others then begin a removal, which the retired key must not complete.
func (w *world) darkRemoval() {
	far, victim := one(w, w.nodes, func(n *node) bool { return n.usable() && !n.stolen }), w.victim()
	near := one(w, w.nodes, func(n *node) bool { return n.usable() && n != far })
	if far == nil || near == nil || victim == nil || w.plans.newAdmins == spareAdmins {
		return
	}
	a := far.view.Roster.Authority()
	admins := some(w, w.admins, func(admin *admin) bool { return admin.present() && a.IsAdmin(admin.key()) })
	if len(admins) <= a.K {
		return
	}
	w.say("%s is cut off", far.name)
	w.net.split([]*node{far}, false)
	next := w.admins[w.Admins+w.plans.newAdmins]
	w.plans.newAdmins++
	replace := roster.Change{DropAdmins: []wire.Key{admins[0].key()}, AddAdmins: []roster.Admin{{Key: next.key(), Name: next.name}}}
	voters := admins[max(1, min(a.K-1, len(admins)-a.K)):]
	early := w.rng.IntN(min(a.K, len(voters)))
	victim.stolen = true
	allWant(voters[:early], near, signer.Proposal{Change: replace})
	allWant(admins[:a.K], far, signer.Proposal{Change: roster.Change{Remove: []wire.Key{victim.key}}, Stolen: true})
	allWant(voters[early:], near, signer.Proposal{Change: replace})
	retired := func() bool { return near.usable() && !near.view.Roster.Authority().IsAdmin(admins[0].key()) }
	if w.waitFor(10*time.Second, retired) {
		if victim = w.victim(); victim != nil {
			victim.stolen = true
			allWant(admins[1:a.K], near, signer.Proposal{Change: roster.Change{Remove: []wire.Key{victim.key}}, Stolen: true})
			w.collude()
		}
	}
}

// allWant has those of some admins whom a device knows approve one proposal there.
func allWant(admins []*admin, at *node, p signer.Proposal) {
	for _, admin := range filter(admins, func(admin *admin) bool { return admin.serves(at) }) {
		_ = admin.sit(at, func(s *signer.Session) signer.Options {
			admin.want(s, p)
			return signer.Options{}
		})
	}
}

// lateQuorum raises the quorum while one signature against a device waits. Then as many sign as were
// enough before, and may do so again at a desk that has been cut off meanwhile.
func (w *world) lateQuorum() {
	at, victim := one(w, w.nodes, (*node).usable), w.victim()
	if at == nil || victim == nil {
		return
	}
	a := at.view.Roster.Authority()
	admins := some(w, w.admins, func(admin *admin) bool { return admin.present() && a.IsAdmin(admin.key()) })
	if len(admins) <= a.K {
		return
	}
	victim.stolen = true
	removal := signer.Proposal{Change: roster.Change{Remove: []wire.Key{victim.key}}, Stolen: true}
	allWant(admins[:1], at, removal)
	far := one(w, w.nodes, func(n *node) bool { return n.usable() && n != at && !n.stolen && !n.mayVouch })
	if far != nil {
		w.say("%s is cut off", far.name)
		w.net.split([]*node{far}, false)
	}
	allWant(slices.Concat(admins[1:], admins[1:]), at, signer.Proposal{Change: roster.Change{Quorum: new(a.K + 1)}})
	if w.waitFor(10*time.Second, func() bool { return at.usable() && at.view.Roster.Authority().K > a.K }) {
		w.seen["rises past a removal"]++
		if allWant(admins[1:a.K], at, removal); far != nil && far.usable() && w.chance(0.5) {
			allWant(admins[:a.K], far, removal)
		}
	}
}

// lastInOffice returns the last accepted entry after which a key was an admin's, or nil.
func (o *oracle) lastInOffice(admin wire.Key) *entry {
	for _, e := range slices.Backward(o.chain) {
		if e.roster.Authority().IsAdmin(admin) {
			return e
		}
	}
	return nil
}

// begunUnder reports whether most of a quorum had signed against a key, at their tools, when they had seen no later
// entry than last. Only then can a retired key's new signature not be told from one that it made in office.
func (o *oracle) begunUnder(last *entry, key wire.Key) bool {
	early := map[wire.Key]bool{}
	for _, s := range o.signatures[key] {
		if s := cmp.Or(s.remade, s); s.byTool && s.position <= last.Header.Position {
			early[s.admin] = true
		}
	}
	return 2*len(early) > o.leastQuorum()
}

// A completion is an order that a device has reported saved, with the signers that it had then among the admins of its head.
type completion struct {
	key     wire.Key
	signers []wire.Key
	under   *entry
}

func (n *node) noteCompletion(key wire.Key) {
	r, _ := n.ledger().Removal(key)
	under := n.w.oracle.entries[n.ledger().Head().Hash]
	if a := under.roster.Authority(); len(filter(r.Signers, a.IsAdmin)) >= a.K {
		n.orders = append(n.orders, completion{key, filter(r.Signers, a.IsAdmin), under})
	}
}

// outlasts reports whether an order must stand although the admins have changed. It must until its authority is closed.
func (w *world) outlasts(c completion) bool {
	now := w.oracle.head().roster.Authority()
	serving := filter(c.signers, now.IsAdmin)
	if len(serving) < len(c.signers) && w.oracle.open(c.under) {
		w.seen["orders that outlast a retirement"]++
	}
	return w.oracle.open(c.under)
}
