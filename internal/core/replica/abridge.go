package replica

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// A removal of thousands has one long list of keys, which comes with its first approval. Later approvals and
// the certificate are abridged: they name the list by its hash, and so travel as fast as those against one device.
// An abridged order has that hash twice in place of its keys, which no real order may. The reader puts
// the list back before it verifies anything.

const (
	// A list is long if it has more than longList keys.
	longList = 128
	// listLinger is how long a list is kept once nothing that waits names it, since copies of its certificate still come.
	listLinger = time.Minute
)

var errUnknownList = fmt.Errorf("%w: an order names a list of keys that this device does not hold", chain.ErrMissing)

func listID(keys []wire.Key) (id wire.Hash) {
	sum := sha256.New()
	for i := range keys {
		sum.Write(keys[i][:])
	}
	return wire.Hash(sum.Sum(nil))
}

// isLong leaves out the orders of format 3, which a release that cannot expand them reads too.
func isLong(o chain.Order) bool { return len(o.Keys) > longList && o.Named() }

func isAbridged(o chain.Order) bool { return len(o.Keys) == 2 && o.Keys[0] == o.Keys[1] }

// anyOrder reports whether some order in a bundle passes a test, be it loose or in a certificate.
func anyOrder(b chain.Bundle, test func(chain.Order) bool) bool {
	return slices.ContainsFunc(b.Orders, test) ||
		slices.ContainsFunc(b.Removals, func(c chain.RemovalCertificate) bool { return slices.ContainsFunc(c, test) })
}

// relist gives each order other keys. It leaves out one that gets none, and the certificate that holds it.
func relist(b chain.Bundle, keysFor func(chain.Order) []wire.Key) chain.Bundle {
	each := func(orders []chain.Order) (kept []chain.Order) {
		for _, o := range orders {
			if keys := keysFor(o); keys != nil {
				kept = append(kept, chain.Order{Keys: keys, Sigs: o.Sigs})
			}
		}
		return kept
	}
	certificates := b.Removals
	b.Orders, b.Removals = each(b.Orders), nil
	for _, c := range certificates {
		if kept := each(c); len(kept) == len(c) {
			b.Removals = append(b.Removals, kept)
		}
	}
	return b
}

// abridge names every long list by its hash.
func abridge(b chain.Bundle) chain.Bundle {
	return abridgeIf(b, func(wire.Hash) bool { return true })
}

// abridgeFor does so for the lists among a peer's items, and those that the bundle's own entries bring.
func abridgeFor(b chain.Bundle, theirs []item) chain.Bundle {
	return abridgeIf(b, func(list wire.Hash) bool {
		return among(theirs, listItem(list)) || listsIn(b.Records)[list].keys != nil
	})
}

// listsIn returns the long lists of the changes in some entries.
func listsIn(records []chain.Record) keyLists {
	found := keyLists{}
	for _, rec := range records {
		if len(rec.Entry.Body) <= longList*len(wire.Key{}) {
			continue
		}
		body, _ := rec.Entry.Open() // the ledger names any refusal
		for _, c := range body.Changes {
			if len(c.Remove) > longList {
				keys := slices.SortedFunc(slices.Values(c.Remove), wire.Key.Compare)
				found[listID(keys)] = keyList{keys: keys}
			}
		}
	}
	return found
}

func abridgeIf(b chain.Bundle, held func(list wire.Hash) bool) chain.Bundle {
	if !anyOrder(b, isLong) {
		return b
	}
	return relist(b, func(o chain.Order) []wire.Key {
		if id := listID(o.Keys); isLong(o) && held(id) {
			return []wire.Key{wire.Key(id), wire.Key(id)}
		}
		return o.Keys
	})
}

// keyLists holds the long lists that a device can expand, by hash. The fast path shares it, so it is replaced and never changed.
type keyLists map[wire.Hash]keyList

type keyList struct {
	keys  []wire.Key
	until time.Duration
}

// expand undoes abridge, and names a list for whose lack it has left something out, if any.
// It adds no more keys than a message could have held, so that a small one cannot cost more than a large one.
func (held keyLists) expand(b chain.Bundle) (_ chain.Bundle, added int, lacked *wire.Hash) {
	if !anyOrder(b, isAbridged) {
		return b, 0, nil
	}
	brought := sync.OnceValue(func() keyLists { return listsIn(b.Records) })
	b = relist(b, func(o chain.Order) []wire.Key {
		if !isAbridged(o) {
			return o.Keys
		}
		id := wire.Hash(o.Keys[0])
		keys := held[id].keys
		if keys == nil {
			keys = brought()[id].keys
		}
		if keys == nil || added+len(keys) > chain.MaxOrderList {
			lacked = &id
			return nil
		}
		added += len(keys)
		return keys
	})
	return b, added, lacked
}

// reviewLists takes in the lists of what waits, and drops those that have lingered.
func (r *Replica) reviewLists() {
	next := keyLists{}
	for id, list := range r.lists {
		if r.now.Boot < list.until {
			next[id] = list
		}
	}
	for id, keys := range r.holdings().lists {
		next[id] = keyList{keys, r.now.Boot + listLinger}
	}
	if !maps.EqualFunc(next, r.lists, func(_, _ keyList) bool { return true }) {
		r.republish()
	}
	r.lists = next
}
