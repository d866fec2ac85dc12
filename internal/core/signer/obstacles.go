package signer

import (
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer/safety"
)

// An Obstacle is an undecided change that holds up a decided one, because it may have been saved out of sight.
type Obstacle struct {
	ID      string `json:"id"`
	Summary string `json:"summary"`
	// Backers names the admins who back it. It is out of the way once they have all rejected it, or a quorum has.
	Backers []string `json:"backers"`
	// Lacks counts the approvals that would decide it, which Others can give.
	Lacks  int      `json:"lacks"`
	Others []string `json:"others"`
	// Denials of the Deniers, who never voted for it, can go ahead of it. Both are empty if too few are left.
	Denials int      `json:"denials,omitempty"`
	Deniers []string `json:"deniers,omitempty"`
	// Denied names those of them who have done so, in an entry that all the others can join.
	Denied []string `json:"denied,omitempty"`
}

// Explain says who can clear the obstacle. The caller says how an admin approves it, rejects it, and votes for the change behind it.
func (o Obstacle) Explain(quorum int, approve, reject, vote string) []string {
	lines := []string{
		fmt.Sprintf("It waits behind change %s, which is not decided: %.200s.", o.ID, o.Summary),
		fmt.Sprintf("To have that change, %d more of %s must %s.", o.Lacks, list(o.Others), approve),
		fmt.Sprintf("To drop that change, %s must %s.", o.rejecters(quorum), reject),
	}
	if lacks := o.Denials - len(o.Denied); lacks > 0 {
		lines = append(lines, fmt.Sprintf("To leave that change for later, %d of %s must %s.", lacks, list(lists.Without(o.Deniers, o.Denied)), vote))
	}
	return lines
}

func (o Obstacle) rejecters(quorum int) string {
	if len(o.Backers) < quorum {
		return fmt.Sprintf("all its backers (%s), or any %d admins,", list(o.Backers), quorum)
	}
	return fmt.Sprintf("any %d admins", quorum)
}

func (o Obstacle) holdup(quorum int) string {
	return fmt.Sprintf("waits behind change %s until %d more of %s approve that one, or %s reject it", o.ID, o.Lacks, list(o.Others), o.rejecters(quorum))
}

// shownObstacles bounds those that one item names. Deciding them brings up the next.
const shownObstacles = 8

// approvers returns the admins whose consent to a change counts now.
func (b *board) approvers(c *named) []wire.Key {
	if !c.removal {
		t, _ := b.Ledger.Tally(c.id)
		return t.Admins()
	}
	admins, settled := safety.AdminKeys(b.Head.Roster.Authority()), b.settled(c)
	for _, r := range b.Ledger.RemovalsOf(c.Remove) {
		lacksOne := slices.ContainsFunc(admins, func(admin wire.Key) bool { return !slices.Contains(r.Signers, admin) })
		if lacksOne && (settled || !b.Ledger.Barred(r.Key)) {
			admins = lists.Among(admins, r.Signers)
		}
	}
	return admins
}

// explainDecided says what keeps a decided change from being saved. Best is its likeliest entry, or nil.
func (b *board) explainDecided(item *Item, best *chain.Node) {
	a, obstacles := b.Head.Roster.Authority(), b.inTheWayOf(best)
	if h := b.held[item.id]; h != nil && best == nil {
		obstacles = append(lists.Map(b.awaitedBy(h.named), func(addition *held) []*held { return []*held{addition} }), obstacles...)
	}
	preamble := "This change is approved"
	if item.Seating {
		preamble = "This finishes a change of admins that a quorum has approved"
	}
	if len(obstacles) == 0 {
		b.explainVoters(item, preamble, best)
		return
	}
	item.Holdup = fmt.Sprintf("%s, and %s.", preamble, b.obstacle(obstacles[0], best).holdup(a.K))
	item.say("%s", item.Holdup)
	var ids []string
	for _, proposals := range obstacles[:min(len(obstacles), shownObstacles)] {
		o := b.obstacle(proposals, best)
		if len(obstacles) > shownObstacles { // who can deny these may be unable to deny the rest
			o.Denials, o.Deniers, o.Denied = 0, nil, nil
		}
		item.WaitsFor, ids = append(item.WaitsFor, o), append(ids, o.ID)
		item.Notes = append(item.Notes, o.Explain(a.K, "run '"+approving(o.ID)+"'", "run '"+rejecting(o.ID)+"'", "run '"+approving(item.ID)+"', twice if they had not approved it")...)
	}
	if more := len(obstacles) - shownObstacles; more > 0 {
		item.say("It waits behind %d more. To leave them all for later, %d admins who voted for none of them must run '%s' twice.", more, denials(a), approving(item.ID))
	}
	// Any quorum can decide them. Going ahead needs particular admins, and no device knows who is away.
	item.Next, item.Or = approving(ids...), rejecting(ids...)
}

