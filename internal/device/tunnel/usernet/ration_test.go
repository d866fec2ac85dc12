package usernet

import (
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"
)

func TestOneAddressesConnectionsShareTheirBuffers(t *testing.T) {
	accepted := make(chan net.Conn)
	s := road{kbit: 1_000_000, queue: time.Minute}.open(t, 1, new(atomic.Int64), func(c net.Conn) { accepted <- c })
	var near, far net.Conn
	var room int64
	for range 2048 {
		var err error
		if near, err = s.Dial(t.Context(), "tcp", netip.AddrPortFrom(server, 9)); err != nil {
			t.Fatal(err)
		}
		far = <-accepted
		options := far.(conn).endpoint.SocketOptions()
		room += max(options.GetReceiveBufferSize(), options.GetSendBufferSize())
	}
	if room > 150<<20 {
		t.Errorf("they may hold %d MiB each way", room>>20)
	}
	const upload = 1 << 20
	go func() { _, _ = near.Write(make([]byte, upload)) }()
	if _, err := io.CopyN(io.Discard, far, upload); err != nil {
		t.Errorf("the last carries no upload: %v", err)
	}
}
