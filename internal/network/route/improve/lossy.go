package improve

import (
	"time"

	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/peers"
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
	// TrialSize is that of the probes. It is not packet.SafeSize, which would have the peer measure its MTU.
	// The answer has TrialEcho bytes of padding, since the loss may be on the way back.
	TrialSize, TrialEcho = packet.SafeSize - 1, 850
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

// Lossy says that a tunnel has lost most of what its peer sent in the last ten seconds or more.
func (w *Watch) Lossy(p *peers.Peer) {
	if w.peers.IsLocal(p) {
		return
	}
	switch t, now := w.trials.Edit(p.Slot), w.ev.Now; {
	case !p.Path.UDP():
		if age := now - t.convicted; age > settlesIn && age < trialLasts { // the loss has followed it, so the cause is at one end
			t.convicted = 0
			w.ranking.Acquit(p)
			w.upgrader.Hasten(p)
		}
	case t.answers >= trialPasses && now-t.began < trialLasts:
		t.answers, t.convicted = 0, now
		w.shun(p)
	case t.again.Take(now, trialLasts, timing.MemberIdle) && w.ev.Take(w.shuns):
		*t = trial{began: now, next: now, again: t.again}
		w.peers.SetBusy(p, now)
	}
}

// Busy reports whether a trial has probes still to send.
func (w *Watch) Busy(p *peers.Peer) bool { return w.trials.Read(p.Slot).asked < trialProbes }

// Tend sends the next, if it is due.
func (w *Watch) Tend(p *peers.Peer) {
	if !w.Busy(p) || !w.ev.Due(w.trials.Read(p.Slot).next) {
		return
	}
	t := w.trials.Edit(p.Slot)
	if t.asked, t.next = t.asked+1, w.ev.Now+trialGap; p.Path.UDP() {
		w.prober.PingPadded(p, TrialSize)
	}
	w.ev.Wake(t.next)
}

// Answered counts an answer with some padding, whose challenge was made at some time.
func (w *Watch) Answered(p *peers.Peer, padding int, at time.Duration) {
	t := w.trials.Find(p.Slot)
	if t == nil || padding != TrialEcho {
		return
	}
	if at >= t.began && at > t.answeredAt {
		t.answers, t.answeredAt = t.answers+1, at
	}
}
