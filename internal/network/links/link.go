package links

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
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

	mu      sync.Mutex
	backlog []byte
	writing bool
}

// send never blocks. An idle link holds no buffer and no writing goroutine.
func (l *link) send(body []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.backlog)+len(body) > maxBacklog {
		go l.close("too slow")
		return
	}
	l.backlog = append(binary.AppendUvarint(l.backlog, uint64(len(body))), body...)
	if !l.writing {
		l.writing = true
		go l.write()
	}
}

func (l *link) write() {
	for {
		l.mu.Lock()
		data := l.backlog
		l.backlog, l.writing = nil, len(data) > 0
		l.mu.Unlock()
		if len(data) == 0 {
			return
		}
		if err := l.writePaced(data); err != nil {
			l.close("write failed")
			return
		}
	}
}

func (l *link) writePaced(data []byte) error {
	for part := range slices.Chunk(data, pacedBytes) {
		if !l.awaitRoom(l.conn.Context(), l.peer, len(part)) {
			return net.ErrClosed
		}
		if _, err := l.out.Write(part); err != nil {
			return err
		}
	}
	return nil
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
