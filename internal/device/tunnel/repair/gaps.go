package repair

import (
	"slices"
	"time"

	"qmesh/internal/base/pace"
)

const (
	// A longer run of losses than longestRun is an outage, which is left to TCP. maxMissing bounds the messages of all runs.
	longestRun, maxMissing = 256, 1024
	// reorderWait is how long a message may be overtaken before it counts as lost.
	reorderWait = 10 * time.Millisecond
	// slack is what an answer may take beyond the round trip.
	slack = 100 * time.Millisecond
)

// A gap is a run of messages that were skipped in one session's counters.
type gap struct {
	first ID
	// came marks those that have come since, and missing counts the rest.
	came    []bool
	missing int
	// It was seen at seenAt. It is next asked for at askAt, and given up at endsAt.
	seenAt, askAt, endsAt time.Duration
	// asked counts the requests for it, of tries in all. That is 0 until it has been judged worth repairing.
	asked, tries int
	// counted is the messages that the trend has been told were lost. rebuilt is set once parity has been used on it.
	counted int
	rebuilt bool
}

// A cursor is the next counter that a session is expected to bring.
type cursor = ID

// gaps follows one peer's counters.
type gaps struct {
	// cursors has the newest session first. The one before it may have messages on their way.
	cursors [2]cursor
	// list is in the order of seenAt. A gap stays until its end, so that the spare answers are known for what they are.
	list []*gap
	size int
}

// advance returns how many messages were skipped just before this one, and whether it is behind the newest.
func (g *gaps) advance(id ID) (skipped uint64, late bool) {
	i := slices.IndexFunc(g.cursors[:], func(c cursor) bool { return c.Session == id.Session && c.Counter > 0 })
	if i < 0 {
		i, g.cursors = 0, [2]cursor{id, g.cursors[0]}
	}
	c := &g.cursors[i]
	if id.Counter < c.Counter {
		return 0, true
	}
	skipped, c.Counter = id.Counter-c.Counter, id.Counter+1
	return skipped, false
}

// open records the messages that were skipped before one, and reports whether there was room.
func (g *gaps) open(now time.Duration, before ID, skipped uint64) bool {
	if skipped > longestRun || g.size+int(skipped) > maxMissing {
		return false
	}
	first := ID{before.Session, before.Counter - skipped}
	g.list = append(g.list, &gap{first: first, came: make([]bool, skipped), missing: int(skipped), seenAt: now, askAt: now + reorderWait, endsAt: pace.Never})
	g.size += int(skipped)
	return true
}

// find returns the gap that a message belongs in, or nil.
func (g *gaps) find(id ID) *gap {
	for _, x := range g.list {
		if x.first.Session == id.Session && id.Counter-x.first.Counter < uint64(len(x.came)) {
			return x
		}
	}
	return nil
}

// fill reports whether this is the first time that the message has come.
func (x *gap) fill(id ID) bool {
	came := &x.came[id.Counter-x.first.Counter]
	if *came {
		return false
	}
	*came, x.missing = true, x.missing-1
	return true
}

// plan spaces out enough tries that they hardly ever all fail. Each needs a request and an answer to get through.
func (x *gap) plan(now, trip time.Duration, loss float64) {
	switch {
	case loss < 0.003:
		x.tries = 2
	case loss < 0.02:
		x.tries = 3
	default:
		x.tries = mostTries
	}
	x.endsAt = now + time.Duration(x.tries-1)*spacing(trip) + trip + slack
}

// spacing keeps two tries out of one burst of loss.
func spacing(trip time.Duration) time.Duration {
	return min(max(trip/12, 15*time.Millisecond), 50*time.Millisecond)
}

// wanted yields the messages that are still missing.
func (x *gap) wanted(yield func(ID) bool) {
	for i, came := range x.came {
		if !came && !yield(ID{x.first.Session, x.first.Counter + uint64(i)}) {
			return
		}
	}
}

// ask adds those to a list.
func (x *gap) ask(ids []ID, now, trip time.Duration) []ID {
	if x.asked, x.askAt = x.asked+1, now+spacing(trip); x.asked == x.tries || x.missing == 0 {
		x.askAt = pace.Never
	}
	return slices.AppendSeq(ids, x.wanted)
}

// expire forgets the gaps that have ended, and returns when the next thing is due for the rest.
func (g *gaps) expire(now time.Duration) (next time.Duration) {
	next = pace.Never
	g.list = slices.DeleteFunc(g.list, func(x *gap) bool {
		if now >= x.endsAt {
			g.size -= len(x.came)
			return true
		}
		next = min(next, x.askAt, x.endsAt)
		return false
	})
	return next
}

// awaitedSince returns when the oldest gap that may yet be filled was seen, or pace.Never.
func (g *gaps) awaitedSince() time.Duration {
	for _, x := range g.list {
		if x.missing > 0 {
			return x.seenAt
		}
	}
	return pace.Never
}
