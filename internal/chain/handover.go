package chain

import (
	"fmt"
	"slices"

	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// A Handover lets an order against some keys stand if K of some earlier admins signed
// it. It may have been completed out of sight, while they were the quorum.
type Handover struct {
	_      struct{} `cbor:",toarray"`
	Keys   []wire.Key
	Admins []wire.Key
	K      int
}

func handsOver(handovers []Handover, admin, key wire.Key) bool {
	return slices.ContainsFunc(handovers, func(h Handover) bool { return has(h.Admins, admin) && has(h.Keys, key) })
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
func (m *Mandate) narrow(handovers []Handover, next *roster.Authority, shown []Order) (kept []Handover) {
	signers := map[wire.Key][]Signature{}
	for _, o := range shown {
		for _, key := range o.Keys {
			signers[key] = append(signers[key], o.Sigs...)
		}
	}
	place := map[string]int{}
	for _, h := range handovers {
		for _, key := range h.Keys {
			admins := slices.DeleteFunc(slices.Clone(h.Admins), func(admin wire.Key) bool {
				return m.isAdmin(admin) && !next.IsAdmin(admin) && !Order{Sigs: signers[key]}.SignedBy(admin)
			})
			covered := h.K >= next.K && countFunc(admins, next.IsAdmin) == len(admins)
			if covered || len(admins) < h.K {
				continue
			}
			quorum := Handover{Admins: admins, K: h.K}
			id := string(wire.Encode(quorum))
			if _, ok := place[id]; !ok {
				place[id], kept = len(kept), append(kept, quorum)
			}
			kept[place[id]].Keys = append(kept[place[id]].Keys, key)
		}
	}
	for i := range kept {
		kept[i].Keys = sortedSet(kept[i].Keys)
	}
	return kept
}

// checkHandover verifies what an entry says of the removals that wait.
func checkHandover(scope wire.Scope, h *Header, body *Body) error {
	switch {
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
