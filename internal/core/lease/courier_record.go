package lease

import (
	"slices"
	"time"

	"qmesh/internal/base/wire"
)

// A storedErrand lets a courier restart on its way.
type storedErrand struct {
	_ struct{} `cbor:",toarray"`
	// Began is in Unix seconds. It only says when to give up, since each device judges the age of its own nonce.
	Began    int64
	Petition Petition
	Replies  []Reply
	Lists    []List
}

// packErrands returns nil if the last that it returned still holds.
func (k *Keeper) packErrands() []byte {
	c := &k.courier
	if !c.unsaved {
		return nil
	}
	c.unsaved = false
	var stored []storedErrand
	for _, e := range slices.Concat(c.done, c.unfinished()) {
		stored = append(stored, storedErrand{Began: k.now.Wall.Add(e.began - k.now.Boot).Unix(), Petition: e.petition, Replies: e.replies, Lists: e.lists})
	}
	return wire.Encode(stored)
}

// unpackErrands leaves out what it cannot read, which importing the request again brings back.
func (k *Keeper) unpackErrands() {
	stored, _ := wire.Decode[[]storedErrand](k.cfg.Stored.Errands)
	for _, s := range stored {
		root, _, err := s.Petition.merkle()
		age := max(0, k.now.Wall.Sub(time.Unix(s.Began, 0)))
		if err == nil && age < k.facts.length() {
			k.learnLists(&Renewal{Replies: s.Replies, Lists: s.Lists})
			k.courier.done = append(k.courier.done, &errand{petition: s.Petition, began: k.now.Boot - age, root: root, replies: s.Replies, lists: s.Lists})
		}
	}
	k.redoErrands()
}
