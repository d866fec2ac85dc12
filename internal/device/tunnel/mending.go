package tunnel

import (
	"sync"
	"sync/atomic"
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wait"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/device/tunnel/repair"
	"qmesh/internal/device/tunnel/session"
	"qmesh/internal/device/tunnel/shaper"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
)

// This file is the receiver's half of package repair. Packets are held in front of the gate, which judges them when they go on.

// rememberPathFor is how long what is known of a path outlasts its last bulk data.
const rememberPathFor = 2 * time.Minute

type mending struct {
	room repair.Room
	// menders maps a *session.Peer that has offered repairs to its *mender.
	menders sync.Map
}

// A mender runs one peer's Receiver.
type mender struct {
	t    *Tunnel
	peer *session.Peer

	// mu is held until the packets have been written, which keeps them in order.
	mu       sync.Mutex
	receiver *repair.Receiver
	// session is the one that the peer last sent on.
	session *session.Session
	// timer fires at alarm. The mender is dropped at expiry, if it is idle then.
	timer         *time.Timer
	alarm, expiry time.Duration

	// These are the receiver's WantsSealed, and its Loss in millionths, for those that do not hold mu.
	wantsSealed atomic.Bool
	loss        atomic.Uint32
	// probes wait here for the next batch, since the Mux's reader must not wait for mu.
	probes chan arrivedProbe
}

type arrivedProbe struct {
	repair.Probe
	at time.Duration
}

// queuedProbes is more than arrive between two batches.
const queuedProbes = 16

func (t *Tunnel) menderOf(p *session.Peer) *mender {
	m, _ := t.mending.menders.Load(p)
	found, _ := m.(*mender)
	return found
}

// takeOffer reads an echo request. It runs on the Mux's reader.
func (t *Tunnel) takeOffer(p *session.Peer, r envelope.EchoRequest, now time.Duration) {
	m := t.menderOf(p)
	if m == nil {
		if r.RepairTrip == 0 || t.cfg.Uplink.Off {
			return
		}
		m = t.addMender(p, now)
	}
	probe := repair.Probe{Sent: r.Echo.Sent, Trip: time.Duration(r.RepairTrip) * time.Millisecond, Keeps: r.Keeps, Path: r.Life + uint64(r.Echo.Route)}
	select {
	case m.probes <- arrivedProbe{probe, now}:
	default:
	}
}

func (t *Tunnel) addMender(p *session.Peer, now time.Duration) *mender {
	m := &mender{t: t, peer: p, receiver: repair.NewReceiver(&t.mending.room), probes: make(chan arrivedProbe, queuedProbes)}
	m.mu.Lock()
	defer m.mu.Unlock()
	if other, lost := t.mending.menders.LoadOrStore(p, m); lost {
		return other.(*mender)
	}
	m.alarm, m.expiry, m.timer = now+rememberPathFor, now+rememberPathFor, time.AfterFunc(rememberPathFor, m.wake)
	return m
}

// deliver takes the opened messages of a part, and gives admit the packets that need not wait.
// It reports false if it has left them alone, so that a fast path's flows are not written one at a time.
func (m *mender) deliver(p part, opened [][]byte, admit func(bufs [][]byte)) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for len(m.probes) > 0 {
		probe := <-m.probes
		m.receiver.Probed(probe.at, probe.Probe)
	}
	s, now := p.session, m.t.sessions.Uptime()
	if m.session = s; m.receiver.Idle(now) || m.abandons(now) {
		return false
	}
	carried := shaper.Size(opened)
	for _, message := range p.sealed {
		if repair.IsParity(message) {
			carried += shaper.Size([][]byte{message})
		}
	}
	opened = m.receiver.Note(now, s.Local, opened)
	m.peer.Shaped.Received(carried - shaper.Size(opened)) // parity and spare repeats took their share of the link too
	admit(m.receiver.Sort(now, s.Local, s.Accept(opened, p.from, now)))
	for _, message := range m.receiver.Rebuild(now, p.sealed) {
		m.openRebuilt(message, p.from, admit, now)
	}
	m.expiry = now + rememberPathFor
	m.step(now)
	return true
}

// openRebuilt treats a message as if it had just arrived. Anyone can forge parity, and then it does not open.
func (m *mender) openRebuilt(message []byte, from packet.Remote, admit func(bufs [][]byte), now time.Duration) {
	sessions := m.t.sessions
	s := sessions.Find(wg.Receiver(message))
	opened, refusal := sessions.Decrypt(s, make([]byte, len(message)), message, &packet.Run{From: from}, now)
	if refusal != "" {
		m.t.counts.drop(refusal, 1)
	} else if s.Peer() == m.peer {
		admit(m.receiver.Sort(now, s.Local, s.Accept(m.receiver.Note(now, s.Local, [][]byte{opened}), from, now)))
	}
}

// abandons reports whether the tunnel to the peer is closed. If so it shows the gate all that is held, so that nothing waits for it to open again.
func (m *mender) abandons(now time.Duration) bool {
	closed := m.t.filter.Refuses(m.peer.Remote().Key) != ""
	if closed {
		m.release(m.receiver.Abandon(), now)
	}
	return closed
}

func (m *mender) wake() {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := m.t.sessions.Uptime()
	if m.t.ctx.Err() != nil {
		return
	}
	m.alarm = pace.Never
	if m.abandons(now); now >= m.expiry {
		m.release(m.receiver.Abandon(), now)
		m.t.mending.menders.CompareAndDelete(m.peer, m)
		return
	}
	m.step(now)
}

func (m *mender) step(now time.Duration) {
	step := m.receiver.Step(now)
	m.t.counts.addRepairs(step.Counts)
	m.wantsSealed.Store(m.receiver.WantsSealed())
	m.loss.Store(uint32(m.receiver.Loss() * 1e6))
	if step.Request {
		m.ask(step.Ask, step.Parity)
	}
	m.release(step.Released, now)
	if next := min(step.Next, m.expiry); next < m.alarm {
		m.alarm = next
		m.timer.Reset(max(next-now, wait.Soon))
	}
}

func (m *mender) release(bufs [][]byte, now time.Duration) {
	if len(bufs) > 0 {
		m.t.admit(m.session, bufs, now)
	}
}

// ask sends on the channel of echoes, which takes the data's route and is never held for another.
func (m *mender) ask(ids []repair.ID, parity int) {
	for first := true; first || len(ids) > 0; first = false {
		request := envelope.Missed{Parity: uint8(parity)}
		if len(ids) > 0 {
			request.Session = ids[0].Session
		}
		for ; len(ids) > 0 && ids[0].Session == request.Session && len(request.Counters) < repair.MaxAsked; ids = ids[1:] {
			request.Counters = append(request.Counters, ids[0].Counter)
		}
		m.t.cfg.Mux.Send(m.peer.Remote().Key, packet.Echoes, request.Encode())
	}
}
