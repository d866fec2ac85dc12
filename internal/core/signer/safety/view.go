package safety

import (
	"slices"
	"sync"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// A View is one reading of a ledger. It is the same for every admin.
type View struct {
	Ledger *chain.Ledger
	Head   *chain.Node
	Nodes  []*chain.Node // held entries that are not accepted, by slot
	Lock   *chain.Node   // the target of the highest lock, or else the head
	Tip    *chain.Node   // the highest saved entry that extends Lock
	Bar    chain.Slot    // the highest slot of any saved entry
	Frozen bool
	// Unlogged holds the keys that are barred and not yet logged, in order.
	Unlogged []wire.Key
	// Revivals holds what is still owed to entries whose changes the log has cancelled unawares.
	Revivals map[*chain.Node][]chain.Revival

	saved   map[wire.Hash]bool // the changes in saved entries
	decided map[wire.Hash]bool
	largest int // the length of the longest body in Nodes

	// A long queue would make these cost its square if they were not remembered.
	lines     map[*chain.Node][]*chain.Node
	denied    map[wire.Hash][]wire.Key
	proposals map[wire.Hash]proposal

	tipIsRivalled func() bool
}

// Read returns the view of a ledger, which is good until that changes.
func Read(l *chain.Ledger) *View {
	head := l.Head()
	v := &View{Ledger: l, Head: head, Lock: head, Bar: head.Header.Slot, Nodes: l.Nodes()}
	v.saved, v.decided = map[wire.Hash]bool{}, l.Approved()
	if lock := l.Lock(); lock != nil {
		if n := l.Node(lock.Ballot.Target.Hash); n != nil && n.Roster != nil {
			v.Lock = n
		}
	}
	v.Tip, v.Revivals = v.Lock, map[*chain.Node][]chain.Revival{}
	v.count(v.Nodes...)
	return v
}

// count takes in the votes on some of the view's entries, which come by slot.
func (v *View) count(nodes ...*chain.Node) {
	v.Frozen, v.Unlogged = v.Ledger.Frozen(), v.Ledger.Unlogged()
	v.lines, v.denied, v.proposals = map[*chain.Node][]*chain.Node{}, map[wire.Hash][]wire.Key{}, nil
	v.tipIsRivalled = sync.OnceValue(func() bool {
		return slices.ContainsFunc(v.Nodes, func(n *chain.Node) bool { return n.Saved && n.Roster != nil && !v.Extends(v.Tip, n) })
	})
	for _, n := range nodes {
		v.noteDecided(n)
		v.largest = max(v.largest, len(n.Body))
		if owed := v.Ledger.Revivals(n); owed != nil {
			v.Revivals[n] = owed
		}
		if !n.Saved || n.Void {
			continue
		}
		v.Bar = Higher(v.Bar, n.Header.Slot)
		if n.Roster != nil && Above(n.Header.Slot, v.Tip.Header.Slot) && (v.Extends(n, v.Tip) || v.Extends(n, v.Lock)) { // the tip is nearer
			v.Tip = n
		}
		for _, id := range n.IDs {
			v.saved[id] = true
		}
		for _, c := range v.Revivals[n] {
			v.saved[c.ID()] = true
		}
	}
}

// IsSaved reports whether a saved entry that is not accepted holds a change.
func (v *View) IsSaved(change wire.Hash) bool { return v.saved[change] }

// Decided reports whether a quorum has approved a change, or backs it in one entry
// that may yet wait for its parent or for denials. Every admin's tool votes for such a change.
func (v *View) Decided(change wire.Hash) bool { return v.decided[change] }

func (v *View) noteDecided(n *chain.Node) {
	h := &n.Header
	// Judges that the log has not accepted may be keys that one admin has made up.
	inOffice := !n.Void && v.Ledger.Accepted(h.Admins)
	if len(n.Votes) < n.Needs() || h.Reseat || !inOffice || !Above(h.Slot, v.Head.Header.Slot) {
		return
	}
	// A retired key may have voted at any time, so it decides nothing that is not saved.
	backers := lists.Filter(n.Backers(), v.Head.Roster.Authority().IsAdmin)
	if len(backers) < n.Needs() {
		return
	}
	// Convicted admins only make up the numbers on their own thaw.
	if len(lists.Without(backers, h.Convicts)) < min(n.Judges().K, len(n.Judges().Admins)-len(h.Convicts)) {
		return
	}
	inert := Inert(n.Changes)
	for i, id := range n.IDs {
		if !inert[i] {
			v.decided[id] = true
		}
	}
}

// Parent returns the parent of an entry that extends the head.
func (v *View) Parent(n *chain.Node) *chain.Node { return v.Ledger.Node(n.Header.Parent) }

// Extends reports whether n is known to be ancestor or to descend from it.
func (v *View) Extends(n, ancestor *chain.Node) bool {
	return n == ancestor || v.Ledger.Extends(n.Ref(), ancestor.Ref())
}

// Ancestry returns an entry that extends the head, and then its unaccepted ancestors.
func (v *View) Ancestry(n *chain.Node) (nodes []*chain.Node) {
	for ; n != v.Head; n = v.Parent(n) {
		nodes = append(nodes, n)
	}
	return nodes
}

// Contents returns an entry's changes and their ids.
func (v *View) Contents(e chain.Entry) ([]roster.Change, []wire.Hash, error) {
	if n := v.Ledger.Node(e.Header.Hash()); n != nil {
		return n.Changes, n.IDs, nil
	}
	body, err := e.Open()
	ids := make([]wire.Hash, len(body.Changes))
	for i := range ids {
		ids[i] = body.Changes[i].ID()
	}
	return body.Changes, ids, err
}

// Thaws reports whether an entry answers every proof that is held.
func (v *View) Thaws(h *chain.Header) bool {
	return len(lists.Without(v.Ledger.Convicted(), h.Convicts)) == 0
}

// Base returns the saved entry to build on. That is the tip, unless vouchers may never seal
// its child, or a thaw must put it in order with a saved rival. Its changes are then carried from the lock.
func (v *View) Base() *chain.Node {
	newAdmins := v.Tip.AdminsEntry() != v.Lock.AdminsEntry() // who sign nothing before its seal (A5), which a freeze forbids
	stopped := v.awaitsThaw(v.Tip) && (newAdmins || v.TipIsRivalled())
	if stopped || Above(v.Bar, v.Tip.Header.Slot) {
		return v.Lock
	}
	return v.Tip
}

func (v *View) awaitsThaw(n *chain.Node) bool {
	return v.Frozen && !v.Thaws(&n.Header) && !n.Header.Reseat
}

// TipIsRivalled reports whether the vouchers could seal a saved entry that the tip does not extend.
func (v *View) TipIsRivalled() bool { return v.tipIsRivalled() }

// Floor returns the entry above which an ordinary opener on parent accounts for all others (A3). For a
// thaw that is the lock, because the admin who signed twice may have saved a rival of any entry since.
func (v *View) Floor(parent *chain.Node) *chain.Node {
	if v.awaitsThaw(parent) {
		return v.Lock
	}
	return parent
}

// Supersedes reports whether an entry lies above floor, and outside the ancestry of a child of parent.
func (v *View) Supersedes(parent, floor *chain.Node, h *chain.Header) bool {
	if Above(h.Slot, parent.Header.Slot) {
		return true
	}
	if !Above(h.Slot, floor.Header.Slot) {
		return false
	}
	n := v.Ledger.Node(h.Hash())
	return n == nil || !v.Extends(parent, n)
}

// Line returns the unsaved entries from the base to n, or nil if n is not an
// ordinary candidate that could be accepted.
func (v *View) Line(n *chain.Node) []*chain.Node {
	line, known := v.lines[n]
	if known || n.Saved || n.Roster == nil {
		return line
	}
	h, parent := &n.Header, v.Parent(n)
	switch {
	case h.Reseat || !Above(h.Slot, v.Bar) || (v.Frozen && !v.Thaws(h)):
	case parent.Saved && v.Extends(parent, v.Base()):
		line = []*chain.Node{n}
	case v.Line(parent) != nil:
		line = append(slices.Clip(v.Line(parent)), n)
	}
	v.lines[n] = line
	return line
}

// Void reports whether an entry off the accepted chain was judged by retired admins (A6).
func (v *View) Void(h *chain.Header) bool {
	return h.Admins.Position < v.Head.Header.Admins.Position
}

// Owed returns the saved entries with changes that have not landed by parent.
func (v *View) Owed(parent *chain.Node) (entries []chain.Entry) {
	for _, n := range v.Nodes {
		if n.Saved && !n.Void && v.lacks(parent, n) {
			entries = append(entries, n.Entry)
		}
	}
	return entries
}

// lacks reports whether some change of n is known not to be in an entry or its ancestry.
func (v *View) lacks(entry, n *chain.Node) bool {
	for i, id := range n.IDs {
		if c := &n.Changes[i]; v.Ledger.Fate(id, c.Base, entry.Hash) == chain.Absent && !Repeats(entry.Roster, c) {
			return true
		}
	}
	return false
}

// Repeats reports whether c only removes keys that a roster has removed already, by another change.
func Repeats(r *roster.Roster, c *roster.Change) bool {
	return c.OnlyRemoves() && Removed(r, c.Remove...)
}

// Voters returns the admins whose votes on an entry are held.
func Voters(n *chain.Node) []wire.Key { return votersIn(n.Votes) }

func votersIn(votes []chain.Vote) []wire.Key {
	keys := make([]wire.Key, len(votes))
	for i, v := range votes {
		keys[i] = v.Admin
	}
	return keys
}

// VotersFor is Voters for one of the changes that an entry holds or is owed. What is owed may have been signed in another.
func (v *View) VotersFor(n *chain.Node, id wire.Hash) []wire.Key {
	for _, owed := range v.Revivals[n] {
		if owed.ID() == id {
			return votersIn(owed.Votes)
		}
	}
	return Voters(n)
}

// AdminKeys returns the keys of some admins.
func AdminKeys(a *roster.Authority) []wire.Key {
	keys := make([]wire.Key, len(a.Admins))
	for i, admin := range a.Admins {
		keys[i] = admin.Key
	}
	return keys
}

// Above reports whether slot a is higher than b.
func Above(a, b chain.Slot) bool { return a.Compare(b) > 0 }

// Higher returns the higher of two slots.
func Higher(a, b chain.Slot) chain.Slot {
	if Above(a, b) {
		return a
	}
	return b
}
