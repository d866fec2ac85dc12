// Package account is the one account of a device's removal: who signed, who withdrew, the reason that
// they approved, and each suspension. What waits, the log, its CSV, the auditor's record and the pages all
// take it from here. It is read from a ledger, and from notes of what a ledger forgets. The package is pure.
package account

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/roster"
)

// A Removal is the account of one key. Its lists of names are sorted.
type Removal struct {
	Device string   `json:"device"`
	Key    wire.Key `json:"key"`
	// Reason and Proposed are the proposer's word, in the change that the signers approved.
	Reason   string    `json:"reason,omitempty"`
	Proposed time.Time `json:"proposed,omitzero"`
	// Delegate is set if that one decided it, so that the Signers are the admins' agents.
	Delegate string `json:"delegate,omitempty"`
	// Signers holds the signatures that count, earliest first. Once the order is complete, they are those that completed it.
	Signers []Signature `json:"signers"`
	// SignersUnknown means that this device heard of the removal only from the log, and so does not know its Signers.
	SignersUnknown bool `json:"signers_unknown,omitempty"`
	// Withdrew names the admins who signed and took that back, and Rejected those who said no without having signed.
	Withdrew []string `json:"withdrew,omitempty"`
	Rejected []string `json:"rejected,omitempty"`
	// TooLate names those who withdrew and are among the Signers all the same, since the order was completed with them.
	TooLate []string `json:"too_late,omitempty"`
	// SuspendedBy names the admins whose signatures suspend the device now.
	SuspendedBy []string `json:"suspended_by,omitempty"`
	// CutOff is when this device barred the key, by its own clock, if it noted that.
	CutOff time.Time `json:"cut_off,omitzero"`
}

// A Signature is one admin's on a removal or an entry.
type Signature struct {
	Admin string   `json:"admin"`
	Key   wire.Key `json:"key"`
	// Time is by the admin's own clock. For a removal it is that of its approval, or in format 3 of the vote that went into its order.
	Time time.Time `json:"time,omitzero"`
}

// Names returns the signers' names.
func (r Removal) Names() []string {
	names := []string{}
	for _, s := range r.Signers {
		names = append(names, s.Admin)
	}
	slices.Sort(names)
	return names
}

// Notes says in a line each who stood against the removal.
func (r Removal) Notes() (lines []string) {
	say := func(admins []string, format string) {
		if len(admins) > 0 {
			lines = append(lines, fmt.Sprintf(format, strings.Join(admins, ", ")))
		}
	}
	say(r.Withdrew, "signed and withdrawn by %s")
	say(r.TooLate, "completed all the same with the signatures of %s")
	say(r.Rejected, "rejected by %s")
	return lines
}

// StillSigned says whose signatures still bear on a device that is not removed, or nothing if nobody's do.
func (r Removal) StillSigned() string {
	switch {
	case len(r.SuspendedBy) > 0:
		return fmt.Sprintf("%s is still suspended, by the signature of %s", r.Device, strings.Join(r.SuspendedBy, ", "))
	case len(r.Signers) > 0:
		return fmt.Sprintf("the removal of %s still has the signature of %s", r.Device, strings.Join(r.Names(), ", "))
	}
	return ""
}

// Waiting accounts for a removal that is not logged, whether or not its order is complete.
func Waiting(l *chain.Ledger, key wire.Key, d Decision) Removal {
	d = d.withCertificate(l, key)
	judges, a := d.Judges(l.Predecessors(), l.Head().Mandate(), key), Removal{Device: l.Roster().Label(key), Key: key}
	var votes []chain.Vote
	most := 0
	for _, n := range l.Nodes() {
		if !slices.Contains(n.Removes, key) {
			continue
		}
		votes = append(votes, n.Votes...)
		if backers := len(n.Backers()); backers > 0 && backers >= most {
			c := n.Changes[slices.IndexFunc(n.Changes, func(c roster.Change) bool { return slices.Contains(c.Remove, key) })]
			most, a.Reason, a.Proposed = backers, c.ShownReason(), Instant(c.Made)
		}
	}
	now, _ := l.Removal(key)
	if a.SignersUnknown = len(d.Certificate)+len(d.Orders) == 0 && l.Certificates(key) != nil; a.SignersUnknown {
		now.Signers = nil
	}
	d.loose = chain.SignaturesIn(l.Signed(key))
	a.readDecision(judges, d, now.Signers, votes)
	a.Reason = cmp.Or(a.Reason, l.Reason(key))
	a.SuspendedBy = names(judges.Authority, l.Suspenders(key))
	return a
}

// Now is Waiting, for whoever has a ledger and no Decision.
func Now(l *chain.Ledger, key wire.Key) Removal {
	return Waiting(l, key, Decision{Withdrawals: l.WithdrawalsFor(key)})
}

