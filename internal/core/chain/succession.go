package chain

import (
	"iter"
	"slices"
	"time"

	"qmesh/internal/base/wire"
)

// A Succession yields each earlier set of admins, newest first, with the position at which its time ended.
type Succession = iter.Seq2[uint64, *Mandate]

// Predecessors returns the admins before the present ones.
func (l *Ledger) Predecessors() Succession {
	if l.Empty() {
		return succession(Ref{}, l.step)
	}
	return succession(l.head.admins, l.step)
}

// RetiredAt returns when the other admins voted a key out, by the latest of their clocks. It is zero for an admin, or if no vote says.
func (l *Ledger) RetiredAt(admin wire.Key) (at time.Time) {
	if l.Empty() || l.Roster().Authority().IsAdmin(admin) {
		return at
	}
	for ended, then := range l.Predecessors() {
		if !then.Authority.IsAdmin(admin) {
			continue
		}
		step, _ := l.step(ended)
		for _, v := range step.Votes {
			if v.Admin != admin && v.Time().After(at) {
				at = v.Time()
			}
		}
		break
	}
	return at
}

// Predecessors is the ledger's.
func (a *Archive) Predecessors() Succession { return a.l.Predecessors() }

// Predecessors returns the admins before those who judged the head of a checkpoint that starts at genesis.
func (c *Checkpoint) Predecessors() Succession {
	return succession(c.Head.Entry.Header.Admins, func(position uint64) (Step, bool) {
		i := slices.IndexFunc(c.Steps, func(s Step) bool { return s.Header.Position == position })
		if i < 0 {
			return Step{}, false
		}
		return c.Steps[i], true
	})
}

func succession(present Ref, stepAt func(position uint64) (Step, bool)) Succession {
	return func(yield func(uint64, *Mandate) bool) {
		for end := present.Position; end > 0; {
			successor, _ := stepAt(end)
			earlier, ok := stepAt(successor.Header.Admins.Position)
			if !ok || earlier.checkMandate() != nil || !yield(end, &earlier.Mandate) {
				return
			}
			end = min(earlier.Header.Position, end-1)
		}
	}
}

// adminsEntry returns the position of the entry that installed the last admins in a checkpoint, which may be nil. It checks no signature.
func (c *Checkpoint) adminsEntry() (position uint64) {
	for i := 1; c != nil && i < len(c.Steps); i++ {
		before, after := c.Steps[i-1].Mandate.Authority, c.Steps[i].Mandate.Authority
		if before != nil && after != nil && !after.SameAdmins(before) {
			position = c.Steps[i].Header.Position
		}
	}
	return position
}

// A bundle may take the head through a quorum that its later entries raise again. So a fall
// completes no order until the whole bundle has been read, just as if the ledger had jumped.

// passing reports whether the quorum has fallen in the bundle that is being read.
func (l *Ledger) passing() bool { return l.head.mandate.Authority.K < l.quorumBefore }

// depart notes the quorum under which a bundle is begun.
func (l *Ledger) depart() {
	if !l.Empty() {
		l.quorumBefore = l.head.mandate.Authority.K
	}
}

// arrive obeys the orders that are complete under the quorum at which a bundle has left the head.
func (l *Ledger) arrive() {
	fell := !l.Empty() && l.passing()
	if l.quorumBefore = 0; fell {
		l.enforce(sortedKeys(l.book.naming))
	}
}
