package safety

import (
	"cmp"
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A request rests on its devices as the delegate saw them. It may wait for minutes, and a removal is for good.

// stillAsSeen refuses a request if the log has since accepted an edit of one of its devices, or if a removal's device is to have a new owner.
// No other edit that waits stops a removal, which may be of a stolen device. A request is never older than the entries of Lately.
func (v *View) stillAsSeen(c *roster.Change) error {
	for e := range v.Ledger.Lately() {
		if e.Header.Position <= c.Base {
			break
		}
		body, _ := e.Open() // the ledger opened it before taking it
		for i := range body.Changes {
			edit := &body.Changes[i]
			allowedFor := sameDelegate(c, edit) && !madeAfter(edit, c)
			if shared := lists.Among(c.Subjects(), edited(edit.Edit)); len(shared) > 0 && !allowedFor {
				return fmt.Errorf("%w: %s has been edited since this was asked for; look at it, and ask again", roster.ErrUndelegated, v.Head.Roster.Label(shared[0]))
			}
		}
	}
	for _, n := range v.Nodes {
		for i, id := range n.IDs {
			if err := cmp.Or(v.CheckOwners(c, &n.Changes[i]), v.checkCorrected(c, &n.Changes[i])); err != nil && v.waits(&n.Changes[i], id) {
				return err
			}
		}
	}
	return nil
}

// CheckOwners refuses a request that removes a device, if a later change or request gives that device an owner.
func (v *View) CheckOwners(c, other *roster.Change) error {
	if len(c.Remove) == 0 || !madeAfter(other, c) {
		return nil
	}
	handed := edited(lists.Filter(other.Edit, func(e roster.MemberEdit) bool { return e.Owner != nil }))
	if i := slices.IndexFunc(handed, func(key wire.Key) bool { return slices.Contains(c.Remove, key) }); i >= 0 {
		return fmt.Errorf("%w: a later change gives %s another owner; look at it, and ask again", roster.ErrUndelegated, v.Head.Roster.Label(handed[i]))
	}
	return nil
}

// checkCorrected refuses an edit that is still outside the queue, where the same delegate's later edit of the device is.
func (v *View) checkCorrected(c, queued *roster.Change) error {
	if !sameDelegate(c, queued) || !madeAfter(queued, c) {
		return nil
	}
	if shared := lists.Among(edited(c.Edit), edited(queued.Edit)); len(shared) > 0 && v.proposed(c.ID()).change == nil {
		return fmt.Errorf("%w: a later request edits %s too; look at it, and ask again", roster.ErrUndelegated, v.Head.Roster.Label(shared[0]))
	}
	return nil
}

func edited(edits []roster.MemberEdit) []wire.Key {
	return lists.Map(edits, func(e roster.MemberEdit) wire.Key { return e.Key })
}

func sameDelegate(a, b *roster.Change) bool {
	return a.Warrant != nil && b.Warrant != nil && a.Warrant.Delegation == b.Warrant.Delegation
}

// madeAfter goes by the uses where it can, and otherwise by two clocks.
func madeAfter(a, b *roster.Change) bool {
	if sameDelegate(a, b) {
		return a.Warrant.FirstUse > b.Warrant.FirstUse
	}
	return a.Made > b.Made
}
