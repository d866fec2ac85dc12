package chain

import "qmesh/internal/base/wire"

// A pardon is no change, but admins approve and reject it by an id all the same.

// PardonID names the pardon of an admin. It changes with every authority entry,
// such as a thaw, so an approval never outlives the freeze that it was for.
func (l *Ledger) PardonID(admin wire.Key) wire.Hash {
	last := l.head.Header.Authority.Hash
	if l.head.Header.IsAuthority() {
		last = l.head.Hash
	}
	return PardonAfter(last, admin)
}

// PardonAfter is the PardonID while the entry with some hash is the last authority entry.
func PardonAfter(last wire.Hash, admin wire.Key) wire.Hash {
	return wire.Digest("pardon/1", [2]wire.Hash{last, wire.Hash(admin)})
}

// Pardons returns the ids of the pardons in a thaw that extends the head: one for each convict who stays an admin.
func (l *Ledger) Pardons(n *Node) (ids []wire.Hash) {
	for _, key := range n.Header.Convicts {
		if n.live() && n.Roster.Authority().IsAdmin(key) {
			ids = append(ids, l.PardonID(key))
		}
	}
	return ids
}
