package daemon

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/actions"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
)

// Log implements api.Service. It reads the entries beside the replica, which never waits for them.
func (d *Daemon) Log(ctx context.Context, q api.LogQuery) ([]api.Entry, error) {
	var next, end uint64
	archive, err := ask(d, func(r *replica.Replica, _ clock.Time) (*chain.Archive, error) {
		l := r.Ledger()
		if !l.Empty() {
			next, end = max(q.From, l.Floor()), l.Head().Header.Position+1
		}
		return l.Archive(d.db), nil
	})
	if err != nil {
		return nil, err
	}
	if q.Older {
		next = archive.NextHeld(q.From)
	}
	if limit := uint64(max(q.Limit, 0)); limit > 0 && next < end && end-next > limit {
		if q.Last {
			next = end - limit
		} else {
			end = next + limit
		}
	}
	narrator, err := NewNarrator(d.View().Roster, archive.Predecessors(), d.db)
	if err != nil {
		return nil, err
	}
	narrator.Actions = q.Actions
	entries := []api.Entry{}
	var installer chain.Ref
	var mandate *chain.Mandate
	for ; next < end && ctx.Err() == nil; next++ {
		record, ok := archive.Record(next)
		if admins := record.Entry.Header.Admins; ok && admins != installer {
			mandate, _ = archive.MandateAt(admins)
			installer = admins
		}
		if err := archive.Err(); err != nil {
			d.step(func(r *replica.Replica, _ clock.Time) { // so that the ledger meets the damage too
				r.Ledger().Record(next)
				r.Ledger().MandateAt(installer)
			})
			return nil, err
		} else if !ok {
			next = archive.NextHeld(next+1) - 1
			continue
		}
		entry, err := narrator.Describe(record, mandate, recordsFrom(archive, next+1))
		if err = cmp.Or(archive.Err(), err); err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, ctx.Err()
}

func recordsFrom(archive *chain.Archive, position uint64) iter.Seq[chain.Record] {
	return func(yield func(chain.Record) bool) {
		for next := position; ; next++ {
			if r, ok := archive.Record(next); !ok || !yield(r) {
				return
			}
		}
	}
}

// A Narrator puts entries in words. Any number of goroutines may use one.
type Narrator struct {
	// Actions adds those to each change.
	Actions bool

	names       *roster.Roster
	past        chain.Succession
	notes       store.Reader
	suspensions map[uint64][]account.Suspension
}

// NewNarrator takes devices' names from a roster, and the rest of the account from a device's notes.
func NewNarrator(names *roster.Roster, past chain.Succession, notes store.Reader) (Narrator, error) {
	suspensions, err := account.Suspensions(notes)
	return Narrator{names: names, past: past, notes: notes, suspensions: suspensions}, err
}

// Describe puts one entry in words. Genesis has no judges. Later must yield at least the motions that follow it, in order.
func (n Narrator) Describe(record chain.Record, judges *chain.Mandate, later iter.Seq[chain.Record]) (api.Entry, error) {
	h, r := &record.Entry.Header, n.names
	e := api.Entry{Position: h.Position, Hash: h.Hash(), Term: h.Slot.Term, Step: h.Slot.Step, Signers: []string{}, Signatures: []account.Signature{}, Changes: []api.Change{}}
	e.Suspensions = n.suspensions[h.Position]
	var motion uint64
	if judges == nil {
		judges = &chain.Mandate{Authority: new(roster.Authority)}
	} else {
		var votes []chain.Vote
		votes, motion = record.Deciders(judges, later)
		e.Signatures, e.Time = signatures(votes, judges.Authority)
	}
	for _, s := range e.Signatures {
		e.Signers = append(e.Signers, s.Admin)
	}
	deeds, notes, err := signer.Recount(&record.Entry, judges.Authority, r)
	if err != nil {
		return e, err
	}
	if e.Accepted, err = account.Accepted(n.notes, h.Position); err != nil {
		return e, err
	}
	skipped, err := account.Skipped(n.notes, e.Hash)
	if err != nil {
		return e, err
	}
	tallies := map[wire.Hash]chain.Tally{}
	for _, t := range record.Tallies {
		tallies[t.Change] = t
	}
	// An entry that switches the format was judged in the one before, which its header does not give.
	switches := slices.ContainsFunc(deeds, func(deed signer.Deed) bool { return deed.Change.Format != 0 })
	for _, deed := range deeds {
		c := inWords(deed.ID, deed.Lines, names(r, deed.Change.Remove))
		if n.Actions && deed.ID != signer.ID(&deed.Change) {
			pardoned := deed.Lines[0].Keys[0]
			c.Actions = []actions.Action{{Type: "pardon-admin", Name: signer.AdminName(judges.Authority, pardoned), Key: pardoned}}
		} else if n.Actions {
			c.Actions = actions.Of(r, judges.Authority, &deed.Change, deed.Notes)
		}
		c.Follows, c.Delegated = deed.Change.Follows, api.DelegatedOf(&deed.Change)
		c.Base, c.Reason, c.Proposed, c.Amended = deed.Change.Base, deed.Change.ShownReason(), deed.Change.Proposed(), deed.Amended
		if t, tallied := tallies[deed.ID]; tallied {
			c.Approvals = approvals(t, judges.Authority)
			c.Carried = c.Approvals == nil
		} else if pardon := deed.ID != signer.ID(&deed.Change); !pardon {
			var votes []chain.Vote
			if c.Carried, votes, err = account.Carried(n.notes, h, &deed.Change); err != nil {
				return e, err
			}
			c.SavedBy, _ = signatures(votes, judges.Authority)
			c.Carried = c.Carried || !switches && judges.TakesApprovals(h.Format, &deed.Change) // whoever sent the entry has left them out
			if h.Format < chain.ApprovalFormat && len(e.Approvers(c)) > judges.Authority.K {    // any admin votes unasked for what a quorum has
				c.Carried, c.SavedBy = true, nil
			}
		}
		if skipped && !deed.Change.OnlyRemoves() {
			c.Carried, c.SavedBy, c.Approvals = true, nil, nil
		}
		readDecision := account.Decisions(n.notes)
		for _, key := range deed.Change.Remove {
			decision, unread := readDecision(key)
			if unread != nil {
				return e, unread
			}
			told := account.Logged(&deed.Change, record.Votes, decision.Judges(n.past, judges, key), r, key, decision)
			c.Removals = append(c.Removals, told.OrApprovers(deed.ID, record.Tallies, judges.Authority))
		}
		c.Deciders = e.NameDeciders(c, deed.Change.OnlyRemoves())
		e.Changes = append(e.Changes, c)
	}
	if motion > 0 {
		notes = append(notes, signer.Line{Text: fmt.Sprintf("adopted by the reseat at position %d, whose signers count for it", motion)})
	}
	if notes != nil {
		e.Notes = new(inWords(e.Hash, notes, nil))
	}
	return e, err
}

// approvals lists a change's approvals by their admins' names. It returns nil if this device has missed part of the quorum.
func approvals(t chain.Tally, admins *roster.Authority) (all []account.Signature) {
	if len(t.Approvals) < admins.K {
		return nil
	}
	for _, a := range t.Approvals {
		all = append(all, account.Signature{Admin: signer.AdminName(admins, a.Admin), Key: a.Admin, Time: a.Time()})
	}
	lists.Sort(all, func(a, b account.Signature) int { return strings.Compare(a.Admin, b.Admin) })
	return all
}

// signatures lists votes by their admins' names, and says when they first made a quorum.
func signatures(votes []chain.Vote, admins *roster.Authority) (all []account.Signature, quorate time.Time) {
	all = make([]account.Signature, len(votes))
	for i, vote := range votes {
		all[i] = account.Signature{Admin: signer.AdminName(admins, vote.Admin), Key: vote.Admin, Time: vote.Time()}
	}
	if lists.Sort(all, func(a, b account.Signature) int { return a.Time.Compare(b.Time) }); len(all) > 0 {
		quorate = all[min(admins.K, len(all))-1].Time
	}
	lists.Sort(all, func(a, b account.Signature) int { return strings.Compare(a.Admin, b.Admin) })
	return all, quorate
}

func inWords(id wire.Hash, lines []signer.Line, removed []string) api.Change {
	all := api.Change{ID: id, Removed: removed}
	for _, line := range lines {
		all.Text, all.Keys = append(all.Text, line.Text), append(all.Keys, append([]wire.Key{}, line.Keys...))
	}
	return all
}
