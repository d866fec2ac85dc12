//go:build !js

package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"qmesh/internal/base/wire"
)

// The first two pages each hold a header, and frames follow.
const firstFrame = 2 * page

// layout names the version of the file. A later one keeps the header's size and checksum.
var layout = [8]byte([]byte("qmesh/2\n"))

// A header says where the records are.
type header struct {
	Layout [8]byte
	// Turn counts the headers that have been written, to the two pages in turn.
	Turn int64
	// Salt is new with each snapshot, so that no frame of an earlier one is taken for this one's.
	Salt int64
	// The snapshot lies from Start to SnapshotEnd, and the batches since from the next page to End.
	// All that is known to be durable. More batches may follow.
	Start, SnapshotEnd, End int64
}

const headerSize = 48 + crc32.Size

func (h header) encode() []byte {
	data, _ := binary.Append(nil, binary.BigEndian, h) // its size is fixed
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// headerPages spares an idle daemon, which reads the headers each second, most of its garbage.
var headerPages = sync.Pool{New: func() any { return new([page + headerSize]byte) }}

// readHeaders gives the zero header for one that is spoiled.
func readHeaders(f io.ReaderAt) (both [2]header, err error) {
	data := headerPages.Get().(*[page + headerSize]byte)
	defer headerPages.Put(data)
	n, err := f.ReadAt(data[:], 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return both, err
	}
	clear(data[n:])
	for i := range both {
		var h header
		stored := data[i*page:][:headerSize]
		if _, err := binary.Decode(stored, binary.BigEndian, &h); err != nil || !bytes.Equal(stored, h.encode()) {
			continue
		}
		if h.Layout != layout {
			return both, fmt.Errorf("%w: it has layout %q", wire.ErrNeedsUpgrade, bytes.TrimSpace(h.Layout[:]))
		}
		both[i] = h
	}
	return both, nil
}

// storedTurn returns the highest in a file, or bbolt's transaction, or 0 if it has no header.
func storedTurn(f io.ReaderAt) (int64, error) {
	both, err := readHeaders(f)
	if turn := max(both[0].Turn, both[1].Turn); turn > 0 || err != nil {
		return turn, err
	}
	meta, _, err := readBoltMeta(f)
	return meta.Transaction, err
}
