package policy

import (
	"slices"

	"qmesh/internal/core/roster"
)

// Before MergeFormat, only a removed gateway's place shows that a subnet was handed to it, and not released.
// The log forgets that place after more removals. So a device that has missed many goes on guarding what was released meanwhile, as a former subnet.
// The same holds, in any format, for the precedents which show that a subnet has moved to another network.

// Releases says which of the log's releases of subnets a device believes.
type Releases struct {
	// TrustedUntil is the count of removals from which it doubts one that is new to it, or 0 for never.
	TrustedUntil uint64 `json:"trusted_until,omitempty"`
	// Revision is one that the device has seen, or 0. It doubts a release once the log has forgotten a later change.
	Revision uint64           `json:"revision,omitempty"`
	Doubted  []roster.Vacancy `json:"doubted,omitempty"`
}

// trustedUntil leaves half of the places to spare, since replacements reorder them. It moves in steps, since a device saves each.
func trustedUntil(r *roster.Roster) uint64 {
	const step = roster.MaxPlaces / 8
	if r.Format() >= roster.MergeFormat {
		return 0
	}
	return max(roster.MaxPlaces, r.Removals().Count/step*step+roster.MaxPlaces/2)
}

// seenRevision moves in steps too.
func seenRevision(r *roster.Roster) uint64 {
	const step = roster.MaxPrecedents / 8
	return max(r.ForgottenRevisions()+1, r.Revision()/step*step)
}

func (s Releases) doubts(r *roster.Roster, v roster.Vacancy) bool {
	missedRemovals := s.TrustedUntil > 0 && r.Removals().Count >= s.TrustedUntil
	missedEdits := s.Revision > 0 && r.ForgottenRevisions() >= s.Revision
	return missedRemovals || missedEdits || slices.ContainsFunc(s.Doubted, v.Same)
}

// continued reports whether some claim holds all of a remembered subnet, behind the same gateway or in the same network.
func continued(v roster.Vacancy, claims []Claim) bool {
	return slices.ContainsFunc(claims, func(c Claim) bool { return c.Hosts.Bits() <= v.Subnet.Bits() && c.follows(v) })
}

// follows reports whether a claim holds some of the machines of a remembered subnet.
func (c Claim) follows(v roster.Vacancy) bool {
	return c.Hosts.Overlaps(v.Subnet) && (c.Member.Key == v.Gateway || slices.ContainsFunc(v.Networks, c.Member.In))
}

// traced returns the remembered subnets, and where those that seem to be released have gone.
func (memory Memory) traced(r *roster.Roster, all []Claim) []roster.Vacancy {
	subnets := slices.Clip(memory.Subnets)
	for _, v := range memory.Subnets {
		if !continued(v, all) {
			subnets = append(subnets, r.CarriedOff(v)...)
		}
	}
	return subnets
}

// doubtReleases claims the remembered subnets that the log may have released by mistake.
func (l *Layout) doubtReleases(memory Memory) {
	for _, v := range memory.Subnets {
		if !memory.Releases.doubts(l.Roster, v) || v.Gateway == l.Principal || continued(v, l.Claims) {
			continue
		}
		l.Claims = append(l.Claims, Claim{standIn(l.Roster, v), !l.Roster.Has(v.Gateway)})
		l.Memory.Subnets, l.Memory.Releases.Doubted = append(l.Memory.Subnets, v), append(l.Memory.Releases.Doubted, v)
	}
	if len(l.Claims) > 0 {
		l.Memory.Releases.TrustedUntil, l.Memory.Releases.Revision = trustedUntil(l.Roster), seenRevision(l.Roster)
	}
}
