package packet

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"qmesh/internal/network/timing"
)

const (
	pieceHeader = 1 + 4 + 1 + 1
	// maxPartial packets can be in reassembly. Another replaces the oldest.
	maxPartial = 256
)

// LinkPiece is the second byte of the serial in the pieces of a link's packet. A sender that draws it at random matches once in 256 times.
const LinkPiece = 0x51

// IsPiece reports whether a datagram is a well-formed part of a larger packet.
func IsPiece(data []byte) bool {
	return len(data) > pieceHeader && data[0] == FirstPiece && data[5] < data[6]
}

// Split cuts a packet into even pieces that each fit limit. IP fragments would do the same job, but
// the networks that have small MTUs often drop those. The serial's first byte shows the packet's lane, and its second whether it is a link's.
func Split(data []byte, limit int, serial uint32) [][]byte {
	count := (len(data)-1)/(limit-pieceHeader) + 1
	header := binary.BigEndian.AppendUint32([]byte{FirstPiece}, serial)
	header[1] += byte(LaneOf(data)) - header[1]%byte(Lanes)
	switch {
	case Parse(data, nil).Type == Link:
		header[2] = LinkPiece
	case header[2] == LinkPiece:
		header[2]++
	}
	var pieces [][]byte
	for part := range slices.Chunk(data, (len(data)-1)/count+1) {
		pieces = append(pieces, slices.Concat(header, []byte{byte(len(pieces)), byte(count)}, part))
	}
	return pieces
}

type partial[Source comparable] struct {
	from          Source
	serial        uint32
	began         time.Duration
	parts         [][]byte
	missing, size int
}

// A Joiner puts pieces together again. Its zero value is ready.
type Joiner[Source comparable] struct {
	// partials is oldest first.
	partials []*partial[Source]
}

// Add takes a piece, and returns the whole packet if that completes one.
func (j *Joiner[Source]) Add(now time.Duration, from Source, piece []byte) []byte {
	for len(j.partials) > 0 && now-j.partials[0].began > timing.AnswerWithin {
		j.partials = slices.Delete(j.partials, 0, 1)
	}
	serial, index, count, part := binary.BigEndian.Uint32(piece[1:]), int(piece[5]), int(piece[6]), piece[pieceHeader:]
	i := slices.IndexFunc(j.partials, func(p *partial[Source]) bool { return p.serial == serial && p.from == from })
	if i < 0 {
		if len(j.partials) == maxPartial {
			j.partials = slices.Delete(j.partials, 0, 1)
		}
		i = len(j.partials)
		j.partials = append(j.partials, &partial[Source]{from: from, serial: serial, began: now, parts: make([][]byte, count), missing: count})
	}
	p := j.partials[i]
	if count != len(p.parts) || p.parts[index] != nil || p.size+len(part) > MaxSize {
		return nil
	}
	p.parts[index], p.size, p.missing = bytes.Clone(part), p.size+len(part), p.missing-1
	if p.missing > 0 {
		return nil
	}
	j.partials = slices.Delete(j.partials, i, i+1)
	return slices.Concat(p.parts...)
}
