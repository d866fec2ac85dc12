// Package trie keeps sets of records in persistent Merkle tries. A change copies one leaf and the path to it, and a leaf
// is the very bytes that are hashed, stored and sent, so a set takes little more memory than its records.
//
//	branch: 1, and the hashes of four children. An empty child's hash is zero.
//	leaf:   0, and its records in order, each after its length as a varint.
//
// The shape follows from the records alone, so equal sets have equal hashes.
package trie

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sync/atomic"

	"qmesh/internal/base/wire"
)

const (
	fanout, digitBits = 4, 2
	// Bits is how many bits of a key's place choose its leaf, at most.
	Bits     = 20
	maxDepth = Bits / digitBits

	leafTag, branchTag = 0, 1
	// placeSize is the least length of a key.
	placeSize = 8
)

// A Schema describes one set's records. Their keys must begin with evenly spread bits.
type Schema struct {
	// A record's key starts after Skip bytes. It has KeySize bytes, or fewer if the record ends first.
	Skip, KeySize int
	// Rotate is how far the key's first byte is turned left, to give the order.
	Rotate int
	// LeafSize is how many bytes of records make a leaf split.
	LeafSize int
}

// Place returns where a key lies in the set's order.
func (s *Schema) Place(key []byte) uint64 {
	return uint64(bits.RotateLeft8(key[0], s.Rotate))<<56 | binary.BigEndian.Uint64(key)<<8>>8
}

func (s *Schema) key(record []byte) []byte { return record[s.Skip:min(len(record), s.Skip+s.KeySize)] }

func (s *Schema) compare(a, b []byte) int {
	if order := cmp.Compare(s.Place(a), s.Place(b)); order != 0 {
		return order
	}
	return bytes.Compare(a, b)
}

// fits reports whether a node's records belong in one leaf.
func (s *Schema) fits(n *node, depth int) bool {
	return n.size <= s.LeafSize || n.count == 1 || depth == maxDepth
}

func digit(place uint64, depth int) int { return int(place << (digitBits * depth) >> (64 - digitBits)) }

type state uint8

const (
	final   state = iota // it has its hash, and never changes
	draft                // it belongs to one Set, which changes it in place
	missing              // an Assembly knows only its hash, and kids[0] is what stood there before
	partial              // a branch with a missing node below it
)

// A node is nil if it has no records.
type node struct {
	kids        [fanout]*node
	leaf        []byte // nil in a branch
	memos       atomic.Pointer[memo]
	hash        wire.Hash
	size, count int
	state       state
}

func (n *node) sum() *node {
	n.size, n.count = 0, 0
	for _, kid := range n.kids {
		if kid != nil {
			n.size, n.count = n.size+kid.size, n.count+kid.count
		}
	}
	return n
}

func (n *node) digest() (hash wire.Hash) {
	if n != nil {
		hash = n.hash
	}
	return hash
}

// kid is nil unless n is a branch.
func (n *node) kid(i int) *node {
	if n == nil || n.state == missing {
		return nil
	}
	return n.kids[i]
}

func (n *node) encode() []byte {
	if n.leaf != nil {
		return n.leaf
	}
	data := append(make([]byte, 0, branchSize), branchTag)
	for _, kid := range n.kids {
		hash := kid.digest()
		data = append(data, hash[:]...)
	}
	return data
}

const branchSize = 1 + fanout*sha256.Size

func hashOf(data []byte) (sum wire.Hash) {
	h := sha256.New()
	h.Write([]byte("qmesh/trie/1\x00"))
	h.Write(data)
	h.Sum(sum[:0])
	return sum
}

func (n *node) finalize() {
	if n == nil || n.state != draft {
		return
	}
	for _, kid := range n.kids {
		kid.finalize()
	}
	if cap(n.leaf) > len(n.leaf)+len(n.leaf)/8 {
		n.leaf = slices.Clone(n.leaf)
	}
	n.leaf = slices.Clip(n.leaf)
	n.hash, n.state = hashOf(n.encode()), final
}

