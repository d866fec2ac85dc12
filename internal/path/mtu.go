package path

import (
	"time"

	"qmesh/internal/wire"
)

const (
	// safeSize is assumed to cross any route: with IPv6's headers it fits an MTU of
	// 1,072. floorSize, the last resort, fits 576.
	safeSize, floorSize = 1024, 520
	// measureAfter this many large packets, a padded probe is worth its bytes.
	measureAfter = 8
	// maxMisses in a row tell a smaller MTU from ordinary loss.
	maxMisses = 4
)

// An mtu tracks the largest packet that crosses a route whole. It is measured with
// padded probes while large packets flow, and never from ICMP, which is often
// dropped and can be forged.
type mtu struct {
	limit int
	// large counts the packets above floorSize since the last round, and largest is their size.
	large, largest int
	// asked is the size that the last round tried, and best the largest that it got through.
	asked, best int
	misses      int
	// began is when the last round did. deadline is zero once it has ended.
	began, deadline time.Duration
}

func (m *Mux) initialLimit(r route) int {
	if r.stream != nil || r.addr.Addr().IsLoopback() {
		return maxPacket
	}
	return safeSize
}

// sizeUp notes packets about to go on p's own route, and returns the size to split at.
func (m *Mux) sizeUp(p *peer, size, count int) int {
	u := &p.mtu
	if size <= floorSize || u.limit == maxPacket {
		return u.limit
	}
	u.large, u.largest = u.large+count, max(u.largest, min(size, 9000))
	age := m.now - u.began
	switch {
	case size > safeSize && size <= u.limit && age > 2*time.Second: // has the MTU shrunk?
	case u.large < measureAfter:
		return u.limit
	case u.largest > max(u.asked, u.limit) || age > 5*time.Second: // might it be larger?
	default:
		return u.limit
	}
	m.remeasure(p)
	return u.limit
}

// remeasure starts a round, if large packets were sent and none is under way.
func (m *Mux) remeasure(p *peer) {
	if u := &p.mtu; u.large > 0 && u.deadline == 0 {
		u.asked, u.large, u.largest = u.largest, 0, 0
		m.measure(p)
	}
}

func (m *Mux) measure(p *peer) {
	u := &p.mtu
	u.began, u.deadline, u.best = m.now, m.now+m.patience(p), 0
	m.busy[p] = struct{}{}
	m.wake(u.deadline)
	m.pingPadded(p, u.asked)
	if u.asked > safeSize && (u.misses > 0 || u.limit < safeSize) {
		m.pingPadded(p, safeSize)
	}
	if u.asked > u.limit && u.limit > safeSize {
		m.pingPadded(p, u.limit)
	}
	if u.misses > 0 {
		m.ping(p, p.route, probe{})
	}
}

func (m *Mux) pingPadded(p *peer, size int) {
	// From 256 bytes up, the padding's own length takes a fixed three bytes.
	pr := probe{Ask: m.newChallenge(p, p.route, m.now), Open: m.self.open, Padding: make([]byte, 256)}
	pr.Padding = make([]byte, 256+size-sealOverhead-len(wire.Encode(pr)))
	m.sendProbe(p, p.route, pr)
}

// crossed notes that a probe of some size, sent at a time, was answered.
func (u *mtu) crossed(size int, at time.Duration) {
	if at >= u.began && size <= max(u.asked, u.limit) {
		u.best, u.limit = max(u.best, size), max(u.limit, size)
	}
}

func (m *Mux) concludeMTU(p *peer) {
	u := &p.mtu
	u.deadline = 0
	// If small probes are lost too, the route is dead or full, and size is not the cause.
	if u.best >= min(u.asked, u.limit) || u.misses > 0 && p.confirmed < u.began || !p.route.addr.IsValid() {
		u.misses = 0
		return
	}
	if u.misses++; u.misses < maxMisses {
		m.measure(p)
		return
	}
	u.limit, u.misses = max(u.best, floorSize), 0
	m.config.Logger.Info("large packets are being dropped, so they will be split", "peer", p.key.Short(), "max_packet", u.limit)
}
