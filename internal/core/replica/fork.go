package replica

import (
	"fmt"
	"maps"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/lease"
)

// noticeFork compares the head that a voucher states with the entry that this device has accepted there.
// Of two devices that differ, the one with the longer log can tell. Other members' words could be a thief's.
func (v *vouching) noticeFork(from wire.Key, m *lease.Message) {
	var theirs lease.Frontier
	switch {
	case m.Answer != nil:
		theirs = m.Answer.Frontier
	case m.Reply != nil && m.Reply.Grant.Voucher == from:
		theirs = m.Reply.Grant.Frontier
	}
	l := v.r.ledger
	if theirs.Head == l.Head().Hash {
		delete(v.forks, from)
		return
	}
	if theirs.Head == (wire.Hash{}) || theirs.Position > v.r.position() || !l.Roster().Authority().IsVoucher(from) {
		return
	}
	if ours, held := l.Record(theirs.Position); held && ours.Entry.Header.Hash() != theirs.Head {
		v.forks[from] = fmt.Errorf("the log has FORKED: at position %d this device has accepted %s, and the voucher %s has accepted %s; "+
			"devices now disagree about who belongs, so compare 'qmesh log' at both, and sign nothing but removals",
			theirs.Position, ours.Entry.Header.Hash().Short(), l.Roster().Label(from), theirs.Head.Short())
		v.r.problem(v.forks[from])
	}
}

// Fork describes a fork, for as long as the voucher that showed it serves and has not come to agree. It is nil if there is none.
func (r *Replica) Fork() error {
	for _, voucher := range slices.SortedFunc(maps.Keys(r.v.forks), wire.Key.Compare) {
		if r.v.member(voucher) {
			return r.v.forks[voucher]
		}
	}
	return nil
}
