package transport

import (
	"bytes"
	"hash/maphash"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/timing"
)

// A full queue lets through at most one of a burst of pieces. So a removal's pieces are kept,
// the next hop names those that it lacks, and they are sent again one at a time.

const (
	// repairGap parts two pieces that are sent again, whoever they are for. That is at most 0.8 Mbit/s.
	repairGap = 10 * time.Millisecond
	// mostRepairs is how many times each piece may be sent again for one try.
	mostRepairs = 32
	// keptRoom is the bytes of pieces that are kept.
	keptRoom = 8 << 20
)

// A joiner is a packet.Joiner for several readers.
type joiner struct {
	mu sync.Mutex
	packet.Joiner[route.Hop]
	// asking is set while askForPieces runs.
	asking bool
}

func (m *Mux) receivePiece(piece []byte, from route.Hop, w *worker) {
	joinOthers := func(piece []byte, w *worker) {
		if m.table.byHop.get(from) != nil || m.admit(from, false) {
			m.join(&m.pieces, piece, from, w)
		}
	}
	switch {
	case packet.LaneOf(piece) != packet.OrderLane:
		joinOthers(piece, w)
	case member(m.config.View(), m.table.byHop.get(from)) != nil:
		m.join(&m.removals, piece, from, w)
	default:
		own := bytes.Clone(piece)
		m.leave(from, len(own), func() { joinOthers(own, nil) })
	}
}

func (m *Mux) join(j *joiner, piece []byte, from route.Hop, w *worker) {
	j.mu.Lock()
	whole := j.Add(m.now(), from, piece)
	if j.Asks && !j.asking {
		j.asking = true
		m.workers.Go(m.askForPieces)
	}
	j.mu.Unlock()
	switch {
	case packet.IsPiece(whole):
		m.counts.drop(wire.ErrMalformed)
	case whole == nil:
	case j.Asks && !looksLikeRemoval(whole): // whatever its pieces claimed
		m.leave(from, len(whole), func() { m.receive(whole, len(whole), 0, from, nil) })
	default:
		m.receive(whole, len(whole), 0, from, w)
	}
}

// askForPieces runs until no removal lacks any.
func (m *Mux) askForPieces() {
	j := &m.removals
	for next, more := m.now()+timing.MinTimeout, true; more && m.sleep(next-m.now()); {
		j.mu.Lock()
		next, more = j.Missing(m.now(), func(to route.Hop, request []byte) { m.sendControl(request, to.Addr) })
		j.asking = more
		j.mu.Unlock()
	}
}

func (m *Mux) sendControl(data []byte, to netip.AddrPort) {
	m.counts.control.sent(1, len(data))
	m.socket.Send(data, to)
}

// sleep returns false once the Mux is closed.
func (m *Mux) sleep(d time.Duration) bool {
	select {
	case <-m.ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// A splitRemoval is one that has lately been sent to a hop in pieces.
type splitRemoval struct {
	to     netip.AddrPort
	sum    uint64
	limit  int
	pieces [][]byte
	sentAt time.Duration
	// wanted lists the pieces that the hop last asked for, and credit is how many more it may have.
	wanted []byte
	credit int
}

// repairs holds the split removals.
type repairs struct {
	mu sync.Mutex
	// kept is oldest first, and size its bytes. turns lists those of which pieces are wanted.
	kept, turns []*splitRemoval
	size        int
	serial      uint32
	// sending is set while repair runs.
	sending bool
}

var sumSeed = maphash.MakeSeed()

// split returns the same pieces for each try of one removal, so that they add up. Their order differs, for a hop that asks for none.
func (r *repairs) split(now time.Duration, data []byte, limit int, to netip.AddrPort, ticket packet.Ticket) [][]byte {
	sum := maphash.Bytes(sumSeed, data)
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.IndexFunc(r.kept, func(s *splitRemoval) bool { return s.sum == sum && s.to == to && s.limit <= limit })
	s := &splitRemoval{to: to, sum: sum, limit: limit}
	if i >= 0 {
		s, r.kept = r.kept[i], slices.Concat(r.kept[:i], r.kept[i+1:])
	} else {
		r.serial++
		s.pieces = packet.Split(data, limit, packet.RemovalSerial(r.serial, ticket))
		r.size += s.size()
	}
	s.sentAt, s.credit, r.kept = now, mostRepairs*len(s.pieces), append(r.kept, s)
	r.trim(now)
	first := rand.IntN(len(s.pieces))
	return slices.Concat(s.pieces[first:], s.pieces[:first], [][]byte{packet.Notice(s.pieces[0])})
}

func (s *splitRemoval) size() int { return len(s.pieces) * len(s.pieces[0]) }

func (r *repairs) trim(now time.Duration) {
	for len(r.kept) > 0 && (r.size > keptRoom || now-r.kept[0].sentAt > timing.AnswerWithin) {
		r.size -= r.kept[0].size()
		r.kept[0], r.kept = nil, r.kept[1:]
	}
}

func (r *repairs) expire(now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.trim(now)
}

// receiveRequest takes a hop's list of the pieces that it lacks. A forged one costs no more than the removal's credit.
func (m *Mux) receiveRequest(request []byte, from route.Hop) {
	r, serial, wanted := &m.repairs, packet.SerialOf(request), packet.Requested(request)
	m.counts.control.received(1, len(request))
	if member(m.config.View(), m.table.byHop.get(from)) == nil {
		m.counts.drop(route.ErrUnknownSource)
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.IndexFunc(r.kept, func(s *splitRemoval) bool { return s.to == from.Addr && packet.SerialOf(s.pieces[0]) == serial })
	if i < 0 || int(slices.Max(wanted)) >= len(r.kept[i].pieces) || r.kept[i].credit == 0 {
		return
	}
	s := r.kept[i]
	if len(s.wanted) == 0 {
		r.turns = append(r.turns, s)
	}
	// On a long path a request still names what is on its way, so each starts somewhere else.
	s.wanted = bytes.Clone(wanted[:min(len(wanted), len(s.pieces), s.credit)])
	rand.Shuffle(len(s.wanted), func(a, b int) { s.wanted[a], s.wanted[b] = s.wanted[b], s.wanted[a] })
	if !r.sending {
		r.sending = true
		m.workers.Go(m.repair)
	}
}

// repair runs until no piece is wanted.
func (m *Mux) repair() {
	for piece, to := m.repairs.next(); piece != nil; piece, to = m.repairs.next() {
		if m.sendControl(piece, to); !m.sleep(repairGap) {
			return
		}
	}
}

func (r *repairs) next() (piece []byte, to netip.AddrPort) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sending = len(r.turns) > 0; !r.sending {
		return nil, to
	}
	s := r.turns[0]
	r.turns[0], r.turns = nil, r.turns[1:]
	piece, s.wanted, s.credit = s.pieces[s.wanted[0]], s.wanted[1:], s.credit-1
	if len(s.wanted) > 0 {
		r.turns = append(r.turns, s)
	}
	return piece, s.to
}

// split cuts a packet into pieces for a hop.
func (m *Mux) split(data []byte, limit int, to route.Hop) [][]byte {
	if packet.LaneOf(data) != packet.OrderLane {
		return packet.Split(data, limit, rand.Uint32())
	}
	var ticket packet.Ticket
	if next := m.table.byHop.get(to); next != nil {
		if p := m.pair(next.Key); p != nil {
			ticket = p.Ticket
		}
	}
	return m.repairs.split(m.now(), data, limit, to.Addr, ticket)
}
