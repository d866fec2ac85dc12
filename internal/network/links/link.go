package links

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/quic-go/quic-go"
	"golang.org/x/time/rate"

	"qmesh/internal/base/wire"
)

// Limits on one link. A peer that exceeds one loses the link.
const (
	MaxMessage = 4 << 20
	maxBacklog = 4 * MaxMessage
)

// pacedBytes is the most that one write may overdraw a hub's budget by.
const pacedBytes = 8 << 10

// A link carries length-prefixed messages, on one QUIC stream each way.
type link struct {
	peer    wire.Key
	conn    *quic.Conn
	out     *quic.SendStream
	dialled bool
	since   time.Time
	// dropped is set, under the Mesh's lock, once the node has hung up.
	dropped bool
	inflow  inflow
	// awaitRoom is the Mesh's.
	awaitRoom func(ctx context.Context, to wire.Key, bytes int) bool

	mu sync.Mutex
	// backlog holds each message's length and then its body, which other links may share. size is their bytes.
	backlog net.Buffers
	size    int
	writing bool
}

// send never blocks. An idle link holds no buffer and no writing goroutine.
func (l *link) send(body []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.size+len(body) > maxBacklog {
		go l.close("too slow")
		return
	}
	length := binary.AppendUvarint(nil, uint64(len(body)))
	l.backlog, l.size = append(l.backlog, length, body), l.size+len(length)+len(body)
	if !l.writing {
		l.writing = true
		go l.write()
	}
}

// write copies nothing until there is room for it, since a hub may have the same entry waiting on thousands of links.
func (l *link) write() {
	for size := l.nextSize(); size > 0; size = l.nextSize() {
		if !l.awaitRoom(l.conn.Context(), l.peer, size) {
			return
		}
		if _, err := l.out.Write(l.take(size)); err != nil {
			l.close("write failed")
			return
		}
	}
}

// nextSize is that of the next write. At 0 the writing has ended.
func (l *link) nextSize() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.writing = l.size > 0; !l.writing {
		l.backlog = nil
	}
	return min(l.size, pacedBytes)
}

func (l *link) take(size int) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	part := make([]byte, size)
	_, _ = l.backlog.Read(part) // it holds that much
	l.size -= size
	return part
}

// read delivers messages until the link fails. Before each it asks throttle for
// a limit on bytes, which may be nil.
func (l *link) read(throttle func() *rate.Limiter, deliver func([]byte)) error {
	stream, err := l.conn.AcceptUniStream(l.conn.Context())
	if err != nil {
		return err
	}
	in := &l.inflow
	in.stream = stream
	begin := func() *rate.Limiter { in.midway.Store(true); return throttle() }
	return readMessages(l.conn.Context(), in, begin, func(body []byte) { in.midway.Store(false); deliver(body) })
}

func readMessages(ctx context.Context, stream io.Reader, throttle func() *rate.Limiter, deliver func([]byte)) error {
	for in := bufio.NewReaderSize(stream, 256); ; {
		size, err := binary.ReadUvarint(in)
		if err != nil {
			return err
		}
		if size > MaxMessage {
			return fmt.Errorf("%w: a message of %d bytes", wire.ErrOversized, size)
		}
		if limit := throttle(); limit != nil {
			if err := limit.WaitN(ctx, max(int(size), leastCost)); err != nil {
				return fmt.Errorf("%w: %w", wire.ErrRateLimited, err)
			}
		}
		body, err := readN(in, int(size))
		if err != nil {
			return err
		}
		deliver(body)
	}
}

// readN spends memory on a large message only as its bytes arrive.
func readN(r io.Reader, n int) ([]byte, error) {
	body := bytes.NewBuffer(make([]byte, 0, min(n, 64<<10)+bytes.MinRead))
	_, err := io.CopyN(body, r, int64(n))
	return body.Bytes(), err
}

func (l *link) close(reason string) {
	_ = l.conn.CloseWithError(0, reason) // it always returns nil
}
