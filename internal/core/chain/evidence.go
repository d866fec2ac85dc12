package chain

import (
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
)

// An Offence is a way in which two votes by one admin break the rules.
type Offence string

// The offences, each worded to follow an admin's name.
const (
	SameSlot Offence = "voted for two entries in one slot"
	Unlisted Offence = "voted for an opener that leaves out an entry they had voted for"
	Denied   Offence = "denied having voted for a change that they had voted for"
	Deserted Offence = "went back on a change of admins that they had built on"
)

// Conflict returns the offence that an admin commits by voting for both a and
// b, where a's slot is not above b's, or "" if the headers show none.
func Conflict(a, b *Header) Offence {
	switch {
	case a.Slot == b.Slot && a.Hash() != b.Hash():
		return SameSlot
	// A reseat need not be listed. It may be on a branch that no device can place.
	case !a.Reseat && b.supersedes(a.Slot) && !has(b.Lists, a.Hash()):
		return Unlisted
	// A vote shows that the entry which installed its judges was accepted,
	// except on a reseat, which need not wait for that.
	case !a.Reseat && a.Admins != b.Admins && b.Admins.Position <= a.Admins.Position:
		return Deserted
	}
	return ""
}

// A Testimony is one vote, with enough of its entry to judge it.
type Testimony struct {
	Header Header      `cbor:"1,keyasint"`
	Sig    wire.Sig    `cbor:"2,keyasint"`
	Denied []wire.Hash `cbor:"3,keyasint,omitempty"`
	// Body is there only to show that the entry holds a change denied later.
	Body  []byte `cbor:"4,keyasint,omitempty"`
	Heard Heard  `cbor:"5,keyasint,omitempty"`
}

// A Proof shows that an admin double-signed. It needs only the log's id to check.
type Proof struct {
	_     struct{} `cbor:",toarray"`
	Admin wire.Key
	// A's slot is not above B's.
	A, B Testimony
}

// Offence says what the two votes amount to if they are genuine, or "" if they are compatible.
func (p *Proof) Offence() Offence {
	a, b := &p.A.Header, &p.B.Header
	if a.Slot.Compare(b.Slot) > 0 || len(p.B.Body) > 0 {
		return ""
	}
	if !p.A.readable() || !p.B.readable() {
		return ""
	}
	if len(p.A.Body) == 0 {
		return Conflict(a, b)
	}
	if n, _, err := openNode(Entry{Header: *a, Body: p.A.Body}); err == nil && denies(b, p.B.Denied, n) {
		return Denied
	}
	return ""
}

// denies reports whether a vote on an opener denies an earlier entry, or a change in it.
// A motion's changes are saved only by its confirmation, so its voters may deny those.
func denies(opener *Header, denied []wire.Hash, earlier *Node) bool {
	return opener.supersedes(earlier.Header.Slot) &&
		(has(denied, earlier.Hash) ||
			!earlier.Header.Motion() && slices.ContainsFunc(earlier.IDs, func(id wire.Hash) bool { return has(denied, id) }))
}

// Verify checks that the admin made both votes, and that they conflict.
func (p *Proof) Verify(scope wire.Scope) error {
	if p.Offence() == "" {
		return fmt.Errorf("%w: the two votes by %s do not conflict", wire.ErrForged, p.Admin.Short())
	}
	if !scope.Verify(p.A.claim(scope, p.Admin), p.B.claim(scope, p.Admin)) {
		return fmt.Errorf("%w: %s did not sign both votes", wire.ErrForged, p.Admin.Short())
	}
	return nil
}

// readable reports whether every release that reads the entry can read the vote.
func (t *Testimony) readable() bool { return len(t.Heard) == 0 || t.Header.Format >= HeardFormat }

func (t *Testimony) claim(scope wire.Scope, admin wire.Key) wire.Claim {
	return wire.Claim{Key: admin, Message: voteMessage(scope, t.Header.Hash(), t.Denied, t.Heard), Sig: t.Sig}
}

// accuse returns a proof if one admin's votes on two entries conflict.
func accuse(a *Node, va *Vote, b *Node, vb *Vote) *Proof {
	if a.Header.Slot.Compare(b.Header.Slot) > 0 {
		a, va, b, vb = b, vb, a, va
	}
	var body []byte
	if Conflict(&a.Header, &b.Header) == "" {
		if !denies(&b.Header, vb.Denied, a) {
			return nil
		}
		body = a.Body
	}
	return &Proof{
		Admin: va.Admin,
		A:     Testimony{Header: a.Header, Sig: va.Sig, Denied: va.Denied, Body: body, Heard: va.Heard},
		B:     Testimony{Header: b.Header, Sig: vb.Sig, Denied: vb.Denied, Heard: vb.Heard},
	}
}
