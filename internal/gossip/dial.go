package gossip

import (
	"math/rand/v2"
	"time"

	"qmesh/internal/path"
	"qmesh/internal/wire"
)

// A device knocks with one small datagram, and dials only a peer that answers.
// A dial that nobody hears would cost five full packets.
const (
	knock byte = iota + 1
	answer
	// adrift says that the sender, a gateway or a scout, has lost every other site.
	adrift
	// split is followed by a few vouchers that the sender, a voucher, cannot reach.
	split
	// canCross says that the sender can reach one of those, and cross asks it to link there.
	canCross
	cross
)

const (
	// late is how long a peer may take to answer before the next candidate is tried too.
	late = 2 * time.Second
	// steady is how long a link must last for its peer's failures to be forgotten.
	steady = 10 * time.Second
)

// A pace bounds the pause between knocks, which doubles from first to longest.
type pace struct{ first, longest time.Duration }

var (
	// eager is for the best hopes of a device that has no way out.
	eager = pace{time.Second, 8 * time.Second}
	// brisk rejoins the parts of a partition well inside the 30 s that a removal may take.
	brisk = pace{4 * time.Second, 10 * time.Second}
	idle  = pace{30 * time.Second, 5 * time.Minute}
)

// A suit is the state of this device's attempts to link to one peer.
type suit struct {
	// late is when the peer stops counting towards a demand, unless it has answered.
	late     time.Time
	knocked  time.Time
	knocks   int
	jitter   float64
	answered bool
	dialling bool // or serving the link that the dial made
}

func (s *suit) failing(now time.Time) bool { return !s.answered && !s.dialling && !now.Before(s.late) }

// due returns when to knock again.
func (s *suit) due(p pace) time.Time {
	if s.knocks == 0 {
		return s.knocked
	}
	pause := min(p.first<<min(s.knocks-1, 12), p.longest)
	return s.knocked.Add(time.Duration(float64(pause) * (1 - s.jitter/4)))
}

// pursue takes the next step towards a link, and returns when to look again. The caller holds mu.
func (m *Mesh) pursue(peer wire.Key, s *suit, p pace, now time.Time) time.Time {
	switch {
	case s.dialling:
	case s.answered:
		s.answered, s.dialling = false, true
		m.running.Go(func() { m.dial(peer, s) })
	case !s.due(p).After(now):
		s.knocked, s.knocks, s.jitter = now, s.knocks+1, rand.Float64()
		m.cfg.Mux.Send(peer, path.Gossip, []byte{knock})
	}
	if s.late.After(now) && s.late.Before(s.due(p)) {
		return s.late
	}
	return s.due(p)
}

func (m *Mesh) dial(peer wire.Key, s *suit) {
	conn, err := m.transport.Dial(m.ctx, path.Addr(peer), m.tls, quicConfig())
	began := time.Now()
	if err == nil {
		m.serve(conn, true)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	s.dialling, s.answered, s.knocked = false, false, time.Now()
	if s.knocked.Sub(began) > steady || m.links[peer] != nil {
		s.knocks = 0
	}
	m.Review()
}

// Heard notes that a peer is alive, so that if it is wanted it is dialled at once.
func (m *Mesh) Heard(peer wire.Key) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if s := m.suits[peer]; s != nil && !s.answered && !s.dialling && m.links[peer] == nil {
		s.answered = true
		m.Review()
	}
}

func (m *Mesh) receiveKnock(peer wire.Key, body []byte) {
	switch {
	case len(body) > 1 && body[0] == split:
		m.hearSplit(peer, body[1:])
	case len(body) != 1:
	case body[0] == knock:
		if l := m.link(peer); l != nil { // which the peer may have lost by restarting
			l.prod()
		}
		m.cfg.Mux.Send(peer, path.Gossip, []byte{answer})
	case body[0] == adrift:
		m.hearAdrift(peer)
	case body[0] == canCross:
		m.hearCanCross(peer)
	case body[0] == cross:
		m.hearCross(peer)
	}
	m.Heard(peer)
}

// greet tells a member that this device has just started, so that a link which
// the member still believes in is replaced now and not when it times out.
func (m *Mesh) greet(peer wire.Key) {
	if v := m.cfg.View(); peer != v.Self && v.Known(peer) && m.link(peer) == nil {
		m.cfg.Mux.Send(peer, path.Gossip, []byte{knock})
	}
}
