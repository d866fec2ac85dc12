package links

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"
	"golang.org/x/time/rate"

	"qmesh/internal/timing"
	"qmesh/internal/wire"
)

// Limits on one link. A peer that exceeds one loses the link.
const (
	MaxMessage = 4 << 20
	maxBacklog = 4 * MaxMessage
)

// A link carries length-prefixed messages, on one QUIC stream each way.
type link struct {
	peer    wire.Key
	conn    *quic.Conn
	out     *quic.SendStream
	dialled bool
	since   time.Time
	// post sends a packet outside the connection, and pulses counts the beats and echoes that came so.
	post   func(packet []byte)
	pulses atomic.Uint64
	// dropped is set, under the Mesh's lock, once the node has hung up.
	dropped bool

	mu      sync.Mutex
	backlog []byte
	writing bool
	sent    flow
	sentAt  time.Time
	// unechoed runs while a beat awaits its echo.
	unechoed *time.Timer
	echo     []byte
	// pings counts those sent, and pong is the reply that the last one awaits.
	pings uint32
	pong  []byte

	// delivering keeps messages in order, whichever way they come.
	delivering sync.Mutex
	received   flow
}

// send never blocks. An idle link holds no buffer and no writing goroutine.
func (l *link) send(body []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.giveUpBeat(); l.repeats(body) {
		l.beat()
	} else {
		l.enqueue(body)
	}
	l.sentAt = time.Now()
}

// enqueue puts a message on the stream. The caller holds mu.
func (l *link) enqueue(body []byte) {
	if len(l.backlog)+len(body) > maxBacklog {
		go l.close("too slow")
		return
	}
	l.backlog = append(binary.AppendUvarint(l.backlog, uint64(len(body))), body...)
	if l.sent.stream(body); !l.writing {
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
		if _, err := l.out.Write(data); err != nil {
			l.close("write failed")
			return
		}
	}
}

// read delivers messages until the link fails. Before each it asks throttle for
// a limit on bytes, which may be nil.
func (l *link) read(throttle func() *rate.Limiter, deliver func([]byte)) error {
	stream, err := l.conn.AcceptUniStream(l.conn.Context())
	if err != nil {
		return err
	}
	for in := bufio.NewReaderSize(stream, 256); ; {
		size, err := binary.ReadUvarint(in)
		if err != nil {
			return err
		}
		if size > MaxMessage {
			return fmt.Errorf("%w: a message of %d bytes", wire.ErrOversized, size)
		}
		if limit := throttle(); limit != nil {
			if err := limit.WaitN(l.conn.Context(), max(int(size), leastCost)); err != nil {
				return fmt.Errorf("%w: %w", wire.ErrRateLimited, err)
			}
		}
		body, err := readN(in, int(size))
		if err != nil {
			return err
		}
		l.delivering.Lock()
		l.received.stream(body)
		deliver(body)
		l.delivering.Unlock()
	}
}

// readN spends memory on a large message only as its bytes arrive.
func readN(r io.Reader, n int) ([]byte, error) {
	body := bytes.NewBuffer(make([]byte, 0, min(n, 64<<10)+bytes.MinRead))
	_, err := io.CopyN(body, r, int64(n))
	return body.Bytes(), err
}

// filler is the one message that a link does not deliver. It is long enough to draw a stateless reset.
var filler = make([]byte, 32)

// watch ends a link on which nothing arrives, as when a relay passes checks and withholds the rest. It prods it first.
func (l *link) watch(before uint64, prodded bool) {
	arrivals := l.conn.ConnectionStats().PacketsReceived + l.pulses.Load()
	quiet := arrivals == before
	switch {
	case l.conn.Context().Err() != nil || quiet && prodded:
		l.close("silent")
		return
	case quiet:
		l.send(filler)
	}
	time.AfterFunc(timing.LinkQuiet, func() { l.watch(arrivals, quiet) })
}

func (l *link) close(reason string) {
	_ = l.conn.CloseWithError(0, reason) // it always returns nil
}
