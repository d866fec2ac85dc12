package policy

import (
	"slices"

	"qmesh/internal/core/roster"
)

// Before MergeFormat, only a removed gateway's place shows that a subnet was handed to it, and not released.
// The log forgets that place after more removals. So a device that has missed many goes on guarding what was released meanwhile, as a former subnet.

// Releases says which of the log's releases of subnets a device believes.
type Releases struct {
	// TrustedUntil is the count of removals from which it doubts one that is new to it, or 0 for never.
	TrustedUntil uint64           `json:"trusted_until,omitempty"`
	Doubted      []roster.Vacancy `json:"doubted,omitempty"`
}

// trustedUntil leaves half of the places to spare, since replacements reorder them. It moves in steps, since a device saves each.
func trustedUntil(r *roster.Roster) uint64 {
	const step = roster.MaxPlaces / 8
	if r.Format() >= roster.MergeFormat {
		return 0
	}
	return max(roster.MaxPlaces, r.Removals().Count/step*step+roster.MaxPlaces/2)
}

func (s Releases) doubts(r *roster.Roster, v roster.Vacancy) bool {
	return s.TrustedUntil > 0 && r.Removals().Count >= s.TrustedUntil || slices.ContainsFunc(s.Doubted, v.Same)
}

// doubtReleases claims the remembered subnets that the log may have released by mistake.
func (l *Layout) doubtReleases(memory Memory) {
	for _, v := range memory.Subnets {
		covers := func(c Claim) bool {
			return c.Hosts.Bits() <= v.Subnet.Bits() && c.Hosts.Overlaps(v.Subnet) && (c.Member.Key == v.Gateway || slices.ContainsFunc(v.Networks, c.Member.In))
		}
		if !memory.Releases.doubts(l.Roster, v) || v.Gateway == l.Principal || slices.ContainsFunc(l.Claims, covers) {
			continue
		}
		l.Claims = append(l.Claims, Claim{standIn(l.Roster, v), !l.Roster.Has(v.Gateway)})
		l.Memory.Subnets, l.Memory.Releases.Doubted = append(l.Memory.Subnets, v), append(l.Memory.Releases.Doubted, v)
	}
	if len(l.Claims) > 0 {
		l.Memory.Releases.TrustedUntil = trustedUntil(l.Roster)
	}
}
