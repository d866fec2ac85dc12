// Package outcome says what has become of the changes that a command signed. Each is done, has failed, or is not known to
// be either. Only a seal, or the word of a quorum of vouchers, ends the wait.
package outcome

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/actions"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
)

// A Subject is a change that a command has approved, asked for or rejected.
type Subject struct {
	ID     wire.Hash
	Change roster.Change
	// From is the first position at which the log can hold it.
	From     uint64
	Rejected bool
	// Report means that it is a report, which the command has dismissed.
	Report bool
	// Request means that it is a delegate's request, which the command has ended outside the queue.
	Request bool
}

// A Stage is how far one change has come.
type Stage string

const (
	// Waiting needs more approvals.
	Waiting Stage = "waiting"
	// Approved has a quorum, and waits for its place in the log or for the vouchers' seal.
	Approved Stage = "approved"
	// CutOff is a removal whose order is complete. It is in force, and the log follows.
	CutOff Stage = "cut-off"
	// Accepted is in the sealed log, and Amended is there but was not done as written.
	Accepted Stage = "accepted"
	Amended  Stage = "amended"
	// Dropped no longer waits at this device, and is not in its log.
	Dropped Stage = "dropped"
	// Unconfirmed has come to an end at this device, and lacks the word of others.
	Unconfirmed Stage = "unconfirmed"
	// Unknown no longer waits at this device, which lacks some entries that could hold it.
	Unknown Stage = "unknown"
)

// A Change is a Subject's progress.
type Change struct {
	ID       string    `json:"id"`
	Hash     wire.Hash `json:"hash"`
	Stage    Stage     `json:"stage"`
	Position uint64    `json:"position,omitempty"`
	// Here is what this device alone knows of one that is Unconfirmed.
	Here Stage `json:"here,omitempty"`
	// Signed and Needs are set while it is in the queue.
	Signed []string `json:"signed,omitempty"`
	Needs  int      `json:"needs,omitempty"`

	// removed holds the keys that it cuts off.
	removed []wire.Key
	report  bool
	// OpenUntil is set for a request that was ended. Until then, agents at a daemon that has not heard of that can approve it.
	OpenUntil time.Time `json:"-"`
}

// clockSlack allows for agents whose clocks are slow.
const clockSlack = time.Minute

// mayStillBeApproved reports whether it is a request that has not lapsed, and of whose end some daemon has not said that it knows.
// Agents can run at any daemon, and one of release 9ee9c0cb never learns of that end.
func (c Change) mayStillBeApproved(ctx context.Context, others api.Confirmer) bool {
	if !time.Now().Before(c.OpenUntil) {
		return false
	}
	known, _ := others.Confirm(ctx, api.News{At: api.Everywhere, Report: c.Hash})
	return !known
}

// A State sums a command up.
type State string

// Done means that all came out as the command asked, Failed that something never will, and Untold that this device cannot tell.
const (
	Done    State = "done"
	Pending State = "waiting"
	Failed  State = "failed"
	Untold  State = "unknown"
)

// gravity orders the states. A command has the gravest among its changes.
var gravity = []State{Done, Untold, Pending, Failed}

// A Report is what a signing command prints as JSON.
type Report struct {
	State   State    `json:"state"`
	Changes []Change `json:"changes"`
	// Error and Reason say why it failed.
	Error  string       `json:"error,omitempty"`
	Reason wire.Refusal `json:"reason,omitempty"`
}

// Facts is what a device holds. Read Requests before the Ledger, and Entries after it, so that a change which moves on meanwhile is in one of them.
type Facts struct {
	Requests []delegation.Request
	Ledger   *chain.Ledger
	// Queue holds what waits there, and what the command's key has approved and the device does not list.
	Queue []signer.Item
	// Entries have their changes' actions.
	Entries []api.Entry
	// Alone means that the device is the only voucher, so that a seal is no other device's word.
	Alone bool
	// Confirmed holds the stage at which others have confirmed each change. See Confirm.
	Confirmed map[wire.Hash]Stage
}

// Confirm asks the vouchers about what a report leaves Unconfirmed, and returns what they confirm. Their answers
// may bring news, so read the Facts again. A question that fails has had no answer.
func Confirm(ctx context.Context, others api.Confirmer, r Report) map[wire.Hash]Stage {
	confirmed := map[wire.Hash]Stage{}
	inDoubt := slices.ContainsFunc(r.Changes, func(c Change) bool { return c.Stage == Unconfirmed && c.mayStillBeApproved(ctx, others) })
	for _, dropped := range []bool{false, true} {
		news, stages := api.News{At: api.AtVouchers}, map[wire.Hash]Stage{}
		for _, c := range r.Changes {
			unready := c.report || inDoubt && !c.OpenUntil.IsZero()
			if c.Stage != Unconfirmed || unready || dropped != (c.Here == Dropped) {
				continue
			}
			if stages[c.Hash] = c.Here; !dropped {
				news.Barred = append(news.Barred, c.removed...)
			}
		}
		if len(stages) == 0 {
			continue
		}
		if yes, _ := others.Confirm(ctx, news); yes {
			maps.Copy(confirmed, stages)
		}
	}
	for _, c := range r.Changes {
		if c.Stage != Unconfirmed || !c.report {
			continue
		}
		if yes, _ := others.Confirm(ctx, api.News{At: api.AtVouchers, Report: c.Hash, Closed: true}); !yes {
			break // and so would the next be, seconds later
		}
		confirmed[c.Hash] = c.Here
	}
	return confirmed
}

