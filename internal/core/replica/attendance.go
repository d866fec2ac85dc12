package replica

import (
	"fmt"
	"io"
	"slices"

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
	if !r.mayAttend(a.Admin) {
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

// Forgot notes that an admin's vote record is as old as this disk may be, so that the admin's word shows nothing.
// It returns the admins who may remember more, for as long as this device must wait for them.
func (r *Replica) Forgot(now clock.Time, admin wire.Key) (awaited []wire.Key) {
	if r.ledger.Empty() || !r.v.unprovenSealer() || !r.mayAttend(admin) {
		return nil
	}
	r.begin(now)
	defer r.finish()
	if _, attended := r.v.endorsement.attended[admin]; !attended && !slices.Contains(r.restoration.forgot, admin) {
		r.restoration.forgot = append(r.restoration.forgot, admin)
		r.put(forgotKey, wire.Encode(r.restoration.forgot))
		r.v.soon()
	}
	return r.v.doubts(noVote).awaited(r.ledger.Head())
}

func (r *Replica) mayAttend(admin wire.Key) bool {
	includes := func(n *chain.Node) bool { return n.Roster != nil && n.Roster.Authority().IsAdmin(admin) }
	return includes(r.ledger.Head()) || slices.ContainsFunc(r.ledger.Nodes(), includes)
}

func noVote(chain.Vote) bool { return false }

// attendedTip returns a saved entry, with votes of any age, beyond which the admins who have attended show that nothing was sealed.
// If it changes the admins, they must include one of every quorum of the new admins too.
func (v *vouching) attendedTip() *chain.Node {
	l := v.r.ledger
	if len(v.endorsement.attended) < l.Roster().Authority().K {
		return nil
	}
	doubts := v.doubts(noVote)
	for _, n := range l.Nodes() {
		if _, sealable := l.Ballot(n); sealable && doubts.heardEnough(n) && doubts.endWith(n) {
			return n
		}
	}
	return nil
}
