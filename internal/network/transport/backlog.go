package transport

import (
	"sync"
	"time"

	"qmesh/internal/network/packet"
)

// Handing the node's lock to a thread that sleeps takes longer than a probe does. So while the node is busy, the
// work of opening tunnels is left in a backlog, from which clerks take a batch for each turn. See journal/restarting-a-server.md.

// A batch keeps a removal order waiting for under a millisecond. The other clerks send while one has the node.
const backlogRoom, backlogBatch, clerks = 512, 24, 3

type nodeEvent = func(now time.Duration)

type backlog struct {
	// These are nil on a machine with too few cores to gain by them. Departures go first, since they finish work that has begun.
	arrivals, departures chan nodeEvent
	hired                sync.Once
}

// stepNow is stepFor, unless the event belongs in the backlog.
func (m *Mux) stepNow(pkt *packet.Packet, event nodeEvent) (done bool) {
	b := &m.backlog
	opensTunnel := pkt.Type == packet.Message && (pkt.Channel == packet.Probes || pkt.Channel == packet.Handshakes)
	switch {
	case b.arrivals == nil, !opensTunnel:
		m.stepFor(pkt, event)
	case len(b.arrivals)+len(b.departures) == 0 && m.mu.TryLock():
		m.stepAndUnlock(event)
	default:
		b.hired.Do(func() {
			for range clerks {
				m.aside(m.clerk)
			}
		})
		return false
	}
	return true
}

// stepToReceive waits for room, which leaves the rest in the socket.
func (m *Mux) stepToReceive(pkt *packet.Packet, event nodeEvent) {
	if !m.stepNow(pkt, event) {
		select {
		case m.backlog.arrivals <- event:
		case <-m.ctx.Done():
		}
	}
}

// stepToSend never waits for room, since a clerk runs handlers that send.
func (m *Mux) stepToSend(channel packet.Channel, body []byte, event nodeEvent) {
	if pkt := (&packet.Packet{Type: packet.Message, Channel: channel, Body: body}); !m.stepNow(pkt, event) {
		select {
		case m.backlog.departures <- event:
		default:
			m.stepFor(pkt, event)
		}
	}
}

func (m *Mux) clerk() {
	for b := &m.backlog; ; {
		var event nodeEvent
		select {
		case <-m.ctx.Done():
			return
		case event = <-b.departures:
		case event = <-b.arrivals:
		}
		m.stepIn(tunnelWork, func(now time.Duration) {
			event(now)
			runWaiting(b.arrivals, now, runWaiting(b.departures, now, backlogBatch))
		})
	}
}

// runWaiting runs at most so many events, and returns how many more it could have.
func runWaiting(events chan nodeEvent, now time.Duration, most int) int {
	for ; most > 0; most-- {
		select {
		case event := <-events:
			event(now)
		default:
			return most
		}
	}
	return 0
}
