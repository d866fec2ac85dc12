package gossip

import (
	"bytes"
	"slices"
	"time"

	"qmesh/internal/wire"
)

// waves are the times, from first holding an order, at which a device returns to the far
// neighbours that have not shown that they hold it too. The first wave only names the order,
// and the rest repeat it. Near neighbours hear of it in rounds. After the last, digests take over.
var waves = [...]time.Duration{
	60 * time.Millisecond, 180 * time.Millisecond, 350 * time.Millisecond, 700 * time.Millisecond,
	1200 * time.Millisecond, 2 * time.Second, 3 * time.Second, 5 * time.Second, 8 * time.Second,
}

const (
	// The pause between rounds is firstPause, and doubles while each has new orders to name. A near
	// neighbour that is silent is more often busy than deaf, and a gateway has a whole site to hear this from.
	firstPause, longestPause = 500 * time.Millisecond, 2 * time.Second
	// maxNames is how many orders one datagram names.
	maxNames = 100
)

// repeat runs a rumour's next wave.
func (m *Mesh) repeat(r *rumour) {
	v, s := m.cfg.View(), &m.spread
	s.mu.Lock()
	defer s.mu.Unlock()
	waiting := false
	for _, n := range m.members() {
		switch {
		case !n.far || v.IsBarred(n.key):
			continue
		case r.wave == 0:
			s.name(n.key, have, r.id[:])
		case !r.holders[n.key]:
			s.send(n.key, r.datagram)
		}
		waiting = waiting || !r.holders[n.key]
	}
	if r.wave == len(waves)-1 || m.ctx.Err() != nil {
		delete(s.rumours, r.id)
		return
	}
	if r.wave == 0 {
		m.callRound()
	}
	if r.wave++; !waiting {
		r.wave = len(waves) - 1 // stay until the end, to answer neighbours
	}
	time.AfterFunc(time.Until(r.began.Add(waves[r.wave])), func() { m.repeat(r) })
}

// callRound sees to it that a round is due. The caller holds the spreader's mu.
func (m *Mesh) callRound() {
	if s := &m.spread; !s.roundDue {
		s.roundDue = true
		time.AfterFunc(time.Until(s.roundAt), m.round)
	}
}

// round names to each near neighbour, all at once, the orders that are new and
// those that it has yet to show.
func (m *Mesh) round() {
	v, s := m.cfg.View(), &m.spread
	s.mu.Lock()
	defer s.mu.Unlock()
	s.roundDue = false
	var fresh []byte
	var old []*rumour
	for _, r := range s.rumours {
		if r.named {
			old = append(old, r)
		} else if r.wave > 0 {
			r.named, fresh = true, append(fresh, r.id[:]...)
		}
	}
	said := false
	for _, n := range m.members() {
		if n.far || v.IsBarred(n.key) {
			continue
		}
		kind, ids := have, slices.Clip(fresh)
		for _, r := range old {
			if !r.holders[n.key] {
				kind, ids = remind, append(ids, r.id[:]...)
			}
		}
		s.name(n.key, kind, ids)
		said = said || len(ids) > 0
	}
	if !said {
		return
	}
	now, pause := time.Now(), firstPause
	if len(fresh) > 0 && now.Sub(s.roundAt) < firstPause {
		pause = min(2*s.pause, longestPause)
	}
	s.roundAt, s.pause = now.Add(pause), pause
	m.callRound()
}

func (s *spreader) name(to wire.Key, kind byte, ids []byte) {
	for some := range slices.Chunk(ids, maxNames*len(rumourID{})) {
		s.send(to, append([]byte{kind}, some...))
	}
}

// receiveUrgent runs on the port's reader, so that an order waits in no queue.
func (m *Mesh) receiveUrgent(from wire.Key, datagram []byte) {
	if len(datagram) == 0 || !m.cfg.View().Known(from) {
		return
	}
	const size = len(rumourID{})
	switch kind, rest := datagram[0], datagram[1:]; kind {
	case offer, handoff:
		if m.cfg.Handler.ReceiveOrder(from, rest) {
			m.offered(from, kind, idOf(rest))
		}
	case have, want, remind:
		if len(rest)%size == 0 && len(rest) <= maxNames*size {
			m.spread.named(from, kind, rest)
		}
	}
}

// offered notes that a peer has sent an order, and acknowledges it unless the first wave is about to.
func (m *Mesh) offered(from wire.Key, kind byte, id rumourID) {
	v, s := m.cfg.View(), &m.spread
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.rumours[id]
	if r != nil {
		r.holders[from] = true
		if kind == handoff && !r.fanned && v.IsVoucher(v.Self) {
			r.fanned = true
			m.fanOut(v, r.datagram, []wire.Key{from})
		}
	}
	if r == nil || r.wave > 0 {
		s.name(from, have, id[:])
	}
}

// named answers a datagram that names orders.
func (s *spreader) named(from wire.Key, kind byte, ids []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var held, lacked []byte
	sorted := slices.SortedFunc(slices.Chunk(ids, len(rumourID{})), bytes.Compare)
	for _, id := range slices.CompactFunc(sorted, bytes.Equal) {
		switch r := s.rumours[rumourID(id)]; {
		case r != nil && kind == want:
			s.send(from, r.datagram)
		case r != nil:
			r.holders[from], held = true, append(held, id...)
		case kind != want:
			lacked = append(lacked, id...)
		}
	}
	if s.name(from, want, lacked); kind == remind {
		s.name(from, have, held)
	}
}
