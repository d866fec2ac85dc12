package signer

import (
	"fmt"
	"strings"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// Retiring returns the change by which a thaw retires some convicts.
func Retiring(a *roster.Authority, convicts []wire.Key) roster.Change {
	c := roster.Change{DropAdmins: convicts}
	if a.WantK > len(a.Admins)-len(convicts) {
		c.Quorum = new(0)
	}
	return c
}

// thawAdvice gives the commands that end a freeze, by the convicts' names. Each must decide on them all.
func (b *board) thawAdvice(convicts []string) string {
	who, r := strings.Join(convicts, " "), b.Head.Roster
	if _, problems := r.Apply(Retiring(r.Authority(), b.Ledger.Convicted())); len(problems) > 0 {
		return fmt.Sprintf("Too few admins would be left after a thaw. Run 'qmesh pardon %s', and then replace any key that may be in other hands.", who)
	}
	return fmt.Sprintf("To retire whoever did, run 'qmesh thaw %s'. If it was an accident, run 'qmesh pardon %[1]s'.", who)
}
