package transport

import (
	"sync"
	"sync/atomic"

	"golang.zx2c4.com/wireguard/conn"

	"qmesh/internal/packet"
	"qmesh/internal/wire"
)

const smallBuffer, largeBuffer = 1536, 64 << 10

const errQueueFull wire.Refusal = "queue-full"

// An arrival is one or more packets from one source, laid end to end. Each has skip bytes of relays' headers.
type arrival struct {
	data          []byte
	segment, skip int
	from          conn.Endpoint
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
// is full, so the reader never waits for them.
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

// enqueue copies a run of packets into the queue for their type.
func (m *Mux) enqueue(kind packet.Type, run arrival, from conn.Endpoint) {
	q := m.bind.queue
	if kind == packet.Link {
		q = m.quic.queue
	}
	if q.room.Load() <= 0 || len(run.data) > largeBuffer {
		m.counts.drop(errQueueFull)
		return
	}
	a := arrivals(len(run.data)).Get().(*arrival)
	*a = arrival{append(a.data[:0], run.data...), run.segment, run.skip, from}
	q.room.Add(-int64(cap(a.data)))
	select {
	case q.arrivals <- a:
	default:
		q.release(a)
		m.counts.drop(errQueueFull)
	}
}

// release frees an arrival that has been read.
func (q *queue) release(a *arrival) {
	q.room.Add(int64(cap(a.data)))
	a.from = nil
	arrivals(cap(a.data)).Put(a)
}
