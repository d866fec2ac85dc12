//go:build !js

package store

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/bbolt"

	"qmesh/internal/base/wire"
)

// A census accounts for each page of the file once. bbolt's Tx.Check does the same, but on a goroutine
// of its own, where a spoiled length or link ends the process, and it fails on a torn meta page.
type census struct {
	db   *DB
	tx   *bbolt.Tx
	used []bool
}

// verifyPages checks the tree's links, and the list of free pages. Neither has a checksum.
func (db *DB) verifyPages(tx *bbolt.Tx) error {
	c := census{db, tx, make([]bool, tx.Size()/int64(db.pageSize))}
	for _, b := range []*bbolt.Bucket{tx.Cursor().Bucket(), tx.Bucket(bucket)} {
		if root := uint64(b.Root()); root != 0 && !c.tree(root) { // a small bucket has no page of its own
			return fmt.Errorf("%w: its pages do not form a tree", wire.ErrDamaged)
		}
	}
	var free, lists, lost int
	for id := 2; id < len(c.used); id++ {
		switch page, _ := tx.Page(id); {
		case c.used[id]:
		case page.Type == "free":
			free++
		case page.Type == "freelist" && c.claim(page.ID, page.OverflowCount):
			lists++
		default:
			lost++
		}
	}
	if lost > 0 || lists != 1 || free != db.bolt.Stats().FreePageN {
		return fmt.Errorf("%w: its list of free pages is wrong", wire.ErrDamaged)
	}
	return nil
}

// claim counts a page with those that it runs on into, and reports whether all exist and were neither used nor free.
func (c *census) claim(first, overflow int) bool {
	for id := first; id <= first+overflow; id++ {
		if page, _ := c.tx.Page(id); page == nil || page.Type == "free" || c.used[id] {
			return false
		}
		c.used[id] = true
	}
	return true
}

// tree claims a page and all below it.
func (c *census) tree(id uint64) bool {
	// A branch's header is followed by an element for each child, which ends in that child's number.
	const header, element, child = 16, 16, 8
	if id < 2 || id >= uint64(len(c.used)) {
		return false
	}
	page, _ := c.tx.Page(int(id))
	if !c.claim(page.ID, page.OverflowCount) {
		return false
	}
	if page.Type != "branch" {
		return page.Type == "leaf"
	}
	elements := make([]byte, page.Count*element)
	_, err := c.db.file.ReadAt(elements, int64(id)*int64(c.db.pageSize)+header)
	for ; len(elements) > 0 && err == nil; elements = elements[element:] {
		if !c.tree(binary.NativeEndian.Uint64(elements[child:])) {
			return false
		}
	}
	return err == nil
}
