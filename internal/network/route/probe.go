package route

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/timing"
)

// A probe asks whether a path works, answers that question, or both.
type probe struct {
	Ask    challenge `cbor:"1,keyasint,omitzero"`
	Answer challenge `cbor:"2,keyasint,omitzero"`
	// Opening is set if the sender is choosing a path, so the receiver should check its own.
	// With no challenge and no answer, it says that a survey has moved the sender to this path, and Avoid says that it measured loss.
	Opening bool `cbor:"3,keyasint,omitzero"`
	// Seen is the address that the answered probe came from, and Size its length if padded.
	Seen netip.AddrPort `cbor:"4,keyasint,omitzero"`
	Size int            `cbor:"5,keyasint,omitzero"`
	// Open says that anyone can reach the sender.
	Open bool `cbor:"6,keyasint,omitzero"`
	// Punch, in a relayed probe, lists addresses that the receiver should probe now.
	Punch []netip.AddrPort `cbor:"7,keyasint,omitempty"`
	// Avoid names the relayed paths that the sender has stopped trusting with this pair. In an answer by UDP it may name that path.
	Avoid   []packet.ID `cbor:"8,keyasint,omitempty"`
	Padding []byte      `cbor:"9,keyasint,omitempty"`
	// Crowd is how many neighbours have tunnels to the sender, if they are many.
	Crowd uint16 `cbor:"10,keyasint,omitzero"`
}

// A challenge can be answered only by the peer that it was sent to, and only from
// the hop that it was sent to, or through relays if it went that way. The asker keeps no state for it.
type challenge struct {
	// At is a reading of the asker's own monotonic clock.
	At  time.Duration
	Tag uint64
	_   struct{} `cbor:",toarray"`
}

func (n *Node) newChallenge(p *peer, hop Hop, at time.Duration) challenge {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, 128), uint64(at))
	b = binary.BigEndian.AppendUint64(append(b, p.key[:]...), hop.Stream)
	mac := hmac.New(sha256.New, n.secret[:])
	mac.Write(hop.Addr.AppendTo(b))
	return challenge{At: at, Tag: binary.BigEndian.Uint64(mac.Sum(b[:0]))}
}

// ping sends a probe with a fresh challenge.
func (n *Node) ping(p *peer, r path, pr probe) {
	pr.Ask = n.newChallenge(p, r.Hop, n.now)
	n.sendProbe(p, r, pr)
}

// challenge pings a path by which p was heard, and the one in use. The new one wins
// only if it is cheaper, or if the old one fails to answer.
func (n *Node) challenge(p *peer, r path, pr probe) {
	if p.path != r {
		n.ping(p, p.path, probe{})
	}
	p.challengedAt = n.now
	n.ping(p, r, pr)
}

func (n *Node) sendProbe(p *peer, r path, pr probe) {
	if r == (path{}) || n.view.IsBarred(p.key) {
		return
	}
	n.stats.Probes++
	pr.Open = n.self.open
	if answers := pr.Answer != (challenge{}); answers && r.udp() && n.now < p.shun.At {
		pr.Avoid = []packet.ID{straight}
	}
	message := n.message(p, packet.Probes, wire.Encode(pr))
	if r.direct() {
		n.sendWhole(r.Hop, message)
	} else {
		n.sendOn(p, r, message)
	}
}

func (n *Node) receiveProbe(p *peer, body []byte, r path) error {
	pr, err := wire.Decode[probe](body)
	if err != nil {
		return err
	}
	answers, familiar := pr.Answer != challenge{}, r.relayed() || n.owners[r.Hop] == p
	var current, surveyed bool
	if answers && n.now-pr.Answer.At < timing.AnswerWithin {
		asked := n.newChallenge(p, r.Hop, pr.Answer.At)
		current, surveyed = pr.Answer == asked, pr.Answer == asked.forSurvey()
	}
	if !current && !surveyed && !familiar && !n.allowSource(r) {
		return nil
	}
	if pr.Crowd > 0 {
		n.takeCrowd(p, pr.Crowd)
	}
	if r.relayed() && len(pr.Punch) > 0 {
		n.joinPunch(p, pr)
	}
	if pr.Ask != (challenge{}) {
		n.answer(p, pr, r, len(body))
	} else if pr.Opening && !answers && r != p.path {
		n.scout(p, len(pr.Avoid) > 0, r)
	}
	switch strayed := answers && p.search != nil && r.udp(); {
	case current:
		n.answered(p, r, pr)
	case surveyed:
		n.timed(p, r, pr)
	case strayed && n.mayChallenge(p): // a host with several addresses may reply from another than the one asked
		n.challenge(p, r, probe{Opening: true})
	}
	return nil
}

