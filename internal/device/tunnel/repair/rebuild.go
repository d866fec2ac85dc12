package repair

import (
	"math"
	"slices"
	"time"

	"qmesh/internal/base/pace"
)

const (
	// recentMessages is enough for a block, its parity, and the rest of the batch that they came in.
	recentMessages, recentBlocks = 3 * (blockSize + MaxParity), 4
	// Parity is worth its bytes once one message in rareLoss begins a run of losses.
	rareLoss = 1000
	// Each time that a queue overflows casts doubt on this many of the other runs.
	doubt = 2
	// A device rebuilds a block every rebuildEvery at most, and one peer has a tenth of those turns. Each may run ahead by rebuildBurst.
	rebuildEvery, peerShare, rebuildBurst = time.Millisecond, 10, 200 * time.Millisecond
)

// parity returns what a full block needs: two shards, twice its mean losses, and room for a burst of twice the mean length.
// It is 0 where losses are rare, or may be congestion that was not seen as such.
func (t *trend) parity(now time.Duration) int {
	if certain := t.runs - doubt*t.jams; t.paused(now) || certain < max(0.5, t.packets/rareLoss) {
		return 0
	}
	return min(int(math.Round(2+2*blockSize*t.share()+2*(t.lost/t.runs-1))), MaxParity)
}

// recent holds the last sealed messages from a peer.
type recent struct {
	room     *Room
	messages [][]byte
	// blocks has a parity message of each of the last few blocks that have not been rebuilt.
	blocks [][]byte
	// busyUntil runs ahead of the time by the peer's use of its turns.
	busyUntil time.Duration
}

func (r *recent) add(message []byte) {
	if len(r.messages) == recentMessages {
		r.drop(1)
	}
	if r.room.used.Load() < maxHeld/2 { // the rest is for segments that wait
		r.messages = append(r.messages, message)
		r.room.used.Add(int64(len(message) + bookkeeping))
	}
}

func (r *recent) consider(parity []byte) {
	if !slices.ContainsFunc(r.blocks, func(other []byte) bool { return spanOf(other) == spanOf(parity) }) {
		r.blocks = append(r.blocks[max(len(r.blocks)+1-recentBlocks, 0):], parity)
	}
}

func (r *recent) forget() {
	r.drop(len(r.messages))
	r.messages, r.blocks = nil, nil
}

func (r *recent) drop(oldest int) {
	for _, m := range r.messages[:oldest] {
		r.room.used.Add(-int64(len(m) + bookkeeping))
	}
	clear(r.messages[:oldest])
	r.messages = r.messages[oldest:]
}

// takeTurn reports whether a block may be rebuilt now.
func (r *recent) takeTurn(now time.Duration) bool {
	shared := time.Duration(r.room.busyUntil.Load())
	if max(shared, r.busyUntil) > now+rebuildBurst {
		return false
	}
	r.busyUntil = max(r.busyUntil, now) + peerShare*rebuildEvery
	r.room.busyUntil.Store(int64(max(shared, now) + rebuildEvery))
	return true
}

// WantsSealed reports whether Rebuild is to be shown the peer's messages.
func (r *Receiver) WantsSealed() bool { return r.parity > 0 }

// Rebuild takes over sealed messages, which are parity or else have been opened and been through Note.
// It returns the lost messages that it can now make up for, which have yet to be opened.
// The loss of a block's last messages shows only when a later one comes, so it looks at all the parity that it has.
func (r *Receiver) Rebuild(now time.Duration, sealed [][]byte) (rebuilt [][]byte) {
	for _, m := range sealed {
		if r.recent.add(m); IsParity(m) {
			r.recent.consider(m)
		}
	}
	if r.gaps.awaitedSince() == pace.Never {
		return nil
	}
	r.recent.blocks = slices.DeleteFunc(r.recent.blocks, func(parity []byte) bool {
		messages, tried := r.useParity(now, parity)
		rebuilt = append(rebuilt, messages...)
		return tried
	})
	return rebuilt
}

func (r *Receiver) useParity(now time.Duration, parity []byte) (rebuilt [][]byte, tried bool) {
	s := spanOf(parity)
	ids := r.lostIn(now, s)
	if len(ids) == 0 {
		return nil, false
	}
	found, enough := s.shards(r.recent.messages, len(parity))
	if !enough || !r.recent.takeTurn(now) {
		return nil, false
	}
	for _, id := range ids {
		r.gaps.find(id).rebuilt = true
	}
	return s.rebuild(found, parity, ids), true
}

// lostIn returns the messages of a block that are to be repaired.
func (r *Receiver) lostIn(now time.Duration, s span) (ids []ID) {
	for _, x := range r.gaps.list {
		for id := range x.wanted {
			if _, in := s.place(id); in && r.repairs(now, x) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}
