package repair

import (
	"bytes"
	"encoding/binary"
	"sync"
	"time"

	"github.com/klauspost/reedsolomon"

	"qmesh/internal/device/tunnel/wg"
)

// Parity is a Reed-Solomon code over a block of sealed messages whose counters lie in a row. So it reveals nothing,
// and what is rebuilt from it must open like any other message. A message's shard is the length of its body, and the body.
// A parity message is no longer than the longest of its block, since it has a transport message's header with this for a counter:
//
//	the first counter's low 3 bytes | the block's size | the shard's number | 0xff | the shard's first 2 bytes

const (
	// A block has up to blockSize messages and MaxParity shards of parity.
	blockSize, MaxParity = 64, 16
	// These are places in a parity message. No session lives to have a counter with the mark.
	firstAt, sizeAt, numberAt, markAt, shardAt = 8, 11, 12, 13, 14
	mark, counterMask                          = 0xff, 1<<24 - 1
	lengthSize                                 = wg.HeaderSize - shardAt
	// A block is closed after shortLinger if it has worthClosing messages, and after longLinger in any case.
	worthClosing, shortLinger, longLinger = 24, 20 * time.Millisecond, 120 * time.Millisecond
	// Parity stops once protectedFor messages have gone with no further request for it.
	protectedFor = 3000
)

var code = sync.OnceValue(func() reedsolomon.Encoder {
	code, err := reedsolomon.New(blockSize, MaxParity, reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	if err != nil {
		panic(err)
	}
	return code
})

// IsParity takes what wg.KindOf calls a transport message.
func IsParity(message []byte) bool { return message[markAt] == mark }

// IDOf names a sealed message.
func IDOf(message []byte) ID { return ID{wg.Receiver(message), wg.Counter(message)} }

func appendShard(to, message []byte) []byte {
	body := message[wg.HeaderSize:]
	return append(binary.LittleEndian.AppendUint16(to, uint16(len(body))), body...)
}

// A Block is messages that have left, each with a parcel of type P.
type Block[P any] struct {
	Parcels  []P
	messages [][]byte
	// full is the parity that it would get if it were full.
	full int
}

// Parity returns the messages that are to follow the block. A small block needs nearly as many as a full one, since one burst can take it all.
func (b Block[P]) Parity() [][]byte {
	size, longest := len(b.messages), 0
	for _, m := range b.messages {
		longest = max(longest, len(m))
	}
	space, shard := make([]byte, MaxParity*longest), make([]byte, 0, longest)
	sums := make([][]byte, MaxParity)
	for i, m := range b.messages {
		shard = appendShard(shard[:0], m)
		for j := range sums {
			sums[j] = space[j*longest+shardAt:][:len(shard)]
		}
		_ = code().EncodeIdx(shard, i, sums) // it fails only for shards of unequal sizes
	}
	const least = blockSize / 2
	parity := make([][]byte, min(size, (b.full*(least+size)+least+blockSize-1)/(least+blockSize)))
	for j := range parity {
		parity[j] = space[j*longest:][:longest:longest]
		copy(parity[j], b.messages[0][:sizeAt])
		copy(parity[j][sizeAt:], []byte{byte(size), byte(j), mark})
	}
	return parity
}

// A Protector divides what is sent to one peer into blocks. Its caller must lock it.
type Protector[P any] struct {
	open     Block[P]
	openedAt time.Duration
	// parity is what the peer has asked for, which holds for left more messages.
	parity, left int
}

// Request takes the parity that the peer wants for a full block.
func (p *Protector[P]) Request(parity int) { p.parity, p.left = min(parity, MaxParity), protectedFor }

// Wanted reports whether the peer's request still holds.
func (p *Protector[P]) Wanted() bool { return p.parity > 0 && p.left > 0 }

// Add keeps a message that has left, and returns the blocks that this has closed.
func (p *Protector[P]) Add(now time.Duration, message []byte, parcel P) (closed []Block[P]) {
	if size := len(p.open.messages); size > 0 {
		if first := IDOf(p.open.messages[0]); IDOf(message) != (ID{first.Session, first.Counter + uint64(size)}) {
			closed = append(closed, p.close())
		}
	}
	if len(p.open.messages) == 0 {
		if !p.Wanted() || len(message) <= bulkSize {
			return closed
		}
		p.open.full, p.openedAt = p.parity, now
	}
	p.left--
	if p.open.messages, p.open.Parcels = append(p.open.messages, message), append(p.open.Parcels, parcel); len(p.open.messages) == blockSize {
		closed = append(closed, p.close())
	}
	return closed
}

func (p *Protector[P]) close() (b Block[P]) {
	b, p.open = p.open, Block[P]{}
	return b
}

// Due returns when the open block is to be closed, if there is one.
func (p *Protector[P]) Due() (at time.Duration, open bool) {
	if len(p.open.messages) >= worthClosing {
		return p.openedAt + shortLinger, true
	}
	return p.openedAt + longLinger, len(p.open.messages) > 0
}

// Flush closes the open block, if that is due.
func (p *Protector[P]) Flush(now time.Duration) (closed []Block[P]) {
	if at, open := p.Due(); open && now >= at {
		return []Block[P]{p.close()}
	}
	return nil
}

// A span is the block that a parity message belongs to.
type span struct {
	session uint32
	// first has only the bits of counterMask.
	first, size uint64
}

func spanOf(parity []byte) span {
	return span{wg.Receiver(parity), wg.Counter(parity) & counterMask, uint64(min(parity[sizeAt], blockSize))}
}

// place returns a message's number in the block, and whether it is in it.
func (s span) place(id ID) (uint64, bool) {
	i := (id.Counter - s.first) & counterMask
	return i, id.Session == s.session && i < s.size
}

// shards picks a block's messages and parity out of some that have come, and returns them by number. Nothing but the messages is authentic.
// It reports whether they are enough.
func (s span) shards(messages [][]byte, length int) (found [][]byte, enough bool) {
	found = make([][]byte, blockSize+MaxParity)
	for _, m := range messages {
		switch i, in := s.place(IDOf(m)); {
		case !IsParity(m) && in && len(m) <= length:
			found[i] = m
		case IsParity(m) && spanOf(m) == s && m[numberAt] < MaxParity && len(m) == length:
			found[blockSize+m[numberAt]] = m
		}
	}
	count := uint64(0)
	for _, m := range found {
		if m != nil {
			count++
		}
	}
	return found, count >= s.size
}

// rebuild takes what shards has found, and returns the messages with some names, as far as it makes sense of them.
func (s span) rebuild(found [][]byte, parity []byte, ids []ID) (messages [][]byte) {
	shards, length := make([][]byte, len(found)), len(parity)-shardAt
	for i, m := range found {
		switch {
		case i >= blockSize && m != nil:
			shards[i] = m[shardAt:]
		case m != nil:
			shards[i] = appendShard(make([]byte, 0, length), m)[:length]
		case i < blockSize && uint64(i) >= s.size:
			shards[i] = make([]byte, length)
		}
	}
	if code().ReconstructData(shards) != nil {
		return nil
	}
	for _, id := range ids {
		i, _ := s.place(id)
		if size, body := int(binary.LittleEndian.Uint16(shards[i])), shards[i][lengthSize:]; size <= len(body) && wg.HeaderSize+size >= wg.Overhead {
			head := binary.LittleEndian.AppendUint64(bytes.Clone(parity[:firstAt]), id.Counter)
			messages = append(messages, append(head, body[:size]...))
		}
	}
	return messages
}
