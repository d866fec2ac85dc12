package reach

import (
	"encoding/binary"
	"slices"
	"time"

	"qmesh/internal/network/packet"
	"qmesh/internal/network/timing"
)

// A frame is one packet of a link. It stands in for QUIC's, and is about as large.
type frame struct {
	kind    frameKind
	purpose Purpose
	link    uint32
	// seq numbers the parts and the lasts of a link. An ack names one.
	seq  uint32
	data []byte
}

type frameKind uint8

const (
	paddingFrame frameKind = 0x40 + iota
	helloFrame
	welcomeFrame
	// A message is any number of parts and a last.
	partFrame
	lastFrame
	ackFrame
	closeFrame
)

const (
	// frameHeader is what QUIC adds to the data of a packet.
	frameHeader, fullPacket = 32, 1000
	// A link has up to window packets under way. After a timeout it repeats two, ever more slowly.
	window, probes = 10, 2
	longestRepeat  = time.Minute
)

func (f frame) encode() []byte {
	b := make([]byte, frameHeader, frameHeader+len(f.data))
	b[0], b[1] = byte(f.kind), byte(f.purpose)
	binary.BigEndian.PutUint32(b[2:], f.link)
	binary.BigEndian.PutUint32(b[6:], f.seq)
	return append(b, f.data...)
}

func decodeFrame(b []byte) frame {
	return frame{frameKind(b[0]), Purpose(b[1]), binary.BigEndian.Uint32(b[2:]), binary.BigEndian.Uint32(b[6:]), b[frameHeader:]}
}

// A pipe makes a link reliable and ordered.
type pipe struct {
	// unacked is in order. Those in the window have been sent.
	unacked  []unacked
	numbered uint32
	rtt      time.Duration

	expected uint32
	early    map[uint32]frame
	message  []byte
}

type unacked struct {
	frame
	sent     time.Duration
	repeated bool
}

func (d *stack) post(l *link, f frame) {
	f.link = l.number
	d.routes.SendPacket(d.now(), l.peer, packet.Packet{Type: packet.Link, Body: f.encode()})
}

func (d *stack) write(l *link, purpose Purpose, message []byte) {
	if len(l.unacked) == 0 {
		d.arm(l)
	}
	for part := range slices.Chunk(message, fullPacket) {
		l.unacked = append(l.unacked, unacked{frame: frame{kind: partFrame, purpose: purpose, seq: l.numbered, data: part}})
		l.numbered++
	}
	l.unacked[len(l.unacked)-1].kind = lastFrame
	d.flush(l, 0)
}

// arm starts the wait for an ack.
func (d *stack) arm(l *link) {
	const ackDelay = 25 * ms
	l.gap = l.rtt*3/2 + ackDelay
	d.schedule(l, l.gap)
}

// flush sends what the window has room for, and repeats what was sent before a time.
func (d *stack) flush(l *link, lostBefore time.Duration) {
	for i := range min(window, len(l.unacked)) {
		switch u := &l.unacked[i]; {
		case u.sent == 0 && !d.mayWrite(l, len(u.data)):
			if i == 0 {
				d.schedule(l, timing.Settle)
			}
			return
		case u.sent == 0, u.sent < lostBefore:
			d.emit(l, u)
		}
	}
}

func (d *stack) emit(l *link, u *unacked) {
	u.sent, u.repeated = d.now(), u.sent != 0
	d.post(l, u.frame)
}

func (d *stack) repeat(l *link) {
	if l.unacked[0].sent == 0 { // it has waited for the budget
		d.arm(l)
		d.flush(l, 0)
		return
	}
	for i := 0; i < min(probes, len(l.unacked)) && l.unacked[i].sent != 0; i++ {
		d.emit(l, &l.unacked[i])
	}
	l.gap = min(2*l.gap, longestRepeat)
	d.schedule(l, l.gap)
}

func (d *stack) acknowledged(l *link, seq uint32) {
	i := slices.IndexFunc(l.unacked, func(u unacked) bool { return u.seq == seq })
	if i < 0 {
		return
	}
	u := l.unacked[i]
	if !u.repeated {
		l.rtt += (d.now() - u.sent - l.rtt) / 4
	}
	l.unacked = slices.Delete(l.unacked, i, i+1)
	d.arm(l)
	d.flush(l, u.sent)
}

// read takes a part or a last, and delivers the messages that it completes.
func (d *stack) read(l *link, f frame) {
	d.post(l, frame{kind: ackFrame, purpose: Comparisons, seq: f.seq})
	if f.seq > l.expected {
		l.early[f.seq] = f
	}
	for ok := f.seq == l.expected; ok; f, ok = l.early[l.expected] {
		delete(l.early, l.expected)
		l.expected++
		l.message = append(l.message, f.data...)
		if f.kind == partFrame {
			continue
		}
		if f.purpose != Handshakes {
			d.overlay.Heard(d.now(), l.peer)
			d.hear(l.peer, l.message)
		}
		l.message = nil
	}
}

func (d *stack) mayWrite(l *link, bytes int) bool {
	return d.routes.At(d.now()).MayWrite(l.peer, bytes) && d.overlay.MayWrite(d.now(), l.peer, bytes)
}
