package sim

import (
	"cmp"
	"slices"
	"time"

	"qmesh/internal/chain"
	"qmesh/internal/roster"
	"qmesh/internal/secret"
	"qmesh/internal/signer"
	"qmesh/internal/wire"
)

const (
	// cutOffLimit is the promise for a removal to reach every connected device.
	cutOffLimit = 30 * time.Second
	// sealLimit is how long a healed organisation gets to seal and spread one entry.
	sealLimit = 90 * time.Second
	// sittings is how often each admin may have to run a command before a new change lands.
	sittings = 8
)

// members returns the honest devices that belong, and that nobody has asked to remove.
func (w *world) members() []*node {
	return filter(w.nodes, func(n *node) bool {
		_, member := w.oracle.head().roster.Member(n.key)
		return member && n.honest() && !n.stolen && !n.destroyed
	})
}

// calm ends every fault, and checks that the organisation gets back to work.
func (w *world) calm() {
	w.say("the storm ends")
	w.net.stormy = false
	w.net.heal()
	var late time.Duration
	for _, n := range w.nodes {
		late = max(late, n.stalledUntil, n.fullUntil, w.net.deaf[n.index], w.net.slow[n.index])
		n.start()
	}
	w.wait(max(late-w.now, 0))
	w.checkSpread()
	if w.Wild {
		w.landOnLock()
		return
	}
	recovered := w.landChange()
	w.oracle.checkLog(recovered)
	switch {
	case recovered:
		w.seen["recoveries"]++
		w.checkService()
	case !w.quorumRemains():
		w.seen["runs left without a quorum of admins"]++
	case w.headDestroyed():
		w.seen["runs in which every copy of the head was destroyed"]++
	case w.reseatBlocked():
		w.seen["runs in which no reseat could be shown to be safe"]++
	default:
		w.fail(Recovers, "no new change lands (frozen: %v, agreed: %v)", w.members()[0].view.Frozen, w.agreed())
	}
}

// checkSpread checks that what one connected device holds against a key or an admin, all soon do.
func (w *world) checkSpread() {
	var keys, admins []wire.Key
	linked := filter(w.members(), func(n *node) bool { return n.view.Known(n.key) })
	for _, n := range linked {
		if n.view.Position+1 == uint64(len(w.oracle.chain)) {
			keys, admins = append(keys, n.ledger().Unlogged()...), append(admins, n.ledger().Convicted()...)
		}
		for gone := range n.view.Roster.AllRemoved() {
			keys = append(keys, gone.Key)
		}
	}
	// An order or a proof may be overtaken by a change of admins, or by a thaw.
	authority := w.oracle.head().Mandate()
	var late *node
	var key wire.Key
	spread := func() bool {
		for _, late = range linked {
			for _, key = range keys {
				if _, logged := w.oracle.removedAt[key]; !late.view.IsBarred(key) && (logged || w.oracle.head().Mandate() == authority) {
					return false
				}
			}
		}
		return true
	}
	if !w.waitFor(cutOffLimit, spread) {
		w.fail(CutOff, "%s still admits %s", late.name, w.names[key])
	}
	frozen := func() bool {
		return len(admins) == 0 || w.oracle.head().Mandate() != authority ||
			!slices.ContainsFunc(linked, func(n *node) bool { return !n.view.Frozen })
	}
	if !w.waitFor(cutOffLimit, frozen) {
		w.fail(Freeze, "not every device is frozen by the proof against %v", w.nameAll(admins))
	}
}

// agreed reports whether every member has accepted all that any has.
func (w *world) agreed() bool {
	return !slices.ContainsFunc(w.members(), func(n *node) bool { return n.view.Head != w.oracle.head().Hash })
}

// quiet reports whether the members agree, and hold no saved entry that vouchers should seal.
func (w *world) quiet() bool {
	return w.agreed() && !slices.ContainsFunc(w.members(), func(n *node) bool {
		return slices.ContainsFunc(n.ledger().Nodes(), n.ledger().MayEcho)
	})
}

func (w *world) lands(name string) func() bool {
	return func() bool {
		_, ok := w.oracle.head().roster.Network(name)
		return ok && w.agreed()
	}
}

// landOnLock is recovery when the admins follow no rule: an opener on the highest lock must be sealed.
func (w *world) landOnLock() {
	for range 3 {
		w.waitFor(sealLimit, w.quiet)
		if slices.ContainsFunc(w.nodes, func(n *node) bool { return n.view.Frozen }) {
			w.checkFrozen()
			return
		}
		c := w.plainChange()
		b := w.saveOn(w.oracle.head(), c, true)
		pick(w.rng, w.members()...).take(b.Encode())
		if w.waitFor(sealLimit, w.lands(c.Networks[0].Name)) {
			w.seen["recoveries"]++
			return
		}
	}
	w.fail(Recovers, "no new entry is sealed")
}

