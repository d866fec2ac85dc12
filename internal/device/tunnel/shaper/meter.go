package shaper

import (
	"sync/atomic"
	"time"

	"qmesh/internal/device/tunnel/ippacket"
)

const (
	// Packets of over bulkSize bytes are bulk data. A call, a terminal or a download's acknowledgements prompt no probe.
	bulkSize = 600
	// A probe follows probeBytes of bulk data that were sent within probeWithin, and probeGap after the last.
	// So probes take at most 2% of a link, and an idle tunnel sends none.
	probeBytes            = 8000
	probeGap, probeWithin = 20 * time.Millisecond, time.Second
)

// Size returns the bytes that packets behind headroom take on a link.
func Size(bufs [][]byte) (bytes int) {
	for _, buf := range bufs {
		bytes += len(buf) - ippacket.Headroom + Overhead
	}
	return bytes
}

// A Meter counts one tunnel's bytes with their Overhead. It takes no lock.
type Meter struct {
	sent, received atomic.Uint64
	// answered is received as of the last echo.
	answered atomic.Uint64
	// bulk counts the bytes since bulkSince. tcpAt is when the last of them that were TCP left.
	bulk, bulkSince, tcpAt atomic.Int64
	// A Crowd last counted it in the period countedIn, and let a probe leave at admittedAt.
	countedIn, admittedAt atomic.Int64
}

// An Echo is a probe, and what the peer has added to it.
type Echo struct {
	// Sent is when the probe left, after SentBytes.
	Sent      time.Duration
	SentBytes uint64
	// Arrived is when it arrived by the peer's clock, after ArrivedBytes.
	Arrived      time.Duration
	ArrivedBytes uint64
	// Route changes when the way to the peer does.
	Route uint32
}

// Sending counts packets that are about to leave. It reports whether a probe is to go ahead of them, and the bytes before it.
func (m *Meter) Sending(now time.Duration, packets, bytes int, tcp bool) (before uint64, probe bool) {
	before = m.sent.Add(uint64(bytes)) - uint64(bytes)
	if bytes <= packets*bulkSize {
		return before, false
	}
	if tcp {
		m.tcpAt.Store(int64(now))
	}
	since := m.bulkSince.Load()
	switch age, bulk := now-time.Duration(since), m.bulk.Add(int64(bytes)); {
	case age > probeWithin && bytes < probeBytes:
		m.bulkSince.Store(int64(now - probeGap)) // so that the first probe sees no queue of this tunnel's
		m.bulk.Store(int64(bytes))
	case age >= probeGap && bulk >= probeBytes && m.bulkSince.CompareAndSwap(since, int64(now)):
		m.bulk.Store(0)
		return before, true
	}
	return before, false
}

// Received counts what has come from the peer.
func (m *Meter) Received(bytes int) { m.received.Add(uint64(bytes)) }

// Answer returns the bytes to put in an echo, and whether to send one. If no data has come since the last, the probe is a
// replay or the path withholds data, and an answer would vouch for that path.
func (m *Meter) Answer() (received uint64, ok bool) {
	received = m.received.Load()
	return received, m.answered.Swap(received) != received
}

func (m *Meter) carriesTCP(now time.Duration) bool {
	at := time.Duration(m.tcpAt.Load())
	return at != 0 && now-at < 2*probeWithin
}
