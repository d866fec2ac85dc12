package usernet

import "time"

const (
	// A path with a round trip of longPath or more may need more than tcpBuffer to fill it.
	longPath = 30 * time.Millisecond
	// maxWindow is 80 Mbit/s by satellite.
	maxWindow = 6 << 20
)

// A pipe works out how much a connection must have in flight to fill a long path. The send buffer is held to that, since gVisor's
// Reno would go on until it lost packets, and by satellite would take minutes to recover. See journal/userspace-tcp.md.
type pipe struct {
	// rtt is the least round trip.
	rtt time.Duration
	// acked counts the bytes that have been acknowledged since the round began.
	began  time.Time
	acked  int64
	window int64
}

// acknowledge takes some bytes, the last of which took sample to be acknowledged.
func (p *pipe) acknowledge(now time.Time, bytes int64, sample time.Duration) {
	if p.rtt == 0 || sample < p.rtt {
		p.rtt = sample
	}
	p.acked += bytes
	round := now.Sub(p.began)
	if round < max(p.rtt, longPath) {
		return
	}
	carried := int64(float64(p.acked) * float64(p.rtt) / float64(round))
	switch queued := sample - p.rtt; {
	case p.rtt < longPath:
		p.window = 0
	case queued < p.rtt/10:
		p.window = max(p.window, carried*3/2)
	default:
		p.window = max(carried*6/5, p.window-p.acked/2) // or a write would wait while the excess drains
	}
	p.began, p.acked, p.window = now, 0, min(p.window, maxWindow)
}
