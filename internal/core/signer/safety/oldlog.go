package safety

import (
	"fmt"

	"qmesh/internal/core/roster"
)

// FirstWorkingFormat is the oldest format of a log in which the tools propose every kind of change.
const FirstWorkingFormat = roster.MergeFormat

// CheckProposable refuses a new change that an older log does not take. That takes the switch, and what cannot wait
// for it: a removal, and the end of a delegation. The caller lets a reseat or a thaw through too.
func CheckProposable(r *roster.Roster, c *roster.Change) error {
	plain := *c
	plain.Warrant, plain.Seen = nil, 0
	switch {
	case r.Format() >= FirstWorkingFormat, c.Format >= FirstWorkingFormat, plain.OnlyRemoves(), len(c.Revoke) > 0:
		return nil
	case c.Format > 0:
		return fmt.Errorf("%w: a log in format %d switches straight to format %d or later", roster.ErrOldFormat, r.Format(), FirstWorkingFormat)
	}
	return fmt.Errorf("%w: a log in format %d takes only removals until it is switched ('qmesh set format %d' suits devices that still run release 66a9f5b0)",
		roster.ErrOldFormat, r.Format(), FirstWorkingFormat)
}
