package path

import (
	"sync"
	"sync/atomic"

	"golang.zx2c4.com/wireguard/conn"
)

const smallBuffer, largeBuffer = 1536, 64 << 10

// An arrival is one or more packets from one source, laid end to end.
type arrival struct {
	data    []byte
	segment int
	from    conn.Endpoint
}

var (
	smallArrivals = sync.Pool{New: func() any { return &arrival{data: make([]byte, smallBuffer)} }}
	largeArrivals = sync.Pool{New: func() any { return &arrival{data: make([]byte, largeBuffer)} }}
)

func arrivals(size int) *sync.Pool {
	if size <= smallBuffer {
		return &smallArrivals
	}
	return &largeArrivals
}

// A queue stands between the socket's reader and WireGuard or QUIC. It drops when it
// is full, so the reader never waits for them, and an order never waits for the reader.
type queue struct {
	arrivals chan *arrival
	// room is the buffer space, in bytes, that more arrivals may take.
	room atomic.Int64
}

func newQueue(bytes int) *queue {
	q := &queue{arrivals: make(chan *arrival, bytes/smallBuffer)}
	q.room.Store(int64(bytes))
	return q
}

// push copies data in. Its callers hold the Mux's lock.
func (q *queue) push(data []byte, segment int, from conn.Endpoint) bool {
	if q.room.Load() <= 0 || len(q.arrivals) == cap(q.arrivals) || len(data) > largeBuffer {
		return false
	}
	a := arrivals(len(data)).Get().(*arrival)
	a.data, a.segment, a.from = append(a.data[:0], data...), segment, from
	q.room.Add(-int64(cap(a.data)))
	q.arrivals <- a
	return true
}

// release frees an arrival that has been read.
func (q *queue) release(a *arrival) {
	q.room.Add(int64(cap(a.data)))
	a.from = nil
	arrivals(cap(a.data)).Put(a)
}
