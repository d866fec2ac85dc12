package chain

import (
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
)

// A Vote is one admin's signature on an entry.
type Vote struct {
	Entry wire.Hash `cbor:"1,keyasint"`
	Admin wire.Key  `cbor:"2,keyasint"`
	Sig   wire.Sig  `cbor:"3,keyasint"`
	// Order signs the removal order for the keys that the entry removes, so
	// that a saved removal always yields an order.
	Order *wire.Sig `cbor:"4,keyasint,omitzero"`
	// Denied holds those of an opener's drops for which the admin states that
	// it never voted for an entry holding them (A4), in order. In format 2 it may
	// start with a TimeMark, which a reader of format 1 can decode as a new field it could not.
	Denied []wire.Hash `cbor:"5,keyasint,omitempty"`
	// Heard covers the entry's changes and the keys that it removes. Both signatures sign it.
	Heard Heard `cbor:"6,keyasint,omitempty"`
}

type voteStatement struct {
	_      struct{} `cbor:",toarray"`
	Entry  wire.Hash
	Denied []wire.Hash
}

type heardVote struct {
	_     struct{} `cbor:",toarray"`
	Vote  voteStatement
	Heard Heard
}

func voteMessage(scope wire.Scope, entry wire.Hash, denied []wire.Hash, heard Heard) []byte {
	statement := voteStatement{Entry: entry, Denied: denied}
	if len(heard) > 0 {
		return wire.Message(scope, "vote/2", heardVote{Vote: statement, Heard: heard})
	}
	return wire.Message(scope, "vote/1", statement)
}

// SignVote signs an entry. Whether the admin may is for package signer to decide.
func SignVote(scope wire.Scope, admin wire.Signer, h Header, denied []wire.Hash, heard ...Serial) (Vote, error) {
	v := Vote{Entry: h.Hash(), Admin: admin.Public(), Denied: sortedSet(denied), Heard: heard}
	var err error
	if v.Sig, err = admin.Sign(voteMessage(scope, v.Entry, v.Denied, heard)); err != nil {
		return Vote{}, fmt.Errorf("signing a vote: %w", err)
	}
	if h.Removes != (wire.Hash{}) {
		sig, err := admin.Sign(removal.Message(scope, h.Removes, heard))
		if err != nil {
			return Vote{}, fmt.Errorf("signing a vote's removal order: %w", err)
		}
		v.Order = &sig
	}
	return v, nil
}

// Claim is that the vote is on an entry. Its signature covers its time.
func (v *Vote) Claim(scope wire.Scope, entry wire.Hash) wire.Claim {
	return wire.Claim{Key: v.Admin, Message: voteMessage(scope, entry, v.Denied, v.Heard), Sig: v.Sig}
}

// checkVotes verifies votes on the entry with the given header and hash, as
// judged by a mandate. It does not count them.
func checkVotes(scope wire.Scope, h *Header, hash wire.Hash, judges *Mandate, votes []Vote) error {
	removes := h.Removes != wire.Hash{}
	claims := make([]wire.Claim, 0, 2*len(votes))
	for i, v := range votes {
		switch {
		case !judges.isAdmin(v.Admin):
			return fmt.Errorf("%w: %s cannot vote on entry %d", ErrNotAdmin, v.Admin.Short(), h.Position)
		case voted(votes[:i], v.Admin):
			return fmt.Errorf("%w: %s is counted twice on entry %d", wire.ErrDuplicateSigner, v.Admin.Short(), h.Position)
		case v.Entry != hash:
			return fmt.Errorf("%w: entry %d comes with a vote on another", wire.ErrForged, h.Position)
		case removes != (v.Order != nil):
			return fmt.Errorf("%w: a vote signs an order exactly if its entry removes a device", wire.ErrMalformed)
		case !ascending(v.Denied) || !subset(v.denials(h), h.Drops):
			return fmt.Errorf("%w: a vote denies what its entry does not drop", wire.ErrMalformed)
		case len(v.Heard) > 0 && h.Format < HeardFormat:
			return fmt.Errorf("%w: a vote names withdrawals, which its entry's format cannot", wire.ErrMalformed)
		}
		if err := v.Heard.CheckShape(); err != nil {
			return err
		}
		claims = append(claims, v.Claim(scope, hash))
		if removes {
			claims = append(claims, wire.Claim{Key: v.Admin, Message: removal.Message(scope, h.Removes, v.Heard), Sig: *v.Order})
		}
	}
	if !scope.Verify(claims...) {
		return fmt.Errorf("%w: a vote on entry %d has a bad signature", wire.ErrForged, h.Position)
	}
	return nil
}

func subset(xs, sorted []wire.Hash) bool {
	for _, x := range xs {
		if !has(sorted, x) {
			return false
		}
	}
	return true
}

func voted(votes []Vote, admin wire.Key) bool { return voteOf(votes, admin) != nil }

func voteOf(votes []Vote, admin wire.Key) *Vote {
	for i := range votes {
		if votes[i].Admin == admin {
			return &votes[i]
		}
	}
	return nil
}

// needs returns how many votes save an entry.
func needs(h *Header, judges *Mandate) int {
	if h.Motion() {
		return judges.Authority.ReseatK()
	}
	return judges.Authority.K
}

// shortfall returns how many more voters must deny a change before it may be dropped (A4).
func shortfall(judges *Mandate, votes []Vote, change wire.Hash) int {
	missing := len(judges.Authority.Admins) - judges.Authority.K + 1
	for _, v := range votes {
		if has(v.Denied, change) {
			missing--
		}
	}
	return max(missing, 0)
}

// counted returns the votes that count together. A reseat is called off by its own rules, and not by withdrawals.
func counted(h *Header, votes []Vote) []Vote {
	if h.Reseat {
		return votes
	}
	return ConcurringVotes(votes)
}

// merged returns some votes with others in place of their admins' earlier ones, in order of admin.
func merged(held, fresh []Vote) []Vote {
	all := slices.Concat(fresh, held)
	lists.SortStable(all, func(a, b Vote) int { return a.Admin.Compare(b.Admin) })
	return slices.CompactFunc(all, func(a, b Vote) bool { return a.Admin == b.Admin })
}

// quorate reports whether an entry has all the verified votes that it needs. The
// denials that a motion collects are for those who confirm it to judge.
func quorate(h *Header, judges *Mandate, votes []Vote) bool {
	if len(votes) < needs(h, judges) || len(counted(h, votes)) < needs(h, judges) {
		return false
	}
	for _, change := range h.Drops {
		if !h.Reseat && shortfall(judges, votes, change) > 0 {
			return false
		}
	}
	// Convicted admins only make up the numbers on their own thaw.
	clean := len(counted(h, lists.Filter(votes, func(v Vote) bool { return !has(h.Convicts, v.Admin) })))
	return clean >= min(judges.Authority.K, len(judges.Authority.Admins)-len(h.Convicts))
}

// checkQuorum verifies that votes save an entry.
func checkQuorum(scope wire.Scope, h *Header, hash wire.Hash, judges *Mandate, votes []Vote) error {
	if err := checkVotes(scope, h, hash, judges, votes); err != nil {
		return err
	}
	if !quorate(h, judges, votes) {
		return underSigned(h, judges, votes)
	}
	return nil
}

func underSigned(h *Header, judges *Mandate, votes []Vote) error {
	return fmt.Errorf("%w: entry %d has %d votes and needs %d", wire.ErrUnderSigned, h.Position, len(counted(h, votes)), needs(h, judges))
}
