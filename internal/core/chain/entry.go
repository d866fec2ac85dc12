package chain

import (
	"cmp"
	"fmt"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/roster"
)

// The refusals that this package adds to those of package wire.
const (
	// ErrMissing means that an object builds on one that is not held yet.
	ErrMissing = removal.ErrMissing
	// ErrInvalid means that a signed entry breaks the rules for its contents.
	ErrInvalid wire.Refusal = "invalid-entry"
	// ErrNotAdmin means that a signer is not among the admins who judge the object.
	ErrNotAdmin = removal.ErrNotAdmin
	// ErrRetired means that an entry is void under A6.
	ErrRetired = removal.ErrRetired
	// ErrFork means that a sealed history conflicts with the accepted one. It
	// takes more faulty vouchers than the log tolerates.
	ErrFork wire.Refusal = "fork"
	// ErrUntraced means that an opener would have to carry a change that may have landed before the history in hand begins.
	ErrUntraced wire.Refusal = "unknown-fate"
	// ErrQuota means that an admin has too many objects waiting.
	ErrQuota wire.Refusal = "over-quota"
)

// A Slot orders admins' votes: by term, and then by step.
type Slot struct {
	_    struct{} `cbor:",toarray"`
	Term uint64
	Step uint64
}

// Compare orders slots.
func (s Slot) Compare(o Slot) int {
	return cmp.Or(cmp.Compare(s.Term, o.Term), cmp.Compare(s.Step, o.Step))
}

func (s Slot) String() string { return fmt.Sprintf("%d.%d", s.Term, s.Step) }

// A Ref names an entry and says where it stands.
type Ref struct {
	_        struct{} `cbor:",toarray"`
	Position uint64
	Hash     wire.Hash
}

func (r Ref) String() string { return fmt.Sprintf("%d (%s)", r.Position, r.Hash.Short()) }

// A Header is the part of an entry that its hash covers. Its layout is the
// same in every format, so that any build can count the votes on any entry.
type Header struct {
	// Format is the version of the body, and that of the log after the entry.
	Format     uint64    `cbor:"1,keyasint"`
	Position   uint64    `cbor:"2,keyasint,omitzero"`
	Slot       Slot      `cbor:"3,keyasint"`
	Parent     wire.Hash `cbor:"4,keyasint,omitzero"`
	ParentSlot Slot      `cbor:"5,keyasint"`

	// Members is the root of the roster after this entry.
	Members wire.Hash `cbor:"6,keyasint"`
	// History is the Merkle root of the hashes of all earlier entries.
	History wire.Hash `cbor:"7,keyasint,omitzero"`
	// Authority is the last authority entry before this one.
	Authority Ref `cbor:"8,keyasint,omitzero"`
	// Admins is the entry that installed the admins who judge this one.
	Admins Ref `cbor:"9,keyasint,omitzero"`
	// Installs is the hash of the Mandate after an authority entry, and zero in any other.
	Installs wire.Hash `cbor:"10,keyasint,omitzero"`

	// Body is the hash of the body's bytes.
	Body wire.Hash `cbor:"11,keyasint"`
	// Removes identifies the device keys that the body removes, if there are any. From format 4 on it covers the judges too.
	Removes wire.Hash `cbor:"12,keyasint,omitzero"`

	// Lists holds the entries that an opener supersedes, in order of hash.
	Lists []wire.Hash `cbor:"13,keyasint,omitempty"`
	// Drops holds the listed changes that an opener leaves out on the strength
	// of its voters' denials (A4), in order. A motion holds the hashes of the
	// entries that it passes over instead.
	Drops []wire.Hash `cbor:"14,keyasint,omitempty"`
	// Convicts makes an opener a thaw. It holds the admins whom the body's proofs convict, in order.
	Convicts []wire.Key `cbor:"15,keyasint,omitempty"`
	// Reseat marks both entries of a reseat: see Motion and Confirms.
	Reseat bool `cbor:"16,keyasint,omitzero"`
	// Recall marks a motion that nobody can confirm. It only collects denials.
	Recall bool `cbor:"18,keyasint,omitzero"`
}

// Hash identifies the entry. It covers no signature.
func (h *Header) Hash() wire.Hash { return wire.Digest("entry/1", h) }

// Opener reports whether the entry starts a term.
func (h *Header) Opener() bool { return h.Position > 0 && h.Slot.Step == 0 }

// IsAuthority reports whether the entry installs a Mandate. Each such entry
// gets a seal of its own, after which the vouchers vote afresh.
func (h *Header) IsAuthority() bool { return h.Installs != wire.Hash{} }

// supersedes reports whether a slot lies in the gap that an opener must account for.
func (h *Header) supersedes(s Slot) bool {
	return h.Opener() && h.ParentSlot.Compare(s) < 0 && s.Compare(h.Slot) < 0
}

