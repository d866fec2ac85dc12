package device

import (
	"encoding/hex"
	"fmt"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/transport"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/record"
)

// A stopwatch times each order inside a real daemon, whose caches are as cold as in service.
// It stands between the socket and the daemon, and keeps no laps until it is started.
type stopwatch struct {
	running, dumped atomic.Bool
	// closed is when the gate closed to the datagram in hand, if it has.
	closed atomic.Pointer[time.Time]

	mu sync.Mutex
	// inHand is the latest datagram of a removal, until the daemon has dealt with it.
	inHand datagram
	laps   []check.Lap
}

type datagram struct {
	read       time.Time
	wire, late time.Duration
}

// stuckAfter is how long the reader of removals may hold a datagram before the log gets its stack.
const stuckAfter = 3 * time.Second

// StuckFrom and StuckTo enclose those stacks in a log.
const StuckFrom, StuckTo = "<stuck>\n", "</stuck>\n"

// dumpReader also gives the stacks of the first few goroutines that are in the replica, or wait for it.
func dumpReader() {
	all := make([]byte, 1<<20+4096*runtime.NumGoroutine())
	stacks := strings.Split(string(all[:runtime.Stack(all, true)]), "\n\n")
	in := func(function string) []string {
		found := lists.Filter(stacks, func(stack string) bool { return strings.Contains(stack, function) })
		return found[:min(len(found), 3)]
	}
	fmt.Fprintln(os.Stderr, StuckFrom+strings.Join(slices.Concat(in(".ReceiveTimed("), in("(*Daemon).step")), "\n\n")+"\n"+StuckTo)
}

// arrival says how the order came that a device has just obeyed.
func (w *stopwatch) arrival(self, from wire.Key, closed record.Time) *record.Arrival {
	w.mu.Lock()
	d := w.inHand
	w.mu.Unlock()
	if !d.read.IsZero() && time.Since(d.read) > stuckAfter && !w.dumped.Swap(true) {
		go dumpReader()
	}
	sender := hex.EncodeToString(from[:8])
	switch {
	case from == wire.Key{}:
		return &record.Arrival{Way: record.ByEntry}
	case from == self:
		return &record.Arrival{Way: record.BySigning}
	case d.read.IsZero():
		return &record.Arrival{Way: record.ByLink, From: sender}
	}
	return &record.Arrival{Way: record.ByDatagram, From: sender, Wire: d.wire, Late: d.late, Gate: max(0, closed.Sub(record.Time(d.read.UnixNano())))}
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

func (r timedReceiver) ReceiveTimed(data []byte, from netip.AddrPort, onWire, late time.Duration) {
	r.hold(datagram{time.Now(), onWire, late})
	r.Receive(data, len(data), from)
	r.hold(datagram{})
}

func (w *stopwatch) hold(d datagram) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.inHand = d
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
