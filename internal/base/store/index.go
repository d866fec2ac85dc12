//go:build !js

package store

import (
	"io"
	"maps"
	"slices"
	"strings"
)

// An index finds the records in a file. Its memory does not grow with their number, apart
// from two keys for each block: a snapshot is due once many keys have changed.
type index struct {
	// blocks make up the snapshot, in key order.
	blocks []block
	// changed holds the values since. That of a deleted key is zero.
	changed map[string]extent
}

// A block is a frame of a snapshot.
type block struct {
	first, last string
	extent
}

func (x *index) addBlock(f frame, at int64) {
	var first, last []byte
	for r := range f.records() {
		if last = r.key; first == nil {
			first = r.key
		}
	}
	x.blocks = append(x.blocks, block{string(first), string(last), extentOf(f, at)})
}

func (x *index) addBatch(f frame, at int64) {
	for r := range f.records() {
		var e extent
		if r.value != nil {
			e = extentOf(r.value, at+r.valueAt)
		}
		x.changed[string(r.key)] = e
	}
}

// from returns the blocks that have a key, or later ones.
func (x *index) from(key string) []block {
	i, _ := slices.BinarySearchFunc(x.blocks, key, func(b block, key string) int { return strings.Compare(b.last, key) })
	return x.blocks[i:]
}

// A heldBlock is the last that was read, since keys often come in order.
type heldBlock struct {
	extent
	frame frame
}

// get may return a part of the held block.
func (x *index) get(f io.ReaderAt, key string, held *heldBlock) ([]byte, error) {
	if e, changed := x.changed[key]; e.at != 0 {
		return e.read(f)
	} else if changed {
		return nil, nil
	}
	blocks := x.from(key)
	if len(blocks) == 0 || key < blocks[0].first {
		return nil, nil
	}
	if b := blocks[0]; held.extent != b.extent {
		data, err := b.read(f)
		if err != nil {
			return nil, err
		}
		*held = heldBlock{b.extent, data}
	}
	for r := range held.frame.records() {
		if string(r.key) == key {
			return r.value, nil
		}
	}
	return nil, nil
}

// each visits, in order, the keys that start with prefix once a batch of such keys is laid over the file.
// It only lends each value.
func (x *index) each(f io.ReaderAt, prefix string, over Batch, visit func(key string, value []byte) error) error {
	newer := slices.Collect(maps.Keys(over))
	for key := range x.changed {
		if _, hidden := over[key]; !hidden && strings.HasPrefix(key, prefix) {
			newer = append(newer, key)
		}
	}
	slices.Sort(newer)
	visitNewer := func(count int) (err error) {
		for _, key := range newer[:count] {
			value, ok := over[key]
			if !ok {
				value, err = x.get(f, key, nil)
			}
			if value != nil {
				err = visit(key, value)
			}
			if err != nil {
				return err
			}
		}
		newer = newer[count:]
		return nil
	}
	err := x.eachOfSnapshot(f, prefix, func(key string, value []byte) error {
		earlier, replaced := slices.BinarySearch(newer, key)
		if err := visitNewer(earlier); err != nil || replaced {
			return err
		}
		return visit(key, value)
	})
	if err != nil {
		return err
	}
	return visitNewer(len(newer))
}

func (x *index) eachOfSnapshot(f io.ReaderAt, prefix string, visit func(key string, value []byte) error) (err error) {
	var data []byte
	for _, b := range x.from(prefix) {
		if b.first > prefix && !strings.HasPrefix(b.first, prefix) {
			break
		}
		if data, err = b.readInto(data, f); err != nil {
			return err
		}
		for r := range frame(data).records() {
			if key := string(r.key); strings.HasPrefix(key, prefix) {
				if err := visit(key, r.value); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// recordOverhead is more than a record adds to its key and value, with the frames that it may begin.
const recordOverhead = 64

// changedBytes is at least the room that the changed records take.
func (x *index) changedBytes() (size int64) {
	for key, e := range x.changed {
		size += int64(len(key)) + int64(e.size) + recordOverhead
	}
	return size
}

// bytes is at least the room that a batch's records take.
func (b Batch) bytes() (size int64) {
	for key, value := range b {
		size += int64(len(key) + len(value) + recordOverhead)
	}
	return size
}