// A Set holds at most one record for each key. Once it is final any goroutine may read it, and a copy of it changes apart.
type Set struct {
	schema *Schema
	root   *node
}

// New returns a final set of some records, of which it keeps one for each key.
func New(schema *Schema, records ...[]byte) Set {
	items := make([]item, len(records))
	for i, record := range records {
		items[i].record = record
	}
	order := func(a, b item) int { return schema.compare(schema.key(a.record), schema.key(b.record)) }
	slices.SortFunc(items, order)
	s := Set{schema, schema.build(slices.CompactFunc(items, func(a, b item) bool { return order(a, b) == 0 }), 0)}
	s.Finalize()
	return s
}

// Finalize ends a series of changes.
func (s Set) Finalize() { s.root.finalize() }

// Len returns the number of records.
func (s Set) Len() int {
	if s.root == nil {
		return 0
	}
	return s.root.count
}

// Size returns the bytes that the records take.
func (s Set) Size() int {
	if s.root == nil {
		return 0
	}
	return s.root.size
}

// Leaf returns a cursor before the records of one leaf, which has all those whose places share their first Bits with place.
func (s Set) Leaf(place uint64) Cursor {
	n := s.root
	for depth := 0; n != nil && n.leaf == nil; depth++ {
		n = n.kids[digit(place, depth)]
	}
	return n.cursor()
}

// Get finds the record that has a key.
func (s Set) Get(key []byte) (Cursor, bool) {
	c := s.Leaf(s.schema.Place(key))
	found := c.seek(s.schema, key)
	return c, found
}

// All yields every record, in order.
func (s Set) All() iter.Seq[Cursor] {
	return func(yield func(Cursor) bool) { s.root.each(yield) }
}

// Under yields, in order, the records whose places begin with the same bits as place.
func (s Set) Under(place uint64, bits int) iter.Seq[Cursor] {
	return func(yield func(Cursor) bool) {
		n := s.root
		for depth := 0; n != nil && n.leaf == nil && depth < bits/digitBits; depth++ {
			n = n.kids[digit(place, depth)]
		}
		n.each(func(c Cursor) bool { return (s.schema.Place(s.schema.key(c.Record))^place)>>(64-bits) != 0 || yield(c) })
	}
}

// Beyond yields the records of each leaf that old does not share. Among them are all those that old lacks.
func (s Set) Beyond(old Set) iter.Seq[Cursor] {
	return func(yield func(Cursor) bool) {
		differ(s.root, old.root, 0, func(_ int, n *node) bool { return n == nil || n.leaf == nil || n.each(yield) })
	}
}

// Lacked yields the records of s that another set lacks, or has otherwise. It reads each leaf that they do not share once.
func (s Set) Lacked(by Set) iter.Seq[Cursor] {
	return func(yield func(Cursor) bool) {
		var theirs Cursor
		for ours := range s.Beyond(by) {
			if theirs.Next() && bytes.Equal(theirs.Record, ours.Record) {
				continue
			}
			var found bool
			if theirs, found = by.Get(s.schema.key(ours.Record)); found && bytes.Equal(theirs.Record, ours.Record) {
				continue
			}
			if !yield(ours) {
				return
			}
		}
	}
}

// Equal reports whether two final sets hold the same records.
func (s Set) Equal(o Set) bool { return s.root.digest() == o.root.digest() }

func (n *node) each(yield func(Cursor) bool) bool {
	if n != nil && n.leaf == nil {
		return n.kids[0].each(yield) && n.kids[1].each(yield) && n.kids[2].each(yield) && n.kids[3].each(yield)
	}
	for c := n.cursor(); c.Next(); {
		if !yield(c) {
			return false
		}
	}
	return true
}

// differ visits each position at which two tries differ, parents first, with what n has there.
func differ(n, old *node, index int, visit func(int, *node) bool) bool {
	if n.digest() == old.digest() || n != nil && n.state == missing {
		return true
	}
	more := visit(index, n)
	for i := 0; i < fanout && more; i++ {
		more = differ(n.kid(i), old.kid(i), kidIndex(index, i), visit)
	}
	return more
}
