package repair

import (
	"slices"
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/device/tunnel/wg"
)

// followFor is how long a Receiver follows connections' sequence numbers after a gap, so that the next gap holds up only its own.
const followFor = 10 * time.Second

// Counts are of messages from senders that offer repairs.
type Counts struct {
	// Sent is those that were sent, Lost those that did not arrive, and Repaired those of them that came again in time.
	Sent, Lost, Repaired uint64
}

// A Receiver repairs what one peer sends. Its caller must lock it.
//
// Each batch of opened messages goes through Note, Rebuild, the replay filter, Sort and then the gate. Step is due after that, and at the time that it returns.
type Receiver struct {
	queue  queue
	trend  trend
	gaps   gaps
	hold   hold
	recent recent
	// judged is set if a loss has been judged since the last Step, and unkept if the peer could have repaired one had it kept its messages.
	judged, unkept bool
	// parity is what the peer was last asked for.
	parity int
	// gapAt is when the last gap was seen, or 0 if that is over followFor ago.
	gapAt  time.Duration
	counts Counts
}

// NewReceiver returns a Receiver that shares a Room.
func NewReceiver(room *Room) *Receiver {
	return &Receiver{hold: hold{room: room}, recent: recent{room: room}}
}

// Probed takes the peer's echo request.
func (r *Receiver) Probed(now time.Duration, p Probe) {
	if p.Trip = min(max(p.Trip, 0), farthest); !r.offered(now) {
		r.gaps.cursors = [2]cursor{}
	}
	r.queue.measure(now, p)
}

func (r *Receiver) offered(now time.Duration) bool {
	return r.queue.last.Trip > 0 && now-r.queue.heardAt < offerLasts
}

// Idle reports whether the peer's messages need not come here.
func (r *Receiver) Idle(now time.Duration) bool { return !r.offered(now) && r.gapAt == 0 }

// Loss returns the share of its packets that the line has lately lost by itself.
func (r *Receiver) Loss() float64 { return r.trend.share() }

// Note follows the counters of a session's opened messages, and removes in place the spare answers to its requests.
func (r *Receiver) Note(now time.Duration, session uint32, opened [][]byte) [][]byte {
	offered, sent := r.offered(now), 0
	if slices.ContainsFunc(opened, func(buf []byte) bool { return len(buf) > bulkSize }) {
		r.trend.bulk(now)
	}
	opened = slices.DeleteFunc(opened, func(buf []byte) bool {
		id := ID{session, wg.Counter(buf)}
		skipped, late := r.gaps.advance(id)
		if late {
			return r.spare(now, id)
		}
		if offered {
			sent += r.skip(now, id, skipped) + 1
		}
		return false
	})
	r.trend.sent(now, sent)
	r.counts.Sent += uint64(sent)
	return opened
}

// skip returns how many messages to count as sent before this one.
func (r *Receiver) skip(now time.Duration, id ID, skipped uint64) int {
	counted := min(skipped, maxMissing) // a peer can skip any number
	switch {
	case skipped == 0:
	case r.gaps.open(now, id, skipped):
		r.gapAt = now
	default:
		r.counts.Lost += counted
	}
	return int(counted)
}

// spare takes a message that is behind the newest, and reports whether an earlier answer has brought it already.
func (r *Receiver) spare(now time.Duration, id ID) bool {
	x := r.gaps.find(id)
	if x == nil {
		return false
	}
	first := x.fill(id)
	if overtaken := now-x.seenAt < r.queue.last.Trip/2 && (!first || !x.rebuilt); overtaken && x.counted > 0 { // no answer could have come yet
		r.trend.retract(x.counted)
		x.counted, r.judged = 0, true
	}
	if first && x.tries > 0 {
		r.counts.Repaired++
	}
	return !first && x.tries > 0
}

// Sort takes a session's new packets, which still have their counters in the headroom. It keeps copies of those that must wait, and returns the rest.
func (r *Receiver) Sort(now time.Duration, session uint32, bufs [][]byte) [][]byte {
	if r.gapAt == 0 {
		return bufs
	}
	awaitedSince := r.gaps.awaitedSince()
	return slices.DeleteFunc(bufs, func(buf []byte) bool {
		since := now
		if x := r.gaps.find(ID{session, wg.Counter(buf)}); x != nil {
			since = x.seenAt
		}
		return r.hold.keeps(now, buf, since, awaitedSince)
	})
}

// A Step is what a Receiver has decided.
type Step struct {
	// Ask lists the messages to ask the peer for.
	Ask []ID
	// Parity is what the peer is to send with a full block. Request is set if it is to be told, even with nothing to ask for.
	Parity  int
	Request bool
	// Released holds packets behind headroom, which the gate has yet to judge.
	Released [][]byte
	// Counts is what has happened since the last Step.
	Counts Counts
	// Next is when to call again, or pace.Never.
	Next time.Duration
}

// Step does what is due.
func (r *Receiver) Step(now time.Duration) (s Step) {
	if s.Next = pace.Never; r.gapAt != 0 {
		s.Ask = r.ask(now)
		if r.judged || len(s.Ask) > 0 {
			s.Parity = r.trend.parity(now)
			s.Request = len(s.Ask) > 0 || r.unkept || max(s.Parity, r.parity) > 0
			r.judged, r.unkept, r.parity = false, false, s.Parity
		}
		gapsDue := r.gaps.expire(now)
		if r.hold.overflows() {
			s.Released = r.hold.flush(nil)
		}
		s.Released, s.Next = r.hold.release(now, r.gaps.awaitedSince(), s.Released)
		s.Next = min(s.Next, gapsDue, r.forget(now))
	}
	if r.recent.messages != nil && r.offered(now) {
		s.Next = min(s.Next, r.queue.heardAt+offerLasts)
	} else {
		r.recent.forget()
	}
	s.Counts, r.counts = r.counts, Counts{}
	return s
}

func (r *Receiver) ask(now time.Duration) (ids []ID) {
	for _, x := range r.gaps.list {
		if now >= x.askAt && r.repairs(now, x) {
			ids = x.ask(ids, now, r.queue.last.Trip)
		}
	}
	return ids
}

// repairs reports whether to repair a gap that reordering does not explain. That is decided once, and a refusal ends the gap.
func (r *Receiver) repairs(now time.Duration, x *gap) bool {
	if x.endsAt != pace.Never {
		return x.tries > 0
	}
	x.endsAt = now
	if x.missing == 0 || !r.offered(now) {
		return false
	}
	trip := r.queue.last.Trip
	r.counts.Lost, r.judged = r.counts.Lost+uint64(x.missing), true
	switch {
	case r.queue.stands():
		r.trend.congested(now, trip)
	case !r.trend.excuses(now, x.missing, trip):
	case r.queue.last.Keeps:
		x.plan(now, trip+r.queue.length, r.trend.share())
		x.counted = x.missing
	default:
		r.unkept = true
	}
	return x.tries > 0
}

// forget lets go of what is no longer needed, and returns when there may be more of that.
func (r *Receiver) forget(now time.Duration) time.Duration {
	if now-r.gapAt >= followFor && r.hold.bytes == 0 && len(r.gaps.list) == 0 {
		r.gapAt, r.hold.flows = 0, nil
		return pace.Never
	}
	r.hold.forget(now - followFor)
	return max(r.gapAt+followFor, now+time.Second)
}

// Abandon forgets the gaps, and returns the packets that were held.
func (r *Receiver) Abandon() [][]byte {
	bufs := r.hold.flush(nil)
	r.recent.forget()
	r.gaps, r.gapAt, r.hold.flows = gaps{}, 0, nil
	return bufs
}
