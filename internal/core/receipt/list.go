package receipt

import (
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// After a large removal a device signs one receipt for the whole list: for the root of a Merkle tree over its keys.
// A voucher that is asked about one key adds that key's path, so the receipt is verified without the list.

const (
	// listFormat is the first format of the log whose every device reads such a receipt.
	listFormat = 6
	// fewKeys is the longest list whose keys get a receipt each. Those fit one datagram.
	fewKeys = 8
	// maxSeen bounds the keys that a list's receipt leaves out, so that a full Batch fits its message.
	maxSeen, hintSize = 16, 4
	// maxLists is how many lists' trees a device keeps.
	maxLists = 4
)

// A Listing makes a receipt stand for each key of a list from which its device has accepted no packet.
// Its strings hold bytes, which keeps receipts comparable.
type Listing struct {
	Root wire.Hash
	// Seen holds the first bytes of each key that is left out. Those have receipts of their own.
	Seen string
	// Path is an encoded inclusion. It is not signed, and is empty in an Offer.
	Path string
}

// An inclusion shows that a key is in a list.
type inclusion struct {
	_           struct{} `cbor:",toarray"`
	Size, Index uint32
	Hashes      tlog.RecordProof
}

func (l Listing) leavesOut(key wire.Key) bool {
	for hint := range slices.Chunk([]byte(l.Seen), hintSize) {
		if slices.Equal(hint, key[:hintSize]) {
			return true
		}
	}
	return false
}

// covers reports whether a receipt with this listing, if it has one, stands for a key.
func (l Listing) covers(key wire.Key) bool {
	if l == (Listing{}) {
		return true
	}
	in, err := wire.Decode[inclusion]([]byte(l.Path))
	return err == nil && !l.leavesOut(key) && tlog.CheckRecord(in.Hashes, int64(in.Size), tlog.Hash(l.Root), int64(in.Index), tlog.RecordHash(key[:])) == nil
}

// Pack returns some receipts for one key with each list's path given only once.
func Pack(receipts []Signed) []Signed {
	packed, given := slices.Clone(receipts), map[wire.Hash]bool{}
	for i := range packed {
		if l := &packed[i].List; given[l.Root] {
			l.Path = ""
		} else {
			given[l.Root] = true
		}
	}
	return packed
}

// Unpack is the inverse of Pack.
func Unpack(packed []Signed) []Signed {
	receipts, paths := slices.Clone(packed), map[wire.Hash]string{}
	for i := range receipts {
		if l := &receipts[i].List; l.Path == "" {
			l.Path = paths[l.Root]
		} else {
			paths[l.Root] = l.Path
		}
	}
	return receipts
}

// A list is the keys of one large removal, in order, with their tree.
type list struct {
	keys   []wire.Key
	hashes []tlog.Hash
	root   wire.Hash
}

// ReadHashes implements tlog.HashReader. It never fails, and so nor does package tlog.
func (l *list) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		hashes[i] = l.hashes[index]
	}
	return hashes, nil
}

func newList(keys []wire.Key) *list {
	l := &list{keys: keys}
	for i := range keys {
		more, _ := tlog.StoredHashes(int64(i), keys[i][:], l)
		l.hashes = append(l.hashes, more...)
	}
	root, _ := tlog.TreeHash(int64(len(keys)), l)
	l.root = wire.Hash(root)
	return l
}

func (l *list) index(key wire.Key) (int, bool) {
	return slices.BinarySearchFunc(l.keys, key, wire.Key.Compare)
}

func (l *list) has(key wire.Key) bool {
	_, found := l.index(key)
	return found
}

// path returns the Listing.Path of one of the keys.
func (l *list) path(key wire.Key) string {
	i, _ := l.index(key)
	hashes, _ := tlog.ProveRecord(int64(len(l.keys)), int64(i), l)
	return string(wire.Encode(inclusion{Size: uint32(len(l.keys)), Index: uint32(i), Hashes: hashes}))
}

// listOf returns the large removal that a key was part of, or nil.
func (c *Service) listOf(key wire.Key) *list {
	if i := slices.IndexFunc(c.lists, func(l *list) bool { return l.has(key) }); i >= 0 {
		return c.lists[i]
	}
	if c.facts.RemovedWith == nil || c.facts.Roster.Format() < listFormat {
		return nil
	}
	keys := c.facts.RemovedWith(key)
	if len(keys) <= fewKeys {
		return nil
	}
	c.lists = slices.Insert(c.lists[:min(len(c.lists), maxLists-1)], 0, newList(keys))
	return c.lists[0]
}

// summarise returns what this device can sign of a whole list, and the keys that it must leave out. It fails if those are too many.
func (c *Service) summarise(l *list) (whole Signed, seen []wire.Key, ok bool) {
	whole.List.Root = l.root
	for _, key := range l.keys {
		if times := c.times(key); times.Last != 0 {
			seen = append(seen, key)
		} else {
			whole.Times.Barred, whole.Times.Started = max(whole.Times.Barred, times.Barred), max(whole.Times.Started, times.Started)
		}
	}
	if len(seen) > maxSeen || !lists.Every(l.keys, c.facts.Barred) {
		return Signed{}, seen, false
	}
	for _, key := range seen {
		whole.List.Seen += string(key[:hintSize])
	}
	return whole, seen, true
}
