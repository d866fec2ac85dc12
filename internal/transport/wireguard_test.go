package transport_test

import (
	"crypto/ecdh"
	"encoding/binary"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.zx2c4.com/wireguard/conn"
	wireguard "golang.zx2c4.com/wireguard/device"
	"golang.zx2c4.com/wireguard/tun"

	"qmesh/internal/packet"
	"qmesh/internal/transport"
	"qmesh/internal/wire"
)

const (
	innerSize = 1280
	// burst is the packets in one TCP segment from a TUN with offloads, and window those in flight.
	burst, window = 48, 40 * 48
)

// A pipe is a TUN that is given packets to send by credit, and counts those it receives.
type pipe struct {
	tun.Device
	credit   chan struct{}
	closed   chan struct{}
	events   chan tun.Event
	sender   *pipe
	received atomic.Int64
}

func newPipe(sender *pipe) *pipe {
	return &pipe{credit: make(chan struct{}, window/burst), closed: make(chan struct{}), events: make(chan tun.Event), sender: sender}
}

func (*pipe) MTU() (int, error)          { return innerSize, nil }
func (*pipe) BatchSize() int             { return conn.IdealBatchSize }
func (p *pipe) Events() <-chan tun.Event { return p.events }

func (p *pipe) Close() error {
	close(p.closed)
	close(p.events)
	return nil
}

func (p *pipe) grant() {
	select {
	case p.credit <- struct{}{}:
	default:
	}
}

func (p *pipe) Read(packets [][]byte, sizes []int, offset int) (int, error) {
	select {
	case <-p.closed:
		return 0, os.ErrClosed
	case <-p.credit:
	}
	for i := range burst {
		header := packets[i][offset:]
		header[0], sizes[i] = 0x45, innerSize
		binary.BigEndian.PutUint16(header[2:], innerSize)
	}
	return burst, nil
}

func (p *pipe) Write(packets [][]byte, _ int) (int, error) {
	total := p.received.Add(int64(len(packets)))
	for range total/burst - (total-int64(len(packets)))/burst {
		p.sender.grant()
	}
	return len(packets), nil
}

// pump runs wireguard-go over two binds, with a window of packets in flight from the first.
func pump(tb testing.TB, binds [2]conn.Bind, endpoint func(port string) string) *pipe {
	source := newPipe(nil)
	sink := newPipe(source)
	keys := [2]*ecdh.PrivateKey{keyOf(0).Exchange(), keyOf(1).Exchange()}
	var devices [2]*wireguard.Device
	for i, p := range []*pipe{source, sink} {
		devices[i] = wireguard.NewDevice(p, binds[i], wireguard.NewLogger(wireguard.LogLevelSilent, ""))
		tb.Cleanup(devices[i].Close)
		if err := devices[i].IpcSet(fmt.Sprintf("private_key=%x\npublic_key=%x\nallowed_ip=0.0.0.0/0\n", keys[i].Bytes(), keys[1-i].PublicKey().Bytes())); err != nil {
			tb.Fatal(err)
		}
		if err := devices[i].Up(); err != nil {
			tb.Fatal(err)
		}
	}
	state, _ := devices[1].IpcGet()
	var port string
	_, _ = fmt.Sscanf(state[len("private_key=\n")+64:], "listen_port=%s", &port)
	if err := devices[0].IpcSet(fmt.Sprintf("public_key=%x\nendpoint=%s\n", keys[1].PublicKey().Bytes(), endpoint(port))); err != nil {
		tb.Fatal(err)
	}
	source.grant()
	retry(tb, patience, func() bool { return sink.received.Load() > 0 })
	for range window/burst - 1 {
		source.grant()
	}
	return sink
}

func pumpThroughMuxes(tb testing.TB) (*pipe, []*transport.Mux, []wire.Key) {
	muxes, keys := onLoopback(tb, "127.0.0.1", true, []spec{{voucher: true}, {}})
	return pump(tb, [2]conn.Bind{muxes[1].Bind(), muxes[0].Bind()}, func(string) string { return keys[0].String() }), muxes, keys
}

func TestWireGuardRunsInBatches(t *testing.T) {
	t.Parallel()
	sink, _, _ := pumpThroughMuxes(t)
	retry(t, patience, func() bool { return sink.received.Load() > 2*window })
}

func TestMessagesPassATunnelThatIsNotBeingRead(t *testing.T) {
	t.Parallel()
	muxes, keys := onLoopback(t, "127.0.0.1", false, []spec{{voucher: true}, {}})
	var arrived atomic.Bool
	muxes[0].Handle(packet.Urgent, func(wire.Key, []byte) { arrived.Store(true) })
	data := append([]byte{4}, make([]byte, innerSize)...)
	retry(t, patience, func() bool {
		for range 1000 {
			_ = muxes[1].Bind().Send([][]byte{data}, transport.Endpoint(keys[0]))
		}
		return muxes[0].Stats().Drops["queue-full"] > 0
	})
	muxes[1].Send(keys[0], packet.Urgent, nil)
	retry(t, patience, arrived.Load)
}

// BenchmarkWireGuard compares wireguard-go on its own Bind and on ours, with no TUN in the way.
func BenchmarkWireGuard(b *testing.B) {
	measure := func(b *testing.B, sink *pipe) {
		before, start := sink.received.Load(), time.Now()
		for b.Loop() {
			time.Sleep(100 * time.Millisecond)
		}
		b.ReportMetric(float64(sink.received.Load()-before)*innerSize*8/float64(time.Since(start)), "Gbit/s")
	}
	b.Run("bare", func(b *testing.B) {
		measure(b, pump(b, [2]conn.Bind{conn.NewStdNetBind(), conn.NewStdNetBind()}, func(port string) string { return "127.0.0.1:" + port }))
	})
	b.Run("mux", func(b *testing.B) {
		sink, _, _ := pumpThroughMuxes(b)
		measure(b, sink)
	})
}

// BenchmarkMessageUnderLoad times a round trip between two Muxes whose tunnel is running flat out.
func BenchmarkMessageUnderLoad(b *testing.B) {
	_, muxes, keys := pumpThroughMuxes(b)
	back := make(chan struct{}, 1)
	muxes[0].Handle(packet.Urgent, func(from wire.Key, body []byte) { muxes[0].Send(from, packet.Urgent, body) })
	muxes[1].Handle(packet.Urgent, func(wire.Key, []byte) { back <- struct{}{} })
	for b.Loop() {
		muxes[1].Send(keys[0], packet.Urgent, make([]byte, 450))
		<-back
	}
}
