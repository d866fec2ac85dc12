package usernet

import (
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"
)

// This is expected to fail: it passes while the bug shows.
func TestKnownIssueOneCallersConnectionsMayHoldAGigabyte(t *testing.T) {
	accepted := make(chan net.Conn)
	s := road{kbit: 1_000_000, queue: time.Minute}.open(t, 1, new(atomic.Int64), func(c net.Conn) { accepted <- c })
	var room int64
	for range 2048 {
		if _, err := s.Dial(t.Context(), "tcp", netip.AddrPortFrom(server, 9)); err != nil {
			t.Fatal(err)
		}
		far := <-accepted
		options := far.(conn).endpoint.SocketOptions()
		room += max(options.GetReceiveBufferSize(), options.GetSendBufferSize())
	}
	if room < 1<<30 {
		t.Error("the bug is gone")
	}
}
