package path

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/wire"
)

// A probe asks whether a route works, answers that question, or both.
type probe struct {
	Ask    challenge `cbor:"1,keyasint,omitzero"`
	Answer challenge `cbor:"2,keyasint,omitzero"`
	// Opening is set if the sender is choosing a route, so the receiver should check its own.
	Opening bool `cbor:"3,keyasint,omitzero"`
	// Seen is the address that the answered probe came from, and Size its length if padded.
	Seen netip.AddrPort `cbor:"4,keyasint,omitzero"`
	Size int            `cbor:"5,keyasint,omitzero"`
	// Open says that anyone can reach the sender.
	Open bool `cbor:"6,keyasint,omitzero"`
	// Punch, in a relayed probe, lists addresses that the receiver should probe now.
	Punch []netip.AddrPort `cbor:"7,keyasint,omitempty"`
	// Shunned lists relays that the sender has stopped trusting with this pair.
	Shunned []id   `cbor:"8,keyasint,omitempty"`
	Padding []byte `cbor:"9,keyasint,omitempty"`
}

// A challenge can be answered only by the peer that it was sent to, and only on
// the route that it was sent on. The asker keeps no state for it.
type challenge struct {
	// At is a reading of the asker's own monotonic clock.
	At  time.Duration
	Tag uint64
	_   struct{} `cbor:",toarray"`
}

// answerWithin allows for a satellite link with a full queue.
const answerWithin = 15 * time.Second

func (m *Mux) newChallenge(p *peer, r route, at time.Duration) challenge {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, 128), uint64(at))
	b = append(b, p.key[:]...)
	switch {
	case r.relay != nil:
		b = append(append(b, 'r'), r.relay.key[:]...)
	case r.stream != nil:
		b = binary.BigEndian.AppendUint64(append(b, 's'), r.stream.serial)
	default:
		b = r.addr.AppendTo(append(b, 'u'))
	}
	mac := hmac.New(sha256.New, m.secret[:])
	mac.Write(b)
	return challenge{At: at, Tag: binary.BigEndian.Uint64(mac.Sum(b[:0]))}
}

// ping sends a probe with a fresh challenge.
func (m *Mux) ping(p *peer, r route, pr probe) {
	if !m.onLink(r.addr) {
		m.earn(p, -1)
	}
	pr.Ask = m.newChallenge(p, r, m.now)
	m.sendProbe(p, r, pr)
}

// challenge pings a route that is not in use, and the one that is. The new one
// wins only if it is cheaper, or if the old one fails to answer.
func (m *Mux) challenge(p *peer, r route, pr probe) {
	if p.route != (route{}) && p.route != r {
		m.ping(p, p.route, probe{})
	}
	m.ping(p, r, pr)
}

func (m *Mux) sendProbe(p *peer, r route, pr probe) {
	if m.cipher(p) == nil || m.view.IsBarred(p.key) {
		return
	}
	m.stats.Probes++
	pr.Open = m.self.open
	packet := seal(p.pair, m.key, channelProbe, wire.Encode(pr))
	if r.relay == nil {
		m.writeWhole(r, packet)
		return
	}
	n := m.onBehalf(p)
	if pr.Answer != (challenge{}) {
		n = m.own()
	}
	m.write(m.post(r.relay, slices.Concat([]byte{typeIntroduce}, p.key[:], packet), n))
}

func (m *Mux) receiveProbe(p *peer, body []byte, from origin) error {
	pr, err := wire.Decode[probe](body)
	if err != nil {
		return err
	}
	r := from.route
	answers := pr.Answer != challenge{}
	current := answers && m.now-pr.Answer.At < answerWithin && pr.Answer == m.newChallenge(p, r, pr.Answer.At)
	if !current && from.peer == nil && !m.limits.source(m, from) {
		return nil
	}
	if r.relay != nil && len(pr.Punch) > 0 {
		m.joinPunch(p, pr)
	}
	if pr.Ask != (challenge{}) {
		m.answer(p, pr, from, len(body))
	}
	switch s := p.search; {
	case current:
		m.answered(p, r, pr)
	case answers && s != nil && !s.strayed && r.addr.IsValid():
		// A host with several addresses may reply from another than the one asked.
		s.strayed = true
		m.ping(p, r, probe{Opening: true})
	}
	return nil
}

// answer replies to a challenge. Anyone can replay one from anywhere, so it changes
// no route. It only prompts a challenge in return.
func (m *Mux) answer(p *peer, pr probe, from origin, size int) {
	r := from.route
	reply := probe{Answer: pr.Ask, Seen: r.addr}
	if len(pr.Padding) > 0 {
		reply.Size = sealOverhead + size
	}
	opening := pr.Answer == challenge{}
	if opening && r.relay != nil && len(pr.Punch) > 0 {
		reply.Punch = m.whereabouts()
	}
	if opening && (from.peer == nil || pr.Opening && r != p.route || !p.reachable()) {
		m.challenge(p, r, reply)
	} else {
		m.sendProbe(p, r, reply)
	}
}

// answered takes proof that r worked in both directions when its challenge was made.
// Hearing the same proof again changes nothing.
func (m *Mux) answered(p *peer, r route, pr probe) {
	at, was := pr.Answer.At, p.route
	if holder := m.sources[r]; holder != nil && holder != p && holder.confirmed > at {
		return // the address has changed hands since
	}
	m.prove(p, r)
	if r.addr.IsValid() {
		p.answeredUDP = m.now
	}
	if r != p.route && !m.prefers(p, r, at) || r == p.route && at < p.confirmed {
		return
	}
	if at > p.confirmed {
		p.prior = was
	}
	m.adopt(p, r)
	if at > p.confirmed || r != was {
		p.rtt = m.now - at
		if !m.onLink(r.addr) {
			m.earn(p, budgetPerAnswer)
		}
	}
	if r == was && p.search != nil && p.search.attempts == 1 {
		p.replies = false
	}
	p.confirmed, p.lost, p.open = at, false, pr.Open
	p.wide, p.warm = backoff{}, backoff{}
	m.hear(p, r)
	p.mtu.crossed(pr.Size, at)
	m.found(p, r != was)
	if p.disowned {
		p.disowned = false
		m.resendThrough(p)
	}
	switch {
	case m.onLink(r.addr):
		m.sawNeighbour(p.key, r.addr)
	case r.relay == nil:
		m.reachedOutside(p, pr.Seen)
	}
}

// prefers reports whether r, which answered a challenge made at a time, should replace p's route.
func (m *Mux) prefers(p *peer, r route, at time.Duration) bool {
	cost := m.cost(p, r)
	switch {
	case cost >= costLoop || at < p.confirmed:
		return false
	case at > p.confirmed || p.route == route{}:
		return true
	}
	// Both answered in one round.
	current := m.cost(p, p.route)
	return cost < current || cost == current && r == p.prior
}
