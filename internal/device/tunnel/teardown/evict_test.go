package teardown_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/internal/device/tunnel"
	. "qmesh/internal/device/tunnel/tunneltest"
	"qmesh/internal/device/userspace/proxy"
)

// The thief holds every slot of a port, and more of its connections wait to be accepted.
func TestARemovalFreesEverySlot(t *testing.T) {
	w := NewWorld(t, "archive", "laptop", "thief")
	w.Delay = 0
	archive, laptop, thief := w.UpUserspace("archive", tunnel.Config{}), w.UpUserspace("laptop", tunnel.Config{}), w.UpUserspace("thief", tunnel.Config{})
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
	l := Must(archive.Listen(104))
	defer l.Close()
	go proxy.Streams(t.Context(), l, service, slog.New(slog.DiscardHandler))
	await := func(want int64) {
		t.Helper()
		for deadline := time.Now().Add(30 * time.Second); open.Load() != want; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%d connections to the service are open, want %d", open.Load(), want)
			}
		}
	}
	for range proxy.MaxConnections + 50 {
		Must(thief.Dial(t.Context(), "tcp", "archive:104"))
	}
	await(proxy.MaxConnections)
	archive.Publish(Bar(thief))
	if err := Exchange(Must(laptop.Dial(t.Context(), "tcp", "archive:104")), 1000); err != nil {
		t.Errorf("the laptop is not served: %v", err)
	}
	await(1)
}
