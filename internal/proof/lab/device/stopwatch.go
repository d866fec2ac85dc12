package device

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"qmesh/internal/network/transport"
	"qmesh/internal/proof/lab/check"
)

// A stopwatch times each order inside a real daemon, whose caches are as cold as in service.
// It stands between the socket and the daemon, and does nothing until it is started.
type stopwatch struct {
	running atomic.Bool
	// closed is when the gate closed to the datagram in hand, if it has.
	closed atomic.Pointer[time.Time]

	mu   sync.Mutex
	laps []check.Lap
}

type timedNetwork struct {
	transport.Network
	watch *stopwatch
}

func (n timedNetwork) ListenUDP(addr netip.AddrPort) (transport.Socket, error) {
	socket, err := n.Network.ListenUDP(addr)
	return timedSocket{socket, n.watch}, err
}

type timedSocket struct {
	transport.Socket
	watch *stopwatch
}

func (s timedSocket) Serve(r transport.Receiver) {
	s.Socket.Serve(timedReceiver{r, r.(transport.Batcher), s.watch})
}

type timedReceiver struct {
	transport.Receiver
	transport.Batcher
	*stopwatch
}

func (r timedReceiver) Receive(data []byte, segment int, from netip.AddrPort) {
	if !r.running.Load() {
		r.Receiver.Receive(data, segment, from)
		return
	}
	read := time.Now()
	r.Receiver.Receive(data, segment, from)
	if closed := r.closed.Swap(nil); closed != nil && closed.After(read) { // or it came by a link or an import
		r.finish(check.Lap{Gate: closed.Sub(read), Reader: time.Since(*closed)})
	}
}

func (w *stopwatch) finish(lap check.Lap) {
	before := processorTime()
	time.AfterFunc(time.Second, func() {
		lap.Processor = processorTime() - before
		w.mu.Lock()
		defer w.mu.Unlock()
		w.laps = append(w.laps, lap)
	})
}

// Laps starts the stopwatch, and returns what it has timed so far.
func (d *Device) Laps(_ None, laps *[]check.Lap) error {
	d.watch.running.Store(true)
	d.watch.mu.Lock()
	defer d.watch.mu.Unlock()
	*laps = d.watch.laps
	return nil
}
