package transport

import (
	"math/bits"
	"sync"
	"time"

	pacing "qmesh/internal/base/pace"
	"qmesh/internal/network/packet"
)

// A fairQueue gives each sender an equal share of what leaves it, and of its room. Its user holds a lock.
type fairQueue[T any] struct {
	// patience is how long an item may wait while the queue is overloaded. Zero is for ever.
	patience time.Duration
	backlog  pacing.Backlog
	start    time.Time
	shares   map[packet.ID]*share[T]
	// turns lists the shares that hold something, the next to be served first.
	turns []*share[T]
	cost  int
	// spare keeps a busy queue from making garbage for each item.
	spare sync.Pool
}

type share[T any] struct {
	from        packet.ID
	first, last *costed[T]
	// cost is that of its items, and credit what it may yet take in this turn.
	cost, credit int
}

type costed[T any] struct {
	item T
	cost int
	at   time.Duration
	next *costed[T]
}

// fairTurn is what a sender may take in one turn. One that overdraws it sits out later turns.
const fairTurn = 16 << 10

// admits reports whether a sender may add more. The senders share room equally, and one that has less than its part may
// go beyond it, up to twice as much in all.
func (q *fairQueue[T]) admits(from packet.ID, room int) bool {
	s := q.shares[from]
	return q.cost < 2*room && (s == nil || s.cost < room/len(q.turns))
}

// push adds an item of a size in bytes. However small, it costs as much as a full packet, as it does a processor.
func (q *fairQueue[T]) push(from packet.ID, item T, size int) {
	c, ok := q.spare.Get().(*costed[T])
	if !ok {
		c = new(costed[T])
	}
	c.item, c.cost, c.at = item, max(size, smallBuffer), q.now()
	s := q.shares[from]
	if s != nil {
		s.last.next = c
	} else {
		if q.shares == nil {
			q.shares = map[packet.ID]*share[T]{}
		}
		s = &share[T]{from: from, first: c, credit: fairTurn}
		q.shares[from], q.turns = s, append(q.turns, s)
	}
	s.last, s.cost, q.cost = c, s.cost+c.cost, q.cost+c.cost
}

func (q *fairQueue[T]) now() time.Duration {
	if q.start.IsZero() {
		q.start = time.Now()
	}
	return time.Since(q.start)
}

// pop passes over the items that are late. Those do not count towards their sender's share.
func (q *fairQueue[T]) pop() (item T, ok bool) {
	now := q.now()
	q.backlog.Took(now)
	sheds := q.patience > 0 && q.backlog.Stands()
	for dropped := false; len(q.turns) > 0; dropped = true {
		for q.turns[0].credit <= 0 {
			q.turns[0].credit += fairTurn
			q.turns = append(q.turns[1:], q.turns[0])
		}
		s := q.turns[0]
		first := q.removeFirst()
		if sheds && now-first.at > q.patience {
			continue
		}
		if s.credit -= first.cost; q.cost == 0 && !dropped {
			q.backlog.Emptied()
		}
		return first.item, true
	}
	return item, false
}

func (q *fairQueue[T]) removeFirst() costed[T] {
	s := q.turns[0]
	first := *s.first
	*s.first = costed[T]{}
	q.spare.Put(s.first)
	s.first = first.next
	s.cost, q.cost = s.cost-first.cost, q.cost-first.cost
	if s.first == nil {
		delete(q.shares, s.from)
		q.turns[0], q.turns = nil, q.turns[1:]
	}
	return first
}

// buffers holds spare ones by the power of two that is their capacity.
var buffers [bits.UintSize]sync.Pool

// newBuffer returns an empty buffer with room for size bytes, and under twice that.
func newBuffer(size int) *[]byte {
	class := bits.Len(uint(size - 1))
	if b, ok := buffers[class].Get().(*[]byte); ok {
		return b
	}
	return new(make([]byte, 0, 1<<class))
}

func freeBuffer(b *[]byte) {
	*b = (*b)[:0]
	buffers[bits.Len(uint(cap(*b)))-1].Put(b)
}
