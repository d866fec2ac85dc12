package chain

import (
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// checkFormat refuses an entry that this build cannot read. A later release gives
// no entry a lower format than its parent's, so no checkpoint leads past one.
func (h *Header) checkFormat() error {
	if h.Format == 0 || h.Format > roster.MaxFormat {
		return fmt.Errorf("%w: entry %d has format %d, and this build reads %d", wire.ErrNeedsUpgrade, h.Position, h.Format, roster.MaxFormat)
	}
	return nil
}

// noteFormat notes an entry that this build cannot read, if its verified votes would save it.
func (l *Ledger) noteFormat(h *Header, votes []Vote) {
	parent := l.Node(h.Parent)
	followsSaved := parent != nil && parent.live() && parent.Saved
	if followsSaved && h.checkFormat() != nil && quorate(h, parent.mandate, votes) {
		l.unreadable = h.Position
	}
}

// orderDepth says how many entries' orders to hand a device that lacks a position.
// If the format has changed since, it may be unable to read a checkpoint, and orders are all that it can obey.
func (l *Ledger) orderDepth(lacks uint64) uint64 {
	if format := l.head.Header.Format; format > 1 {
		if held, _ := l.Record(lacks - 1); held.Entry.Header.Format < format {
			return Recent
		}
	}
	return near
}

// unwrapped returns the bundle's withdrawals, with those that earlier releases hid in locks of no voucher set.
func (b *Bundle) unwrapped() []Withdrawal {
	all := slices.Clip(b.Withdrawals)
	for _, c := range b.Locks {
		if c.Ballot == (Ballot{}) {
			w, _ := wire.Decode[Withdrawal](c.Signers) // an empty one is refused as malformed
			all = append(all, w)
		}
	}
	return all
}
