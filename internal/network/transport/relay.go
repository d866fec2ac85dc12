package transport

import (
	"slices"
	"sync"
	"time"

	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
)

const (
	// relayRoom is the bytes that may wait to be relayed, which a core sends in a few milliseconds.
	relayRoom = 1 << 20
	// relayBurst is how much idle time counts towards a burst.
	relayBurst = 4 * time.Millisecond
)

// A relay passes on tunnels' packets. While it is idle half the time, whoever reads a run also sends it. Beyond that
// a goroutine of its own does, so that the backlog forms here, where it is shared fairly, and not in the socket.
type relay struct {
	mu      sync.Mutex
	waiting fairQueue[relayed]
	// sending is set while any run is on its way. By rested it will have been idle for as long as it has sent.
	sending bool
	rested  time.Duration
}

// relayed is a run between two members.
type relayed struct {
	arrival
	hop      route.Hop
	from, to *entry
}

// countToRelay counts a tunnel's packets that do not go by the table. from may be nil.
func (m *Mux) countToRelay(from *entry, bytes int) {
	if member(m.config.View(), from) == nil || from.CutOff {
		m.counts.heedless.Add(int64(bytes))
	} else {
		m.counts.heeding.Add(int64(bytes))
	}
}

func (m *Mux) relayTunnel(job relayed) {
	r, began, sender := &m.relay, m.now(), packet.IDOf(job.from.Key)
	m.counts.heeding.Add(int64(len(job.Data)))
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case !r.sending && began >= r.rested:
		r.sending = true
		m.forwardUnlocked(job)
		if r.sending = r.waiting.cost > 0; r.sending {
			m.workers.Go(m.drainRelay)
		}
	case r.waiting.admits(sender, relayRoom):
		job.arrival = newArrival(job.Run)
		r.waiting.push(sender, job, len(job.Data))
		if !r.sending {
			r.sending = true
			m.workers.Go(m.drainRelay)
		}
	default:
		m.counts.drop(errQueueFull)
	}
}

func (m *Mux) drainRelay() {
	r := &m.relay
	r.mu.Lock()
	defer r.mu.Unlock()
	for job, ok := r.waiting.pop(); ok; job, ok = r.waiting.pop() {
		m.forwardUnlocked(job)
		freeBuffer(job.buf)
	}
	r.sending = false
}

// forwardUnlocked lets go of the relay's lock while it sends.
func (m *Mux) forwardUnlocked(job relayed) {
	m.relay.mu.Unlock()
	began := m.now()
	m.forward(job)
	ended := m.now()
	m.relay.mu.Lock()
	m.relay.rested = min(max(m.relay.rested, began-relayBurst)+2*(ended-began), ended+relayBurst)
}

// forward sends a run on, unless either end has been barred while it waited.
func (m *Mux) forward(job relayed) {
	if v := m.config.View(); member(v, job.from) == nil || member(v, job.to) == nil {
		return
	}
	first := packet.Parse(job.Data[:job.Segment], nil)
	first.Sample = true
	show := func(now time.Duration) { m.node.Receive(now, job.hop, first) }
	trail, rest := first.Relays[:first.Crossed()], first.Relays[first.Crossed():]
	headers := slices.Concat([]packet.Header{{Kind: packet.Forwarded, Key: job.from.Key}}, trail, rest[1:])
	bodies := slices.AppendSeq(make([][]byte, 0, len(job.Data)/job.Segment+1), job.Bodies())
	m.counts.relayed.received(len(bodies), len(job.Data))
	split := m.writeAll(job.to, headers, bodies, job.TOS, &m.counts.relayed)
	m.sample(&job.from.heard, split, show)
	m.sample(&job.to.sent, false, show)
}
