package proxy

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"time"
)

const (
	// MaxSenders bounds the UDP flows of one port. A new sender displaces the quietest.
	MaxSenders  = 1024
	maxDatagram = 1 << 16
	flowIdle    = 3 * time.Minute
)

type flow struct {
	far  net.Conn
	used time.Time
}

// Datagrams carries each sender's datagrams, and the replies, until ctx ends and c is closed.
func Datagrams(ctx context.Context, c net.PacketConn, dial Dialer, log *slog.Logger) {
	var (
		mu      sync.Mutex
		flows   = map[string]*flow{}
		running sync.WaitGroup
	)
	defer running.Wait()
	buf := make([]byte, maxDatagram)
	for {
		n, sender, err := c.ReadFrom(buf)
		if ctx.Err() != nil || over(err) {
			return
		} else if err != nil {
			continue
		}
		name := sender.String()
		mu.Lock()
		f := flows[name]
		mu.Unlock()
		if f == nil {
			far, err := dial.within(ctx)
			if err != nil {
				log.Warn("cannot carry a datagram", "port", c.LocalAddr(), "error", err)
				continue
			}
			f = &flow{far: far}
			mu.Lock()
			displace(flows)
			flows[name] = f
			mu.Unlock()
			running.Go(func() {
				copyDatagrams(ctx, far, func(reply []byte) { _, _ = c.WriteTo(reply, sender) })
				mu.Lock()
				defer mu.Unlock()
				if flows[name] == f {
					delete(flows, name)
				}
			})
		}
		f.used = time.Now()
		send(f.far, buf[:n])
	}
}

func displace(flows map[string]*flow) {
	if len(flows) < MaxSenders {
		return
	}
	var quietest string
	for name, f := range flows {
		if quietest == "" || f.used.Before(flows[quietest].used) {
			quietest = name
		}
	}
	flows[quietest].far.Close()
	delete(flows, quietest)
}

// send keeps a flow alive, and like UDP itself drops what it cannot deliver.
func send(c net.Conn, datagram []byte) {
	_ = c.SetReadDeadline(time.Now().Add(flowIdle))
	_, _ = c.Write(datagram)
}

// over tells the end of a socket from an ICMP error, which concerns one datagram.
func over(err error) bool {
	return errors.Is(err, net.ErrClosed) || errors.Is(err, io.EOF) || os.IsTimeout(err)
}

// copyDatagrams reads from until it has been idle too long, and closes it.
func copyDatagrams(ctx context.Context, from net.Conn, deliver func([]byte)) {
	defer from.Close()
	defer context.AfterFunc(ctx, func() { from.Close() })()
	buf := make([]byte, maxDatagram)
	for {
		_ = from.SetReadDeadline(time.Now().Add(flowIdle)) // Read meets the same failure
		n, err := from.Read(buf)
		if over(err) {
			return
		} else if err == nil {
			deliver(buf[:n])
		}
	}
}

func spliceDatagrams(ctx context.Context, a, b net.Conn) {
	var copying sync.WaitGroup
	copying.Go(func() { copyDatagrams(ctx, a, func(datagram []byte) { send(b, datagram) }) })
	copyDatagrams(ctx, b, func(datagram []byte) { send(a, datagram) })
	a.Close()
	copying.Wait()
}
