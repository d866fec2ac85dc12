package signer

import (
	"slices"

	"qmesh/internal/chain"
	"qmesh/internal/lists"
	"qmesh/internal/signer/safety"
	"qmesh/internal/wire"
)

// Following the highest term lets one admin lead the others from term to term for ever.
// So once terms have piled up, each admin signs every candidate that it can on its way up, but
// nothing that would keep it from signing the lead: the one that the most admins can sign.

// calmTerms is how many terms may wait before the tool stops counting on the highest.
const calmTerms = 3

func (b *board) crowded() bool {
	return len(lists.Filter(b.Nodes, func(n *chain.Node) bool { return n.Header.Opener() && safety.Above(n.Header.Slot, b.Bar) })) > calmTerms
}

// firsts returns the candidates on a saved parent that the admin backs.
func (s *Session) firsts(p hopes) []*chain.Node {
	return lists.Filter(p.nodes, func(n *chain.Node) bool { return p.backed[n] && len(s.Line(n)) == 1 })
}

// outbid returns the lowest candidate that this admin has yet to sign, once terms have piled up.
func (s *Session) outbid(p hopes) *chain.Node {
	if !s.crowded() {
		return nil
	}
	lead := s.lead(p)
	for _, n := range s.firsts(p) {
		bars := lead != nil && n != lead && !s.Record.Voted(lead.Hash) && !slices.Contains(lead.Header.Lists, n.Hash)
		if !s.Record.Voted(n.Hash) && !bars {
			return n
		}
	}
	return nil
}

// lead returns the candidate to count on, or nil. It lists no entry that is not held,
// since showing that entry later could turn the remaining admins against its order.
func (s *Session) lead(p hopes) (lead *chain.Node) {
	held := func(hash wire.Hash) bool {
		_, ok := s.rules.Entry(hash)
		return ok
	}
	var best []int
	for _, n := range s.firsts(p) {
		rank := []int{len(s.reach(n)), len(n.Backers())}
		if lists.Every(n.Header.Lists, held) && (lead == nil || slices.Compare(rank, best) > 0) {
			lead, best = n, rank
		}
	}
	return lead
}

// reach returns the admins who could still sign a candidate, and those who have and are not against it.
func (b *board) reach(n *chain.Node) []wire.Key {
	return append(lists.Without(n.Backers(), b.opponents(n)), b.maySign(n)...)
}

// leaderless reports whether terms have piled up, and a new one would be a better lead than
// any that this admin backs. One admin can shut itself out of any term, so that does not count.
func (s *Session) leaderless(p hopes) bool {
	if !s.crowded() || len(s.firsts(p)) == 0 {
		return false
	}
	lead := s.lead(p)
	return lead == nil || len(s.reach(lead)) < len(lead.Judges().Admins)-1
}
