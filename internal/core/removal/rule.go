package removal

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// An Approval is what the rule needs to know of one admin's signature against a key.
type Approval struct {
	Admin wire.Key
	// Under is the authority that it names, or nil in format 3.
	Under *Authority
}

// Valid reports whether some approvals remove a key, and every one of them has a part in that.
func (j *Judges) Valid(approvals []Approval) bool {
	return len(approvals) > 0 && slices.ContainsFunc(j.Open, func(base *Authority) bool { return len(j.Select(approvals, base)) == len(approvals) })
}

// Select returns the most of some approvals that remove a key at any device for which base is open, or nil. In them:
//
//  1. the signers include a quorum of base;
//  2. they include a quorum of the newest authority named, and of each named one that is later than base;
//  3. one of base's admins names that newest one; and
//  4. each signer sits in base, or in an authority that one of base's admins names.
//
// The first keeps an invented authority from counting. The second holds admins to a quorum that they know to have risen, and keeps one
// that has fallen from completing anything unasked. The third keeps a stranger from being the one who asks, and the fourth from padding the rest.
//
// An approval that breaks one of these does so among fewer approvals too, so leaving such out until none is left loses no answer.
func (j *Judges) Select(approvals []Approval, base *Authority) []Approval {
	kept := lists.Filter(approvals, func(a Approval) bool { return j.named(a) != nil })
	for base.metBy(kept) {
		next := j.sound(kept, base)
		if len(next) == len(kept) {
			return kept
		}
		kept = next
	}
	return nil
}

func (j *Judges) named(a Approval) *Authority {
	if a.Under == nil {
		return j.Unnamed
	}
	return a.Under
}

// sound leaves out the approvals that break Select's last three conditions.
func (j *Judges) sound(approvals []Approval, base *Authority) []Approval {
	var newest uint64
	vouched := make([]*Authority, 0, 4) // by base's admins
	for _, a := range approvals {
		under := j.named(a)
		if newest = max(newest, under.Position); base.Has(a.Admin) && !slices.ContainsFunc(vouched, under.Equal) {
			vouched = append(vouched, under)
		}
	}
	asked := slices.ContainsFunc(vouched, func(a *Authority) bool { return a.Position == newest })
	return lists.Filter(approvals, func(a Approval) bool {
		seated := base.Has(a.Admin) || slices.ContainsFunc(vouched, func(v *Authority) bool { return v.Has(a.Admin) })
		switch under := j.named(a); {
		case !seated:
			return false
		case under.Position == newest:
			return asked && under.metBy(approvals)
		default:
			return under.Position <= base.Position || under.metBy(approvals)
		}
	})
}

// metBy reports whether a quorum of the admins have given some approvals.
func (a *Authority) metBy(approvals []Approval) bool {
	signers := 0
	for _, admin := range a.Admins {
		if slices.ContainsFunc(approvals, func(given Approval) bool { return given.Admin == admin }) {
			signers++
		}
	}
	return signers >= a.K
}
