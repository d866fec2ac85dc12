package canvass

import (
	"slices"
	"time"

	"qmesh/internal/base/wire"
)

// A long answer leaves as one burst, which a thin uplink's queue drops at every try. So a device that is asked
// again sends the same answer in pieces, at 160 kbit/s, and the asker keeps those that come from round to round.
const (
	pieceSize, mostPieces = 1000, 64
	pieceGap              = 50 * time.Millisecond
)

// A piece says where a part lies in the answer with a Sum.
type piece struct {
	_            struct{} `cbor:",toarray"`
	Sum          wire.Hash
	Index, Count uint8
}

func (p *piece) valid() bool { return p != nil && p.Index < p.Count && p.Count <= mostPieces }

type longAnswer struct {
	id   uint64
	body []byte
	// sentBy is when the last of its pieces leaves.
	sentBy time.Time
}

func (n *Node) remember(reply message) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if size := len(reply.Body); pieceSize < size && size <= pieceSize*mostPieces {
		n.long = longAnswer{id: reply.ID, body: reply.Body}
	}
}

// answerAgain reports whether the inquiry has had a long answer. It then sends that again, unless it is doing so.
func (n *Node) answerAgain(to wire.Key, reply message) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.long.body == nil || n.long.id != reply.ID {
		return false
	}
	if now := time.Now(); now.After(n.long.sentBy) {
		reply.Body, n.long.sentBy = n.long.body, now.Add(pieceGap*time.Duration(len(n.long.body)/pieceSize+1))
		go n.trickle(to, reply)
	}
	return true
}

// trickle sends an answer in pieces, and then whole, for a collector that passes no pieces on.
func (n *Node) trickle(to wire.Key, whole message) {
	bodies, m := slices.Collect(slices.Chunk(whole.Body, pieceSize)), whole
	m.Kind, m.Piece = part, &piece{Sum: wire.Digest("canvass-answer/1", whole.Body), Count: uint8(len(bodies))}
	for i, body := range bodies {
		m.Body, m.Piece.Index = body, uint8(i)
		n.send(to, m)
		time.Sleep(pieceGap)
	}
	n.send(to, whole)
}

type assembly struct {
	sum    wire.Hash
	bodies [][]byte
}

// heard takes an answer, or a part of one.
func (q *inquiry) heard(m message) {
	device, p := m.Devices[0], m.Piece
	if m.Kind == answer {
		q.answered(device, m.Body)
		return
	}
	if !q.missing[device] || !p.valid() || len(m.Body) > pieceSize {
		return
	}
	a := q.parts[device]
	if a == nil || a.sum != p.Sum || len(a.bodies) != int(p.Count) {
		a = &assembly{p.Sum, make([][]byte, p.Count)}
		q.parts[device] = a
	}
	q.grew = q.grew || a.bodies[p.Index] == nil
	a.bodies[p.Index] = m.Body
	if !slices.ContainsFunc(a.bodies, func(body []byte) bool { return body == nil }) {
		delete(q.parts, device)
		q.answered(device, slices.Concat(a.bodies...))
	}
}
