package transport

import (
	"bytes"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
)

// When a server restarts, all its clients call at once from addresses that it does not know. No reader
// may wait for that work, and none of it may be left to chance. See journal/restarting-a-server.md.

// At most maxUnknown sources wait for the node, which is shown unknownBatch at a time. sampleSize tells data from a keepalive.
const maxUnknown, unknownBatch, sampleSize = 4096, 32, 48

type callers struct {
	handler atomic.Pointer[func(wire.Key)]
	// exchanges has a place for each core on which a pair's key may be derived. It may be nil.
	exchanges chan struct{}

	mu sync.Mutex
	// unknown holds a sample from each source of tunnels' data that the node has yet to see. It is nil while nobody is showing them.
	unknown map[route.Hop]packet.Packet
}

// HandleCallers sets what is told of a member that has proved its address, after it sent a tunnel's data from there. It must not block.
func (m *Mux) HandleCallers(f func(wire.Key)) { m.callers.handler.Store(&f) }

// shareCores prepares for that, if there are more cores than one reader and the removals need.
func (m *Mux) shareCores() {
	if cores := runtime.GOMAXPROCS(0); cores > 2 {
		m.callers.exchanges = make(chan struct{}, cores-1)
		m.backlog.arrivals, m.backlog.departures = make(chan nodeEvent, backlogRoom), make(chan nodeEvent, backlogRoom)
	}
}

// aside runs work on a goroutine for which Close waits.
func (m *Mux) aside(work func()) {
	go func() {
		m.ticking.RLock()
		defer m.ticking.RUnlock()
		work()
	}()
}

// openAside takes a sealed message from a member whose pair's key has yet to be derived, unless there is no other core for that.
func (m *Mux) openAside(pkt *packet.Packet, data []byte, from route.Hop) bool {
	cores := m.callers.exchanges
	if cores == nil || pkt.Lane() == packet.OrderLane || m.keys.pairs.get(pkt.From) != nil || !m.config.View().Known(pkt.From) {
		return false
	}
	own := packet.Parse(bytes.Clone(data), nil)
	cores <- struct{}{}
	m.aside(func() {
		if m.ctx.Err() == nil && m.open(&own, from) {
			m.take(own, from)
		}
		<-cores
	})
	return true
}

// showUnknown has the node see a tunnel's packet from an address that it does not know.
func (m *Mux) showUnknown(from route.Hop, pkt packet.Packet) {
	c := &m.callers
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.unknown == nil {
		c.unknown = map[route.Hop]packet.Packet{}
		m.aside(m.drainUnknown)
	}
	if _, waits := c.unknown[from]; !waits && len(c.unknown) < maxUnknown {
		pkt.Body = bytes.Clone(pkt.Body[:min(len(pkt.Body), sampleSize)])
		c.unknown[from] = pkt
	}
}

func (m *Mux) drainUnknown() {
	for batch := m.callers.takeUnknown(); len(batch) > 0; batch = m.callers.takeUnknown() {
		m.stepIn(int(packet.DataLane), func(now time.Duration) {
			for from, pkt := range batch {
				m.node.Receive(now, from, pkt)
			}
		})
	}
}

func (c *callers) takeUnknown() map[route.Hop]packet.Packet {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.unknown) == 0 {
		c.unknown = nil
	}
	batch := map[route.Hop]packet.Packet{}
	for from, pkt := range c.unknown {
		delete(c.unknown, from)
		if batch[from] = pkt; len(batch) == unknownBatch {
			break
		}
	}
	return batch
}