// checkShape tests what a header must satisfy whatever its parent.
func (h *Header) checkShape() error {
	switch {
	case h.Position == 0 || h.Position > maxPosition:
		return fmt.Errorf("%w: position %d", ErrInvalid, h.Position)
	case h.Opener() && h.Slot.Term <= h.ParentSlot.Term,
		!h.Opener() && h.Slot != Slot{Term: h.ParentSlot.Term, Step: h.ParentSlot.Step + 1}:
		return fmt.Errorf("%w: slot %v cannot follow %v", ErrInvalid, h.Slot, h.ParentSlot)
	case h.Recall && !h.Motion():
		return fmt.Errorf("%w: only a motion recalls", ErrInvalid)
	case !h.Opener() && len(h.Lists)+len(h.Drops)+len(h.Convicts) > 0:
		return fmt.Errorf("%w: only an opener lists, drops or thaws", ErrInvalid)
	case len(h.Lists) > MaxListed || len(h.Drops) > MaxListed:
		return fmt.Errorf("%w: an opener lists at most %d entries", wire.ErrOversized, MaxListed)
	case !ascending(h.Lists) || !ascending(h.Drops) || !ascending(h.Convicts):
		return fmt.Errorf("%w: lists out of order", wire.ErrMalformed)
	case h.Admins.Position > h.Authority.Position || h.Authority.Position >= h.Position:
		return fmt.Errorf("%w: it names a later entry as its authority", ErrInvalid)
	}
	return nil
}

// An Entry is one step of the log. The body stays raw, so that a build which
// cannot read it can still hash it and say that it needs an upgrade.
type Entry struct {
	_      struct{} `cbor:",toarray"`
	Header Header
	Body   []byte
}

// A Body holds what an entry does.
type Body struct {
	Changes []roster.Change `cbor:"1,keyasint,omitempty"`
	// Handover names the unlogged removals that the outgoing admins may have
	// completed, in an entry that changes the admins.
	Handover []wire.Key `cbor:"2,keyasint,omitempty"`
	// Proofs is the evidence that a thaw answers, in the order of Header.Convicts.
	Proofs []Proof `cbor:"3,keyasint,omitempty"`
	// Notes records which parts of the changes did not take effect as written, so that
	// the history can say so without the roster of the time. Format 1 has none.
	Notes []roster.Note `cbor:"8,keyasint,omitempty"`
	// Signed shows which of those removals the admins who retire have signed. It needs format 2.
	Signed []Order `cbor:"4,keyasint,omitempty"`
	// Withdrawn holds the admins' words against unlogged removals, in an entry that lowers the quorum. It needs format 3.
	Withdrawn []Withdrawal `cbor:"5,keyasint,omitempty"`
}

func hashBody(body []byte) wire.Hash { return wire.Digest("body/1", body) }

// Open checks the body against the header and decodes it.
func (e *Entry) Open() (Body, error) {
	switch {
	case len(e.Body) > MaxBody:
		return Body{}, fmt.Errorf("%w: an entry holds at most %d bytes", wire.ErrOversized, MaxBody)
	case hashBody(e.Body) != e.Header.Body:
		return Body{}, fmt.Errorf("%w: entry %d has another entry's body", wire.ErrForged, e.Header.Position)
	}
	if err := e.Header.checkFormat(); err != nil {
		return Body{}, err
	}
	return wire.Decode[Body](e.Body)
}

// SkimGateways returns the changes of an entry that has been opened before, as roster.SkimGateways does.
func (e *Entry) SkimGateways() (changes []roster.Change) {
	const changesField = 1
	if r := wire.NewReader(e.Body); r.Map() > 0 && r.Uint() == changesField {
		for range r.Array(1) {
			changes = append(changes, roster.SkimGateways(r))
		}
	}
	return changes
}

// A Record is an entry with votes on it, and with its seal if it has its own.
type Record struct {
	Entry Entry        `cbor:"1,keyasint"`
	Votes []Vote       `cbor:"2,keyasint,omitempty"`
	Seal  *Certificate `cbor:"3,keyasint,omitzero"`
	// Tallies says who approved an accepted entry's changes. No rule depends on it.
	Tallies []Tally `cbor:"30,keyasint,omitempty"`
}

// size estimates the encoded length from above.
func (r *Record) size() int {
	h := &r.Entry.Header
	n := 400 + len(r.Entry.Body) + 34*(len(h.Lists)+len(h.Drops)+len(h.Convicts)) + len(r.Votes)*(210+34*len(h.Drops))
	for i := range r.Votes {
		n += 44 * len(r.Votes[i].Heard)
	}
	for _, t := range r.Tallies {
		n += 150
		for _, a := range t.Approvals {
			n += 130 + 44*len(a.Heard)
		}
	}
	if r.Seal != nil {
		n += 120 + 67*len(r.Seal.Sigs) + len(r.Seal.Signers)
	}
	return n
}
