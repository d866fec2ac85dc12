package links

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"sync/atomic"
	"time"

	"qmesh/internal/packet"
	"qmesh/internal/timing"
	"qmesh/internal/transport"
	"qmesh/internal/wire"
)

// All that an idle link carries is the same short message every 10 s, and QUIC's framing is most
// of its cost. So a repeat goes as a beat: a bare MAC that means "my last message again", which
// the receiver delivers and echoes. Unless the echo comes, the message follows on the stream after
// all. A beat that is lost, late or refused therefore costs a moment, and at worst a duplicate.
const (
	// maxRepeated is the longest message that a beat stands for.
	maxRepeated = 16
	// tagSize leaves a forger one chance in 2^48 for each packet, of hiding one lost message.
	tagSize = 6
)

// A flow is one direction of a link.
type flow struct {
	key []byte
	// streamed counts the messages on the stream, and beats those since the last of them.
	streamed atomic.Uint64
	beats    uint64
	// last is that message, if it is short enough to repeat.
	last []byte
}

// keyFlows gives each direction a key of this connection's own.
func (l *link) keyFlows() error {
	state := l.conn.ConnectionState().TLS
	keys, err := state.ExportKeyingMaterial("EXPORTER-qmesh-beat/1", nil, 2*sha256.Size)
	if err != nil {
		return err
	}
	if l.sent.key, l.received.key = keys[:sha256.Size], keys[sha256.Size:]; l.dialled {
		l.sent.key, l.received.key = l.received.key, l.sent.key
	}
	return nil
}

func (f *flow) stream(body []byte) {
	f.streamed.Add(1)
	if f.beats, f.last = 0, nil; len(body) <= maxRepeated {
		f.last = bytes.Clone(body)
	}
}

// next returns the flow's next beat and its echo. They cover the counts of both directions, so each
// is good once, and only when both streams have been read to the end. A relay that passes
// beats and withholds either stream therefore cannot make a link look alive.
func (f *flow) next(back *flow) (beat, echo []byte) {
	mac := hmac.New(sha256.New, f.key)
	for _, count := range []uint64{f.streamed.Load(), f.beats, back.streamed.Load()} {
		mac.Write(binary.BigEndian.AppendUint64(nil, count))
	}
	sum := mac.Sum(nil)
	return append([]byte{packet.Beat}, sum[:tagSize]...), append([]byte{packet.Beat}, sum[tagSize:2*tagSize]...)
}

// repeats reports whether a beat can stand for body. The caller holds mu.
func (l *link) repeats(body []byte) bool {
	return len(body) > 0 && bytes.Equal(body, l.sent.last) && time.Since(l.sentAt) >= timing.BeatAfter
}

// beat repeats the last message. The caller holds mu.
func (l *link) beat() {
	beat, echo := l.sent.next(&l.received)
	l.post(beat)
	l.echo = echo
	l.unechoed = time.AfterFunc(min(2*l.conn.ConnectionStats().SmoothedRTT+timing.EchoGrace, timing.EchoAtMost), func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.giveUpBeat()
	})
}

// giveUpBeat streams the message that a beat stood for, if one awaits its echo. The caller holds mu.
func (l *link) giveUpBeat() {
	if l.unechoed != nil {
		l.unechoed.Stop()
		l.unechoed = nil
		l.enqueue(l.sent.last)
	}
}

func (l *link) takeEcho(packet []byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.unechoed == nil || !hmac.Equal(packet, l.echo) {
		return false
	}
	l.unechoed.Stop()
	l.unechoed = nil
	l.sent.beats++
	return true
}

func (l *link) takeBeat(packet []byte, deliver func([]byte)) bool {
	if !l.delivering.TryLock() { // other links must not wait for this one's stream
		return false
	}
	defer l.delivering.Unlock()
	beat, echo := l.received.next(&l.sent)
	if len(l.received.last) == 0 || !hmac.Equal(packet, beat) {
		return false
	}
	l.post(echo)
	l.received.beats++
	deliver(bytes.Clone(l.received.last))
	return true
}

// readBeats serves every link until the Mesh closes. Strangers are left to the stream, which limits them.
func (m *Mesh) readBeats() {
	for buf := make([]byte, pingSize+1); ; {
		n, from, err := m.transport.ReadNonQUICPacket(m.ctx, buf)
		if err != nil {
			return
		}
		addr, _ := from.(transport.Addr)
		l := m.link(wire.Key(addr))
		if l == nil {
			continue
		}
		deliver := func(body []byte) { m.cfg.Handler.Receive(l.peer, body) }
		if l.answerPing(buf[:n]); l.takePong(buf[:n]) || l.takeEcho(buf[:n]) || m.cfg.View().Known(l.peer) && l.takeBeat(buf[:n], deliver) {
			l.pulses.Add(1)
			m.heard(l.peer)
		}
	}
}