// Judge reports on some subjects. With none, all is done.
func (f Facts) Judge(subjects []Subject) Report {
	r := Report{State: Done, Changes: []Change{}}
	listed := sync.OnceValue(func() []signer.Item { return signer.Survey(f.Ledger).Waiting })
	for _, s := range subjects {
		c := f.progress(s, listed)
		if f.needsWord(s, c) && f.Confirmed[s.ID] != c.Stage {
			c.Stage, c.Here = Unconfirmed, c.Stage
		}
		r.Changes = append(r.Changes, c)
		if state := c.Stage.state(s.Rejected); slices.Index(gravity, state) > slices.Index(gravity, r.State) {
			if r.State = state; state == Failed {
				r.Error = c.ID + " " + failures[c.Stage]
			}
		}
	}
	return r
}

var failures = map[Stage]string{
	Amended: "was logged, but not done as written", Dropped: "no longer waits, and is not in the log",
	Approved: "has been approved all the same", CutOff: "has been approved all the same", Accepted: "has been approved all the same",
}

func (s Stage) state(rejected bool) State {
	switch {
	case s == Unknown:
		return Untold
	case s == Waiting, s == Unconfirmed, s == Approved && !rejected:
		return Pending
	case rejected && s == Dropped, !rejected && (s == Accepted || s == CutOff):
		return Done
	}
	return Failed
}

// needsWord reports whether a stage that would end the wait rests on this device alone.
func (f Facts) needsWord(s Subject, c Change) bool {
	if c.Stage == Dropped {
		return true
	}
	removal := len(c.removed) > 0 && !s.Rejected
	return removal && (c.Stage == CutOff || c.Stage == Accepted && f.Alone)
}

// progress goes by this device alone. Listed returns what waits there for every admin.
func (f Facts) progress(s Subject, listed func() []signer.Item) Change {
	c := Change{ID: s.ID.Short(), Hash: s.ID, Stage: Dropped, removed: s.Change.Remove, report: s.Report}
	if s.Report {
		return c
	} else if s.Request {
		c.OpenUntil = s.Change.Proposed().Add(roster.RequestLifetime + clockSlack)
	}
	for _, e := range f.Entries {
		if i := slices.IndexFunc(e.Changes, func(logged api.Change) bool { return logged.ID == s.ID }); i >= 0 {
			c.removed = lists.Map(e.Changes[i].Removals, func(r account.Removal) wire.Key { return r.Key })
			if c.Stage, c.Position = Accepted, e.Position; e.Changes[i].Amended {
				c.Stage = Amended
			}
			return c
		}
	}
	isIt := func(item signer.Item) bool { return item.Hash() == s.ID }
	i := slices.IndexFunc(f.Queue, isIt)
	if i >= 0 {
		c.Signed, c.Needs = f.Queue[i].Signed, f.Queue[i].Needs
		if o := f.Queue[i].Order; o != nil && o.Decides {
			c.Signed, c.Needs = o.Signed, o.Needs
		}
	}
	removes := s.Change.OnlyRemoves() || s.Change.Warrant != nil && s.Change.OnlyAsksToRemove()
	switch {
	case removes && lists.Every(s.Change.Remove, f.logsRemoval):
		c.Stage = Accepted
	case removes && lists.Every(s.Change.Remove, f.Ledger.Barred):
		c.Stage = CutOff
	case slices.ContainsFunc(f.Requests, func(q delegation.Request) bool { return q.Tally.Change == s.ID }) && i < 0:
		c.Stage = Waiting
	case !removes && f.doneByAnother(s) && !slices.ContainsFunc(listed(), isIt):
		c.Stage, c.Signed, c.Needs = Accepted, nil, 0
	case i >= 0 && f.Queue[i].Settled():
		c.Stage = Approved
	case i >= 0, !s.Rejected && slices.ContainsFunc(f.Queue, func(item signer.Item) bool { return standsFor(item.Change(), s) }):
		c.Stage = Waiting
	case !removes && f.lacksEntries(s.From):
		c.Stage = Unknown
	}
	return c
}

// lacksEntries reports whether the device has skipped or dropped any entry from a position on.
func (f Facts) lacksEntries(from uint64) bool {
	head := f.Ledger.Head().Header.Position
	held := lists.Filter(f.Entries, func(e api.Entry) bool { return from <= e.Position && e.Position <= head })
	return from+uint64(len(held)) <= head
}

func (f Facts) logsRemoval(key wire.Key) bool {
	_, removed := f.Ledger.Roster().Removed(key)
	return removed
}

// doneByAnother reports whether the log has done all that a subject asks, as when two admins propose the same.
// A change that can no longer be applied alters nothing either, so that takes a logged change with the same actions.
func (f Facts) doneByAnother(s Subject) bool {
	r, c := f.Ledger.Roster(), s.Change
	if pardon := c.Nonce == [8]byte{}; pardon || s.Rejected || len(f.Entries) == 0 || !r.Reflects(c) {
		return false
	}
	c.Seen = 0
	if _, problems := r.Apply(c); len(problems) == 0 {
		return true
	}
	asked := actions.Of(r, r.Authority(), &c, nil)
	same := func(logged api.Change) bool { return !logged.Amended && sameJSON(logged.Actions, asked) }
	return slices.ContainsFunc(f.Entries, func(e api.Entry) bool { return slices.ContainsFunc(e.Changes, same) })
}

// sameJSON compares actions as a daemon hands them over, which loses a time's zone and an empty list.
func sameJSON(a, b []actions.Action) bool {
	x, errX := json.Marshal(a)
	y, errY := json.Marshal(b)
	return errors.Join(errX, errY) == nil && bytes.Equal(x, y)
}

// standsFor reports whether a waiting change has taken a subject's place: it revives that one, or removes some of its devices.
func standsFor(c roster.Change, s Subject) bool {
	return slices.Contains(c.Revives, s.ID) || len(lists.Among(c.Remove, s.Change.Remove)) > 0
}
