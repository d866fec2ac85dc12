package replica

import (
	"errors"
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
	if a.Recovered {
		r.noteForgot(a.Admin)
	}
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
// Other vouchers may trust the key once it is recovered. So that waits too for the other admins to save what may be lost, if they can.
func (r *Replica) Forgot(now clock.Time, admin wire.Key) (awaited []wire.Key, _ error) {
	if r.ledger.Empty() || !r.v.unprovenSealer() || !r.mayAttend(admin) {
		return nil, nil
	}
	r.begin(now)
	defer r.finish()
	r.noteForgot(admin)
	a := r.ledger.Roster().Authority()
	r.tellForgot(a.Sealers()...)
	d := r.v.doubts(noVote)
	awaited = d.awaited(r.ledger.Head())
	unable := lists.SortedSet(slices.Concat(d.forgot, r.ledger.Convicted()))
	if able := len(a.Admins) - len(lists.Filter(unable, a.IsAdmin)); len(awaited) == 0 && able >= a.K && !d.allSaved() {
		return nil, errInDoubt
	}
	return awaited, nil
}

var errInDoubt = errors.New("this voucher was restored too, and this key's forgotten vote may have completed a change; " +
	"have the other admins approve what waits or sign here, do what 'qmesh status' then says, and run this again")

func (r *Replica) noteForgot(admins ...wire.Key) {
	for _, admin := range lists.Filter(admins, r.mayAttend) {
		if _, attended := r.v.endorsement.attended[admin]; !attended && !slices.Contains(r.restoration.forgot, admin) {
			r.restoration.forgot = append(r.restoration.forgot, admin)
			r.put(forgotKey, wire.Encode(r.restoration.forgot))
			r.v.soon()
		}
	}
}

func (r *Replica) tellForgot(sealers ...wire.Key) {
	for _, key := range sealers {
		if key != r.self && len(r.restoration.forgot) > 0 && !r.restoration.dropped {
			r.sendDirect(key, VoucherMessage{Forgot: r.restoration.forgot}.Frame())
		}
	}
}

func (v *vouching) toldForgot(from wire.Key, admins []wire.Key) {
	if v.unprovenSealer() && v.r.ledger.Roster().Authority().IsSealer(from) {
		v.r.noteForgot(admins...)
	}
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
