package removal

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// A Reason is an admin's own words on why it removes some keys. It has a signature
// of its own, so that a text message can leave it out.
type Reason struct {
	Text string
	Sig  wire.Sig
}

// A Statement is what an admin says in signing against some keys, from format 4 on.
type Statement struct {
	Keys []wire.Key
	// Under is the newest authority that the admin has seen accepted.
	Under *Authority
	// Time is Signature.Time.
	Time   uint32
	Heard  Heard
	Reason string
}

// ApprovalTime returns the Signature.Time of an approval that is given at a time in Unix seconds, whatever the clock says.
func ApprovalTime(unix int64) uint32 {
	if unix < clockless || unix > math.MaxUint32 {
		return clockless
	}
	return uint32(unix)
}

const clockless = 1

// When returns the time at which the admin says that it approved, or the zero time.
func (s Signature) When() time.Time {
	if s.Time <= clockless {
		return time.Time{}
	}
	return time.Unix(int64(s.Time), 0).UTC()
}

// Sign returns an order with one signature.
func (st Statement) Sign(scope wire.Scope, admin wire.Signer) (Order, error) {
	keys, s := lists.SortedSet(st.Keys), Signature{Admin: admin.Public(), Heard: st.Heard, Under: st.Under, Time: st.Time}
	if !st.Under.Has(s.Admin) {
		return Order{}, fmt.Errorf("%w: %s cannot sign a removal order", ErrNotAdmin, s.Admin.Short())
	}
	list := ID(keys)
	var err error
	if s.Sig, err = admin.Sign(s.message(scope, list)); err == nil && st.Reason != "" {
		s.Reason = &Reason{Text: st.Reason}
		s.Reason.Sig, err = admin.Sign(s.reasonMessage(scope))
	}
	if err != nil {
		return Order{}, fmt.Errorf("signing a removal order: %w", err)
	}
	return Order{Keys: keys, Sigs: []Signature{s}}, nil
}

// StatementID is what a signature that names its authority signs in place of the ID of its keys.
func StatementID(list wire.Hash, under *Authority, at uint32) wire.Hash {
	b := append(make([]byte, 0, 512), list[:]...)
	b = binary.BigEndian.AppendUint32(b, at)
	b = binary.BigEndian.AppendUint64(b, under.Position)
	b = binary.BigEndian.AppendUint16(b, uint16(under.K))
	for i := range under.Admins {
		b = append(b, under.Admins[i][:]...)
	}
	return wire.DigestEncoded("removal/2", b)
}

func (s Signature) message(scope wire.Scope, list wire.Hash) []byte {
	if s.Named() {
		list = StatementID(list, s.Under, s.Time)
	}
	return Message(scope, list, s.Heard)
}

// reasonMessage ties a reason to one signature, so that a false alarm's cannot be passed off as a later removal's.
func (s Signature) reasonMessage(scope wire.Scope) []byte {
	return wire.MessageEncoded(scope, "order/reason/1", append(s.Sig[:], s.Reason.Text...))
}

// Named reports whether the signature names its authority.
func (s Signature) Named() bool { return s.Under != nil }

// Unnamed reports whether the signature is of format 3.
func (s Signature) Unnamed() bool { return s.Under == nil }

// Approves reports whether a signature is known to be its admin's own decision.
func (s Signature) Approves() bool { return s.Time != 0 }

// rank prefers, of one admin's signatures, the one that names the later authority, then an approval, and then one with its reason.
func (s Signature) rank() (rank uint64) {
	if s.Named() {
		rank = (s.Under.Position + 1) << 2
	}
	if s.Approves() {
		rank += 2
	}
	if s.Reason != nil {
		rank++
	}
	return rank
}

// Named reports whether any of the order's signatures names its authority.
func (o Order) Named() bool { return slices.ContainsFunc(o.Sigs, Signature.Named) }

// Version tells apart one admin's signatures on one list. It is zero for the plainest.
func (s Signature) Version() wire.Hash {
	switch {
	case s.Named():
		return wire.Digest("approval/1", s)
	case !s.Plain():
		return wire.Digest("heard/1", s.Heard)
	}
	return wire.Hash{}
}

// SignaturesIn returns those of some orders.
func SignaturesIn(orders []Order) (sigs []Signature) {
	for _, o := range orders {
		sigs = append(sigs, o.Sigs...)
	}
	return sigs
}

// Keeping returns some orders with only some of their signatures, and leaves out those that then have none.
func Keeping(orders []Order, keep func(Signature) bool) (kept []Order) {
	for _, o := range orders {
		if o.Sigs = lists.Filter(o.Sigs, keep); len(o.Sigs) > 0 {
			kept = append(kept, o)
		}
	}
	return kept
}

// StatedReason returns the earliest of some signatures to give the reason that most of them give.
func StatedReason(sigs []Signature) (first Signature, ok bool) {
	given := map[string]int{}
	if sigs = lists.Filter(sigs, func(s Signature) bool { return s.Reason != nil }); len(sigs) == 0 {
		return Signature{}, false
	}
	for _, s := range sigs {
		given[s.Reason.Text]++
	}
	return slices.MinFunc(sigs, func(a, b Signature) int {
		return cmp.Or(cmp.Compare(given[b.Reason.Text], given[a.Reason.Text]), cmp.Compare(a.Time, b.Time), a.Admin.Compare(b.Admin))
	}), true
}
