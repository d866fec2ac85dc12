package sim

import (
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/signer"
)

// In storms with Words, admins pass --never-saved whenever their tool shows a doubt, and ask nobody. So some of those words are false.

// giveWord has an admin vouch for all its doubts, and approve what waits.
func (w *world) giveWord() {
	a, at := w.anyAdmin()
	if a == nil {
		return
	}
	a.run(at, func(s *signer.Session) {
		for _, item := range filter(signer.Doubted(s.Survey().Doubts), func(item signer.Item) bool { return !item.Settled() }) {
			w.say("%s guesses that %.4s was never saved", a.name, item.ID)
			w.seen["guesses that a change was never saved"]++
			w.oracle.words = append(w.oracle.words, opinion{a.key(), wire.Key(item.Hash())})
			s.NeverSaved(item)
		}
		a.approveAll(s)
	})
}

// regret has a quorum reject an undecided change at one device, and propose another.
func (w *world) regret() {
	at := one(w, w.nodes, (*node).usable)
	if at == nil {
		return
	}
	open := filter(signer.Survey(at.ledger()).Waiting, func(item signer.Item) bool { return item.KeepsItsPlace() && !item.Settled() && !item.Reseat })
	if len(open) == 0 {
		return
	}
	id, next := pick(w.rng, open...).Hash(), w.plainChange()
	admins := some(w, w.admins, func(a *admin) bool { return a.present() && a.serves(at) })
	for _, a := range admins[:min(len(admins), at.view.Roster.Authority().K)] {
		a.run(at, func(s *signer.Session) {
			for _, item := range filter(s.Survey().Waiting, func(item signer.Item) bool { return item.Hash() == id && !item.Settled() }) {
				s.Reject(item)
			}
			a.want(s, signer.Proposal{Change: next})
		})
	}
}

// passedOnAWord reports whether the accepted entry that passed a saved change by has the vote of an admin who guessed
// that it was never saved, and who had voted for it. The limits name that, and nothing else excuses an honest voter.
func (o *oracle) passedOnAWord(saved *entry, change wire.Hash) bool {
	i := slices.IndexFunc(o.chain, func(e *entry) bool { return e.Header.Slot.Compare(saved.Header.Slot) > 0 })
	return i >= 0 && slices.ContainsFunc(o.chain[i].voters, func(admin wire.Key) bool {
		return slices.Contains(saved.voters, admin) && slices.Contains(o.words, opinion{admin, wire.Key(change)})
	})
}
