package safety

import (
	"fmt"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// A handover keeps the outgoing quorum in force against a key, also for signatures that are given long afterwards.
// So an entry that raises the quorum hands over no removal that is undecided, and an admin who has signed one does not vote
// for it. Any order that was completed out of sight has a signer among the voters, so the rise waits for that order.

// Undecided returns those of some keys that changes after parent may not hand over, because they raise the quorum.
// An earlier format has no dates, and there only the handover keeps an order that races the change.
func (v *View) Undecided(keys []wire.Key, parent *chain.Node, changes ...roster.Change) []wire.Key {
	if len(keys) == 0 || parent.Header.Format < chain.HeardFormat {
		return nil
	}
	after, _ := parent.Roster.Apply(changes...)
	if after.Authority().K <= parent.Roster.Authority().K {
		return nil
	}
	return lists.Filter(keys, func(key wire.Key) bool { return !v.Ledger.Barred(key) && !Removed(after, key) })
}

// raisesCleanly keeps the earlier quorum from outlasting a rise.
func (s *Signer) raisesCleanly(c *candidate) error {
	if keys := s.Undecided(s.SignedRemovals(), c.parent, c.Changes...); len(keys) > 0 {
		return fmt.Errorf("%w: this key has signed the removal of %s, so it votes for no higher quorum until that is complete, or you reject it",
			ErrHandover, c.parent.Roster.Label(keys[0]))
	}
	if keys := s.Undecided(c.Handover, c.parent, c.Changes...); len(keys) > 0 {
		return fmt.Errorf("%w: it raises the quorum, and would leave the lower one in force against %s", ErrHandover, c.parent.Roster.Label(keys[0]))
	}
	return nil
}
