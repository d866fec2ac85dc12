package replica

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/challenge"
	"qmesh/internal/core/roster"
)

// A restored voucher may have forgotten an entry that it sealed. Three things prove that it has not, and no date is among them:
//
//   - witnesses: enough other vouchers answer its polls, which package seal counts
//   - admins: their answers to its challenge leave no entry in doubt but those that it is about to seal
//   - a roll call: the admins have said all that they can, and every device answers with nothing newer
//
// A proof is what has come of the last two.
type proof struct {
	given bool
	// pin is the last entry that the admins' answers left in doubt. It may have been sealed, so the voucher votes for no rival of it.
	pin chain.Ref
	// floor is what the log must reach before any grant, since the entries up to it may have been in force. Its hash may be zero, for any entry.
	floor chain.Ref
}

// awaits reports whether the log has neither reached an entry nor passed it by.
func (v *vouching) awaits(entry chain.Ref) bool {
	n := v.r.ledger.Node(entry.Hash)
	return entry.Position > v.r.position() && (entry.Hash == wire.Hash{} || n != nil && n.Roster != nil)
}

// pinned returns the pin's entry, or nil once that binds the voucher no more.
func (v *vouching) pinned() *chain.Node {
	if !v.awaits(v.proof.pin) {
		return nil
	}
	return v.r.ledger.Node(v.proof.pin.Hash)
}

// rivals reports whether at most one of two entries can be accepted. The second may be nil.
func rivals(l *chain.Ledger, a, b *chain.Node) bool {
	return b != nil && !l.Extends(a.Ref(), b.Ref()) && !l.Extends(b.Ref(), a.Ref())
}

// awaitsProof reports whether the device has a use for the admins' answers. A reseat may make any device a sealer.
func (v *vouching) awaitsProof() bool {
	r := v.r
	return v.mayLackVotes() && !v.proof.given && !r.isBarred(r.self) && challenge.MaySeal(r.ledger, r.self)
}

// proven reports whether the device's seats need no witnesses.
func (v *vouching) proven() bool {
	if !v.mayLackVotes() || v.keeper == nil {
		return !v.mayLackVotes()
	}
	d := v.doubts()
	if n := d.vouchedFor(); n != nil && !v.proof.given {
		// An entry that is not in doubt need not be accepted first, since a disk that takes no writes cannot seal it.
		v.proof = proof{given: true, pin: d.lastUpTo(n), floor: chain.Ref{Position: n.Header.Position - 1, Hash: n.Header.Parent}}
		if v.proof.pin == n.Ref() {
			v.proof.floor = n.Ref()
		}
	}
	if v.keeper.Muster(v.needsRollCall(d)) {
		v.proof = proof{given: true, floor: chain.Ref{Position: v.r.position() + 1}}
	}
	return v.proof.given
}

func (v *vouching) doubts() doubts { return newDoubts(v.r.ledger, v.challenges.Answers()) }

// undecided reports whether only the devices can say more: the admins have left rivals in doubt, or have since saved one of the pin.
func (v *vouching) undecided(d doubts) bool {
	if !v.proof.given {
		return d.attended() && d.exhausted()
	}
	pinned := v.pinned()
	return slices.ContainsFunc(v.r.ledger.Nodes(), func(n *chain.Node) bool { return d.sealable(n) && rivals(v.r.ledger, n, pinned) })
}

// needsRollCall reports whether to ask the devices. If none has accepted an entry in doubt, any may be sealed, and the log carries the rest.
func (v *vouching) needsRollCall(d doubts) bool { return v.undecided(d) && len(v.newcomers(d)) == 0 }

// newcomers returns the devices that may have accepted an entry in doubt which adds them, and that no roll call can ask.
func (v *vouching) newcomers(d doubts) (added []roster.Member) {
	unasked := func(m roster.Member) bool { return !m.Phone() && !v.member(m.Key) && !v.r.isBarred(m.Key) }
	inDoubt := d.held
	if v.proof.given {
		inDoubt = lists.Filter(v.r.ledger.Nodes(), func(n *chain.Node) bool { return v.r.ledger.Extends(v.proof.pin, n.Ref()) })
	}
	for _, n := range inDoubt {
		for i := range n.Changes {
			added = append(added, lists.Filter(n.Changes[i].Add, unasked)...)
		}
	}
	return added
}
