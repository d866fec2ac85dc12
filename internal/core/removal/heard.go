package removal

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// Heard is the part of a signature that names the withdrawals which its admin knew of, in order of admin.
// No quorum holds both a signature and one that it says was withdrawn (W1). That takes no state
// to check, so it holds whatever reaches a device first.
//
// An admin who has ever withdrawn names its own last word too, which tells its new signatures from its old.
type Heard []Serial

// A Serial names one of an admin's withdrawals.
type Serial struct {
	_      struct{} `cbor:",toarray"`
	Admin  wire.Key
	Serial uint64
}

// Of returns the serial number that is named for an admin, or 0.
func (h Heard) Of(admin wire.Key) uint64 {
	i, ok := slices.BinarySearchFunc(h, admin, func(s Serial, admin wire.Key) int { return s.Admin.Compare(admin) })
	if !ok {
		return 0
	}
	return h[i].Serial
}

// CheckShape refuses a list that is out of order or too long.
func (h Heard) CheckShape() error {
	for i := 1; i < len(h); i++ {
		if h[i-1].Admin.Compare(h[i].Admin) >= 0 {
			return fmt.Errorf("%w: a signature names withdrawals out of order", wire.ErrMalformed)
		}
	}
	if len(h) > roster.MaxAdmins {
		return fmt.Errorf("%w: a signature names at most %d withdrawals", wire.ErrOversized, roster.MaxAdmins)
	}
	return nil
}

// strikes reports whether s says that another signature was withdrawn.
func (s Signature) strikes(other Signature) bool {
	return s.Heard.Of(other.Admin) > other.Heard.Of(other.Admin)
}

func (s Signature) fits(other Signature) bool {
	return s.Admin != other.Admin && !s.strikes(other) && !other.strikes(s)
}

// Supersedes says which of one admin's signatures on the same thing to keep: the one
// after its later word, then the one of higher rank, and else the one that fits more others. Every device chooses alike.
func (s Signature) Supersedes(held Signature) bool {
	if slices.Equal(s.Heard, held.Heard) {
		return s.Named() && cmp.Or(cmp.Compare(s.rank(), held.rank()), cmp.Compare(held.Time, s.Time), bytes.Compare(s.Sig[:], held.Sig[:])) > 0
	}
	return cmp.Or(cmp.Compare(s.Heard.Of(s.Admin), held.Heard.Of(s.Admin)), cmp.Compare(s.rank(), held.rank()),
		cmp.Compare(len(held.Heard), len(s.Heard)), bytes.Compare(wire.Encode(s.Heard), wire.Encode(held.Heard))) > 0
}

// Equal reports whether two signatures are the same admin's on the same thing.
func (s Signature) Equal(other Signature) bool { return s.Admin == other.Admin && s.Sig == other.Sig }

// Plain reports whether the signature names no withdrawal.
func (s Signature) Plain() bool { return len(s.Heard) == 0 }

// Alone returns the signature as if it named no other admin's withdrawals.
func (s Signature) Alone() Signature {
	s.Heard = lists.Filter(s.Heard, func(heard Serial) bool { return heard.Admin == s.Admin })
	return s
}

// maxTrials bounds the search in Concurring. It takes many lying admins to reach it.
const maxTrials = 1 << 12

// Concurring returns the most of some signatures that count together: each by another admin, and none of them
// one that another says was withdrawn. So an admin who lies about what it has heard spoils only its own.
func Concurring(sigs []Signature) []Signature {
	versions := map[wire.Key]int{}
	var rest []Signature
	best := slices.Grow([]Signature(nil), min(len(sigs), MaxSignatures))
	for _, s := range sigs {
		switch {
		case !s.Plain():
			rest = append(rest, s)
		case Order{Sigs: best}.SignedBy(s.Admin):
			continue
		default:
			best = append(best, s)
		}
		versions[s.Admin]++
	}
	if len(rest) == 0 {
		return best
	}
	// An admin who has signed in many ways comes last, where it costs one pass.
	all := slices.Concat(best, rest)
	lists.SortStable(all, func(a, b Signature) int {
		return cmp.Or(cmp.Compare(versions[a.Admin], versions[b.Admin]), a.Admin.Compare(b.Admin))
	})
	trials := 0
	var extend func(chosen, open []Signature)
	extend = func(chosen, open []Signature) {
		if len(chosen) > len(best) {
			best = slices.Clone(chosen)
		}
		for i := 0; i < len(open) && trials < maxTrials && len(chosen)+countSigners(open[i:]) > len(best); i++ {
			trials++
			extend(append(chosen, open[i]), slices.DeleteFunc(slices.Clone(open[i+1:]), func(s Signature) bool { return !s.fits(open[i]) }))
		}
	}
	extend(nil, all)
	return best
}

// countSigners counts the admins of signatures that are grouped by admin.
func countSigners(sigs []Signature) (n int) {
	for i := range sigs {
		if i == 0 || sigs[i].Admin != sigs[i-1].Admin {
			n++
		}
	}
	return n
}
