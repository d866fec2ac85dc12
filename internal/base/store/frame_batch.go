//go:build !js

package store

import (
	"bufio"
	"io"
	"slices"
	"strings"
)

// A batchFrame is a batch's frame, which is never held whole. A removal of hundreds
// changes megabytes of the membership, and a copy of those would cost a small device a collection.
type batchFrame struct {
	records []Pair // in order, with nil for a deleted value
	size    int64
}

// writeSize is the most of a frame that is copied at a time.
const writeSize = 64 << 10

func frameOf(batch Batch) batchFrame {
	f := batchFrame{records: make([]Pair, 0, len(batch)), size: frameHeader}
	for key, value := range batch {
		f.records = append(f.records, Pair{key, value})
	}
	slices.SortFunc(f.records, func(a, b Pair) int { return strings.Compare(a.Key, b.Key) })
	for piece := range f.pieces {
		f.size += int64(len(piece))
	}
	return f
}

// pieces lends all that follows the header.
func (f batchFrame) pieces(yield func([]byte) bool) {
	var lead []byte
	for _, r := range f.records {
		if lead = appendLead(lead[:0], r.Key, r.Value); !yield(lead) || !yield(r.Value) {
			return
		}
	}
}

func (f batchFrame) writeTo(w io.Writer, mark int64) error {
	out, header := bufio.NewWriterSize(w, int(min(f.size, writeSize))), newFrame(0)
	header.putHeader(mark, f.size, f.pieces)
	_, _ = out.Write(header) // Flush returns the first error
	for piece := range f.pieces {
		_, _ = out.Write(piece)
	}
	return out.Flush()
}

// index notes where each value lies, once the frame has been written at an offset.
func (f batchFrame) index(changed map[string]extent, at int64) {
	var lead []byte
	at += frameHeader
	for _, r := range f.records {
		lead = appendLead(lead[:0], r.Key, r.Value)
		var e extent
		if at += int64(len(lead)); r.Value != nil {
			e = extentOf(r.Value, at)
		}
		changed[r.Key], at = e, at+int64(len(r.Value))
	}
}
