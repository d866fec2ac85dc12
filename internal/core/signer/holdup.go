package signer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer/safety"
)

// SignedBy counts signatures towards a quorum, and never says "4 of 3".
func SignedBy(signed, needs int) string {
	if signed > needs {
		return fmt.Sprintf("signed by more than the %d needed", needs)
	}
	return fmt.Sprintf("signed by %d of %d", signed, needs)
}

// A lack is the votes that an entry needs, in words.
type lack struct{ clause, advice string }

// explainVoters says whose votes an item lacks. Only an admin's own record shows whether it may cast one, so that is not promised.
func (b *board) explainVoters(item *Item, preamble string, best *chain.Node) {
	var short *chain.Node // the first entry of its line that lacks any
	if best != nil {
		line := b.Line(best)
		short = line[max(slices.IndexFunc(line, func(n *chain.Node) bool { return !n.Quorate() }), 0)]
	}
	l, known := b.lacks[short]
	if !known {
		l = b.lackOf(short)
		b.lacks[short] = l
	}
	item.Holdup = fmt.Sprintf("%s, and %s.", preamble, l.clause)
	item.Notes = append(item.Notes, item.Holdup, l.advice)
}

// lackOf describes a candidate, or with nil the opener that nobody has drafted yet.
func (b *board) lackOf(n *chain.Node) lack {
	a := b.Head.Roster.Authority()
	votes, free, doubted, mayHelp := a.K, safety.AdminKeys(a), b.doubted(), safety.AdminKeys(a)
	if n != nil {
		votes, free = max(n.Needs()-len(votingBackers(n)), shortfall(n), 1), lists.Without(free, votingBackers(n))
	}
	if n != nil && shortfall(n) == 0 { // or else a voter who has signed it can still open a term that needs no denials
		doubted, mayHelp = lists.Filter(doubted, func(h *held) bool { return b.front(n) == n && !slices.Contains(n.Header.Drops, h.id) }), free
	}
	var bound []wire.Key
	var ids, who []string
	for _, h := range doubted {
		if voters := lists.Among(mayHelp, b.boundBy(h)); len(voters) > 0 {
			bound, ids = append(bound, lists.Without(voters, bound)...), append(ids, h.public.Short())
		}
	}
	if free = lists.Without(free, bound); len(free) > 0 {
		who = append(who, list(adminNames(a, free)))
	}
	advice := "Each one's next command or agent casts the vote, or says why it cannot."
	if len(bound) > 0 {
		who = append(who, fmt.Sprintf("%s once they confirm that nobody completed the rejected change %s", list(adminNames(a, bound)), some(ids)))
		advice = "They voted for that change, which a cut-off device may have saved. Their next command says how to go on."
	}
	return lack{fmt.Sprintf("needs %d more of the admins to vote for its place in the log: %s", votes, cmp.Or(strings.Join(who, ", or "), "whoever signs it again")), advice}
}

// shortfall returns how many more admins must deny what an entry drops.
func shortfall(n *chain.Node) (most int) {
	for _, drop := range n.Header.Drops {
		most = max(most, n.Shortfall(drop))
	}
	return most
}
