package route

import (
	"math"
	"time"

	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/improve"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/route/probe"
)

// receiveProbe hands a message on packet.Probes to the parts that it concerns.
func (n *Node) receiveProbe(p *peers.Peer, body []byte, r peers.Path) error {
	m, err := probe.Decode(body)
	if err != nil {
		return err
	}
	pr := &m.Probe
	verdict, familiar := n.prober.Check(p, r.Hop, pr), r.Relayed() || n.peers.Owner(r.Hop) == p
	if verdict == probe.Nothing && !familiar && !n.strangers.AllowSource(r) {
		return nil
	}
	switch {
	case familiar:
	case verdict == probe.Nothing:
		n.who.Probed(r, 0)
	default:
		n.who.Probed(r, pr.Answer.At)
	}
	if m.Crowd > 0 {
		n.crowd.Take(p, uint16(m.Crowd))
	}
	if m.Ration > 0 && familiar {
		n.rations.Take(p, int(min(m.Ration, math.MaxInt32)))
	}
	if m.Move != nil && r != p.Path {
		n.surveyor.Scout(p, m.Move.ByLoss, r)
	}
	if r.Relayed() && len(pr.Punch) > 0 && !n.onlyAnswers(p, r) {
		n.upgrader.JoinPunch(p, pr)
	}
	if pr.Asks() {
		n.crowd.CountIfGrown()
		n.answer(p, pr, r, len(body))
	}
	switch strayed := pr.Answers() && r.UDP() && n.search.Busy(p); {
	case verdict == probe.Current:
		n.answered(p, r, pr)
	case verdict == probe.Surveyed:
		n.surveyor.Answered(p, r, pr)
	case strayed && n.prober.MayChallenge(p): // a host with several addresses may reply from another than the one asked
		n.prober.Challenge(p, r, probe.Probe{Opening: true})
	}
	return nil
}

// onlyAnswers reports whether a probe by r is to draw no other. One search sends many by
// relays, so a crowded device punches and checks its own path once a second for all of them.
func (n *Node) onlyAnswers(p *peers.Peer, r peers.Path) bool {
	return r.Relayed() && n.crowd.Far(p) > 0 && n.ev.Within(time.Second, p.ChallengedAt)
}

// answer replies to a challenge. Anyone can replay one from anywhere, so it changes
// no path. It only prompts a challenge in return.
func (n *Node) answer(p *peers.Peer, pr *probe.Probe, r peers.Path, size int) {
	reply := probe.Probe{Answer: pr.Ask}
	if r.UDP() {
		reply.Seen = r.Addr
	}
	if len(pr.Padding) > 0 {
		reply.Size = packet.Overhead + size
		n.mtu.Probed(p, reply.Size)
		if reply.Size == improve.TrialSize && r == p.Path {
			reply.Padding = make([]byte, improve.TrialEcho)
		}
	}
	if !pr.Answers() && r.Relayed() && len(pr.Punch) > 0 {
		reply.Punch = n.address.Whereabouts()
	}
	switch unproven := r.Direct() && n.peers.Owner(r.Hop) != p; {
	case pr.Answers(): // or the two ends would never stop
	case n.onlyAnswers(p, r):
	case unproven, !n.peers.Reached(p), pr.Opening && r != p.Path:
		n.prober.Challenge(p, r, reply)
		return
	}
	n.prober.Send(p, r, probe.Message{Probe: reply})
}

// answered takes proof that r worked in both directions when its challenge was made.
// Hearing the same proof again changes nothing.
func (n *Node) answered(p *peers.Peer, r peers.Path, pr *probe.Probe) {
	ev, at, was := n.ev, pr.Answer.At, p.Path
	if !n.peers.Proves(p, r, at, pr.Seen) {
		return
	}
	if r.UDP() {
		n.ranking.TakeShun(p, pr.Shuns)
	}
	if n.watch.StaysAway(p, r) || n.surveyor.PassesOver(p, r) || !n.ranking.Wins(p, r, at) {
		return
	}
	if at > p.Confirmed {
		p.RTT.Measure(ev.Now - at)
	}
	if was.None() && n.who.SentData(r) {
		ev.Out.Callers = append(ev.Out.Callers, p.Key)
	}
	n.peers.Adopt(p, r)
	p.Took, p.Confirmed, p.Heard = ev.Now-at, max(at, p.Confirmed), ev.Now
	ev.Dir.SetOpen(p.Key, pr.Open)
	n.mtu.Crossed(p, pr.Size, at)
	n.watch.Answered(p, len(pr.Padding), at)
	n.peers.Touch(p)
	if n.search.Unreached(p) {
		n.upgrader.FoundLate(p)
	}
	if n.search.Busy(p) { // probes pass where the tunnel's packets may not, as when the MTU has shrunk
		n.mtu.Remeasure(n.peers.FirstHop(p))
	}
	n.search.Found(p, r == was)
	switch {
	case n.peers.OnLAN(r):
		ev.Site.Saw(ev.Now, ev.View, p.Key, r.Addr)
	case r.Direct():
		if n.timeouts.AnsweredFromAfar(p); n.address.SeenBy(p, pr.Seen) {
			n.recheck(false)
		}
	}
	// If this is a border's first path by a connection, UDP may have been blocked.
	if movedToTCP := r.Stream != 0 && was.Stream == 0; movedToTCP && ev.Links.Border && n.dialer.IsOnlyPath(p) {
		n.ways.SetNewWay(p.Key)
		n.callBack()
	}
}
