package chain

import (
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A ledger holds the approvals of a change for as long as an entry that waits holds the change. So they need
// no quota or expiry of their own. Once the change is accepted, they are stored with its entry.

// A ballotBox is what a ledger holds on one change.
type ballotBox struct {
	Tally
	change *roster.Change
}

// TakesApprovals reports whether approvals decide a change here. A removal has its order,
// a reseat its own rounds, and a seating the quorum that chose the successor. A sole admin's vote says it all.
func (l *Ledger) TakesApprovals(c *roster.Change) bool {
	return l.head.mandate.TakesApprovals(l.head.Header.Format, c)
}

func approvable(c *roster.Change) bool {
	return !c.OnlyRemoves() && !c.Reseat && !c.Seat && c.Cancels == wire.Hash{}
}

// HeldChange returns a change in an entry that waits, or nil.
func (l *Ledger) HeldChange(id wire.Hash) *roster.Change {
	for _, n := range slices.Backward(l.nodes) {
		if i := slices.Index(n.IDs, id); i >= 0 {
			return &n.Changes[i]
		}
	}
	return nil
}

// Tally returns the approvals of a change that count together, and whether they decide it.
// A quorum stands once it has been held whole, even if some of it is withdrawn (W2).
func (l *Ledger) Tally(change wire.Hash) (t Tally, decided bool) {
	box, held := l.boxes[change]
	if !held {
		return Tally{Change: change}, false
	}
	if t = l.countable(box.Tally); l.decides(t) {
		return t, true
	}
	return l.countable(l.unwithdrawn(box.change, box.Tally)), false
}

// Approval returns an admin's approval of a change, if that is held, whether or not it counts.
func (l *Ledger) Approval(admin wire.Key, change wire.Hash) (Approval, bool) {
	return l.boxes[change].By(admin)
}

// Approved returns the changes that a quorum has approved, and that wait.
func (l *Ledger) Approved() map[wire.Hash]bool {
	approved := map[wire.Hash]bool{}
	for id, box := range l.boxes {
		if l.decides(l.countable(box.Tally)) {
			approved[id] = true
		}
	}
	return approved
}

// Willing returns the admins whose approvals of a change are held, and not withdrawn.
func (l *Ledger) Willing(change wire.Hash) []wire.Key {
	box := l.boxes[change]
	return l.unwithdrawn(box.change, box.Tally).Admins()
}

func (l *Ledger) unwithdrawn(c *roster.Change, t Tally) Tally {
	return t.filter(func(a Approval) bool { return !l.Rejects(a.Admin, c, t.Change) })
}

// countable leaves out convicts' approvals, and those given under admins whom this ledger has yet to hear of.
func (l *Ledger) countable(t Tally) Tally {
	return t.filter(func(a Approval) bool { return l.proofs[a.Admin] == nil && a.Under <= l.head.admins.Position }).concurring()
}

// decides reports whether some countable approvals are a quorum. None counts in a smaller one than its admin knew.
// Otherwise a lower quorum could decide a change with withdrawn approvals, and no new signature to say so (W1).
func (l *Ledger) decides(t Tally) bool {
	for size := len(t.Approvals); size >= l.head.mandate.Authority.K; size = len(t.Approvals) {
		if t = t.filter(func(a Approval) bool { return l.QuorumAt(a.Under) <= size }); len(t.Approvals) == size {
			return true
		}
	}
	return false
}

// QuorumAt returns the admins' quorum after the accepted entry at a position.
func (l *Ledger) QuorumAt(position uint64) int {
	for i := len(l.disk.steps.all) - 1; i >= 0 && position < l.head.admins.Position; i-- {
		if step := &l.disk.steps.all[i]; step.position <= position {
			return step.quorum
		}
	}
	return l.head.mandate.Authority.K
}

// worthHolding returns the serving admins' approvals in a tally. Withdrawn ones stay only in a quorum (W3).
func (l *Ledger) worthHolding(c *roster.Change, t Tally) (_ Tally, whole bool) {
	t = t.filter(func(a Approval) bool { return l.head.mandate.isAdmin(a.Admin) && !l.Disqualified(a.Admin) })
	if l.decides(l.countable(t)) {
		return t, true
	}
	return l.unwithdrawn(c, t), false
}

func (l *Ledger) addTally(in Tally) error {
	if err := in.checkShape(); err != nil {
		return err
	}
	c := l.HeldChange(in.Change)
	switch {
	case l.indexed(in.Change):
		return wire.ErrReplayed
	case c == nil || !l.TakesApprovals(c):
		return fmt.Errorf("%w: an approval of change %s, which waits for none here", ErrMissing, in.Change.Short())
	}
	held, decided := l.worthHolding(c, l.boxes[in.Change].Tally)
	arrived, whole := l.worthHolding(c, in)
	fresh := arrived.filter(func(a Approval) bool {
		own, known := held.By(a.Admin)
		if decided { // nothing may take the place of what makes up the quorum
			return !known && !l.Rejects(a.Admin, c, in.Change)
		}
		return whole || !known || a.supersedes(own)
	})
	if len(fresh.Approvals) == 0 {
		return wire.ErrReplayed
	}
	if err := verifyTallies(l.scope, fresh); err != nil {
		return err
	}
	l.fileTally(c, held.With(fresh))
	l.news.Fresh.Tallies = append(l.news.Fresh.Tallies, fresh)
	if !decided {
		l.noteTooLate(l.lateApprovals([]wire.Hash{in.Change}))
	}
	return nil
}

// addTallies takes the approvals that come with an entry. Only a grave fault in them holds the entry up.
func (l *Ledger) addTallies(tallies []Tally) error {
	for _, t := range tallies {
		if err := l.addTally(t); Grave(err) {
			return err
		}
	}
	return nil
}

func (l *Ledger) fileTally(c *roster.Change, t Tally) {
	if len(t.Approvals) == 0 {
		delete(l.boxes, t.Change)
		l.disk.delete(tallyKey(t.Change))
		return
	}
	l.boxes[t.Change] = ballotBox{t, c}
	l.disk.put(tallyKey(t.Change), wire.Encode(t))
}

// reviewTallies forgets the approvals that are no longer worth holding.
func (l *Ledger) reviewTallies() {
	waiting := l.waitingTallies(l.nodes)
	for id, box := range l.boxes {
		if kept := waiting[id]; len(kept.Approvals) < len(box.Approvals) {
			l.fileTally(box.change, Tally{Change: id, Approvals: kept.Approvals})
		}
	}
}

// waitingTallies returns the approvals of some entries' changes that are worth holding.
func (l *Ledger) waitingTallies(nodes []*Node) map[wire.Hash]Tally {
	waiting := map[wire.Hash]Tally{}
	for i := 0; i < len(nodes) && len(l.boxes) > 0; i++ {
		for _, id := range nodes[i].IDs {
			if box, held := l.boxes[id]; held && !l.indexed(id) && l.TakesApprovals(box.change) {
				waiting[id], _ = l.worthHolding(box.change, box.Tally)
			}
		}
	}
	return waiting
}

// pendingTallies returns the approvals that wait, in order of change.
func (l *Ledger) pendingTallies() (all []Tally) {
	waiting := l.waitingTallies(lists.Filter(l.nodes, l.offers))
	for _, id := range sortedKeys(waiting) {
		if len(waiting[id].Approvals) > 0 {
			all = append(all, waiting[id])
		}
	}
	return all
}

// auditTallies returns the approvals to store with a held entry that is being accepted, as far as a message has room.
// A tally that is short says that this device missed some. Votes alone may have decided a change from before the switch to approvals.
func (l *Ledger) auditTallies(n *Node) (all []Tally) {
	room := MaxBody - len(n.Body)
	for i, id := range n.IDs {
		c := &n.Changes[i]
		if !l.TakesApprovals(c) {
			continue
		}
		t, decided := l.Tally(id)
		if t = t.filter(func(a Approval) bool { return n.judges.isAdmin(a.Admin) }); !decided && c.Base < l.switchedAt {
			continue
		}
		if room -= len(wire.Encode(t)); room >= 0 {
			all = append(all, t)
		}
	}
	return all
}

// lateApprovals returns those of some changes that are decided only thanks to withdrawn approvals.
func (l *Ledger) lateApprovals(ids []wire.Hash) (found []LateWithdrawal) {
	for _, id := range ids {
		t, decided := l.Tally(id)
		if willing := l.unwithdrawn(l.boxes[id].change, t); decided && !l.decides(willing) {
			found = append(found, LateWithdrawal{Change: id, Admins: lists.Without(t.Admins(), willing.Admins())})
		}
	}
	return found
}
