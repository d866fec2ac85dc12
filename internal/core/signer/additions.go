package signer

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// A change that names a device does nothing if it is logged ahead of that device's addition. While the addition is queued,
// it is an obstacle. Once it has been passed, nothing in the log's rules keeps the change back, so the planner does.

// findPassedAdditions returns, by device, the undecided additions that have lost their place and are still backed.
// One that was once saved is owed to the log, which keeps its order with the changes that were saved beside it.
func (b *board) findPassedAdditions() map[wire.Key]*held {
	base, passed := b.Base(), map[wire.Key]*held{}
	saved := func(n *chain.Node) bool { return n.Saved || n.Void }
	for _, h := range b.order {
		if len(h.Add) == 0 || b.inTheWay(h) || b.settled(h.named) {
			continue
		}
		if !b.backed(h) || !b.absent(h, base) || slices.ContainsFunc(h.holders, saved) {
			continue
		}
		for _, m := range h.Add {
			if !base.Roster.Has(m.Key) {
				passed[m.Key] = h
			}
		}
	}
	return passed
}

// awaitedBy returns the passed additions that an unsaved change must not go ahead of.
func (b *board) awaitedBy(c *named) (additions []*held) {
	passed := b.passedAdditions()
	if len(passed) == 0 || b.IsSaved(c.id) {
		return nil
	}
	for _, key := range c.Names() {
		if h := passed[key]; h != nil && h.id != c.id && !slices.Contains(additions, h) {
			additions = append(additions, h)
		}
	}
	return additions
}

// withTheirDevices leaves out those of some changes that await an addition which is not among them.
func (b *board) withTheirDevices(changes []*named) []*named {
	return lists.Filter(changes, func(c *named) bool {
		return lists.Every(b.awaitedBy(c), func(h *held) bool { return slices.Contains(changes, h.named) })
	})
}
