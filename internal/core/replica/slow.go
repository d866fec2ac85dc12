package replica

import (
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// A slow answer is waited for if this device's uplink is the cause, since asking another peer would only
// share that between two copies. It is left if its sender is the cause. Small pulls to others tell which.
const (
	// An answer that brings leastFlow in each flowTurn is waited for, up to maxFlow in all.
	leastFlow, flowTurn, maxFlow = 4 << 10, 4 * turn, 4 * time.Minute
	// suspectAfter is when a slow answer may be meant to keep a removal from this device, which must hear of it in 30 s.
	suspectAfter = 12 * turn
	// A peer that is so many times as fast shows that the uplink has room.
	outrunBy = 3
)

// A flow follows the coming of one answer.
type flow struct {
	// began and arrived are what the link had brought when the pull was sent, and when its wait was last prolonged.
	began, arrived uint64
	outrun         bool
}

func (r *Replica) arriving(l *link) (bytes uint64, midway bool) {
	if r.cfg.Arriving == nil {
		return 0, false
	}
	return r.cfg.Arriving(l.peer)
}

// prolong goes on waiting for an overdue answer that is still coming in.
func (r *Replica) prolong(l *link) {
	waited := r.now.Boot - l.sentAt
	arrived, midway := r.arriving(l)
	flowing := midway && arrived >= l.flow.arrived+leastFlow
	if !flowing || l.flow.outrun || waited >= maxFlow {
		return
	}
	if waited >= suspectAfter {
		r.doubt(l)
	}
	l.late, l.patience, l.flow.arrived = false, waited+flowTurn, arrived
}

// doubt sends a small pull to the next of the other peers that are ahead, whose answer brings removals first.
// Most go direct. Those on a link grow rarer, since each may bring a copy of a large object.
func (r *Replica) doubt(slow *link) {
	others := lists.Filter(r.links, func(l *link) bool {
		return l.member == slow.member && !l.asked && !r.isBarred(l.peer) && r.ahead(l)
	})
	if len(others) == 0 {
		return
	}
	r.doubted++
	switch next := others[r.doubted%len(others)]; {
	case r.now.Boot >= r.raceAt:
		r.raceGap *= 2
		r.raceAt = r.now.Boot + r.raceGap
		r.ask(next, directBudget)
	case next.member && r.hint == (wire.Key{}):
		r.hint, r.hintAt = next.peer, r.now.Boot
	}
}

// outrun ends the wait for each answer that is far slower than one which has just come.
func (r *Replica) outrun(fast *link, m *answer) {
	speed := func(l *link, bytes uint64) float64 { return float64(bytes) / (r.now.Boot - l.sentAt + 1).Seconds() }
	for _, l := range r.links {
		if prolonged := l.asked && l.flow.arrived > l.flow.began; !prolonged || l == fast {
			continue
		}
		arrived, _ := r.arriving(l)
		if speed(fast, uint64(len(wire.Encode(m)))) > outrunBy*speed(l, arrived-l.flow.began) {
			l.flow.outrun, l.patience = true, min(l.patience, r.now.Boot-l.sentAt)
		}
	}
}