// checkFrozen checks that once every member is frozen, no new entry is accepted.
func (w *world) checkFrozen() {
	if slices.ContainsFunc(w.members(), func(n *node) bool { return !n.view.Frozen }) {
		return
	}
	c := w.plainChange()
	pick(w.rng, w.members()...).take(w.saveOn(w.oracle.head(), c, true).Encode())
	if w.waitFor(cutOffLimit, w.lands(c.Networks[0].Name)) {
		w.fail(Freeze, "an entry that is no thaw was accepted in a freeze")
	}
	w.seen["freezes held"]++
}

// landChange has the admins who are left do what `qmesh pending` tells them, until
// a new change and all saved ones are accepted. It reports whether they are.
func (w *world) landChange() bool {
	c, stuck := w.plainChange(), 0
	for round := 0; ; round++ {
		if !w.leaderless() {
			w.waitFor(sealLimit, w.quiet)
		}
		owed, _ := w.oracle.owed()
		frozen := slices.ContainsFunc(w.members(), func(n *node) bool { return n.view.Frozen })
		switch landed := w.lands(c.Networks[0].Name)(); {
		case landed && !frozen && (owed == nil || round >= sittings) && (w.quiet() || round >= sittings):
			return owed == nil || w.quorumRemains() // what is still owed then counts as lost
		case round >= 2*sittings || stuck >= sittings:
			return false
		}
		before := len(w.oracle.chain)
		for _, a := range some(w, w.admins, (*admin).present) {
			if at := one(w, w.members(), (*node).usable); at != nil && a.serves(at) {
				a.pushOn(at, c, stuck)
				w.wait(w.upTo(time.Second) + 6*w.Latency)
			}
		}
		if stuck++; len(w.oracle.chain) > before {
			stuck = 0
		} else {
			w.wait(11 * time.Second)
		}
	}
}

// leaderless reports whether too few vouchers are left to seal.
func (w *world) leaderless() bool {
	a := w.oracle.known().roster.Authority()
	return len(filter(w.nodes, func(n *node) bool { return a.IsVoucher(n.key) && !n.destroyed })) < a.Q()
}

// pushOn approves all that waits and one more change, and clears what is in the way.
func (a *admin) pushOn(at *node, c roster.Change, stuck int) {
	w := a.w
	a.Record.Rejected = nil
	held := a.sit(at, func(s *signer.Session) signer.Options {
		a.approveAll(s)
		a.chooseReseat(s, stuck)
		// One step of A5 may have no room to retire a cheat beside a saved change of admins.
		a.thaw(s, 1, stuck > 1)
		if w.leaderless() && !slices.ContainsFunc(s.Survey().Waiting, func(item signer.Item) bool { return item.Reseat }) {
			a.reseat(s)
		}
		if _, ok := s.Roster().Network(c.Networks[0].Name); !ok {
			a.want(s, signer.Proposal{Change: c})
		}
		return signer.Options{}
	})
	if wire.Reason(held) != signer.ErrUndroppable && stuck <= 1 {
		return
	}
	_ = a.sit(at, func(s *signer.Session) signer.Options {
		for _, item := range s.Survey().Waiting {
			if id := new(item.Change()).ID(); slices.Contains(w.plans.unwanted, id) && item.UndoneBy == "" {
				if undo, err := s.PrepareUndo(item); err == nil {
					w.plans.undone = append(w.plans.undone, id)
					a.accept(s, undo)
				}
			}
		}
		return signer.Options{}
	})
}

// chooseReseat is what people do when a reseat has not gone through. Of rivals
// they keep the one with most votes. If the vouchers are back, they try without any.
func (a *admin) chooseReseat(s *signer.Session, stuck int) {
	reseats := filter(s.Survey().Waiting, func(item signer.Item) bool { return item.Reseat })
	if len(reseats) == 0 || stuck < 2 {
		return
	}
	best := slices.MaxFunc(reseats, func(x, y signer.Item) int {
		return cmp.Or(len(x.Signed)+len(x.Earlier)-len(y.Signed)-len(y.Earlier), cmp.Compare(x.ID, y.ID))
	})
	for _, item := range reseats {
		if item.ID != best.ID || !a.w.leaderless() && stuck/2 == 2 {
			s.Reject(item)
		}
	}
}

// known returns the newest entry that a surviving member has accepted. Vouchers
// may have sealed more before they were destroyed.
func (o *oracle) known() *entry {
	var position uint64
	for _, n := range o.w.members() {
		position = max(position, n.view.Position)
	}
	return o.chain[position]
}

// live returns the signed entries that extend that one.
func (o *oracle) live() []*entry {
	known := o.known()
	return filter(o.order, func(e *entry) bool { return e != known && e.extends(known) })
}

