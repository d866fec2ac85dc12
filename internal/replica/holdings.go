package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"qmesh/internal/chain"
	"qmesh/internal/wire"
)

// An item is a short name for one thing held above the accepted head: an entry,
// a vote, a signature on an order, an order's effect on one key, or a proof.
// It only says what to send, and nothing is trusted because of it.
type item uint64

func itemOf(kind byte, a, b [32]byte) item {
	sum := sha256.Sum256(slices.Concat([]byte{kind}, a[:], b[:]))
	return item(binary.BigEndian.Uint64(sum[:]))
}

func entryItem(entry wire.Hash) item { return itemOf('e', entry, wire.Hash{}) }
func voteItem(v chain.Vote) item     { return itemOf('v', v.Entry, v.Admin) }
func proofItem(p chain.Proof) item   { return itemOf('p', p.Admin, wire.Hash{}) }

// A digest stands for a head and its items.
type digest [12]byte

// holdings is what the ledger holds above its head, in the terms of a summary.
type holdings struct {
	valid   bool
	pending chain.Bundle
	// orders holds the items of each of pending.Orders.
	orders []orderItems
	items  []item
	digest digest
}

type orderItems struct {
	complete bool
	items    []item
}

// holdings is worked out when first needed after a change, off an order's path.
func (r *Replica) holdings() *holdings {
	h := &r.held
	if h.valid || r.ledger.Empty() {
		return h
	}
	*h = holdings{valid: true, pending: r.ledger.Pending()}
	for i := range h.pending.Records {
		rec := &h.pending.Records[i]
		h.items = append(h.items, entryItem(rec.Entry.Header.Hash()))
		for _, v := range rec.Votes {
			h.items = append(h.items, voteItem(v))
		}
	}
	unlogged := setOf(r.ledger.Unlogged())
	for _, o := range h.pending.Orders {
		named := r.nameOrder(o, unlogged)
		h.orders, h.items = append(h.orders, named), append(h.items, named.items...)
	}
	for _, p := range h.pending.Proofs {
		h.items = append(h.items, proofItem(p))
	}
	slices.Sort(h.items)
	h.items = slices.Compact(h.items)
	h.items = h.items[:min(len(h.items), maxItems)]
	sum := wire.Digest("holdings/1", struct {
		Head  wire.Hash
		Items []item
	}{r.ledger.Head().Hash, h.items})
	h.digest = digest(sum[:])
	return h
}

// nameOrder names a complete order by the keys that it bars, so that it does
// not matter which quorum signed it, and any other by its signatures.
func (r *Replica) nameOrder(o chain.Order, unlogged map[wire.Key]struct{}) orderItems {
	var items []item
	for _, key := range o.Keys {
		if _, ok := unlogged[key]; ok {
			items = append(items, itemOf('b', key, wire.Hash{}))
		} else if _, logged := r.ledger.Roster().Removed(key); !logged {
			items = nil
			break
		}
	}
	if len(items) > 0 {
		return orderItems{complete: true, items: items}
	}
	keys := wire.Digest("holdings/1", o.Keys)
	for _, s := range o.Sigs {
		items = append(items, itemOf('s', keys, s.Admin))
	}
	return orderItems{items: items}
}

func among(sorted []item, it item) bool {
	_, ok := slices.BinarySearch(sorted, it)
	return ok
}

func exceeds(ours, theirs []item) bool {
	return slices.ContainsFunc(ours, func(it item) bool { return !among(theirs, it) })
}

func (h *holdings) has(it item) bool { return among(h.items, it) }

// urgentBeyond returns the complete orders and the proofs that a peer lacks.
func (h *holdings) urgentBeyond(theirs []item) (b chain.Bundle) {
	for i, o := range h.orders {
		if o.complete && exceeds(o.items, theirs) {
			b.Orders = append(b.Orders, h.pending.Orders[i])
		}
	}
	for _, p := range h.pending.Proofs {
		if !among(theirs, proofItem(p)) {
			b.Proofs = append(b.Proofs, p)
		}
	}
	return b
}

// addBeyond adds to b what a peer lacks: all that is urgent, and then the rest,
// parents first, until the budget is spent.
func (h *holdings) addBeyond(b *chain.Bundle, theirs []item, budget int) {
	urgent := h.urgentBeyond(theirs)
	b.Orders, b.Proofs = append(b.Orders, urgent.Orders...), append(b.Proofs, urgent.Proofs...)
	for i := 0; i < len(h.orders) && budget > 0; i++ {
		if o := h.orders[i]; !o.complete && exceeds(o.items, theirs) {
			b.Orders = append(b.Orders, h.pending.Orders[i])
			budget -= len(wire.Encode(h.pending.Orders[i]))
		}
	}
	for i := 0; i < len(h.pending.Records) && budget > 0; i++ {
		rec := h.pending.Records[i]
		if !among(theirs, entryItem(rec.Entry.Header.Hash())) {
			b.Records = append(b.Records, rec)
			budget -= len(wire.Encode(rec))
			continue
		}
		for _, v := range rec.Votes {
			if !among(theirs, voteItem(v)) {
				b.Votes = append(b.Votes, v)
				budget -= len(wire.Encode(v))
			}
		}
	}
}

func setOf(keys []wire.Key) map[wire.Key]struct{} {
	if len(keys) == 0 {
		return nil
	}
	set := make(map[wire.Key]struct{}, len(keys))
	for _, key := range keys {
		set[key] = struct{}{}
	}
	return set
}
