package demo

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// meshPort is where every device takes the demo's packets.
const meshPort = 7

// A moment is a wall-clock time that goroutines share. All the daemons read the
// same clock as the demo, so their events and its own times compare.
type moment struct{ nanos atomic.Int64 }

func (m *moment) setOnce(t time.Time) { m.nanos.CompareAndSwap(0, t.UnixNano()) }
func (m *moment) happened() bool      { return m.nanos.Load() != 0 }
func (m *moment) time() time.Time     { return time.Unix(0, m.nanos.Load()) }

// A flow is a stream of numbered packets. They enter the mesh at one daemon's
// --forward and leave it at another's --expose, as any program's would.
type flow struct {
	from, to *device
	entry    netip.AddrPort

	mu      sync.Mutex
	arrived []bool    // by number, for every packet sent
	last    time.Time // of the latest arrival
	highest int       // one more than the highest number that arrived
}

func (f *flow) next() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.arrived = append(f.arrived, false)
	return len(f.arrived) - 1
}

func (f *flow) arrive(n int, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n < len(f.arrived) {
		f.arrived[n], f.last, f.highest = true, now, max(f.highest, n+1)
	}
}

func (f *flow) state() (sent, highest int, last time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.arrived), f.highest, f.last
}

// A mark is how many packets each of some flows had sent at one time.
type mark map[*flow]int

func markOf(flows []*flow) mark {
	m := mark{}
	for _, f := range flows {
		m[f], _, _ = f.state()
	}
	return m
}

// awaitFlowing waits until each flow has delivered a packet sent after the mark.
func (m mark) awaitFlowing(ctx context.Context) error {
	for f, sent := range m {
		if err := until(ctx, func() bool { _, highest, _ := f.state(); return highest > sent }); err != nil {
			return f.to.failure("hear from "+f.from.name, err)
		}
	}
	return nil
}

// countUntil counts the packets sent between two marks, and those that have arrived.
func (m mark) countUntil(end mark) (sent, arrived int) {
	for f, start := range m {
		f.mu.Lock()
		for _, ok := range f.arrived[start:end[f]] {
			if sent++; ok {
				arrived++
			}
		}
		f.mu.Unlock()
	}
	return sent, arrived
}

// traffic is every flow, and the sockets at their ends.
type traffic struct {
	flows  []*flow
	source *net.UDPConn
	sinks  map[*device]*net.UDPConn
}

func listen() (*net.UDPConn, error) {
	return net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(loopback, 0)))
}

// add plans a flow, by giving the daemons at its ends their flags.
func (t *traffic) add(from, to *device) (*flow, error) {
	entry, err := from.reserve()
	if err != nil {
		return nil, err
	}
	from.flags = append(from.flags, fmt.Sprintf("--forward=udp/%s=%s:%d", entry, to.name, meshPort))
	if t.sinks[to] == nil {
		sink, err := listen()
		if err != nil {
			return nil, err
		}
		t.sinks[to] = sink
		to.flags = append(to.flags, fmt.Sprintf("--expose=udp/%d=%s", meshPort, sink.LocalAddr()))
	}
	f := &flow{from: from, to: to, entry: entry}
	t.flows = append(t.flows, f)
	return f, nil
}

// A packet holds its flow's index and its own number.
type packet [8]byte

// start sends on every flow until ctx ends, and receives until close.
func (t *traffic) start(ctx context.Context, wg *sync.WaitGroup) (err error) {
	if t.source, err = listen(); err != nil {
		return err
	}
	for d, sink := range t.sinks {
		wg.Go(func() { t.receive(d, sink) })
	}
	wg.Go(func() { t.send(ctx) })
	return nil
}

// send takes the flows in turn, at about 100 packets a second on each and at
// most 4,000 in all.
func (t *traffic) send(ctx context.Context) {
	const round, perTick = 10 * time.Millisecond, 4
	ticker := time.NewTicker(max(time.Millisecond, round*perTick/time.Duration(len(t.flows))))
	defer ticker.Stop()
	for turn := 0; ctx.Err() == nil; turn++ {
		if turn%perTick == 0 {
			<-ticker.C
		}
		i := turn % len(t.flows)
		var p packet
		binary.BigEndian.PutUint64(p[:], uint64(i)<<32|uint64(t.flows[i].next()))
		_, _ = t.source.WriteToUDPAddrPort(p[:], t.flows[i].entry) // a failure counts as a loss
	}
}

func (t *traffic) receive(d *device, sink *net.UDPConn) {
	for p := new(packet); ; {
		n, err := sink.Read(p[:])
		if err != nil {
			return
		}
		i, number := binary.BigEndian.Uint32(p[:4]), binary.BigEndian.Uint32(p[4:])
		if n == len(p) && int(i) < len(t.flows) && t.flows[i].to == d {
			t.flows[i].arrive(int(number), time.Now())
		}
	}
}

func (t *traffic) close() {
	for _, sink := range t.sinks {
		_ = sink.Close()
	}
	if t.source != nil {
		_ = t.source.Close()
	}
}
