package cli

import (
	"cmp"
	"context"
	"io"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
	"qmesh/internal/device/daemon"
	"qmesh/internal/people/audit"
)

// wholeLog returns what svc.Log would, but does the work here. A daemon keeps
// its heap so small that it would spend most of the time collecting garbage.
func wholeLog(ctx context.Context, svc api.Service, actions bool) (entries []api.Entry, err error) {
	err = svc.Stream(ctx, api.History, func(file io.Reader, size int) error {
		h, err := chain.ReadHistory(file, size)
		if err == nil {
			entries, err = describeHistory(ctx, svc, h, actions)
		}
		return err
	})
	return entries, err
}

func describeHistory(ctx context.Context, svc api.Service, h *chain.HistoryReader, actions bool) ([]api.Entry, error) {
	c := h.Bundle.Checkpoint
	members, err := c.Roster()
	if err != nil {
		return nil, err
	}
	each := func(take func(int, chain.Record) error) error { return audit.DecodeEach(h, take) }
	if members.Forgets() {
		past := make([]chain.Record, h.Count)
		if err := each(func(i int, r chain.Record) error { past[i] = r; return nil }); err != nil {
			return nil, err
		}
		members = members.Recalling(enrolledNames(past))
		each = func(take func(int, chain.Record) error) (err error) {
			for i := 0; i < len(past) && err == nil; i++ {
				err = take(i, past[i])
			}
			return err
		}
	}
	narrator, err := loadNarrator(ctx, svc, members, c.Predecessors())
	if err != nil {
		return nil, err
	}
	narrator.Actions = actions
	judges, entries := c.Mandates(), make([]api.Entry, h.Count+1)
	// An entry that a reseat adopted is described again once the motions have been read.
	motions, adopted := make([]*chain.Record, len(entries)), make([]*chain.Record, len(entries))
	describe := func(i int, r chain.Record) (err error) {
		if r.Entry.Header.Motion() {
			motions[i] = new(r)
		}
		entries[i], err = narrator.Describe(r, judges[r.Entry.Header.Admins], func(func(chain.Record) bool) { adopted[i] = new(r) })
		return err
	}
	if err := cmp.Or(each(describe), describe(h.Count, *c.Head)); err != nil {
		return nil, err
	}
	var later []chain.Record
	for i, r := range slices.Backward(adopted) {
		if r != nil {
			if entries[i], err = narrator.Describe(*r, judges[r.Entry.Header.Admins], slices.Values(later)); err != nil {
				return nil, err
			}
		}
		if motions[i] != nil {
			later = slices.Insert(later, 0, *motions[i])
		}
	}
	return entries, nil
}

// enrolledNames returns the names under which some entries added devices. It leaves out
// any device that was not added as written, since the name that it asked for may be another's.
func enrolledNames(records []chain.Record) map[wire.Key]string {
	names := map[wire.Key]string{}
	for i := range records {
		body, _ := records[i].Entry.Open() // describing the entry reports a bad one
		for place, c := range body.Changes {
			for _, m := range c.Add {
				if !roster.MayBeRenamed(body.Notes, place, m.Key) {
					names[m.Key] = cmp.Or(names[m.Key], m.Name)
				}
			}
		}
	}
	return names
}

func loadNarrator(ctx context.Context, svc api.Service, members *roster.Roster, past chain.Succession) (daemon.Narrator, error) {
	notes, err := audit.Notes(ctx, svc)
	if err != nil {
		return daemon.Narrator{}, err
	}
	return daemon.NewNarrator(members, past, notes)
}
