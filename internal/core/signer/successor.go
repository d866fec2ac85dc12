package signer

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// Proposals of one removal share an id, and each has its own reason. After a false
// alarm the later proposal is the one to show and to log, whoever changes their mind for it.

// succeeds reports whether a removal was proposed after an earlier proposal of it that was a false alarm.
func (b *board) succeeds(c, earlier roster.Change) bool {
	return c.Made > earlier.Made && b.wasFalseAlarm(&earlier, earlier.ID())
}

// wasFalseAlarm reports whether a quorum has at some time rejected each signature on a proposal of a removal.
func (b *board) wasFalseAlarm(c *roster.Change, id wire.Hash) bool {
	k := b.Head.Roster.Authority().K
	return lists.Every(c.Remove, func(key wire.Key) bool {
		words := b.Ledger.WithdrawalsFor(key)
		return len(words) >= k && lists.Every(b.Signers(id), func(signer wire.Key) bool {
			against := func(w chain.Withdrawal) bool { return !w.Renews || slices.Contains(w.Opposes, signer) }
			return len(lists.Filter(words, against)) >= k
		})
	})
}

// successor returns the newest proposal, held or approved, that takes a false alarm's place. For any other change it returns that.
func (s *Session) successor(c *named) *named {
	if falseAlarm := c.removal && s.wasFalseAlarm(c.Change, c.id); !falseAlarm || s.IsSaved(c.id) || s.Decided(c.id) {
		return c
	}
	later := func(other *named) bool { return other.public == c.public && other.Made > c.Made }
	for _, h := range s.order {
		if later(h.named) && s.backed(h) {
			c = h.named
		}
	}
	for _, approved := range s.approvals {
		if later(approved) {
			c = approved
		}
	}
	return c
}
