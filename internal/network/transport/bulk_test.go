package transport_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/timing"
	"qmesh/internal/network/transport"
	"qmesh/internal/proof/lab/wan"
)

// A proxy takes all that it is given, and neither end knows that it is there. Beyond it is one link, which carries each connection's bytes at its rate.
type proxy struct {
	transport.Network
	ctx  context.Context
	kbit atomic.Int64
	// most bounds the connections that it has open, unless it is zero.
	most atomic.Int64

	mu    sync.Mutex
	open  []net.Conn
	dials int
}

func (p *proxy) DialTCP(ctx context.Context, to directory.Target) (net.Conn, error) {
	if most := p.most.Load(); most > 0 && int64(len(p.connections())) >= most {
		return nil, io.EOF
	}
	far, err := p.Network.DialTCP(ctx, to)
	if err != nil {
		return nil, err
	}
	near, own := net.Pipe()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.open, p.dials = append(p.open, own), p.dials+1
	go p.pass(own, far, own)
	go p.pass(far, own, own)
	return near, nil
}

func (p *proxy) pass(from, to, own net.Conn) {
	held := make(chan []byte, 1<<16)
	go func() {
		defer close(held)
		for buf := make([]byte, 2048); ; {
			n, err := from.Read(buf)
			if err != nil {
				return
			}
			held <- bytes.Clone(buf[:n])
		}
	}()
	for data := range held {
		if wait.For(p.ctx, time.Duration(len(data))*8*time.Millisecond/time.Duration(p.kbit.Load())) != nil {
			break
		}
		if _, err := to.Write(data); err != nil {
			break
		}
	}
	from.Close()
	to.Close()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.open = slices.DeleteFunc(p.open, func(c net.Conn) bool { return c == own })
}

func (p *proxy) connections() []net.Conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.open)
}

func (p *proxy) dialled() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.dials
}

// behindAProxy returns a hub, and a device that reaches it through a proxy.
func behindAProxy(t *testing.T, most int64) (m *mesh, hub, d *device, p *proxy) {
	m = newMesh(t, []wan.Site{public, {NAT: wan.Hard, TCPOnly: true}}, spec{voucher: true, advertise: "tcp://%s:443"}, spec{site: 1})
	hub, d = m.devices[0], m.devices[1]
	d.Close()
	p = &proxy{Network: d.tap, ctx: t.Context()}
	p.kbit.Store(50_000)
	p.most.Store(most)
	d.config.Network, d.config.Hints[0].Addrs = p, d.config.Hints[0].Addrs[1:]
	m.start(d)
	m.link(d, hub)
	m.settle(d, hub, route.TCP)
	return m, hub, d, p
}

func (m *mesh) untilOpen(p *proxy, count int) {
	m.t.Helper()
	m.until("the proxy has its connections", func() bool { return len(p.connections()) == count })
	time.Sleep(time.Second)
}

// sendVideo sends about 5 Mbit/s through a tunnel until the test ends, and counts the packets that arrive.
func (m *mesh) sendVideo(from, to *device) (arrived *atomic.Int64) {
	arrived = new(atomic.Int64)
	to.HandleTunnel(func(runs ...packet.Run) func() {
		for _, run := range runs {
			arrived.Add(int64(len(run.Data) / run.Segment))
		}
		return nil
	})
	m.every(50*time.Millisecond, func() { m.sendFrame(from, to) })
	return arrived
}

// sendFrame sends 30 kB through a tunnel.
func (m *mesh) sendFrame(from, to *device) {
	from.SendTunnel(packet.Remote{Key: to.key}, 0, slices.Repeat([][]byte{bytes.Repeat([]byte{4}, 1000)}, 30)...)
}

func TestAStreamThatCarriesLittleHasNoSecondConnection(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m, hub, d, p := behindAProxy(t, 0)
		m.every(time.Second, func() { hub.Send(d.key, packet.Urgent, make([]byte, 500)) })
		if time.Sleep(5 * time.Minute); p.dialled() != 1 {
			t.Errorf("it dialled %d times", p.dialled())
		}
	})
}

