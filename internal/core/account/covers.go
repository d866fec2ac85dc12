package account

import (
	"slices"
	"time"

	"qmesh/internal/base/lists"
)

// Covers reports whether an account is of the same key as an earlier one, and says all that it did of the decision.
func (r Removal) Covers(old Removal) bool {
	signers := lists.Every(old.Signers, func(was Signature) bool {
		return slices.ContainsFunc(r.Signers, func(s Signature) bool { return s.Key == was.Key && NoLater(s.Time, was.Time) })
	})
	opponents := holds(r.Withdrew, old.Withdrew) && holds(r.TooLate, old.TooLate) && holds(slices.Concat(r.Withdrew, r.Rejected), old.Rejected)
	proposal := (old.Reason == "" || old.Reason == r.Reason) && NoLater(r.Proposed, old.Proposed)
	return r.Key == old.Key && signers && opponents && proposal
}

// Within reports whether a later account has the same spell, as far as it had got.
func (s Suspension) Within(later Suspension) bool {
	ended := s.End == "" || s.End == later.End
	return s.From == later.From && holds(later.By, s.By) && ended
}

// NoLater reports whether t tells as much as an earlier account's time of when something first happened. Zero is unknown.
func NoLater(t, than time.Time) bool { return than.IsZero() || !t.IsZero() && !t.After(than) }

func holds(names, all []string) bool { return len(lists.Without(all, names)) == 0 }
