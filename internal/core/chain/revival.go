package chain

import (
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// Admins cancel a change on the word of the signers whom they know of. It may have been saved out of their sight
// all the same. The log holds its id by then, and holds no id twice, so it is still owed under another.
// One that they leave out instead is owed under its own id, unless its entry is void. Their rejections would then bury it.

// Revivals returns the changes that are owed because a quorum signed an entry which the accepted log has passed by. The log holds them
// only as cancelled, has left them out, or applied them without a device that the entry adds. Every device that holds the entry gives them the same ids.
func (l *Ledger) Revivals(n *Node) (owed []roster.Change) {
	if n.live() || !n.Saved && !n.Quorate() { // it may take the history to show it saved
		return nil
	}
	owe := func(c roster.Change) {
		for c = Revive(c); l.Cancelled(&c); {
			c = Revive(c)
		}
		id := c.ID()
		if !l.indexed(id) && !slices.ContainsFunc(owed, func(o roster.Change) bool { return o.ID() == id }) {
			owed = append(owed, c)
		}
	}
	var additions []roster.Change
	for i, c := range n.Changes {
		if ended := l.Cancelled(&c) || l.leftOut(n, &c); ended && n.means(i) {
			owe(c)
		}
		if len(c.Add) > 0 && n.means(i) {
			additions = append(additions, c)
		}
	}
	for _, c := range l.cameTooSoon(additions) {
		owe(c)
	}
	return owed
}

// cameTooSoon returns, in order, the accepted changes that did not do as written because some additions had yet to take effect.
// One may be all that limits the device's access.
func (l *Ledger) cameTooSoon(additions []roster.Change) (early []roster.Change) {
	missing, from := map[wire.Key]bool{}, l.head.Header.Position+1
	for _, c := range additions {
		for _, m := range c.Add {
			missing[m.Key] = true
		}
		from = min(from, c.Base+1)
	}
	for position := max(from, l.state.Floor); position <= l.head.Header.Position && len(missing) > 0; position++ {
		r, _ := l.Record(position)
		body, _ := r.Entry.Open() // an entry that cannot be read holds no change
		cancelled := roster.Cancelled(body.Changes)
		for i, c := range body.Changes {
			if cancelled[i] {
				continue
			}
			tooSoon := roster.MayLackADevice(body.Notes, i) && slices.ContainsFunc(c.Names(), func(key wire.Key) bool { return missing[key] })
			if tooSoon {
				early = append(early, c)
			}
			for _, m := range c.Add {
				if tooSoon { // a phone or a successor, which is late in its turn
					missing[m.Key] = true
				} else {
					delete(missing, m.Key)
				}
			}
		}
	}
	return early
}

// leftOut reports whether an accepted opener has superseded a void entry without one of its changes that cannot be cancelled.
func (l *Ledger) leftOut(n *Node, c *roster.Change) bool {
	return n.Void && c.Uncancellable() && l.indexed(n.Hash) && l.Fate(c.ID(), c.Base, l.head.Hash) == Absent
}

// Revive returns a change under its next id. It keeps its stamp, so it is still concurrent with all that it had not seen.
func Revive(c roster.Change) roster.Change {
	nonce := wire.Digest("revival/1", c.ID())
	c.Nonce = [8]byte(nonce[:8])
	return c
}

// means reports whether an entry's voters signed for one of its changes to take effect, and not to be rid of it.
func (n *Node) means(i int) bool {
	undoes := func(u roster.Change) bool { return u.Cancels == wire.Hash{} && u.Nonce == roster.UndoNonce(n.IDs[i]) }
	return n.Changes[i].Cancels == wire.Hash{} && !roster.Cancelled(n.Changes)[i] && !slices.ContainsFunc(n.Changes, undoes)
}

// Cancelled reports whether the accepted log holds a change, and it had no effect because it was cancelled.
func (l *Ledger) Cancelled(c *roster.Change) bool {
	id := c.ID()
	if !l.indexed(new(roster.Cancel(c.Base, id)).ID()) {
		return false
	}
	for position := l.head.Header.Position; position > c.Base; position-- {
		n := l.acceptedNode(position)
		if n == nil {
			break
		}
		if i := slices.Index(n.IDs, id); i >= 0 {
			return roster.Cancelled(n.Changes)[i]
		}
	}
	return false
}