// bases returns the entries that a reseat might have to follow.
func (o *oracle) bases() []*entry {
	return append(filter(o.live(), func(e *entry) bool { return e.saved }), o.known())
}

// quorumRemains reports whether the admins who are present can do what is needed.
// A reseat is judged by the admins after the last saved entry.
func (w *world) quorumRemains() bool {
	live, convicted := w.oracle.live(), w.members()[0].ledger().Convicted()
	reseating := w.leaderless() || slices.ContainsFunc(live, func(e *entry) bool { return e.Header.Reseat })
	parents := filter(w.oracle.bases(), func(e *entry) bool { return reseating || e == w.oracle.known() })
	return !slices.ContainsFunc(parents, func(e *entry) bool {
		a := e.roster.Authority()
		present := filter(w.admins, func(admin *admin) bool { return admin.present() && a.IsAdmin(admin.key()) })
		clean := filter(present, func(admin *admin) bool { return !slices.Contains(convicted, admin.key()) })
		return len(present) < a.K || reseating && len(present) < a.ReseatK() || len(clean) < min(a.K, len(a.Admins)-len(convicted))
	})
}

// headDestroyed reports whether an admin has built on an accepted entry of which no copy is left.
func (w *world) headDestroyed() bool {
	return w.plans.disaster && slices.ContainsFunc(w.admins, func(a *admin) bool {
		return !slices.ContainsFunc(w.members(), func(n *node) bool {
			return n.usable() && n.ledger().Head().Header.Slot.Compare(a.Record.Seen) >= 0
		})
	})
}

// reseatBlocked reports whether the rules themselves forbid every way on. A
// reseat must extend each entry that may have been saved, unless enough admins
// deny it. So it is blocked by such an entry that is short of votes, or by two on
// different branches. docs/protocol.md states this limit.
func (w *world) reseatBlocked() bool {
	undeniable := filter(w.oracle.live(), func(e *entry) bool {
		return slices.ContainsFunc(w.oracle.bases(), func(base *entry) bool {
			then, now := e.Judges(), base.roster.Authority()
			deniers := filter(w.admins, func(a *admin) bool {
				return a.present() && then.IsAdmin(a.key()) && now.IsAdmin(a.key()) && !slices.Contains(e.voters, a.key())
			})
			if w.oracle.suspects() && !e.Header.Reseat && len(deniers) < now.ReseatK() {
				return true // its own voters will not rely on denials
			}
			return len(deniers) <= max(len(then.Admins)-then.K, len(now.Admins)-now.K)
		})
	})
	reseating := w.leaderless() || slices.ContainsFunc(undeniable, func(e *entry) bool { return e.Header.Reseat })
	return reseating && slices.ContainsFunc(undeniable, func(e *entry) bool {
		return !e.Header.Reseat && !e.saved || slices.ContainsFunc(undeniable, func(rival *entry) bool {
			twins := e.Header.Reseat && rival.Header.Reseat && e.Sealers().ID == rival.Sealers().ID
			return !twins && !e.extends(rival) && !rival.extends(e)
		})
	})
}

// checkService checks that every member ends with a lease and the newest secret.
func (w *world) checkService() {
	var newest secret.Rotation
	if rotations := w.oracle.head().roster.Rotations(); len(rotations) > 0 {
		newest = rotations[len(rotations)-1]
	}
	openable := slices.ContainsFunc(w.members(), func(n *node) bool {
		return slices.ContainsFunc(newest.Envelope.Boxes, func(b secret.Box) bool { return b.To == n.key })
	})
	var late *node
	var lacks string
	served := func() bool {
		for _, late = range w.members() {
			switch v := late.view; {
			case !v.Leased(late.clock()) && !w.leaderless():
				lacks = "a lease"
			case openable && (len(v.Secrets) == 0 || v.Secrets[0].Epoch < newest.Epoch):
				lacks = "the newest secret"
			case v.IsVoucher(late.key) && late.ledger().Floor() > 0 && !w.plans.disaster && w.spareFaults() == (w.Vouchers-1)/3:
				lacks = "the whole log"
			default:
				continue
			}
			return false
		}
		return true
	}
	if !w.waitFor(sealLimit, served) {
		w.fail(Recovers, "%s lacks %s", late.name, lacks)
	}
	if openable {
		w.seen["secrets spread"]++
	}
	if n := one(w, w.members(), func(n *node) bool { return n.ledger().Floor() == 0 }); n != nil && w.History == 0 {
		if _, err := chain.VerifyHistory(n.ledger().Export(true), w.scope.Scheme, nil); err != nil {
			w.fail(OneChain, "%s's history fails the audit: %v", n.name, err)
		}
	}
}
