package signer

import (
	"fmt"
	"slices"
	"strings"

	"qmesh/internal/chain"
	"qmesh/internal/lists"
	"qmesh/internal/roster"
	"qmesh/internal/signer/safety"
	"qmesh/internal/wire"
)

// backed reports whether anybody who signed a change still means it. A reseat stays until it is recalled.
func (b *board) backed(h *held) bool {
	means := func(v chain.Vote) bool { return !b.Ledger.Rejects(v.Admin, h.Change, h.id) }
	return b.IsSaved(h.id) || slices.ContainsFunc(h.holders, func(n *chain.Node) bool {
		cancels := slices.ContainsFunc(n.Changes, func(c roster.Change) bool { return c.Cancels == h.id })
		return n.Header.Reseat || !cancels && slices.ContainsFunc(n.Votes, means)
	})
}

// abandoned returns what its signers have all withdrawn, apart from what is shown. It does not
// wait, but an admin can still name it, so as to reject it too or to approve it again.
func (b *board) abandoned(shown map[wire.Hash]int) (items []Item) {
	seen := map[wire.Hash]bool{}
	put := func(c *named) {
		if _, waits := shown[c.public]; !waits && !seen[c.public] {
			item := newItem(b.Tip.Roster, false, c)
			item.Stage, item.orderOnly = Displaced, c.removal
			b.foresee(&item, b.Tip.Roster)
			seen[c.public], items = true, append(items, item)
		}
	}
	for _, h := range b.order {
		if !b.backed(h) && b.outstanding(h) {
			put(h.named)
		}
	}
	for _, w := range b.Ledger.Withdrawals() {
		if c := (roster.Change{Base: b.Head.Header.Position, Remove: w.Keys}); !lists.Every(w.Keys, b.Ledger.Barred) && len(w.Changes) == 0 {
			put(name(&c, c.ID()))
		}
	}
	return items
}

// rejecters returns the admins whose last word is against an item.
func (b *board) rejecters(item *Item) []wire.Key {
	if item.pardon {
		return nil
	}
	c := item.Change()
	id := c.ID()
	return lists.Filter(safety.AdminKeys(b.Head.Roster.Authority()), func(admin wire.Key) bool { return b.Ledger.Rejects(admin, &c, id) })
}

// foresee adds to a change of admins the removals that it would complete after r.
func (b *board) foresee(item *Item, r *roster.Roster) {
	c := item.Change()
	if !c.TouchesAdmins() {
		return
	}
	after, _ := r.Apply(c)
	item.completes = b.Ledger.CompletedUnder(after.Authority())
	var lines []string
	for _, key := range item.completes {
		lines = append(lines, fmt.Sprintf("cut off %s (key %s) for good, since %d admins have signed its removal and are then a quorum",
			DeviceName(r, key), key.Short(), after.Authority().K))
	}
	item.Details = slices.Concat(lines, item.Details)
	item.Summary = summarise(item.Details)
}

// lateWithdrawals tells of each removal or change that was completed with withdrawn signatures.
func (b *board) lateWithdrawals() (notes []string) {
	for _, o := range b.Ledger.TooLate() {
		names := adminNames(b.Head.Roster.Authority(), o.Admins)
		notes = append(notes, fmt.Sprintf("%s (key %s) is cut off, although %s withdrew. Its order was completed where that had not been heard, "+
			"or by someone who ignored it. A completed order always stands, so the device must join again with new keys.",
			DeviceName(b.Head.Roster, o.Key), o.Key.Short(), strings.Join(names, ", ")))
	}
	for _, o := range b.Ledger.LateChanges() {
		notes = append(notes, fmt.Sprintf("Change %s got its quorum, although %s withdrew. The admin who decided it had not heard that, "+
			"so it stands. To undo it, propose the opposite change.", o.Change.Short(), strings.Join(adminNames(b.Head.Roster.Authority(), o.Admins), ", ")))
	}
	return notes
}
