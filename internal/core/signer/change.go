package signer

import (
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/secret"
	"qmesh/internal/core/signer/safety"
)

// ID returns the id by which admins know a change. A removal is known by its
// keys, as its order is, so admins who each propose it approve the same thing.
func ID(c *roster.Change) wire.Hash { return safety.ID(c) }

// A named change has with it what takes hashing to find out.
type named struct {
	*roster.Change
	id, public wire.Hash
	removal    bool // it only removes devices
}

func name(c *roster.Change, id wire.Hash) *named {
	n := &named{Change: c, id: id, public: id, removal: c.OnlyRemoves()}
	if n.removal {
		n.public = safety.ID(c)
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

// rotates reports whether a change brings a group secret with no removal.
func rotates(c *roster.Change) bool { return c.Secret != nil && len(c.Remove) == 0 }

func plain(changes []*named) []roster.Change {
	list := make([]roster.Change, len(changes))
	for i, c := range changes {
		list[i] = *c.Change
	}
	return list
}

// Intent hashes what a change does, without what tells two proposals of it apart.
func Intent(c roster.Change) wire.Hash {
	c.Nonce, c.Base, c.Seen = [8]byte{}, 0, 0
	c.Reason, c.Made, c.Follows = "", 0, nil
	c.Revives, c.FirstLogged, c.Warrant = nil, 0, nil
	c.KeepOpen, c.Releases = nil, nil
	c.Close = c.Close && c.ID() == (&roster.Change{Close: true}).ID() // beside anything else, the tool has added it
	if rotates(&c) {
		c.Secret = &secret.Envelope{}
	} else {
		c.Secret = nil
	}
	return c.ID()
}
