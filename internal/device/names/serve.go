package names

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"

	"qmesh/internal/core/view"
)

// streamIdle ends a TCP connection that asks nothing (RFC 7766).
const streamIdle = 10 * time.Second

// Serve answers queries from this machine on c, until c is closed.
func Serve(c net.PacketConn, current func() *view.View) {
	buf := make([]byte, maxQuery)
	for {
		n, from, err := c.ReadFrom(buf)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if sender, ok := from.(*net.UDPAddr); err != nil || !ok || !sender.IP.IsLoopback() {
			continue
		}
		if reply := Answer(current(), buf[:n]); reply != nil {
			_, _ = c.WriteTo(reply, from) // the client asks again
		}
	}
}

// Converse answers the queries on one TCP connection.
func Converse(ctx context.Context, c net.Conn, current func() *view.View) {
	for ctx.Err() == nil {
		_ = c.SetDeadline(time.Now().Add(streamIdle)) // Read meets the same failure
		var size uint16
		if binary.Read(c, binary.BigEndian, &size) != nil || size > maxQuery {
			return
		}
		query := make([]byte, size)
		if _, err := io.ReadFull(c, query); err != nil {
			return
		}
		reply := Answer(current(), query)
		if reply == nil {
			return
		}
		if _, err := c.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...)); err != nil {
			return
		}
	}
}
