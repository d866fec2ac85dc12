package path

import (
	"hash/maphash"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/wire"
)

// maxStrangers is how many peers there may be beyond the number of members.
const maxStrangers = 10_000

// limits bounds the work that others can cause.
type limits struct {
	seed maphash.Seed
	// sources is shared by addresses that hash alike, so that forging them costs no memory.
	sources [256]*rate.Limiter
	// asked is when an address, hashed likewise, was last asked who it is.
	asked     [256]time.Duration
	newcomers *rate.Limiter
}

func newLimits() limits {
	return limits{
		seed:      maphash.MakeSeed(),
		newcomers: rate.NewLimiter(1000, 2000),
	}
}

// allow takes a token, or counts a drop.
func (m *Mux) allow(l *rate.Limiter) bool {
	ok := l.AllowN(m.started.Add(m.now), 1)
	if !ok {
		m.drop(wire.ErrRateLimited)
	}
	return ok
}

// source charges a packet that proves nothing about its sender to where it came
// from. One host's ports count together, except on loopback, where each is a device.
func (l *limits) source(m *Mux, from origin) bool {
	r := from.route
	if r.stream != nil {
		r = route{addr: r.stream.remote}
	}
	if !r.addr.Addr().IsLoopback() {
		r.addr = netip.AddrPortFrom(r.addr.Addr(), 0)
	}
	slot := &l.sources[uint8(maphash.Comparable(l.seed, r))]
	if *slot == nil {
		*slot = rate.NewLimiter(200, 500)
	}
	return m.allow(*slot)
}

// newcomer reports whether there is time to derive a key for another stranger.
func (l *limits) newcomer(m *Mux, from origin) bool {
	return l.source(m, from) && m.allow(l.newcomers)
}

// mayAskWho keeps a stream from an unknown source from drawing a question for each packet.
func (l *limits) mayAskWho(m *Mux, from origin) bool {
	slot := &l.asked[uint8(maphash.Comparable(l.seed, from))]
	if m.now-*slot < 100*time.Millisecond {
		return false
	}
	*slot = m.now
	return true
}

// admit reports whether to take a packet from p. A device that is waiting or far
// behind knows nobody, so the strangers that it turned to are not limited.
func (m *Mux) admit(p *peer) bool {
	switch {
	case m.view.Known(p.key):
		return true
	case m.view.IsBarred(p.key):
		m.drop(wire.ErrBarred)
		return false
	case p.invited || !m.view.Known(m.key):
		return true
	case p.allowance == nil:
		p.allowance = rate.NewLimiter(200, 2000)
	}
	return m.allow(p.allowance)
}
