package signer

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer/safety"
)

// An admin whom a saved entry retires cannot sign a motion that follows that entry, and yet judges the motion's
// rivals. So it gives its denials in a recall, on the last entry after which it serves. That calls nothing off.

// outgoing returns the admins in office whom the saved entries up to parent retire.
func (b *board) outgoing(parent *chain.Node) []wire.Key {
	return lists.Without(safety.AdminKeys(b.Head.Roster.Authority()), safety.AdminKeys(b.LastSaved(parent).Roster.Authority()))
}

// witnessBase returns the parent for this admin's recall, if one of some motions needs its denials, and otherwise nil.
func (s *Session) witnessBase(motions []*chain.Node) *chain.Node {
	for _, motion := range motions {
		parent := s.Parent(motion)
		needsDenial := func(rival *chain.Node) bool {
			return s.undenied(rival) && s.DisproofAfter(parent, rival, safety.AdminKeys(motion.Judges()), safety.Distrust) <= 0
		}
		if !slices.Contains(s.outgoing(parent), s.rules.Self) || !slices.ContainsFunc(s.Rivals(parent), needsDenial) {
			continue
		}
		for !parent.Roster.Authority().IsAdmin(s.rules.Self) {
			parent = s.Parent(parent)
		}
		if s.Extends(parent, s.Lock) {
			return parent
		}
	}
	return nil
}

// onlyWitnesses reports whether all the voters of a recall are outgoing by the time of a motion.
func (b *board) onlyWitnesses(recall, motion *chain.Node) bool {
	return len(lists.Without(safety.Voters(recall), b.outgoing(b.Parent(motion)))) == 0
}
