package chain

import (
	"fmt"
	"slices"
	"sort"

	"qmesh/internal/base/wire"
)

// Frozen reports whether a proof stands against a current admin.
func (l *Ledger) Frozen() bool { return len(l.proofs) > 0 }

// Convicted returns the current admins against whom a proof stands, in order.
func (l *Ledger) Convicted() []wire.Key { return sortedKeys(l.proofs) }

// Proofs returns one proof for each convicted admin, in the same order.
func (l *Ledger) Proofs() (proofs []Proof) {
	for _, admin := range l.Convicted() {
		proofs = append(proofs, *l.proofs[admin])
	}
	return proofs
}

// admissible says why a proof would be no news, even if it were true.
func (l *Ledger) admissible(p *Proof) error {
	switch {
	case l.proofs[p.Admin] != nil:
		return wire.ErrReplayed
	case !l.head.mandate.isAdmin(p.Admin):
		return fmt.Errorf("%w: a proof against %s", ErrNotAdmin, p.Admin.Short())
	case l.head.mandate.pardons(p):
		return fmt.Errorf("%w: %s was pardoned for these votes", wire.ErrOlder, p.Admin.Short())
	}
	return nil
}

func (l *Ledger) addProof(p *Proof) error {
	if err := l.admissible(p); err != nil {
		return err
	}
	if err := p.Verify(l.scope); err != nil {
		return err
	}
	l.convict(p)
	return nil
}

// convict takes a true proof.
func (l *Ledger) convict(p *Proof) {
	if l.admissible(p) != nil {
		return
	}
	l.proofs[p.Admin], l.book.changed = p, true
	l.disk.put(proofKey(p.Admin), wire.Encode(p))
	l.news.Convicted = append(l.news.Convicted, p.Admin)
	l.news.Urgent.Proofs = append(l.news.Urgent.Proofs, *p)
	if l.Disqualified(p.Admin) {
		l.shedConvicts()
	}
}

// dropProofs forgets the proofs that the accepted log has dealt with. Only one is
// kept against each admin, so it may have hidden a later offence that no pardon covers.
func (l *Ledger) dropProofs() {
	before := len(l.proofs)
	for admin, p := range l.proofs {
		if m := l.head.mandate; !m.isAdmin(admin) || m.pardons(p) {
			delete(l.proofs, admin)
			l.disk.delete(proofKey(admin))
		}
	}
	if len(l.proofs) < before {
		for _, n := range l.nodes {
			l.examineHeld(n, n.Votes)
		}
	}
}

// accusations compares votes on n with the same admins' votes on other entries.
func accusations(n *Node, votes []Vote, others []*Node) (proofs []*Proof) {
	for _, other := range others {
		if other.Hash == n.Hash {
			continue
		}
		for i := range votes {
			if theirs := voteOf(other.Votes, votes[i].Admin); theirs != nil {
				if p := accuse(n, &votes[i], other, theirs); p != nil {
					proofs = append(proofs, p)
				}
			}
		}
	}
	return proofs
}

// examine looks for evidence in verified votes on n.
func (l *Ledger) examine(n *Node, votes []Vote, others []*Node) {
	for _, p := range accusations(n, votes, others) {
		l.convict(p)
	}
}

// examineHeld compares verified votes on n with all that they can conflict with.
func (l *Ledger) examineHeld(n *Node, votes []Vote) {
	l.examine(n, votes, l.nodes)
	if !n.live() {
		l.examine(n, votes, l.rivals(&n.Header))
	}
}

// rivals returns the accepted entries with which a vote on h, an entry off the
// accepted chain, can conflict: those from its parent's slot to its own, and
// the newest, which show whether it deserts a change of admins.
func (l *Ledger) rivals(h *Header) (nodes []*Node) {
	const newest = 8
	floor, top := l.state.Floor, l.head.Header.Position
	first := floor + uint64(sort.Search(int(top-floor+1), func(i int) bool {
		r, _ := l.Record(floor + uint64(i))
		return r.Entry.Header.Slot.Compare(h.ParentSlot) > 0
	}))
	position := first
	for ; position <= top && position < first+Recent; position++ {
		if n := l.acceptedNode(position); n != nil {
			if nodes = append(nodes, n); n.Header.Slot.Compare(h.Slot) >= 0 {
				break
			}
		}
	}
	if h.Admins != l.head.Header.Admins {
		for position = max(floor, top-min(top, newest)); position <= top; position++ {
			nodes = append(nodes, l.acceptedNode(position))
		}
	}
	return slices.DeleteFunc(nodes, func(n *Node) bool { return n == nil })
}

// examineLate looks for evidence in unverified votes on an accepted entry. They
// are of no other use, so it checks their signatures only if they would convict.
func (l *Ledger) examineLate(position uint64, votes []Vote) {
	votedElsewhere := func(v Vote) bool {
		return slices.ContainsFunc(l.nodes, func(n *Node) bool { return !n.live() && n.Voted(v.Admin) })
	}
	if !slices.ContainsFunc(votes, votedElsewhere) {
		return
	}
	if n := l.acceptedNode(position); n != nil && len(votes) <= len(l.head.mandate.Authority.Admins) {
		for _, p := range accusations(n, votes, l.nodes) {
			if l.admissible(p) == nil && p.Verify(l.scope) == nil {
				l.convict(p)
			}
		}
	}
}
