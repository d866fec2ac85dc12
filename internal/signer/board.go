package signer

import (
	"slices"
	"sync"

	"qmesh/internal/chain"
	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// A board is one reading of a ledger: where the next entry can go, and which
// candidates can still be saved. It is the same for every admin.
type board struct {
	l     *chain.Ledger
	names names
	head  *chain.Node
	nodes []*chain.Node // held entries that are not accepted, by slot
	lock  *chain.Node   // the target of the highest lock, or else the head
	tip   *chain.Node   // the highest saved entry that extends lock
	bar   chain.Slot    // the highest slot of any saved entry
	tops  map[wire.Key]chain.Slot
	held  map[wire.Hash]*held
	order []*held // by first appearance
	// undoable finds a held change by the nonce of the change that would undo it.
	undoable map[[8]byte]*held
	frozen   bool
	unlogged []wire.Key // in order

	// A long queue would make these cost its square if they were not remembered.
	removals func() []chain.Removal
	lines    map[*chain.Node][]*chain.Node
	hopeful  map[*chain.Node]bool
	signers  map[*chain.Node][]wire.Key // who may sign an opener
	denied   map[wire.Hash][]wire.Key
	losses   map[place]bool
}

// A held change is one that an entry on the board holds.
type held struct {
	*named
	holders []*chain.Node
	saved   bool
}

// reseat reports whether a change was proposed as a reseat, and not just carried by one.
func (h *held) reseat() bool { return h.Reseat && len(h.AddVouchers)+len(h.DropVouchers) > 0 }

func read(l *chain.Ledger, known names) *board {
	head := l.Head()
	b := &board{
		l: l, names: known, head: head, lock: head, bar: head.Header.Slot,
		nodes: l.Nodes(), tops: map[wire.Key]chain.Slot{},
	}
	b.held, b.undoable = make(map[wire.Hash]*held, len(b.nodes)), make(map[[8]byte]*held, len(b.nodes))
	if lock := l.Lock(); lock != nil {
		if n := l.Node(lock.Ballot.Target.Hash); n != nil && n.Roster != nil {
			b.lock = n
		}
	}
	b.tip = b.lock
	for _, n := range b.nodes {
		b.note(n)
	}
	b.count(b.nodes...)
	return b
}

// count takes in the votes on some of the board's entries, which come by slot.
func (b *board) count(nodes ...*chain.Node) {
	b.frozen, b.unlogged, b.removals = b.l.Frozen(), b.l.Unlogged(), sync.OnceValue(b.l.Removals)
	b.lines, b.hopeful, b.signers = map[*chain.Node][]*chain.Node{}, map[*chain.Node]bool{}, map[*chain.Node][]wire.Key{}
	b.denied, b.losses = map[wire.Hash][]wire.Key{}, map[place]bool{}
	for _, n := range nodes {
		for _, v := range n.Votes {
			b.tops[v.Admin] = higher(b.tops[v.Admin], n.Header.Slot)
		}
		if !n.Saved || n.Void {
			continue
		}
		b.bar = higher(b.bar, n.Header.Slot)
		if n.Roster != nil && above(n.Header.Slot, b.tip.Header.Slot) && (b.extends(n, b.tip) || b.extends(n, b.lock)) { // the tip is nearer
			b.tip = n
		}
		for _, id := range n.IDs {
			b.held[id].saved = true
		}
	}
}

func (b *board) note(n *chain.Node) {
	for i, id := range n.IDs {
		h := b.held[id]
		if h == nil {
			h = &held{named: b.names.of(&n.Changes[i], id)}
			b.held[id], b.undoable[h.undo], b.order = h, h, append(b.order, h)
		}
		h.holders = append(h.holders, n)
	}
}

func (b *board) extends(n, ancestor *chain.Node) bool {
	return n == ancestor || b.l.Extends(n.Ref(), ancestor.Ref())
}

// contents returns an entry's changes and their ids.
func (b *board) contents(e chain.Entry) ([]roster.Change, []wire.Hash, error) {
	if n := b.l.Node(e.Header.Hash()); n != nil {
		return n.Changes, n.IDs, nil
	}
	body, err := e.Open()
	ids := make([]wire.Hash, len(body.Changes))
	for i := range ids {
		ids[i] = body.Changes[i].ID()
	}
	return body.Changes, ids, err
}

func (b *board) changesAdmins(n *chain.Node) bool {
	return n != b.head && !n.Roster.Authority().SameAdmins(n.Judges())
}

// thaws reports whether an entry answers every proof that is held.
func (b *board) thaws(h *chain.Header) bool { return len(without(b.l.Convicted(), h.Convicts)) == 0 }

// base returns the saved entry to build on. That is the tip, unless vouchers
// may never echo it: in a freeze, or once they have seen a higher saved entry.
// Its changes are then carried from the lock.
func (b *board) base() *chain.Node {
	stopped := b.frozen && !b.thaws(&b.tip.Header) && !b.tip.Header.Reseat
	if stopped || above(b.bar, b.tip.Header.Slot) {
		return b.lock
	}
	return b.tip
}

// line returns the unsaved entries from the base to n, or nil if n is not an
// ordinary candidate that could be accepted.
func (b *board) line(n *chain.Node) []*chain.Node {
	line, known := b.lines[n]
	if known || n.Saved || n.Roster == nil {
		return line
	}
	h, parent := &n.Header, b.l.Node(n.Header.Parent)
	switch {
	case h.Reseat || !above(h.Slot, b.bar) || (b.frozen && !b.thaws(h)):
	case parent.Saved && b.extends(parent, b.base()):
		line = []*chain.Node{n}
	case b.line(parent) != nil:
		line = append(slices.Clip(b.line(parent)), n)
	}
	b.lines[n] = line
	return line
}

// free returns the admins whose known votes still let them vote at a slot.
func (b *board) free(a *roster.Authority, slot chain.Slot) []wire.Key {
	return filter(adminKeys(a), func(key wire.Key) bool { return above(slot, b.tops[key]) })
}

// maySign returns the admins who have not voted for a candidate and still could.
func (b *board) maySign(n *chain.Node) []wire.Key {
	h := &n.Header
	if keys, known := b.signers[n]; known {
		return keys
	}
	keys := b.free(n.Judges(), h.Slot)
	if !h.Opener() {
		return keys
	}
	for _, other := range b.nodes {
		if above(other.Header.Slot, h.ParentSlot) && above(h.Slot, other.Header.Slot) &&
			!other.Header.Reseat && !slices.Contains(h.Lists, other.Hash) {
			keys = without(keys, voters(other))
		}
	}
	b.signers[n] = slices.Clip(keys)
	return b.signers[n]
}

// mayDeny returns those of some admins who are not known to have voted for a
// drop, which names a change or a whole entry.
func (b *board) mayDeny(admins []wire.Key, drop wire.Hash) []wire.Key {
	for _, n := range b.nodes {
		if n.Hash == drop || slices.Contains(n.IDs, drop) && !n.Header.Motion() {
			admins = without(admins, voters(n))
		}
	}
	return admins
}

func (b *board) droppable(a *roster.Authority, drop wire.Hash) bool {
	return len(b.mayDeny(adminKeys(a), drop)) > len(a.Admins)-a.K
}

// viable reports whether enough admins are left to save a candidate. Whether
// they still have their keys is something that only people know.
func (b *board) viable(n *chain.Node) bool {
	ok, known := b.hopeful[n]
	if !known {
		rest := b.maySign(n)
		ok = len(n.Votes)+len(rest) >= n.Needs() && every(n.Header.Drops, func(drop wire.Hash) bool {
			return len(b.mayDeny(rest, drop)) >= n.Shortfall(drop)
		})
		b.hopeful[n] = ok
	}
	return ok
}

// lost reports whether an entry descends from an unsaved one whose slot a saved
// one holds, which shows that it was never saved (A4).
func (b *board) lost(h *chain.Header) bool {
	return b.lostAt(place{chain.Ref{Position: h.Position, Hash: h.Hash()}, h.Slot}, h)
}

// A place is where an entry stands, by its own word or its child's.
type place struct {
	chain.Ref
	slot chain.Slot
}

// lostAt takes the entry's header, if that is known, in case the entry is not held.
func (b *board) lostAt(at place, h *chain.Header) (lost bool) {
	n := b.l.Node(at.Hash)
	if n != nil {
		if lost, known := b.losses[at]; known {
			return lost
		}
		h = &n.Header
		defer func() { b.losses[at] = lost }()
	}
	switch {
	case n != nil && n.Saved || b.l.Accepted(at.Ref):
		return false
	case b.slotTaken(at.slot, at.Position):
		return true
	case h == nil || h.Reseat: // a motion needs no saved parent
		return false
	}
	return b.lostAt(place{chain.Ref{Position: at.Position - 1, Hash: h.Parent}, h.ParentSlot}, nil)
}

func (b *board) slotTaken(slot chain.Slot, position uint64) bool {
	if r, ok := b.l.Record(position); ok && r.Entry.Header.Slot == slot {
		return true
	}
	return slot == b.head.Header.Slot ||
		slices.ContainsFunc(b.nodes, func(n *chain.Node) bool { return n.Saved && n.Header.Slot == slot })
}

// void reports whether an entry off the accepted chain was judged by retired admins (A6).
func (b *board) void(h *chain.Header) bool {
	return h.Admins.Position < b.head.Header.Admins.Position
}

// absent reports whether a change is known not to be in an entry or its ancestry.
func (b *board) absent(h *held, from *chain.Node) bool {
	return b.l.Fate(h.id, h.Base, from.Hash) == chain.Absent
}

func voters(n *chain.Node) []wire.Key {
	keys := make([]wire.Key, len(n.Votes))
	for i, v := range n.Votes {
		keys[i] = v.Admin
	}
	return keys
}

func adminKeys(a *roster.Authority) []wire.Key {
	keys := make([]wire.Key, len(a.Admins))
	for i, admin := range a.Admins {
		keys[i] = admin.Key
	}
	return keys
}
