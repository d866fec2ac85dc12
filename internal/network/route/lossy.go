package route

import (
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/timing"
)

// A firewall may drop most of a tunnel's data and pass its probes. A full queue or a bad line drops large probes as well,
// and a relay would not help. So a direct path is left only if large probes pass during the very time that data is lost.

const (
	// A trial sends trialProbes, trialGap apart, and convicts the path if trialPasses are answered.
	trialProbes, trialPasses, trialGap = 20, 16, 450 * time.Millisecond
	// The tunnel's next complaint counts if it comes within trialLasts of the first.
	trialLasts = time.Minute
	// A complaint after settlesIn is about the new path alone.
	settlesIn = 15 * time.Second
)

// A trial is the state of that test.
type trial struct {
	began, next    time.Duration
	asked, answers int
	// answeredAt is when the last challenge that was answered was made.
	answeredAt time.Duration
	// convicted is when the path was left, or 0.
	convicted time.Duration
	again     timing.Backoff
}

func (t *trial) probing() bool { return t != nil && t.asked < trialProbes }

// Lossy says that a tunnel has lost most of what its peer sent in the last ten seconds or more.
func (n *Node) Lossy(now time.Duration, key wire.Key) {
	n.begin(now)
	p := n.find(key)
	if p == nil || n.blameless(p) {
		return
	}
	if p.trial == nil {
		p.trial = &trial{asked: trialProbes}
	}
	switch t := p.trial; {
	case !p.path.udp():
		if age := n.now - t.convicted; age > settlesIn && age < trialLasts { // the loss has followed it, so the cause is at one end
			p.shun.At, p.upgrade, t.convicted = n.now, timing.Backoff{}, 0
		}
	case t.answers >= trialPasses && n.now-t.began < trialLasts:
		t.answers, t.convicted = 0, n.now
		n.shunDirect(p)
		n.tryOthers(p)
	case t.again.Take(n.now, trialLasts, timing.MemberIdle) && n.limits.shuns.AllowN(n.clock(), 1):
		*t = trial{began: n.now, next: n.now, again: t.again}
		n.setBusy(p, n.now)
	}
}

func (n *Node) tendTrial(p *peer) {
	if t := p.trial; t.probing() && n.due(t.next) {
		if t.asked, t.next = t.asked+1, n.now+trialGap; p.path.udp() {
			n.pingPadded(p, trialSize)
		}
		n.wake(t.next)
	}
}

// trialSize is not packet.SafeSize, which would have the peer measure its MTU.
// The answer has trialEcho bytes of padding, since the loss may be on the way back.
const trialSize, trialEcho = packet.SafeSize - 1, 850

// answered counts an answer with some padding, whose challenge was made at some time.
func (t *trial) answered(padding int, at time.Duration) {
	if t != nil && padding == trialEcho && at >= t.began && at > t.answeredAt {
		t.answers, t.answeredAt = t.answers+1, at
	}
}