// obstacle describes the proposals that share an id, and hold up an entry, which may be nil.
func (b *board) obstacle(proposals []*held, n *chain.Node) Obstacle {
	a, first := b.Head.Roster.Authority(), proposals[0]
	approvers, deniers := b.approvers(first.named), safety.AdminKeys(a)
	var backers []wire.Key
	for _, h := range proposals {
		deniers, backers = b.mayYetDeny(deniers, h.id), append(backers, lists.Without(b.Backers(h.Change, h.id), backers)...)
	}
	o := Obstacle{
		ID: first.public.Short(), Summary: first.summaryAfter(b.Tip.Roster), Backers: adminNames(a, backers),
		Lacks: max(a.K-len(approvers), 1), Others: adminNames(a, lists.Without(safety.AdminKeys(a), approvers)),
	}
	undeniable := func(holder *chain.Node) bool {
		return safety.Above(holder.Header.Slot, b.Base().Header.Slot) && b.undeniableIn(holder, first.id, b.Base().AdminsEntry())
	}
	if len(deniers) >= denials(a) && !b.needed(first) && !slices.ContainsFunc(first.holders, undeniable) {
		o.Denials, o.Deniers = denials(a), adminNames(a, deniers)
		o.Denied = adminNames(a, b.haveDenied(deniers, proposals, n))
	}
	return o
}

// haveDenied returns the deniers who need not vote again. That is none, unless the others can all join the line of n.
func (b *board) haveDenied(deniers []wire.Key, proposals []*held, n *chain.Node) []wire.Key {
	if n == nil {
		return nil
	}
	opener := b.front(n)
	if len(lists.Without(deniers, b.reach(opener))) > 0 {
		return nil
	}
	return lists.Filter(deniers, func(admin wire.Key) bool {
		return lists.Every(proposals, func(h *held) bool { return safety.Denies(opener, admin, h.id) })
	})
}

// mayYetDeny is MayDeny, less the admins who were asked to deny a change and did not. They have voted for it out of sight.
func (b *board) mayYetDeny(admins []wire.Key, id wire.Hash) []wire.Key {
	for _, n := range b.Nodes {
		if b.Line(n) != nil && slices.Contains(n.Header.Drops, id) {
			admins = lists.Filter(admins, func(admin wire.Key) bool { return !n.Voted(admin) || safety.Denies(n, admin, id) })
		}
	}
	return b.MayDeny(admins, id)
}

// inTheWayOf returns the obstacles to saving a change through an entry, which may be nil, and through a new term.
func (b *board) inTheWayOf(n *chain.Node) (obstacles [][]*held) {
	if n != nil && b.unobstructed(n) {
		return nil
	}
	place := map[wire.Hash]int{}
	for _, h := range b.obstacles() {
		if i, seen := place[h.public]; seen {
			obstacles[i] = append(obstacles[i], h)
		} else {
			place[h.public], obstacles = len(obstacles), append(obstacles, []*held{h})
		}
	}
	return obstacles
}

// unobstructed reports whether any quorum's votes would save a candidate.
func (b *board) unobstructed(n *chain.Node) bool {
	ok, known := b.open[n]
	if !known {
		everyone := n.Quorate() || len(b.reach(n)) == len(n.Judges().Admins) && b.hasItsDenials(n)
		ok = everyone && len(b.undecidedIn(n)) == 0 && (b.front(n) == n || b.unobstructed(b.Parent(n)))
		b.open[n] = ok
	}
	return ok
}

// hasItsDenials reports whether enough voters have denied each change that an entry passes, and that somebody still backs.
func (b *board) hasItsDenials(n *chain.Node) bool {
	listed := func(holder *chain.Node) bool { return slices.Contains(n.Header.Lists, holder.Hash) }
	omitted := func(h *held) bool {
		return !slices.Contains(n.Header.Drops, h.id) && slices.ContainsFunc(h.holders, listed)
	}
	return !n.Header.Opener() ||
		lists.Every(n.Header.Drops, func(drop wire.Hash) bool { return n.Shortfall(drop) == 0 }) && !slices.ContainsFunc(b.obstacles(), omitted)
}

// needed reports whether a decided change names a device that an undecided one adds. Going ahead would spoil the former.
func (b *board) needed(h *held) bool {
	return h != nil && len(h.Add) > 0 && slices.ContainsFunc(b.order, func(other *held) bool {
		return b.settled(other.named) && other.Needs(*h.Change) && b.absent(other, b.Base())
	})
}
