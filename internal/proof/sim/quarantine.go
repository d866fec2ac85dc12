package sim

import (
	"maps"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// Quarantine: a device suspends just whom its head, signatures and withdrawals call for, and all come to agree.
const Quarantine Promise = "quarantine"

const suspectTag = "phone"

// enrolSuspects adds the newcomers in half of the runs, so that an admin can accuse more devices than the quarantine allows.
func (w *world) enrolSuspects() {
	if w.Acts%2 == 0 {
		return
	}
	var c roster.Change
	w.plans.enrolled = slices.Clone(w.nodes[len(w.nodes)-newcomers:])
	for _, n := range w.plans.enrolled {
		c.Add = append(c.Add, n.member)
	}
	allWant(some(w, w.admins, (*admin).present), w.nodes[0], signer.Proposal{Change: c})
}

// allowQuarantine has the admins tag most members, vouchers too, and set or end the quarantine.
func (w *world) allowQuarantine() {
	a, at := w.anyAdmin()
	if a == nil {
		return
	}
	_ = a.sit(at, func(s *signer.Session) signer.Options {
		c := roster.Change{Quarantine: &roster.Quarantine{}}
		if w.chance(0.9) {
			c.Quarantine = &roster.Quarantine{Signatures: pick(w.rng, 1, 1, 2), Tags: []string{suspectTag}, Most: pick(w.rng, 1, 2)}
		}
		for m := range s.Roster().Members() {
			if w.chance(0.8) && !slices.Contains(m.Tags, suspectTag) {
				c.Edit = append(c.Edit, roster.MemberEdit{Key: m.Key, Tag: []string{suspectTag}})
			}
		}
		a.want(s, signer.Proposal{Change: c})
		return signer.Options{}
	})
	w.rally()
}

// accuse has one admin sign against some devices, past its tool, and a few or all of the others reject that.
func (w *world) accuse() {
	a, at := w.anyAdmin()
	if a == nil {
		return
	}
	head := at.ledger().Head()
	for _, n := range some(w, w.nodes, func(n *node) bool { return n.stolen || n.index > w.Vouchers && !n.mayVouch }) {
		if n.stolen = true; w.chance(0.6) {
			w.oracle.byHand[opinion{a.key(), n.key}] = true
			a.submit(at, a.byHand(head, n))
		}
	}
	share := pick(w.rng, 0, 0.5, 1)
	for _, other := range some(w, w.admins, func(o *admin) bool { return o != a && o.present() && w.chance(share) }) {
		if at := other.desk(); at != nil && other.serves(at) {
			w.wait(w.span(w.Pace))
			if !at.usable() {
				continue
			}
			_ = other.sit(at, func(s *signer.Session) signer.Options {
				for _, item := range filter(s.Survey().Waiting, func(item signer.Item) bool { return len(item.Suspended) > 0 }) {
					s.Reject(item)
				}
				return signer.Options{}
			})
		}
	}
}

// An accusation is an admin's signature against a key that it has not taken back.
type accusation struct {
	admin, key wire.Key
	// rejected means that the words of today's admins show a quorum against it.
	rejected bool
}

// accusations works them out from the objects that a ledger holds. It fails if a restored admin has said two things, since the rule for that is the ledger's own.
func (o *oracle) accusations(l *chain.Ledger) (all []accusation, ok bool) {
	last := map[opinion]chain.Withdrawal{}
	for _, word := range l.Withdrawals() {
		for _, key := range word.Keys {
			if old, ok := last[opinion{word.Admin, key}]; !ok || old.Serial < word.Serial {
				last[opinion{word.Admin, key}] = word
			} else if old.Serial == word.Serial {
				return nil, false
			}
		}
	}
	admins := l.Roster().Authority().Admins
	for _, order := range l.Orders() {
		for _, admin := range filter(admins, func(admin roster.Admin) bool { return order.SignedBy(admin.Key) }) {
			for _, key := range order.Keys {
				var against []chain.Withdrawal
				for _, other := range admins {
					if word := last[opinion{other.Key, key}]; other.Key != admin.Key && slices.Contains(word.Opposes, admin.Key) {
						against = append(against, word)
					}
				}
				if word, spoke := last[opinion{admin.Key, key}]; !spoke || word.Renews {
					all = append(all, accusation{admin.Key, key, o.wereAQuorum(against, admin.Key, l.Head())})
				}
			}
		}
	}
	return all, true
}

// A retirement is what the oracle saw at the desk where one was proposed. The rejections must outlast it.
type retirement struct {
	accusations []accusation
	known       bool
}

func (o *oracle) noteRetirement(l *chain.Ledger, c roster.Change) {
	if len(c.DropAdmins) == 0 {
		return
	}
	if _, noted := o.retirements[c.ID()]; noted || o.changes[c.ID()] != nil {
		return
	}
	all, known := o.accusations(l)
	o.retirements[c.ID()] = retirement{filter(all, func(a accusation) bool { return l.Roster().Format() >= 5 && l.Roster().Has(a.key) && !l.Barred(a.key) }), known}
}

// retiredBy joins the retirements up to an accepted entry.
func (o *oracle) retiredBy(position uint64) retirement {
	all := retirement{known: true}
	for _, e := range o.chain[:position+1] {
		for _, id := range e.IDs {
			if r, retires := o.retirements[id]; retires {
				all = retirement{append(all.accusations, r.accusations...), all.known && r.known}
			}
		}
	}
	return all
}

// checkSuspended works out whom a device must have suspended. It never reads the releases that the log holds.
func (o *oracle) checkSuspended(n *node) {
	l, r := n.ledger(), n.view.Roster
	q := r.Quarantine()
	if !q.On() && len(n.view.Suspended) == 0 {
		return
	}
	all, known := o.accusations(l)
	before := o.retiredBy(n.view.Position)
	if !known || !before.known {
		return
	}
	accused := map[wire.Key][]wire.Key{}
	for _, a := range all {
		m, member := n.view.Member(a.key)
		switch {
		case !member || slices.Contains(l.Convicted(), a.admin):
		case a.rejected:
			o.w.seen["releases by a quorum"]++
		case slices.Contains(before.accusations, accusation{a.admin, a.key, true}):
			o.w.seen["runs in which a release outlasts a rejecter"] = 1
		case slices.Contains(m.Tags, suspectTag) && !r.Authority().IsVoucher(a.key):
			accused[a.admin] = append(accused[a.admin], a.key)
		}
	}
	counts := map[wire.Key]int{}
	for _, keys := range accused {
		keys = slices.Compact(slices.SortedFunc(slices.Values(keys), wire.Key.Compare))
		for _, key := range keys[:min(len(keys), q.Most)] {
			counts[key]++
		}
	}
	for _, other := range o.w.nodes {
		if want := q.On() && counts[other.key] >= q.Signatures; want != n.view.IsSuspended(other.key) {
			o.w.fail(Quarantine, "%s has %s suspended: %v, on %d signatures that count under %+v", n.name, other.name, !want, counts[other.key], q)
		}
	}
}

// wereAQuorum reports whether, at some entry since the first of some words against a signer,
// their admins were a quorum.
func (o *oracle) wereAQuorum(words []chain.Withdrawal, signer wire.Key, head *chain.Node) bool {
	now := head.Roster.Authority()
	return len(words) >= now.K || slices.ContainsFunc(o.chain, func(e *entry) bool {
		then, at := e.roster.Authority(), e.Header.Position
		against := func(admin roster.Admin) bool {
			return slices.ContainsFunc(words, func(w chain.Withdrawal) bool { return w.Admin == admin.Key })
		}
		since := at < head.Header.Position && slices.ContainsFunc(words, func(w chain.Withdrawal) bool { return w.Position <= at && then.IsAdmin(w.Admin) })
		return since && then.IsAdmin(signer) && len(filter(then.Admins, against)) >= then.K
	})
}

// checkQuarantine checks, after healing, that all come to suspend the same devices, those devices included.
func (w *world) checkQuarantine() {
	var odd, first *node
	agreed := func() bool {
		syncing := filter(w.nodes, func(n *node) bool {
			_, member := w.oracle.head().roster.Member(n.key)
			sound := member && n.honest() && !n.destroyed
			return sound && n.view.Known(n.key) && !w.oracle.whole[n.key]
		})
		if !slices.ContainsFunc(syncing, func(n *node) bool { return len(n.view.Suspended) > 0 }) || w.plans.disaster {
			return true
		}
		for _, odd = range syncing {
			// An outdated order bars a key only where it is held.
			same := maps.Equal(odd.view.Suspended, syncing[0].view.Suspended) || !maps.Equal(odd.view.Barred, syncing[0].view.Barred)
			if first = syncing[0]; !same {
				return false
			}
		}
		w.seen["agreed quarantines"]++
		return true
	}
	if !w.waitFor(2*cutOffLimit, agreed) {
		w.fail(Quarantine, "%s and %s suspend different devices", odd.name, first.name)
	}
}
