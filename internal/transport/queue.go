package transport

import (
	"sync"
	"sync/atomic"

	"qmesh/internal/packet"
	"qmesh/internal/wire"
)

const smallBuffer, largeBuffer = 1536, 64 << 10

const errQueueFull wire.Refusal = "queue-full"

var (
	smallArrivals = sync.Pool{New: func() any { return &packet.Run{Data: make([]byte, smallBuffer)} }}
	largeArrivals = sync.Pool{New: func() any { return &packet.Run{Data: make([]byte, largeBuffer)} }}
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
	arrivals chan *packet.Run
	// room is the buffer space, in bytes, that more arrivals may take.
	room atomic.Int64
}

func newQueue(bytes int) *queue {
	q := &queue{arrivals: make(chan *packet.Run, bytes/smallBuffer)}
	q.room.Store(int64(bytes))
	return q
}

// handOver gives a run of packets to WireGuard or QUIC. With no worker, it copies them into a queue.
func (m *Mux) handOver(kind packet.Type, run packet.Run, from packet.Remote, w *worker) {
	q := m.tunnels.queue
	if run.From = from; kind == packet.Link {
		q = m.quic.queue
	} else if w != nil {
		w.take(&m.tunnels, run)
		return
	}
	if q.room.Load() <= 0 || len(run.Data) > largeBuffer {
		m.counts.drop(errQueueFull)
		return
	}
	a := arrivals(len(run.Data)).Get().(*packet.Run)
	run.Data = append(a.Data[:0], run.Data...)
	*a = run
	q.room.Add(-int64(cap(a.Data)))
	select {
	case q.arrivals <- a:
	default:
		q.release(a)
		m.counts.drop(errQueueFull)
	}
}

// release frees an arrival that has been read.
func (q *queue) release(a *packet.Run) {
	q.room.Add(int64(cap(a.Data)))
	arrivals(cap(a.Data)).Put(a)
}
