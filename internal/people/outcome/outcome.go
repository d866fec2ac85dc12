// Package outcome says what has become of the changes that a command signed.
package outcome

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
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
)

// A Change is a Subject's progress.
type Change struct {
	ID       string    `json:"id"`
	Hash     wire.Hash `json:"hash"`
	Stage    Stage     `json:"stage"`
	Position uint64    `json:"position,omitempty"`
	// Signed and Needs are set while it is in the queue.
	Signed []string `json:"signed,omitempty"`
	Needs  int      `json:"needs,omitempty"`
}

// A State sums a command up.
type State string

// Done means that all came out as the command asked, and Failed that something never will.
const (
	Done    State = "done"
	Pending State = "waiting"
	Failed  State = "failed"
)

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
	Queue    []signer.Item
	Entries  []api.Entry
}

// Judge reports on some subjects. With none, all is done.
func (f Facts) Judge(subjects []Subject) Report {
	r := Report{State: Done, Changes: []Change{}}
	for _, s := range subjects {
		c := f.progress(s)
		r.Changes = append(r.Changes, c)
		if state := c.Stage.state(s.Rejected); state == Failed && r.State != Failed {
			r.State, r.Error = Failed, c.ID+" "+failures[c.Stage]
		} else if r.State == Done {
			r.State = state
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
	case s == Waiting, s == Approved && !rejected:
		return Pending
	case rejected && s == Dropped, !rejected && (s == Accepted || s == CutOff):
		return Done
	}
	return Failed
}

func (f Facts) progress(s Subject) Change {
	c := Change{ID: s.ID.Short(), Hash: s.ID, Stage: Dropped}
	for _, e := range f.Entries {
		if i := slices.IndexFunc(e.Changes, func(logged api.Change) bool { return logged.ID == s.ID }); i >= 0 {
			if c.Stage, c.Position = Accepted, e.Position; e.Changes[i].Amended {
				c.Stage = Amended
			}
			return c
		}
	}
	i := slices.IndexFunc(f.Queue, func(item signer.Item) bool { return item.Hash() == s.ID })
	if i >= 0 {
		c.Signed, c.Needs = f.Queue[i].Signed, f.Queue[i].Needs
	}
	removes := s.Change.OnlyRemoves() || s.Change.Warrant != nil && s.Change.OnlyAsksToRemove()
	switch r := f.Ledger.Roster(); {
	case removes && lists.Every(s.Change.Remove, func(key wire.Key) bool { return !r.Has(key) && f.Ledger.Barred(key) }):
		c.Stage = Accepted
	case removes && lists.Every(s.Change.Remove, f.Ledger.Barred):
		c.Stage = CutOff
	case i >= 0 && f.Queue[i].Settled():
		c.Stage = Approved
	case i >= 0, slices.ContainsFunc(f.Requests, func(q delegation.Request) bool { return q.Tally.Change == s.ID }):
		c.Stage = Waiting
	case s.Rejected:
	case slices.ContainsFunc(f.Queue, func(item signer.Item) bool { return standsFor(item.Change(), s) }):
		c.Stage = Waiting
	case !removes && s.Change.Nonce != [8]byte{} && r.Reflects(s.Change): // another admin proposed the same; a pardon has no change
		c.Stage = Accepted
	}
	return c
}

// standsFor reports whether a waiting change has taken a subject's place: it revives that one, or removes some of its devices.
func standsFor(c roster.Change, s Subject) bool {
	return slices.Contains(c.Revives, s.ID) || len(lists.Among(c.Remove, s.Change.Remove)) > 0
}
