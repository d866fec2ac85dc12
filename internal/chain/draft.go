package chain

import (
	"cmp"
	"fmt"
	"slices"

	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// A Proposal describes an entry to be made.
type Proposal struct {
	// Parent is the head, or a held entry that extends it.
	Parent wire.Hash
	// Term makes the entry an opener of that term. With 0 it takes the next step.
	Term uint64
	// Lists holds the entries that an opener supersedes. It carries their changes,
	// apart from those in its ancestry, Drops and Omit.
	Lists []Entry
	// Drops holds the changes that are left out if enough voters deny them.
	Drops []wire.Hash
	// Omit holds the changes that each voter can see for itself may be left out.
	Omit []wire.Hash
	// Changes follow those carried.
	Changes []roster.Change
	// Handover names the unlogged removals, and Signed holds the signatures on them.
	// They are used only if the admins change.
	Handover []wire.Key
	Signed   []Order
	// Proofs makes an opener a thaw.
	Proofs []Proof
	// Reseat makes an opener a motion, and any other entry its parent's confirmation.
	Reseat, Recall bool
}

// Draft makes the entry that a proposal describes. Equal proposals give equal
// entries, so an admin checks another's entry by drafting it again.
func (l *Ledger) Draft(p Proposal) (Entry, error) {
	parent := l.Node(p.Parent)
	if parent == nil || !parent.live() {
		return Entry{}, fmt.Errorf("%w: entry %s does not extend the accepted log", ErrMissing, p.Parent.Short())
	}
	h := Header{Slot: parent.Header.Slot, Drops: sortedSet(p.Drops), Reseat: p.Reseat, Recall: p.Recall}
	if h.Slot.Step++; p.Term > 0 {
		h.Slot = Slot{Term: p.Term}
	}
	carried, err := l.carry(&h, p)
	if err != nil {
		return Entry{}, err
	}
	body := Body{Changes: carried, Proofs: slices.Clone(p.Proofs)}
	seen := map[wire.Hash]bool{}
	body.Changes = slices.DeleteFunc(append(body.Changes, p.Changes...), func(c roster.Change) bool {
		id := c.ID()
		defer func() { seen[id] = true }()
		return seen[id]
	})
	body.Proofs = slices.DeleteFunc(body.Proofs, func(p Proof) bool { return !parent.mandate.isAdmin(p.Admin) })
	slices.SortStableFunc(body.Proofs, func(a, b Proof) int { return a.Admin.Compare(b.Admin) })
	n := parent.Extend(h, body)
	if n.admins != parent.admins && len(p.Handover) > 0 {
		body.Handover, body.Signed = sortedSet(p.Handover), retirees(n, p.Signed)
		n = parent.Extend(h, body)
	}
	if err := n.Header.checkShape(); err != nil {
		return Entry{}, err
	}
	_, _, err = openNode(n.Entry)
	return n.Entry, cmp.Or(err, checkReseat(&n.Header, &parent.Header))
}

// carry fills in h.Lists, and returns the changes that an opener carries.
func (l *Ledger) carry(h *Header, p Proposal) ([]roster.Change, error) {
	for i := range p.Lists {
		listed := &p.Lists[i].Header
		if listed.Slot.Compare(h.Slot) >= 0 {
			return nil, fmt.Errorf("%w: an opener at %v cannot supersede slot %v", ErrInvalid, h.Slot, listed.Slot)
		}
		h.Lists = append(h.Lists, listed.Hash())
	}
	h.Lists = sortedSet(h.Lists)
	changes, ids, err := l.inCarryOrder(p.Lists)
	if err != nil {
		return nil, err
	}
	skip := sortedSet(slices.Concat(p.Drops, p.Omit))
	var carried []roster.Change
	for i, id := range ids {
		switch fate := l.Fate(id, changes[i].Base, p.Parent); {
		case has(skip, id), fate == Landed:
		case fate == Unknown:
			return nil, fmt.Errorf("%w: change %s is older than the history held here; use a voucher", ErrMissing, id.Short())
		default:
			carried = append(carried, changes[i])
		}
	}
	return carried, nil
}

// CarryOrder returns the ids of the changes in some entries, in the order in
// which an opener that lists those entries must carry them. Two ledgers differ
// on it only if the entries disagree, and one knows more of them to be saved.
func (l *Ledger) CarryOrder(listed []Entry) ([]wire.Hash, error) {
	_, ids, err := l.inCarryOrder(listed)
	return ids, err
}

// inCarryOrder keeps the order of every listed chain (A4). Where chains say
// nothing, it goes by the highest parent slot among a change's holders.
func (l *Ledger) inCarryOrder(entries []Entry) (changes []roster.Change, ids []wire.Hash, err error) {
	listed := make([]*Node, len(entries))
	for i, e := range entries {
		if listed[i], _, err = openNode(e); err != nil {
			return nil, nil, err
		}
		if held := l.byHash[listed[i].Hash]; held != nil {
			listed[i].Saved = held.Saved
		}
	}
	slices.SortFunc(listed, func(a, b *Node) int { return cmp.Or(a.Header.ParentSlot.Compare(b.Header.ParentSlot), bySlot(a, b)) })
	waiting := map[wire.Hash]*roster.Change{}
	var ranked []wire.Hash
	for _, n := range slices.Backward(listed) {
		for i, id := range slices.Backward(n.IDs) {
			if waiting[id] == nil {
				waiting[id], ranked = &n.Changes[i], append(ranked, id)
			}
		}
	}
	slices.Reverse(ranked)
	follows := predecessors(listed)
	var ready func(wire.Hash) bool
	ready = func(id wire.Hash) bool {
		follows[id] = slices.DeleteFunc(follows[id], func(earlier wire.Hash) bool { return waiting[earlier] == nil && ready(earlier) })
		return len(follows[id]) == 0
	}
	for len(ranked) > 0 {
		i := slices.IndexFunc(ranked, ready)
		id := ranked[i]
		changes, ids, ranked = append(changes, *waiting[id]), append(ids, id), slices.Delete(ranked, i, i+1)
		delete(waiting, id)
	}
	return changes, ids, nil
}

// predecessors returns what must come before each change of some entries, with
// no cycle. An entry's hash stands for all the changes in its chain.
//
// If entries disagree, saved ones win, since one admin can make any other. Motions,
// which are never saved by themselves, come last. Among equals, a parent's changes precede
// its child's, and the later slot wins. The order inside an entry counts for less, and there
// the earlier slot wins, because an opener's proposer may not have seen the chain that it carries.
func predecessors(listed []*Node) map[wire.Hash][]wire.Hash {
	listed = slices.SortedFunc(slices.Values(listed), bySlot)
	follows := map[wire.Hash][]wire.Hash{}
	put := func(earlier, id wire.Hash) {
		if !slices.Contains(follows[id], earlier) && !reaches(follows, earlier, id) {
			follows[id] = append(follows[id], earlier)
		}
	}
	for _, n := range listed {
		follows[n.Hash] = append(slices.Clone(n.IDs), n.Header.Parent)
	}
	var saved, unsaved, motions []*Node
	for _, n := range listed {
		switch {
		case n.Saved:
			saved = append(saved, n)
		case n.Header.Motion():
			motions = append(motions, n)
		default:
			unsaved = append(unsaved, n)
		}
	}
	for _, equals := range [][]*Node{saved, unsaved, motions} {
		for _, n := range slices.Backward(equals) {
			for _, id := range n.IDs {
				put(n.Header.Parent, id)
			}
		}
		for _, n := range equals {
			for i := 1; i < len(n.IDs); i++ {
				put(n.IDs[i-1], n.IDs[i])
			}
		}
	}
	return follows
}

func reaches(edges map[wire.Hash][]wire.Hash, from, to wire.Hash) bool {
	seen := map[wire.Hash]bool{}
	for todo := []wire.Hash{from}; len(todo) > 0; todo = todo[1:] {
		if todo[0] == to {
			return true
		}
		if !seen[todo[0]] {
			seen[todo[0]], todo = true, append(todo, edges[todo[0]]...)
		}
	}
	return false
}
