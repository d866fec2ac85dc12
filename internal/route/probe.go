package route

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"time"

	"qmesh/internal/packet"
	"qmesh/internal/timing"
	"qmesh/internal/wire"
)

// A probe asks whether a path works, answers that question, or both.
type probe struct {
	Ask    challenge `cbor:"1,keyasint,omitzero"`
	Answer challenge `cbor:"2,keyasint,omitzero"`
	// Opening is set if the sender is choosing a path, so the receiver should check its own.
	Opening bool `cbor:"3,keyasint,omitzero"`
	// Seen is the address that the answered probe came from, and Size its length if padded.
	Seen netip.AddrPort `cbor:"4,keyasint,omitzero"`
	Size int            `cbor:"5,keyasint,omitzero"`
	// Open says that anyone can reach the sender.
	Open bool `cbor:"6,keyasint,omitzero"`
	// Punch, in a relayed probe, lists addresses that the receiver should probe now.
	Punch []netip.AddrPort `cbor:"7,keyasint,omitempty"`
	// Avoid lists relays that the sender has stopped trusting with this pair.
	Avoid   []packet.ID `cbor:"8,keyasint,omitempty"`
	Padding []byte      `cbor:"9,keyasint,omitempty"`
}

// A challenge can be answered only by the peer that it was sent to, and only on
// the path that it was sent on. The asker keeps no state for it.
type challenge struct {
	// At is a reading of the asker's own monotonic clock.
	At  time.Duration
	Tag uint64
	_   struct{} `cbor:",toarray"`
}

func (n *Node) newChallenge(p *peer, r path, at time.Duration) challenge {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, 128), uint64(at))
	b = binary.BigEndian.AppendUint64(append(b, p.key[:]...), r.Stream)
	if r.relay != nil {
		b = append(append(b, 'r'), r.relay.key[:]...)
	}
	mac := hmac.New(sha256.New, n.secret[:])
	mac.Write(r.Addr.AppendTo(b))
	return challenge{At: at, Tag: binary.BigEndian.Uint64(mac.Sum(b[:0]))}
}

// ping sends a probe with a fresh challenge.
func (n *Node) ping(p *peer, r path, pr probe) {
	pr.Ask = n.newChallenge(p, r, n.now)
	n.sendProbe(p, r, pr)
}

// challenge pings a path by which p was heard, and the one in use. The new one wins
// only if it is cheaper, or if the old one fails to answer.
func (n *Node) challenge(p *peer, r path, pr probe) {
	if p.path != r {
		n.ping(p, p.path, probe{})
	}
	p.back, p.backAt = r, n.now
	n.ping(p, r, pr)
}

func (n *Node) sendProbe(p *peer, r path, pr probe) {
	if r == (path{}) || n.view.IsBarred(p.key) {
		return
	}
	n.stats.Probes++
	pr.Open = n.self.open
	message, why := n.message(p, packet.Probes, wire.Encode(pr)), n.needOf(p)
	why.relayed = false
	if pr.Answer != (challenge{}) {
		why = n.own()
	}
	if r.relay == nil {
		n.sendWhole(r.Hop, message)
	} else {
		n.send(r.relay, message.Wrap(packet.Introduce, p.key), why)
	}
}

func (n *Node) receiveProbe(p *peer, body []byte, from origin) error {
	pr, err := wire.Decode[probe](body)
	if err != nil {
		return err
	}
	r, answers := from.path, pr.Answer != challenge{}
	current := answers && n.now-pr.Answer.At < timing.AnswerWithin && pr.Answer == n.newChallenge(p, r, pr.Answer.At)
	if !current && from.peer == nil && !n.allowSource(r) {
		return nil
	}
	if r.relay != nil && len(pr.Punch) > 0 {
		n.joinPunch(p, pr)
	}
	if pr.Ask != (challenge{}) {
		n.answer(p, pr, from, len(body))
	}
	switch strayed := answers && p.search != nil && r.udp(); {
	case current:
		n.answered(p, r, pr)
	case strayed && n.mayChallenge(p, from): // a host with several addresses may reply from another than the one asked
		n.challenge(p, r, probe{Opening: true})
	}
	return nil
}

// answer replies to a challenge. Anyone can replay one from anywhere, so it changes
// no path. It only prompts a challenge in return.
func (n *Node) answer(p *peer, pr probe, from origin, size int) {
	r, reply, opening := from.path, probe{Answer: pr.Ask}, pr.Answer == challenge{}
	if r.udp() {
		reply.Seen = r.Addr
	}
	if len(pr.Padding) > 0 {
		reply.Size = packet.Overhead + size
	}
	if opening && r.relay != nil && len(pr.Punch) > 0 {
		reply.Punch = n.whereabouts()
	}
	unsure := from.peer == nil || !p.routed() || pr.Opening && r != p.path
	if opening && unsure {
		n.challenge(p, r, reply)
	} else {
		n.sendProbe(p, r, reply)
	}
}

// answered takes proof that r worked in both directions when its challenge was made.
// Hearing the same proof again changes nothing.
func (n *Node) answered(p *peer, r path, pr probe) {
	at, was := pr.Answer.At, p.path
	if holder := n.sources[r.Hop]; holder != nil && holder != p && holder.confirmed > at {
		return // the address has changed hands since
	}
	n.prove(p, r)
	// Whoever carries challenges faster than the network does holds the path only until the old one answers.
	switch incumbent := r == p.prior && at >= p.priorAt && (n.contested(p) || at == p.confirmed); {
	case incumbent && n.cost(p, r) <= n.cost(p, was):
		p.prior, p.priorAt = path{}, 0
	case at < p.confirmed, r != was && !n.prefers(p, r, at):
		return
	case r != was && at > p.confirmed && !n.contested(p):
		p.prior, p.priorAt = was, at
	}
	if at > p.confirmed || r != was {
		p.RTT = n.now - at
	}
	if r == was && p.search != nil && p.search.rounds == 1 {
		p.oneWay = true
	}
	n.adopt(p, r)
	n.refund(p)
	n.dir.SetOpen(p.key, pr.Open)
	p.Answer(n.now)
	p.confirmed, p.wide = max(at, p.confirmed), timing.Backoff{}
	p.mtu.crossed(pr.Size, at)
	n.touch(p)
	n.hear(p, r, nil)
	n.found(p)
	switch {
	case n.onLAN(r):
		n.site.Saw(n.now, n.view, p.key, r.Addr)
	case r.relay == nil:
		n.reachedOutside(p, pr.Seen)
	}
}

// contested reports whether p's prior path may yet answer.
func (n *Node) contested(p *peer) bool {
	return p.prior != path{} && n.now-p.priorAt < timing.DownAfter
}

// prefers reports whether r, which answered a challenge made at a time, should replace p's path.
func (n *Node) prefers(p *peer, r path, at time.Duration) bool {
	if at > p.confirmed {
		return n.cost(p, r) < costLoop
	}
	return n.cost(p, r) < n.cost(p, p.path) // both answered in one round
}