// answer replies to a challenge. Anyone can replay one from anywhere, so it changes
// no path. It only prompts a challenge in return.
func (n *Node) answer(p *peer, pr probe, r path, size int) {
	reply, opening := probe{Answer: pr.Ask}, pr.Answer == challenge{}
	if r.udp() {
		reply.Seen = r.Addr
	}
	if len(pr.Padding) > 0 {
		reply.Size = packet.Overhead + size
		n.doubtMTU(p, reply.Size)
		if reply.Size == trialSize && r == p.path { // the loss is on the way back
			reply.Padding = make([]byte, trialEcho)
		}
	}
	if opening && r.relayed() && len(pr.Punch) > 0 {
		reply.Punch = n.whereabouts()
	}
	unproven := r.direct() && n.owners[r.Hop] != p
	unsure := unproven || n.kind(p) == None || pr.Opening && r != p.path
	if opening && unsure {
		n.challenge(p, r, reply)
	} else {
		n.sendProbe(p, r, reply)
	}
}

// proves takes an answer by r for proof of where p is. It returns false if the address has changed hands since.
func (n *Node) proves(p *peer, r path, pr probe) bool {
	if r.direct() {
		if owner := n.owners[r.Hop]; owner != nil && owner != p && owner.confirmed > pr.Answer.At {
			return false
		}
		n.prove(p, r.Hop)
		n.noteTranslation(p, r, pr.Seen)
	}
	return true
}

// answered takes proof that r worked in both directions when its challenge was made.
// Hearing the same proof again changes nothing.
func (n *Node) answered(p *peer, r path, pr probe) {
	at, was := pr.Answer.At, p.path
	if !n.proves(p, r, pr) {
		return
	}
	if r.udp() {
		p.shunned = slices.Contains(pr.Avoid, straight)
	}
	if n.staysAway(p, r) || n.passesOver(p, r) {
		return
	}
	// The newest answer wins, and of those to one round the cheapest. But whoever carries
	// challenges faster than the network does holds the path only until the old one answers.
	gain, contested := n.cost(p, was)-n.cost(p, r), p.prior != path{} && n.now-p.priorAt < timing.MaxTimeout
	switch {
	case gain == 0 && n.lags(p, r, at):
		return
	case contested && r == p.prior && at >= p.priorAt && gain >= 0:
		p.prior = path{}
	case at < p.confirmed, at == p.confirmed && r != was && gain <= 0:
		return
	case r != was && !contested:
		p.prior, p.priorAt = was, at
	}
	if at > p.confirmed {
		p.rtt.Measure(n.now - at)
	}
	p.oneWay = p.oneWay || r == was && p.search != nil && p.search.rounds == 1
	n.adopt(p, r)
	p.took = n.now - at
	n.dir.SetOpen(p.key, pr.Open)
	p.confirmed, p.heard, p.unanswered = max(at, p.confirmed), n.now, 0
	p.mtu.crossed(pr.Size, at)
	p.trial.answered(len(pr.Padding), at)
	n.touch(p)
	n.found(p)
	switch {
	case n.onLAN(r):
		n.site.Saw(n.now, n.view, p.key, r.Addr)
	case r.direct():
		n.reachedOutside(p, pr.Seen)
	}
	if r.Stream != 0 && was.Stream == 0 {
		n.movedToTCP(p)
	}
}
