package packet

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"qmesh/internal/network/timing"
)

const (
	// maxPartial packets can be in reassembly. Another replaces the oldest, or its own source's oldest if that has maxPartialEach.
	maxPartial, maxPartialEach = 256, 16
	// askEvery is how often missing pieces are asked for, once none has come for timing.MinTimeout.
	askEvery = 100 * time.Millisecond
	// mostAsks in a row may bring nothing.
	mostAsks = 50
)

type partial[Source comparable] struct {
	from   Source
	serial uint32
	// grew is when a new piece last came.
	grew          time.Duration
	parts         [][]byte
	missing, size int
	// askAt is when to ask for the rest, or 0. asks counts the requests since it grew.
	askAt  time.Duration
	asks   int
	asked  bool
	joined bool
}

// A Joiner puts pieces together again. Its zero value is ready.
type Joiner[Source comparable] struct {
	// Asks makes Missing name the pieces that have not come.
	Asks bool
	// partials is oldest first.
	partials []*partial[Source]
}

// Add takes a piece, and returns the whole packet if that completes one.
func (j *Joiner[Source]) Add(now time.Duration, from Source, piece []byte) []byte {
	index, count, part := int(piece[5]), int(piece[6]), piece[pieceHeader:]
	p := j.find(now, from, SerialOf(piece), count)
	if count != len(p.parts) || p.size+len(part) > MaxSize {
		return nil
	}
	if p.asks = 0; p.parts[index] != nil || len(part) == 0 {
		return nil
	}
	p.parts[index], p.size, p.missing, p.grew = bytes.Clone(part), p.size+len(part), p.missing-1, now
	if !p.asked {
		p.askAt = now + timing.MinTimeout
	}
	if p.missing > 0 {
		return nil
	}
	whole := slices.Concat(p.parts...)
	if j.Asks { // a late copy of one piece must not have all the others asked for again
		clear(p.parts)
		p.missing, p.size, p.joined = count, 0, true
	} else {
		j.forget(p)
	}
	return whole
}

func (j *Joiner[Source]) find(now time.Duration, from Source, serial uint32, count int) *partial[Source] {
	j.partials = slices.DeleteFunc(j.partials, func(p *partial[Source]) bool { return now-p.grew > timing.AnswerWithin })
	var oldest *partial[Source]
	held := 0
	for _, p := range slices.Backward(j.partials) {
		if p.from != from {
			continue
		}
		if p.serial == serial {
			return p
		}
		oldest, held = p, held+1
	}
	if len(j.partials) == maxPartial {
		if held < maxPartialEach {
			oldest = j.partials[0]
		}
		j.forget(oldest)
	}
	p := &partial[Source]{from: from, serial: serial, grew: now, askAt: now + timing.MinTimeout, parts: make([][]byte, count), missing: count}
	j.partials = append(j.partials, p)
	return p
}

func (j *Joiner[Source]) forget(p *partial[Source]) {
	j.partials = slices.DeleteFunc(j.partials, func(o *partial[Source]) bool { return o == p })
}

// Missing gives send each request for missing pieces that is due. It returns when the next is, if any will be.
func (j *Joiner[Source]) Missing(now time.Duration, send func(to Source, request []byte)) (next time.Duration, more bool) {
	for _, p := range j.partials {
		if p.joined || p.asks == mostAsks {
			continue
		}
		if p.askAt <= now {
			p.askAt, p.asks, p.asked = now+askEvery, p.asks+1, true
			send(p.from, p.request())
		}
		if !more || p.askAt < next {
			next, more = p.askAt, true
		}
	}
	return next, more
}

func (p *partial[Source]) request() []byte {
	b := binary.BigEndian.AppendUint32([]byte{FirstRequest}, p.serial)
	for i, part := range p.parts {
		if part == nil {
			b = append(b, byte(i))
		}
	}
	return b
}

// Requested returns the indexes of the pieces that a datagram asks for, or nil if it is no such request.
func Requested(data []byte) (indexes []byte) {
	if len(data) > 1+4 && data[0] == FirstRequest {
		return data[1+4:]
	}
	return nil
}

// SerialOf returns the serial of a piece, or of a request for pieces.
func SerialOf(data []byte) uint32 { return binary.BigEndian.Uint32(data[1:]) }
