package signer

import (
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// A Deed is one thing in the history that admins approved by its id: a change or a pardon.
type Deed struct {
	ID     wire.Hash
	Change roster.Change
	Lines  []Line
	// Notes are the entry's, on this change.
	Notes []roster.Note
	// Amended means that some of it was not done as written.
	Amended bool
}

// Recount says everything that an accepted entry did: its deeds, and in notes what
// else its signers decided. It takes admins' names from judges, and devices' from r.
func Recount(e *chain.Entry, judges *roster.Authority, r *roster.Roster) (deeds []Deed, notes []Line, err error) {
	body, err := e.Open()
	var retired []wire.Key
	for i := range body.Changes {
		c := &body.Changes[i]
		shown := *c
		if e.Header.Position == 0 { // a log starts in its format, and switches nothing
			shown.Format = 0
		}
		deeds = append(deeds, Deed{ID: ID(c), Change: *c, Lines: describe(describer{r: r, admins: judges, logged: true}, &shown)})
		retired = append(retired, c.DropAdmins...)
	}
	for _, note := range body.Notes {
		if note.Change < 0 || note.Change >= len(deeds) {
			return nil, nil, fmt.Errorf("%w: entry %d has a note on no change", chain.ErrInvalid, e.Header.Position)
		}
		deed := &deeds[note.Change]
		if note.OfClosing(&deed.Change) {
			continue
		}
		deed.Lines, deed.Notes = append(deed.Lines, DescribeNote(r, note)...), append(deed.Notes, note)
		deed.Amended = deed.Amended || !note.RemovedTwice() && note.Reason != roster.ErrOverrules
		if note.Reason == roster.ErrCancelled || len(note.Part.DropAdmins) > 0 {
			retired = slices.DeleteFunc(retired, func(key wire.Key) bool { return slices.Contains(deed.Change.DropAdmins, key) })
		}
	}
	h, d := &e.Header, describer{r: r, admins: judges}
	for _, key := range h.Convicts {
		if slices.Contains(retired, key) {
			d.say("thaw the log, which froze because admin %s signed twice", d.admin(key))
			continue
		}
		pardon := describer{r: r, admins: judges}
		pardon.say("pardon %s for signing twice, and thaw the log", pardon.admin(key))
		deeds = append(deeds, Deed{ID: chain.PardonAfter(h.Authority.Hash, key), Lines: pardon.lines})
	}
	d.procedure(h, body)
	return deeds, d.lines, err
}

func (d *describer) procedure(h *chain.Header, body chain.Body) {
	switch {
	case h.Motion():
		d.say("reseat: pass over the present vouchers as gone for good")
	case h.Confirms():
		d.say("confirm the reseat, so that the new vouchers seal the log")
	}
	for _, id := range h.Drops {
		if h.Motion() {
			d.say("pass over entry %s", id.Short())
		} else {
			d.say("pass over change %s, which was not saved", id.Short())
		}
	}
	for _, key := range body.Handover {
		d.say("let the outgoing admins' signatures on the removal of %s still count", d.device(key))
	}
}
