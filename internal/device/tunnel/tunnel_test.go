package tunnel

import (
	"errors"
	"io"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
)

// A fragile stack can fail, and is slow to close, as the kernel's is.
type fragile struct {
	*recorder
	failed atomic.Bool
}

func (f *fragile) Read(bufs [][]byte, sizes []int, offset int) (int, error) {
	if f.failed.Load() {
		return 0, io.ErrUnexpectedEOF
	}
	return f.recorder.Read(bufs, sizes, offset)
}

func (f *fragile) Close() error {
	time.Sleep(100 * time.Millisecond)
	return f.recorder.Close()
}

func TestTheInterfaceCanFailDuringAHandshake(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(t, "a", "b")
		var cfg Config
		a, b := w.prepare("a", &cfg), w.up("b")
		a.host = &recorder{out: make(chan []byte, 1), wake: make(chan struct{}, 1), closed: make(chan struct{}), got: map[netip.Addr]int{}}
		stack := &fragile{recorder: a.host}
		cfg.WantSecret = func(wire.Key) { // a is about to answer
			stack.failed.Store(true)
			stack.Wake()
			time.Sleep(time.Millisecond)
		}
		a.opened(open(cfg, func(t *Tunnel) error { t.stack = stack; return nil }))
		stream(a, b)
		b.Close()
		b = w.up("b")
		b.publish(func(v *view.View) { v.Secrets = secrets(2, 1) })
		b.send(a)
		<-a.Done()
		time.Sleep(time.Second)
		if err := a.Close(); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("Close returned %v, want the interface's failure", err)
		}
	})
}
