package signer

import (
	"slices"

	"qmesh/internal/chain"
	"qmesh/internal/roster"
	"qmesh/internal/secret"
	"qmesh/internal/wire"
)

// ID returns the id by which admins know a change. A removal is known by its
// keys, as its order is, so admins who each propose it approve the same thing.
func ID(c *roster.Change) wire.Hash { return name(c, c.ID()).public }

// A named change has with it what takes hashing to find out.
type named struct {
	*roster.Change
	id, public wire.Hash
	removal    bool    // it only removes devices
	undo       [8]byte // the nonce of the change that would undo it
}

func name(c *roster.Change, id wire.Hash) *named {
	n := &named{Change: c, id: id, public: id, removal: c.OnlyRemoves(), undo: undoNonce(id)}
	if n.removal {
		n.public = chain.RemovalID(slices.SortedFunc(slices.Values(c.Remove), wire.Key.Compare))
	}
	return n
}

// names remembers named changes by id.
type names map[wire.Hash]*named

func (known names) of(c *roster.Change, id wire.Hash) *named {
	if known[id] == nil {
		known[id] = name(c, id)
	}
	return known[id]
}

// intent hashes what a change does, without what tells two proposals of it apart.
func intent(c roster.Change) wire.Hash {
	if c.Nonce, c.Base = [8]byte{}, 0; rotates(&c) {
		c.Secret = &secret.Envelope{}
	} else {
		c.Secret = nil
	}
	return c.ID()
}

// rotates reports whether a change brings a group secret with no removal.
func rotates(c *roster.Change) bool { return c.Secret != nil && len(c.Remove) == 0 }

func touchesAdmins(c *roster.Change) bool {
	return len(c.AddAdmins)+len(c.DropAdmins) > 0 || c.Quorum != nil
}

func removed(r *roster.Roster, key wire.Key) bool {
	_, gone := r.Removed(key)
	return gone
}

func allRemoved(r *roster.Roster, keys []wire.Key) bool {
	return every(keys, func(key wire.Key) bool { return removed(r, key) })
}

func every[T any](items []T, ok func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !ok(item) })
}

func filter[T any](items []T, keep func(T) bool) []T {
	var kept []T
	for _, item := range items {
		if keep(item) {
			kept = append(kept, item)
		}
	}
	return kept
}

func among[T comparable](items, set []T) []T {
	in := setOf(set)
	return filter(items, func(item T) bool { return in[item] })
}

func without[T comparable](items, set []T) []T {
	in := setOf(set)
	return filter(items, func(item T) bool { return !in[item] })
}

func setOf[T comparable](items []T) map[T]bool {
	set := make(map[T]bool, len(items))
	for _, item := range items {
		set[item] = true
	}
	return set
}

func plain(changes []*named) []roster.Change {
	list := make([]roster.Change, len(changes))
	for i, c := range changes {
		list[i] = *c.Change
	}
	return list
}
