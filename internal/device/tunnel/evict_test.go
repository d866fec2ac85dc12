package tunnel

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/internal/device/tunnel/proxy"
)

// The thief holds every slot of a port, and more of its connections wait to be accepted.
func TestARemovalFreesEverySlot(t *testing.T) {
	w := newWorld(t, "archive", "laptop", "thief")
	w.delay = 0
	archive, laptop, thief := w.upUserspace("archive", Config{}), w.upUserspace("laptop", Config{}), w.upUserspace("thief", Config{})
	var open atomic.Int64
	service := func(context.Context) (net.Conn, error) { // pipes, as a machine may not allow so many descriptors
		near, far := net.Pipe()
		open.Add(1)
		go func() {
			defer open.Add(-1)
			_, _ = io.Copy(far, far)
		}()
		return near, nil
	}
	l := must(archive.Listen(104))
	archive.run(l, func() { proxy.Streams(archive.ctx, l, service, slog.New(slog.DiscardHandler)) })
	await := func(want int64) {
		t.Helper()
		for deadline := time.Now().Add(30 * time.Second); open.Load() != want; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%d connections to the service are open, want %d", open.Load(), want)
			}
		}
	}
	for range proxy.MaxConnections + 50 {
		must(thief.Dial(t.Context(), "tcp", "archive:104"))
	}
	await(proxy.MaxConnections)
	archive.publish(bar(thief))
	if err := exchange(must(laptop.Dial(t.Context(), "tcp", "archive:104")), 1000); err != nil {
		t.Errorf("the laptop is not served: %v", err)
	}
	await(1)
}
