package replica

import (
	"fmt"
	"io"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/seal"
)

// Challenge returns what admins sign to attend a restored voucher, or zero if this device does not wait for them.
func (r *Replica) Challenge() (wire.Hash, error) {
	e := &r.v.endorsement
	if r.ledger.Empty() || !r.v.unprovenSealer() || e.alone {
		return wire.Hash{}, nil
	}
	if e.challenge == (wire.Hash{}) {
		if _, err := io.ReadFull(r.cfg.Rand, e.challenge[:]); err != nil {
			return wire.Hash{}, fmt.Errorf("making a challenge: %w", err)
		}
	}
	return e.challenge, nil
}

// TakeAttendance takes an admin's answer to the Challenge.
func (r *Replica) TakeAttendance(now clock.Time, a seal.Attendance) error {
	e := &r.v.endorsement
	if e.challenge == (wire.Hash{}) || !a.Answers(r.cfg.Scope, e.challenge) {
		return fmt.Errorf("%w: that answers no challenge of this run of the daemon", wire.ErrReplayed)
	}
	excludes := func(n *chain.Node) bool { return n.Roster == nil || !n.Roster.Authority().IsAdmin(a.Admin) }
	if lists.Every(append(r.ledger.Nodes(), r.ledger.Head()), excludes) {
		return chain.ErrNotAdmin
	}
	r.begin(now)
	if before, again := e.attended[a.Admin]; again { // what it did not name then, it has cast since the restore
		a.Voted = lists.Among(a.Voted, before)
	}
	e.attended[a.Admin] = a.Voted
	r.v.soon()
	r.finish()
	return nil
}

// attendedTip returns a saved entry, with votes of any age, beyond which the admins who have attended show that nothing was sealed.
// If it changes the admins, they must include one of every quorum of the new admins too.
func (v *vouching) attendedTip() *chain.Node {
	l := v.r.ledger
	if len(v.endorsement.attended) < l.Roster().Authority().K {
		return nil
	}
	doubts := v.doubts(func(chain.Vote) bool { return false })
	for _, n := range l.Nodes() {
		if _, sealable := l.Ballot(n); sealable && doubts.heardEveryQuorum(n) && doubts.endWith(n) {
			return n
		}
	}
	return nil
}
