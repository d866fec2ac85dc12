package path

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"qmesh/internal/wire"
)

const (
	pieceHeader = 1 + 4 + 1 + 1
	// maxPartial packets can be in reassembly. Another replaces the oldest.
	maxPartial = 256
)

// split cuts a packet into even pieces that each fit limit. IP fragments would do
// the same job, but the networks that have small MTUs often drop those.
func split(packet []byte, limit int) [][]byte {
	count := (len(packet)-1)/(limit-pieceHeader) + 1
	serial := binary.BigEndian.AppendUint32(nil, rand.Uint32())
	var pieces [][]byte
	for part := range slices.Chunk(packet, (len(packet)-1)/count+1) {
		pieces = append(pieces, slices.Concat([]byte{typePiece}, serial, []byte{byte(len(pieces)), byte(count)}, part))
	}
	return pieces
}

type partialKey struct {
	route  route
	serial uint32
}

type partial struct {
	parts         [][]byte
	missing, size int
}

type reassembly struct {
	partials map[partialKey]*partial
	// order lists the keys in partials, oldest first.
	order []partialKey
}

// receivePiece returns the whole packet, if this piece completes one.
func (m *Mux) receivePiece(piece []byte, from origin) []byte {
	if len(piece) <= pieceHeader || piece[5] >= piece[6] || from.route.relay != nil {
		m.drop(wire.ErrMalformed)
		return nil
	}
	if from.peer == nil && !m.limits.source(m, from) {
		return nil
	}
	key := partialKey{from.route, binary.BigEndian.Uint32(piece[1:])}
	whole := m.pieces.add(key, int(piece[5]), int(piece[6]), piece[pieceHeader:])
	if whole != nil && whole[0] == typePiece {
		m.drop(wire.ErrMalformed)
		return nil
	}
	return whole
}

func (r *reassembly) add(key partialKey, index, count int, part []byte) []byte {
	p := r.partials[key]
	if p == nil {
		if r.partials == nil {
			r.partials = map[partialKey]*partial{}
		}
		if len(r.order) == maxPartial {
			r.discard(r.order[0])
		}
		p = &partial{parts: make([][]byte, count), missing: count}
		r.partials[key], r.order = p, append(r.order, key)
	}
	if count != len(p.parts) || p.parts[index] != nil || p.size+len(part) > maxPacket {
		return nil
	}
	p.parts[index], p.size = bytes.Clone(part), p.size+len(part)
	if p.missing--; p.missing > 0 {
		return nil
	}
	r.discard(key)
	return slices.Concat(p.parts...)
}

func (r *reassembly) discard(key partialKey) {
	delete(r.partials, key)
	r.order = slices.DeleteFunc(r.order, func(o partialKey) bool { return o == key })
}