func TestAnOrderWaitsLittleWhereASecondConnectionIsRefused(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m, hub, d, p := behindAProxy(t, 1)
		var order atomic.Bool
		d.Handle(packet.Urgent, func(_ wire.Key, body []byte) { order.Store(order.Load() || len(body) == 500) })
		m.sendVideo(hub, d)
		time.Sleep(10 * time.Second)
		p.kbit.Store(64)
		time.Sleep(time.Second)
		hub.Send(d.key, packet.Urgent, make([]byte, 500))
		if time.Sleep(10 * time.Second); !order.Load() {
			t.Error("the order still waits behind the video")
		}
	})
}

func TestNoOrderOrLeaseWaitsInAProxyWhenItsLinkCollapses(t *testing.T) {
	for _, way := range []string{"down", "up"} {
		t.Run(way, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				m, from, to, p := behindAProxy(t, 0)
				if way == "up" {
					from, to = to, from
				}
				var order atomic.Bool
				to.Handle(packet.Urgent, func(_ wire.Key, body []byte) { order.Store(order.Load() || len(body) == 500) })
				m.sendVideo(from, to)
				time.Sleep(10 * time.Second)
				p.kbit.Store(64)
				time.Sleep(3 * time.Second)
				grant := m.message(100)
				from.Send(to.key, packet.Urgent, make([]byte, 500))
				from.Send(to.key, packet.Replica, grant)
				if time.Sleep(time.Second); !order.Load() || !to.got(grant, from) {
					t.Errorf("after a second the order has come: %t, and the grant: %t", order.Load(), to.got(grant, from))
				}
			})
		})
	}
}

func TestWhatAProxyHoldsForACollapsedLinkIsGivenUp(t *testing.T) {
	for _, way := range []string{"down", "up"} {
		t.Run(way, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				m, from, to, p := behindAProxy(t, 0)
				if way == "up" {
					from, to = to, from
				}
				m.sendVideo(from, to)
				time.Sleep(10 * time.Second)
				stream := p.connections()[0]
				p.kbit.Store(64)
				time.Sleep(20 * time.Second)
				dials, handshake := p.dialled(), m.message(100)
				from.Send(to.key, packet.Handshakes, handshake)
				if time.Sleep(6 * time.Second); !to.got(handshake, from) {
					t.Error("a handshake still waits behind the video")
				}
				if time.Sleep(time.Minute); p.dialled() != dials || p.connections()[0] != stream {
					t.Errorf("it dialled %d more times, or lost its stream", p.dialled()-dials)
				}
			})
		})
	}
}

func TestEitherConnectionThroughAProxyIsDialledAgain(t *testing.T) {
	for cut, name := range []string{"the stream", "the bulk connection"} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				m, hub, d, p := behindAProxy(t, 0)
				m.sendFrame(hub, d)
				m.untilOpen(p, 2)
				old := p.connections()
				old[cut].Close()
				m.until("the bulk connection has ended", func() bool { return !slices.Contains(p.connections(), old[1]) })
				m.untilOpen(p, 2)
				m.deliver(hub, d)
				m.shake(hub, d, 100)
				if kept := slices.Contains(p.connections(), old[0]); kept != (cut == 1) {
					t.Errorf("the stream is kept: %t", kept)
				}
			})
		})
	}
}

func TestNeitherConnectionThroughAProxyEndsWhileOnlyTheOtherIsUsed(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m, hub, d, p := behindAProxy(t, 0)
		m.sendFrame(d, hub)
		m.untilOpen(p, 2)
		before := p.dialled()
		if time.Sleep(5 * timing.StreamIdle); p.dialled() != before {
			t.Errorf("it dialled %d more times", p.dialled()-before)
		}
	})
}

func TestAProxyThatAllowsOneConnectionStillCarriesEverything(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m, hub, d, p := behindAProxy(t, 1)
		arrived := m.sendVideo(hub, d)
		time.Sleep(time.Second)
		m.deliver(hub, d)
		m.deliver(d, hub)
		if arrived.Load() == 0 || p.dialled() != 1 {
			t.Errorf("%d packets came over %d connections", arrived.Load(), p.dialled())
		}
		p.most.Store(0)
		m.untilOpen(p, 2)
	})
}
