package lease

import (
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A grant names a long list of barred keys by its digest. A connected device whose own list differs soon gets
// another grant, but a carried one must count whatever the log has done meanwhile. So the list travels
// with it, and the grant counts at any device that bars all of those keys.

// A List is the keys that a Frontier's Digest stands for, in order. It proves itself by that digest.
type List []wire.Key

func (l List) digest() wire.Hash { return wire.Digest("standing/1", []wire.Key(l)) }

// A ListPart holds the keys of a List from an offset. With no keys, it asks for them.
type ListPart struct {
	_      struct{} `cbor:",toarray"`
	Digest wire.Hash
	Offset uint32
	Keys   []wire.Key
}

// A partialList is the start of the List that one peer is sending.
type partialList struct {
	digest wire.Hash
	keys   List
}

// maxLists bounds the lists that a device keeps of those that its relays have sent.
const maxLists = 8

// list returns the keys that a digest stands for, or nil if the device does not know them.
func (k *Keeper) list(digest wire.Hash) List {
	if digest != (wire.Hash{}) && digest == k.facts.Frontier.Digest {
		return slices.SortedFunc(slices.Values(k.cfg.Unlogged()), wire.Key.Compare)
	}
	return k.facts.lists[digest]
}

// listsFor returns the lists that some grants name.
func (k *Keeper) listsFor(replies []Reply) (lists []List) {
	seen := map[wire.Hash]bool{}
	for _, r := range replies {
		digest := r.Grant.Frontier.Digest
		if list := k.list(digest); list != nil && !seen[digest] {
			lists, seen[digest] = append(lists, list), true
		}
	}
	return lists
}

// learnLists takes in the lists that a renewal's grants name, and ignores any others.
func (k *Keeper) learnLists(renewal *Renewal) {
	for _, list := range renewal.Lists {
		digest := list.digest()
		if slices.ContainsFunc(renewal.Replies, func(r Reply) bool { return r.Grant.Frontier.Digest == digest }) {
			k.facts.lists[digest] = list
		}
	}
}

func (k *Keeper) sendList(to wire.Key, digest wire.Hash, offset uint32) {
	if list := k.facts.lists[digest]; int64(offset) < int64(len(list)) {
		rest := list[offset:]
		k.send(to, Message{List: &ListPart{Digest: digest, Offset: offset, Keys: rest[:min(len(rest), maxNamed)]}})
	}
}

// toldList answers a request for part of a list, or takes a part and asks for the next.
// Each delivery of the grants brings the first part again, which resumes after a loss.
func (k *Keeper) toldList(from wire.Key, p *ListPart) error {
	switch {
	case len(p.Keys) > maxNamed || p.Offset > roster.MaxMembers:
		return fmt.Errorf("%w: list of barred keys", wire.ErrOversized)
	case len(p.Keys) == 0:
		k.sendList(from, p.Digest, p.Offset)
		return nil
	case k.list(p.Digest) != nil || !slices.Contains(k.siteRelays(), from):
		return nil
	}
	got := k.courier.partial[from]
	if got.digest != p.Digest {
		got = partialList{digest: p.Digest}
	}
	if int(p.Offset) == len(got.keys) {
		got.keys = append(got.keys, p.Keys...)
	} else if p.Offset != 0 {
		return nil // a repeat
	}
	if got.keys.digest() != p.Digest {
		k.courier.partial[from] = got
		k.send(from, Message{List: &ListPart{Digest: p.Digest, Offset: uint32(len(got.keys))}})
		return nil
	}
	delete(k.courier.partial, from)
	if len(k.facts.lists) >= maxLists {
		clear(k.facts.lists)
	}
	k.facts.lists[p.Digest] = got.keys
	k.releaseGrants()
	return nil
}
