package transport

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"sync"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
)

// A notice that outgrows a message goes in parts of one datagram each, so many for each call. A barred key is not
// heard, so it cannot ask for those that it lacks. The sender goes round them all for as long as the calls come.
const noticePartSize, partsPerCall, maxNoticeParts = 850, 32, 5000

type noticePart struct {
	// Whole is the hash of the notice.
	Whole        wire.Hash
	Index, Count uint16
	Data         []byte
	_            struct{} `cbor:",toarray"`
}

type longNotices struct {
	mu sync.Mutex
	// unsent holds what is left of each gateway's round.
	unsent map[wire.Key][]int
	// arriving holds one notice from each voucher, so that a liar spoils only its own.
	arriving map[wire.Key]*arrivingNotice
}

type arrivingNotice struct {
	whole wire.Hash
	parts [][]byte
}

// nextParts shuffles each round, since a thin uplink would lose the end of every burst.
func (l *longNotices) nextParts(to wire.Key, notice []byte) (parts []noticePart) {
	all, whole := slices.Collect(slices.Chunk(notice, noticePartSize)), sha256.Sum256(notice)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.unsent == nil {
		l.unsent = map[wire.Key][]int{}
	}
	for range partsPerCall {
		if len(l.unsent[to]) == 0 {
			l.unsent[to] = rand.Perm(len(all))
		}
		i := l.unsent[to][0] % len(all) // the notice may have changed
		l.unsent[to] = l.unsent[to][1:]
		parts = append(parts, noticePart{Whole: whole, Index: uint16(i), Count: uint16(len(all)), Data: all[i]})
	}
	return parts
}

// add returns the notice that a part completes, if any.
func (l *longNotices) add(from wire.Key, p noticePart) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.arriving == nil {
		l.arriving = map[wire.Key]*arrivingNotice{}
	}
	a := l.arriving[from]
	if a == nil || a.whole != p.Whole || len(a.parts) != int(p.Count) {
		a = &arrivingNotice{whole: p.Whole, parts: make([][]byte, p.Count)}
		l.arriving[from] = a
	}
	a.parts[p.Index] = p.Data
	if slices.ContainsFunc(a.parts, func(data []byte) bool { return data == nil }) {
		return nil
	}
	delete(l.arriving, from)
	return slices.Concat(a.parts...)
}

// HandleLongNotice sets what takes an order that a voucher has sent in parts. It must not block.
func (m *Mux) HandleLongNotice(take func(from wire.Key, order []byte)) {
	m.Handle(packet.Notices, func(from wire.Key, body []byte) {
		switch p, err := wire.Decode[noticePart](body); {
		case !m.config.View().IsVoucher(from):
			m.counts.drop(wire.ErrStranger)
		case err != nil, p.Index >= p.Count, p.Count > maxNoticeParts, len(p.Data) > noticePartSize:
			m.counts.drop(wire.ErrMalformed)
		default:
			if notice := m.notices.long.add(from, p); notice != nil {
				take(from, notice)
			}
		}
	})
}
