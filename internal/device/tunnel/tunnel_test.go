package tunnel_test

import (
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel"
	. "qmesh/internal/device/tunnel/tunneltest"
)

// A fragile stack can fail, and is slow to close, as the kernel's is.
type fragile struct {
	*Recorder
	failed atomic.Bool
}

func (f *fragile) Read(bufs [][]byte, sizes []int, offset int) (int, error) {
	if f.failed.Load() {
		return 0, io.ErrUnexpectedEOF
	}
	return f.Recorder.Read(bufs, sizes, offset)
}

func (f *fragile) Close() error {
	time.Sleep(100 * time.Millisecond)
	return f.Recorder.Close()
}

func TestTheInterfaceCanFailDuringAHandshake(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := NewWorld(t, "a", "b")
		var cfg tunnel.Config
		a, b := w.Prepare("a", &cfg), w.Up("b")
		stack := &fragile{Recorder: a.Host}
		cfg.WantSecret = func(wire.Key) { // a is about to answer
			stack.failed.Store(true)
			stack.Wake()
			time.Sleep(time.Millisecond)
		}
		cfg.Stack = stack
		a.Opened(tunnel.Open(cfg))
		Stream(a, b)
		b.Close()
		b = w.Up("b")
		b.Publish(func(v *view.View) { v.Secrets = Secrets(2, 1) })
		b.SendTo(a)
		<-a.Done()
		time.Sleep(time.Second)
		if err := a.Close(); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("Close returned %v, want the interface's failure", err)
		}
	})
}
