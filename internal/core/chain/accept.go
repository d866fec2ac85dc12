package chain

import (
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// Sets returns the voucher sets that may vote: the current one, and then that
// of each saved confirmation.
func (l *Ledger) Sets() []VoucherSet {
	if l.Empty() {
		return nil
	}
	sets := []VoucherSet{l.head.Vouchers()}
	for _, n := range l.nodes {
		if n.Header.Reseat && n.Saved && n.live() {
			if set := n.Sealers(); !slices.ContainsFunc(sets, func(s VoucherSet) bool { return s.ID == set.ID }) {
				sets = append(sets, set)
			}
		}
	}
	return sets
}

// Ballot returns what a vote on a saved entry that extends the head is for: the
// last confirmation on the way to it, or else the first authority entry, or else itself.
func (l *Ledger) Ballot(n *Node) (Ballot, bool) {
	if l.byHash[n.Hash] != n || !n.Saved || !n.live() {
		return Ballot{}, false
	}
	target := n
	if n.Header.Authority != l.head.authority || n.Header.Reseat {
		for _, step := range slices.Backward(l.path(n)) {
			if step.Header.Confirms() {
				return Ballot{Set: step.Sealers().ID, Round: Round{Slot: step.Header.Slot}, Target: step.Ref()}, true
			}
			if step.Header.IsAuthority() {
				target = step
			}
		}
	}
	return Ballot{Set: l.head.authority.Hash, Round: Round{Slot: n.Header.Slot}, Target: target.Ref()}, true
}

// MayEcho reports whether n has a ballot that a freeze, if there is one, lets
// through: a reseat's, that of a thaw which names every convicted admin, or one that frees a thaw.
func (l *Ledger) MayEcho(n *Node) bool {
	ballot, ok := l.Ballot(n)
	if !ok || ballot.Set != l.head.authority.Hash {
		return ok
	}
	for admin := range l.proofs {
		if !has(n.Header.Convicts, admin) {
			return l.freesAThaw(n)
		}
	}
	return true
}

// freesAThaw reports whether a thaw needs convicts' votes now, and fewer after a saved entry, which lowers the quorum
// or changes the admins. A thaw would have to carry all that it holds anyway, and the freeze goes on while a convict serves.
func (l *Ledger) freesAThaw(n *Node) bool {
	return l.convictsNeeded(n.Roster.Authority()) < l.convictsNeeded(l.Roster().Authority())
}

// convictsNeeded returns by how many the admins who are not convicted fall short of a quorum.
func (l *Ledger) convictsNeeded(a *roster.Authority) int {
	clean := countFunc(a.Admins, func(admin roster.Admin) bool { return l.proofs[admin.Key] == nil })
	return max(0, a.K-clean)
}

// Lock returns the current set's highest lock above the head, or nil.
func (l *Ledger) Lock() *Certificate { return l.lock }

// overtaken reports whether the head makes a lock irrelevant.
func (l *Ledger) overtaken(lock Ballot) bool {
	seal := l.state.Seal
	sealedSince := seal != nil && seal.Ballot.Set == lock.Set && lock.Round.Compare(seal.Ballot.Round) <= 0
	return lock.Set != l.head.authority.Hash || lock.Target.Position <= l.head.Header.Position || sealedSince
}

func (l *Ledger) addLock(c Certificate) error {
	if l.overtaken(c.Ballot) || l.lock != nil && c.Ballot.Round.Compare(l.lock.Ballot.Round) <= 0 {
		return wire.ErrReplayed
	}
	if c.Phase != Echo {
		return fmt.Errorf("%w: a lock is made of echoes", wire.ErrMalformed)
	}
	if err := l.head.Vouchers().Verify(l.scope, c); err != nil {
		return err
	}
	l.lock = &c
	l.disk.put(lockKey, wire.Encode(c))
	return nil
}

func (l *Ledger) addSeal(c Certificate) error {
	target := c.Ballot.Target
	n := l.byHash[target.Hash]
	switch {
	case l.Accepted(target):
		return wire.ErrReplayed
	case target.Position <= l.head.Header.Position:
		return fmt.Errorf("%w: a seal for position %d, and this device is at %d", wire.ErrOlder, target.Position, l.head.Header.Position)
	case n == nil:
		return fmt.Errorf("%w: a seal for entry %v, which is not held", ErrMissing, target)
	}
	if err := l.checkSeal(n, n.Saved, &c); err != nil {
		return err
	}
	l.accept(n, &c)
	return nil
}

// checkSeal verifies that c accepts n.
func (l *Ledger) checkSeal(n *Node, saved bool, c *Certificate) error {
	switch {
	case !n.live():
		return fmt.Errorf("%w: entry %v does not extend the accepted log", wire.ErrOlder, n.Ref())
	case !saved:
		return fmt.Errorf("%w: entry %v is sealed, and not all the votes up to it are held", ErrMissing, n.Ref())
	case !n.Header.Reseat && n.Header.Authority != l.head.authority:
		return fmt.Errorf("%w: entry %v is sealed, and the seal of entry %v is not held", ErrMissing, n.Ref(), n.Header.Authority)
	}
	return n.Sealers().checkSeal(l.scope, c, n.Ref())
}

// accept moves the head up to a sealed entry.
func (l *Ledger) accept(n *Node, seal *Certificate) {
	for _, step := range l.path(n) {
		if step.tallies = l.auditTallies(step); step == n {
			l.archive(step, seal)
		} else {
			l.archive(step, nil)
		}
	}
	l.news.Fresh.Seals = append(l.news.Fresh.Seals, *seal)
	l.moveHead(n, seal)
}

// moveHead finishes what accepting entries or a checkpoint began.
func (l *Ledger) moveHead(n *Node, seal *Certificate) {
	switches := !l.Empty() && !l.certifies() && n.Header.Format >= CertificateFormat
	l.storeRoster(n.Roster)
	l.head, l.state.Seal = n, seal
	l.noteHead()
	if l.lock != nil && l.overtaken(l.lock.Ballot) {
		l.lock = nil
		l.disk.delete(lockKey)
	}
	if l.unreadable <= n.Header.Position {
		l.unreadable = 0
	}
	l.stage.trim(n.Header.Position)
	l.trimStepsAhead()
	l.reviewWords()
	l.reviewDates()
	l.reviewJudges()
	if switches {
		l.shedAtTheSwitch()
	}
	l.review()
	l.reviewOrders()
	l.dropProofs()
	l.prune()
	l.reviewTallies()
	l.storeState()
}
