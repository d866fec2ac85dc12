// Package probe sends the challenges that prove a path, and checks their answers.
package probe

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/liveness"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/route/send"
	"qmesh/internal/network/route/ways"
	"qmesh/internal/network/timing"
)

// A Prober does that for one device.
type Prober struct {
	ev       *event.Context
	peers    *peers.Table
	ways     *ways.Map
	timeouts *liveness.Timeouts
	crowd    *liveness.Crowd
	sender   *send.Sender
	// shuns reports whether this device has found that UDP straight to a peer withholds data.
	shuns func(*peers.Peer) bool

	secret [32]byte
}

// New returns a Prober whose challenges a secret keys.
func New(ev *event.Context, table *peers.Table, m *ways.Map, timeouts *liveness.Timeouts, crowd *liveness.Crowd, sender *send.Sender, shuns func(*peers.Peer) bool, secret [32]byte) *Prober {
	return &Prober{ev: ev, peers: table, ways: m, timeouts: timeouts, crowd: crowd, sender: sender, shuns: shuns, secret: secret}
}

// Fresh returns a challenge for a peer at a hop, which is the zero Hop for any relays.
func (r *Prober) Fresh(p *peers.Peer, hop event.Hop) Challenge { return r.madeAt(p, hop, r.ev.Now) }

func (r *Prober) madeAt(p *peers.Peer, hop event.Hop, at time.Duration) Challenge {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, 128), uint64(at))
	b = binary.BigEndian.AppendUint64(append(b, p.Key[:]...), hop.Stream)
	mac := hmac.New(sha256.New, r.secret[:])
	mac.Write(hop.Addr.AppendTo(b))
	return Challenge{At: at, Tag: binary.BigEndian.Uint64(mac.Sum(b[:0]))}
}

// A Verdict says what a probe answers.
type Verdict uint8

// The verdicts.
const (
	// Nothing: it is no answer, or one that is old, forged or from another hop.
	Nothing Verdict = iota
	Current
	Surveyed
)

// Check judges a probe that came from a peer by a hop.
func (r *Prober) Check(p *peers.Peer, hop event.Hop, pr *Probe) Verdict {
	if !pr.Answers() || !r.ev.Within(timing.AnswerWithin, pr.Answer.At) {
		return Nothing
	}
	switch asked := r.madeAt(p, hop, pr.Answer.At); pr.Answer {
	case asked:
		return Current
	case asked.ForSurvey():
		return Surveyed
	}
	return Nothing
}

// Send sends a message on a path, if there is one.
func (r *Prober) Send(p *peers.Peer, on peers.Path, m Message) {
	if on.None() || r.ev.View.IsBarred(p.Key) {
		return
	}
	if m.Answers() {
		m.Shuns, m.Crowd = on.UDP() && r.shuns(p), Crowd(r.crowd.Tell(p))
	}
	if message := r.packet(p, m); on.Direct() {
		r.ev.SendWhole(on.Hop, message)
	} else {
		r.sender.On(p, on, message)
	}
}

// SendVia sends one probe by each of some ways.
func (r *Prober) SendVia(p *peers.Peer, pr Probe, by ...ways.Way) {
	message := r.packet(p, Message{Probe: pr})
	for _, way := range by {
		r.sender.Via(p, way, message)
	}
}

func (r *Prober) packet(p *peers.Peer, m Message) packet.Packet {
	r.ev.Probes++
	m.Open = r.ev.Open
	return r.ev.Message(p.Key, packet.Probes, m.Encode())
}

// Ping sends a probe with a fresh challenge.
func (r *Prober) Ping(p *peers.Peer, on peers.Path, pr Probe) {
	pr.Ask = r.Fresh(p, on.Hop)
	r.Send(p, on, Message{Probe: pr})
}

// PingPath pings the path in use.
func (r *Prober) PingPath(p *peers.Peer) { r.Ping(p, p.Path, Probe{}) }

// PingOthers pings some paths, but for the one in use.
func (r *Prober) PingOthers(p *peers.Peer, paths []peers.Path) {
	for _, other := range paths {
		if other != p.Path {
			r.Ping(p, other, Probe{Opening: true})
		}
	}
}

// PingAddresses does so at the peer's addresses, or with fixed only at its endpoints if it has any.
func (r *Prober) PingAddresses(p *peers.Peer, fixed bool) {
	r.PingOthers(p, r.ways.Candidates(p.Key, fixed))
}

// PingPadded pings the path in use with a packet of some size.
func (r *Prober) PingPadded(p *peers.Peer, size int) {
	// From 256 bytes up, the padding's own length takes a fixed three bytes.
	m := Message{Probe: Probe{Ask: r.Fresh(p, p.Path.Hop), Open: r.ev.Open, Padding: make([]byte, 256)}}
	m.Padding = make([]byte, 256+size-packet.Overhead-len(m.Encode()))
	r.Send(p, p.Path, m)
}

// Challenge pings a path by which a peer was heard, and the one in use. The new one wins
// only if it is cheaper, or if the old one fails to answer.
func (r *Prober) Challenge(p *peers.Peer, on peers.Path, pr Probe) {
	if p.Path != on {
		r.PingPath(p)
	}
	p.ChallengedAt = r.ev.Now
	r.Ping(p, on, pr)
}

// MayChallenge keeps a run of messages from drawing a challenge each.
func (r *Prober) MayChallenge(p *peers.Peer) bool {
	return !r.ev.Within(timing.MinTimeout, p.ChallengedAt)
}

// OpenPath probes a hub, unless it has answered a challenge made since some time.
func (r *Prober) OpenPath(key wire.Key, since time.Duration) {
	hub := r.peers.Get(key)
	switch {
	case hub == nil, !r.ev.Dir.Open(key), hub.Confirmed >= since, r.ev.Now-hub.ChallengedAt <= r.timeouts.Of(hub):
		return
	}
	r.Ask(hub)
	r.PingAddresses(hub, true)
}

// Ask pings a relay's path. If no answer comes, other relays are preferred.
func (r *Prober) Ask(relay *peers.Peer) {
	if relay.ChallengedAt = r.ev.Now; relay.AskedAt <= relay.Heard {
		relay.AskedAt = r.ev.Now
	}
	r.PingPath(relay)
}
