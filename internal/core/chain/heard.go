package chain

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// HeardFormat is the first format of the log in which signatures say what their admins had heard.
const HeardFormat = 3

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

func (h Heard) checkShape() error {
	for i := 1; i < len(h); i++ {
		if h[i-1].Admin.Compare(h[i].Admin) >= 0 {
			return fmt.Errorf("%w: a signature names withdrawals out of order", wire.ErrMalformed)
		}
	}
	if len(h) > maxHeard {
		return fmt.Errorf("%w: a signature names at most %d withdrawals", wire.ErrOversized, maxHeard)
	}
	return nil
}

// HeardOn returns what an admin must say in signing against some keys, or for some changes, at this ledger.
// It is empty if nothing was withdrawn.
func (l *Ledger) HeardOn(self wire.Key, keys []wire.Key, changes []wire.Hash) (heard Heard) {
	if l.head.Header.Format < HeardFormat {
		return nil
	}
	return l.HeardInAnyFormat(self, keys, changes)
}

// HeardInAnyFormat is HeardOn for an admin who knows that the log has switched, though this ledger may not.
func (l *Ledger) HeardInAnyFormat(self wire.Key, keys []wire.Key, changes []wire.Hash) (heard Heard) {
	if len(l.words.byID) == 0 {
		return nil
	}
	for _, admin := range l.head.mandate.Authority.Admins {
		var last uint64
		note := func(subject [32]byte, settled bool) {
			w := l.words.last[matter{admin.Key, subject}]
			if w != nil && (admin.Key == self || !w.Renews && !settled) {
				last = max(last, w.Serial)
			}
		}
		for _, key := range keys {
			note(key, l.Barred(key))
		}
		for _, id := range changes {
			note(id, l.settled(id))
		}
		if last > 0 {
			heard = append(heard, Serial{Admin: admin.Key, Serial: last})
		}
	}
	slices.SortFunc(heard, func(a, b Serial) int { return a.Admin.Compare(b.Admin) })
	return heard
}

// strikes reports whether s says that another signature was withdrawn.
func (s Signature) strikes(other Signature) bool {
	return s.Heard.Of(other.Admin) > other.Heard.Of(other.Admin)
}

func (s Signature) fits(other Signature) bool {
	return s.Admin != other.Admin && !s.strikes(other) && !other.strikes(s)
}

// supersedes says which of one admin's signatures on the same thing to keep: the one
// after its later word, then the one of higher rank, and else the one that fits more others. Every device chooses alike.
func (s Signature) supersedes(held Signature) bool {
	if slices.Equal(s.Heard, held.Heard) {
		return s.named() && cmp.Or(cmp.Compare(s.rank(), held.rank()), cmp.Compare(held.Time, s.Time), bytes.Compare(s.Sig[:], held.Sig[:])) > 0
	}
	return cmp.Or(cmp.Compare(s.Heard.Of(s.Admin), held.Heard.Of(s.Admin)), cmp.Compare(s.rank(), held.rank()),
		cmp.Compare(len(held.Heard), len(s.Heard)), bytes.Compare(wire.Encode(s.Heard), wire.Encode(held.Heard))) > 0
}

func (s Signature) equal(other Signature) bool { return s.Admin == other.Admin && s.Sig == other.Sig }

func (s Signature) plain() bool { return len(s.Heard) == 0 }

// alone returns the signature as if it named no other admin's withdrawals.
func (s Signature) alone() Signature {
	s.Heard = lists.Filter(s.Heard, func(heard Serial) bool { return heard.Admin == s.Admin })
	return s
}

// maxTrials bounds the search in Standing. It takes many lying admins to reach it.
const maxTrials = 1 << 12

// Standing returns the most of some signatures that count together: each by another admin, and none of them
// one that another says was withdrawn. So an admin who lies about what it has heard spoils only its own.
func Standing(sigs []Signature) []Signature {
	versions := map[wire.Key]int{}
	var rest []Signature
	best := slices.Grow([]Signature(nil), min(len(sigs), maxOrderSigs))
	for _, s := range sigs {
		switch {
		case !s.plain():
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
	slices.SortStableFunc(all, func(a, b Signature) int {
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

// StandingVotes is Standing for the votes on one entry.
func StandingVotes(votes []Vote) []Vote {
	if !slices.ContainsFunc(votes, func(v Vote) bool { return len(v.Heard) > 0 }) {
		return votes
	}
	sigs := make([]Signature, len(votes))
	for i := range votes {
		sigs[i] = votes[i].signature()
	}
	standing := Order{Sigs: Standing(sigs)}
	return slices.DeleteFunc(slices.Clone(votes), func(v Vote) bool { return !standing.SignedBy(v.Admin) })
}

func (v *Vote) signature() Signature { return Signature{Admin: v.Admin, Sig: v.Sig, Heard: v.Heard} }
