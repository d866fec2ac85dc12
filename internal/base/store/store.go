package store

import (
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"
)

// ErrUnreadable means that the disk refused a read. What it holds may be sound.
var ErrUnreadable = errors.New("the disk failed a read")

// A Reader sees every batch written so far, whether or not it is synced yet.
// The caller may keep what it returns, and must not change it.
type Reader interface {
	// Get returns nil for a key that is absent.
	Get(key string) ([]byte, error)
	// Scan yields the keys that start with prefix, in order. An error ends it.
	Scan(prefix string) iter.Seq2[Pair, error]
}

// A Lender is a Reader that can also spare its caller the copies.
type Lender interface {
	Reader
	// Lend calls step until it fails or wants no more. A value is good only until
	// that call returns.
	Lend(step func(get Getter) (more bool, err error)) error
}

// A Getter is like Reader.Get.
type Getter func(key string) ([]byte, error)

// A Pair is a key and its value.
type Pair struct {
	Key   string
	Value []byte
}

// A Batch reaches the disk whole or not at all, and after every earlier batch.
// A nil value deletes its key.
type Batch map[string][]byte

// Put sets a key. The caller must not change value afterwards.
func (b *Batch) Put(key string, value []byte) {
	if value == nil {
		value = []byte{}
	}
	b.Merge(Batch{key: value})
}

// Delete removes a key.
func (b *Batch) Delete(key string) { b.Merge(Batch{key: nil}) }

// Merge lays a later batch over b.
func (b *Batch) Merge(later Batch) {
	if *b == nil {
		*b = make(Batch, len(later))
	}
	maps.Copy(*b, later)
}

// Absorb is Merge for a batch that its owner gives up. It copies the smaller of the two.
func (b *Batch) Absorb(later Batch) {
	if len(later) <= len(*b) {
		maps.Copy(*b, later)
		return
	}
	for key, value := range *b {
		if _, replaced := later[key]; !replaced {
			later[key] = value
		}
	}
	*b = later
}

// within copies the writes whose keys start with prefix into out.
func (b Batch) within(prefix string, out Batch) {
	for key, value := range b {
		if strings.HasPrefix(key, prefix) {
			out[key] = value
		}
	}
}

// pairs yields what b sets, in order.
func (b Batch) pairs(yield func(Pair, error) bool) {
	for _, key := range slices.Sorted(maps.Keys(b)) {
		if b[key] != nil && !yield(Pair{key, b[key]}, nil) {
			return
		}
	}
}