// Logged accounts for a key that a change removes, in an entry with some votes. Only the Decision's order
// tells who decided it, since any admin signs the entry once that is complete.
func Logged(c *roster.Change, votes []chain.Vote, judges *chain.Mandate, r *roster.Roster, key wire.Key, d Decision) Removal {
	if d.signers(judges, key) != nil {
		return ByVoters(c, votes, judges, r, key, d)
	}
	a := ByVoters(c, nil, judges, r, key, d)
	a.SignersUnknown = true
	return a
}

// OrApprovers fills in unknown Signers from the approvals that an entry holds of the change. Those decide a
// delegate's removal, whose order another admin's vote may then complete.
func (r Removal) OrApprovers(change wire.Hash, tallies []chain.Tally, admins *roster.Authority) Removal {
	i := slices.IndexFunc(tallies, func(t chain.Tally) bool { return t.Change == change })
	if !r.SignersUnknown || i < 0 || len(tallies[i].Approvals) < admins.K {
		return r
	}
	r.SignersUnknown = false
	for _, a := range tallies[i].Approvals {
		r.Signers = append(r.Signers, Signature{AdminName(admins, a.Admin), a.Admin, a.Time()})
	}
	lists.Sort(r.Signers, earliestFirst)
	return r
}

func earliestFirst(x, y Signature) int {
	return cmp.Or(x.Time.Compare(y.Time), cmp.Compare(x.Admin, y.Admin))
}

// ByVoters is Logged, but with the entry's voters for the signers if those are not known.
func ByVoters(c *roster.Change, votes []chain.Vote, judges *chain.Mandate, r *roster.Roster, key wire.Key, d Decision) Removal {
	a := Removal{Device: r.Label(key), Key: key, Reason: c.ShownReason(), Proposed: Instant(c.Made)}
	if c.Warrant != nil {
		a.Delegate = c.Warrant.Name
	}
	var voters []wire.Key
	for _, v := range votes {
		voters = append(voters, v.Admin)
	}
	a.readDecision(judges, d, voters, votes)
	return a
}

// readDecision takes the signers from d's orders if they are complete, and otherwise keeps those given.
func (r *Removal) readDecision(judges *chain.Mandate, d Decision, signers []wire.Key, votes []chain.Vote) {
	if deciders := d.signers(judges, r.Key); deciders != nil {
		signers = deciders
	}
	if s, ok := removal.StatedReason(chain.SignaturesIn(d.Certificate)); ok {
		r.Reason = cmp.Or(r.Reason, s.Reason.Text)
		if lists.Every(chain.SignaturesIn(d.Certificate), chain.Signature.Delegated) { // an admin's own change may log it
			r.Delegate = cmp.Or(r.Delegate, removal.DelegateIn(s.Reason.Text))
		}
	}
	var withdrew, rejected, late []wire.Key
	for _, w := range d.Withdrawals {
		switch signed := slices.Contains(signers, w.Admin); {
		case w.Renews || !judges.Authority.IsAdmin(w.Admin):
		case signed:
			withdrew, late = append(withdrew, w.Admin), append(late, w.Admin)
		case slices.Contains(w.Opposes, w.Admin):
			withdrew = append(withdrew, w.Admin)
		default:
			rejected = append(rejected, w.Admin)
		}
	}
	willing := slices.DeleteFunc(slices.Clone(signers), func(admin wire.Key) bool { return slices.Contains(late, admin) })
	if needless := len(willing) >= judges.Authority.K || len(signers) < judges.Authority.K; needless {
		signers, late = willing, nil
	}
	admins := judges.Authority
	r.Withdrew, r.Rejected, r.TooLate, r.CutOff = names(admins, withdrew), names(admins, rejected), names(admins, late), Instant(d.Time)
	r.Signers = []Signature{}
	for _, admin := range signers {
		r.Signers = append(r.Signers, Signature{AdminName(admins, admin), admin, d.signedAt(admin, votes)})
	}
	lists.Sort(r.Signers, earliestFirst)
}

// AdminName gives the start of the key for one who is no admin.
func AdminName(a *roster.Authority, key wire.Key) string {
	if i, ok := a.AdminIndex(key); ok {
		return a.Admins[i].Name
	}
	return key.Short()
}

func names(a *roster.Authority, keys []wire.Key) (names []string) {
	for _, key := range keys {
		names = append(names, AdminName(a, key))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Instant reads a time in Unix milliseconds, which may be absent or absurd.
func Instant(milliseconds int64) time.Time {
	if t := time.UnixMilli(milliseconds).UTC(); milliseconds > 0 && t.Year() <= 9999 {
		return t
	}
	return time.Time{}
}
