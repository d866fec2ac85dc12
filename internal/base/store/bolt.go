//go:build !js

package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/fnv"
	"io"

	"qmesh/internal/base/wire"
)

// The first four releases kept the records in a bbolt file, each followed by a checksum. This reads one
// where it lies, and the first commit converts it, as a snapshot. bbolt itself would need a lock of its
// own on the file, could not say where a value is, and ends the process on some damage.

const (
	boltBucket, boltMagic = "qmesh/1", 0xED0CDAED
	// A page's header, each of its elements and a bucket's header have the same size.
	boltHeader                         = 16
	boltBranch, boltLeaf, boltFreeList = 0x01, 0x02, 0x10
	boltMetaSize                       = 80
)

var native = binary.NativeEndian

// A boltMeta starts each of the first two pages.
type boltMeta struct {
	_                     [boltHeader]byte
	Magic, _, PageSize, _ uint32
	Root, _, FreeList     uint64
	Pages                 uint64
	Transaction           int64
	Checksum              uint64
}

// readBoltMeta returns the newer of the two and where it is, or zero if neither is whole.
func readBoltMeta(f io.ReaderAt) (newest boltMeta, stored span, err error) {
	for at := int64(0); at <= 64<<10; at = max(2*at, page) {
		var m boltMeta
		data, sum := make([]byte, boltMetaSize), fnv.New64a()
		if _, err := f.ReadAt(data, at); err != nil && !errors.Is(err, io.EOF) {
			return m, stored, err
		}
		_, _ = binary.Decode(data, native, &m) // their sizes are the same
		sum.Write(data[boltHeader : boltMetaSize-8])
		whole, inPlace := m.Magic == boltMagic && m.Checksum == sum.Sum64(), at == 0 || at == int64(m.PageSize)
		if whole && inPlace && m.Transaction > newest.Transaction {
			newest, stored = m, span{data, at}
		}
	}
	return newest, stored, nil
}

func (j *journal) loadBolt() error {
	meta, stored, err := readBoltMeta(j.reader)
	switch j.bolt = int64(meta.PageSize); {
	case err != nil:
		return err
	case j.bolt < page:
		return fmt.Errorf("%w: it has no header", wire.ErrDamaged)
	case uint64(j.size/j.bolt) < meta.Pages:
		return errCutShort
	}
	end := int64(meta.Pages) * j.bolt
	j.header = header{Turn: meta.Transaction, SnapshotEnd: end, End: end}
	// After a sync, the newer meta page is copied over the other, with that one's number.
	native.PutUint64(stored.data, uint64(1-stored.at/j.bolt))
	j.doubted = []span{{}, {stored.data, j.bolt - stored.at}}
	if stored.at == page {
		j.kept = 1
	}
	tree := boltTree{file: j.reader, pageSize: j.bolt, used: make([]bool, meta.Pages)}
	var bucket span
	err = tree.walk(meta.Root, func(key []byte, value span) error {
		if string(key) == boltBucket {
			bucket = value
		}
		return nil
	})
	if err != nil {
		return err
	} else if len(bucket.data) < boltHeader {
		return fmt.Errorf("%w: it holds no qmesh data", wire.ErrDamaged)
	}
	if err := j.loadBoltBucket(&tree, bucket); err != nil {
		return err
	}
	return tree.checkFree(meta.FreeList)
}

func (j *journal) loadBoltBucket(tree *boltTree, bucket span) (err error) {
	var sum uint32
	var last []byte
	visit := func(key []byte, stored span) error {
		n := len(stored.data) - crc32.Size
		if n < 0 || binary.BigEndian.Uint32(stored.data[n:]) != checksum(key, stored.data[:n]) || bytes.Compare(last, key) >= 0 {
			return damagedAt(stored.at)
		}
		j.changed[string(key)] = extentOf(stored.data[:n], stored.at)
		sum, last = sum+binary.BigEndian.Uint32(stored.data[n:]), key
		return nil
	}
	if root := native.Uint64(bucket.data); root != 0 {
		err = tree.walk(root, visit)
	} else { // a small bucket holds its one page
		err = tree.walkPage(span{bucket.data[boltHeader:], bucket.at + boltHeader}, visit)
	}
	// The fourth release keeps the sum of the checksums in the bucket's sequence number, beside the transaction that wrote it.
	checksum := native.Uint64(bucket.data[8:])
	if kept := uint32(checksum>>32) == uint32(j.header.Turn); err == nil && kept && uint32(checksum) != sum {
		return fmt.Errorf("%w: records are missing", wire.ErrDamaged)
	}
	return err
}

// A boltTree accounts for each page once, since no checksum covers the links between them.
type boltTree struct {
	file     io.ReaderAt
	pageSize int64
	used     []bool
}

var errNoTree = fmt.Errorf("%w: its pages do not form a tree", wire.ErrDamaged)

func (t *boltTree) claim(id uint64) bool {
	if id < 2 || id >= uint64(len(t.used)) || t.used[id] {
		return false
	}
	t.used[id] = true
	return true
}

// read claims a page, with those that it runs on into.
func (t *boltTree) read(id uint64) (span, error) {
	p := span{make([]byte, boltHeader), int64(id) * t.pageSize}
	if !t.claim(id) {
		return p, errNoTree
	}
	if _, err := t.file.ReadAt(p.data, p.at); err != nil {
		return p, err
	}
	overflow := uint64(native.Uint32(p.data[12:]))
	for i := range overflow {
		if !t.claim(id + 1 + i) {
			return p, errNoTree
		}
	}
	p.data = make([]byte, int64(1+overflow)*t.pageSize)
	_, err := t.file.ReadAt(p.data, p.at)
	return p, err
}

func (t *boltTree) walk(id uint64, visit func(key []byte, value span) error) error {
	p, err := t.read(id)
	if err != nil {
		return err
	}
	return t.walkPage(p, visit)
}

func (t *boltTree) walkPage(p span, visit func(key []byte, value span) error) (err error) {
	size := int64(len(p.data))
	if size < boltHeader {
		return errNoTree
	}
	kind, end := native.Uint16(p.data[8:]), boltHeader*(1+int64(native.Uint16(p.data[10:])))
	if end > size || kind != boltBranch && kind != boltLeaf {
		return errNoTree
	}
	for at := int64(boltHeader); at < end && err == nil; at += boltHeader {
		element := p.data[at:]
		if kind == boltBranch {
			err = t.walk(native.Uint64(element[8:]), visit)
			continue
		}
		key := at + int64(native.Uint32(element[4:]))
		value := key + int64(native.Uint32(element[8:]))
		next := value + int64(native.Uint32(element[12:]))
		if next > size {
			return errNoTree
		}
		err = visit(p.data[key:value], span{p.data[value:next], p.at + value})
	}
	return err
}

// checkFree fails unless the list of free pages holds just those that the tree does not, so no branch has been lost.
func (t *boltTree) checkFree(list uint64) error {
	p, err := t.read(list)
	if err != nil {
		return err
	}
	wrong := fmt.Errorf("%w: its list of free pages is wrong", wire.ErrDamaged)
	count, ids := uint64(native.Uint16(p.data[10:])), p.data[boltHeader:]
	if count == 0xffff { // the list starts with its length
		count, ids = native.Uint64(ids), ids[8:]
	}
	if native.Uint16(p.data[8:]) != boltFreeList || count > uint64(len(ids)/8) {
		return wrong
	}
	for i := range count {
		if !t.claim(native.Uint64(ids[8*i:])) {
			return wrong
		}
	}
	for id := range uint64(len(t.used)) {
		if t.claim(id) {
			return wrong
		}
	}
	return nil
}
