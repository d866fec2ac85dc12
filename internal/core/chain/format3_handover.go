package chain

import (
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A Handover lets an order against some keys stand if K of some earlier admins signed
// it. It may have been completed out of sight, while they were the quorum.
type Handover struct {
	_      struct{} `cbor:",toarray"`
	Keys   []wire.Key
	Admins []wire.Key
	K      int
}

func handsOver(all []Handover, admin, key wire.Key) bool {
	return slices.ContainsFunc(all, func(h Handover) bool { return has(h.Admins, admin) && has(h.Keys, key) })
}

// HandedOver returns the members against whom an earlier quorum still stands after n, which must have a Roster.
// The next change of admins ends that unless it names them again. No ledger need hold a signature that says so.
func (n *Node) HandedOver() (keys []wire.Key) {
	for _, h := range n.mandate.Outgoing {
		keys = append(keys, h.Keys...)
	}
	return slices.DeleteFunc(sortedSet(keys), func(key wire.Key) bool {
		_, member := n.Roster.Member(key)
		return !member
	})
}

// handOver adds m's admins to some earlier ones, and keeps them all only for the keys that are named.
func (m *Mandate) handOver(earlier []Handover, named []wire.Key) (kept []Handover) {
	outgoing := Handover{Keys: named, K: m.Authority.K}
	for _, admin := range m.Authority.Admins {
		outgoing.Admins = append(outgoing.Admins, admin.Key)
	}
	for _, h := range append(slices.Clone(earlier), outgoing) {
		h.Keys = slices.DeleteFunc(slices.Clone(h.Keys), func(key wire.Key) bool { return !has(named, key) })
		if len(h.Keys) > 0 {
			kept = append(kept, h)
		}
	}
	return kept
}

// narrow takes an admin who now retires out of the handover of each key that it is not
// shown to have signed against. It keeps only the quorums that the next admins' own does not cover.
func (m *Mandate) narrow(all []Handover, next *roster.Authority, shown []Order) []Handover {
	signers := map[wire.Key][]Signature{}
	for _, o := range shown {
		for _, key := range o.Keys {
			signers[key] = append(signers[key], o.Sigs...)
		}
	}
	var out handovers
	for _, h := range all {
		for _, key := range h.Keys {
			admins := slices.DeleteFunc(slices.Clone(h.Admins), func(admin wire.Key) bool {
				return m.isAdmin(admin) && !next.IsAdmin(admin) && !Order{Sigs: signers[key]}.SignedBy(admin)
			})
			out.add(key, Handover{Admins: admins, K: h.K}, next)
		}
	}
	return out.sorted()
}

// handovers gathers keys by the earlier quorum that may remove them.
type handovers struct {
	kept  []Handover
	place map[string]int
}

// add leaves out a quorum that cannot be met, or that the present admins' own covers.
func (hs *handovers) add(key wire.Key, quorum Handover, present *roster.Authority) {
	covered := quorum.K >= present.K && countFunc(quorum.Admins, present.IsAdmin) == len(quorum.Admins)
	if covered || len(quorum.Admins) < quorum.K {
		return
	}
	if hs.place == nil {
		hs.place = map[string]int{}
	}
	id := string(wire.Encode(quorum))
	if _, ok := hs.place[id]; !ok {
		hs.place[id], hs.kept = len(hs.kept), append(hs.kept, quorum)
	}
	h := &hs.kept[hs.place[id]]
	h.Keys = append(h.Keys, key)
}

func (hs *handovers) sorted() []Handover {
	for i := range hs.kept {
		hs.kept[i].Keys = sortedSet(hs.kept[i].Keys)
	}
	return hs.kept
}

// checkHandover verifies what an entry says of the removals that wait.
func checkHandover(scope wire.Scope, h *Header, body *Body) error {
	switch {
	case len(body.Handover)+len(body.Signed) > 0 && h.Format >= CertificateFormat:
		return fmt.Errorf("%w: entry %d hands removals over, which its format does not", ErrInvalid, h.Position)
	case !ascending(body.Handover):
		return fmt.Errorf("%w: entry %d names removals out of order", wire.ErrMalformed, h.Position)
	case len(body.Signed) > 0 && h.Format == 1:
		return fmt.Errorf("%w: entry %d holds signatures, which its format cannot", ErrInvalid, h.Position)
	case len(body.Signed) > MaxOrders:
		return fmt.Errorf("%w: entry %d hands over more than %d orders", wire.ErrOversized, h.Position, MaxOrders)
	}
	for _, o := range body.Signed {
		if len(o.Sigs) > maxOrderSigs {
			return fmt.Errorf("%w: an order has at most %d signatures", wire.ErrOversized, maxOrderSigs)
		}
		if !o.Plain() && h.Format < HeardFormat {
			return fmt.Errorf("%w: entry %d holds signatures that need a later format", ErrInvalid, h.Position)
		}
		if err := o.Verify(scope); err != nil {
			return err
		}
	}
	return nil
}

// retirees keeps of some orders the signatures of those whom an entry retires.
func retirees(n *Node, orders []Order) (kept []Order) {
	for _, o := range orders {
		o.Sigs = slices.DeleteFunc(slices.Clone(o.Sigs), func(s Signature) bool { return !n.judges.isAdmin(s.Admin) || n.mandate.isAdmin(s.Admin) })
		if len(o.Sigs) > 0 && n.Header.Format > 1 {
			kept = append(kept, o)
		}
	}
	return kept
}
