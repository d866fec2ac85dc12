package repair

import (
	"math"
	"time"
)

// A sender that never hears of congestion takes the link from everyone else. So a loss is repaired only while
// no queue stands on the path, and losses come no faster than they usually do. The first test finds a modem's buffer
// when it fills. The second finds a link that drops without queueing, as a policer does.

const (
	// The base delay rises by one part in drift of the time that passes, which is more than two clocks differ by.
	drift = 5000
	// A queue counts from leastQueue and a twentieth of the round trip, as the shaper's does.
	leastQueue = 10 * time.Millisecond
	// A queue counts as draining for peakTrips round trips after its peak, while it is a fifth shorter.
	peakTrips = 3
	// A queue counts up to longestQueue. The sender's clock says how long it is, and segments are held for that long.
	longestQueue = 2 * time.Second
	// forgetAfter of silence starts the measuring afresh.
	forgetAfter = 2 * time.Minute
)

// A Probe is what a sender's echo request tells its receiver.
type Probe struct {
	// Sent is when it left, by the sender's clock.
	Sent time.Duration
	// Trip and Keeps are those of the sender's Offer.
	Trip  time.Duration
	Keeps bool
	// Path changes when the sender's route does, or its clock.
	Path uint64
}

// A queue is what the probes' one-way delay shows of the bottleneck.
type queue struct {
	last Probe
	// heardAt is when the last probe came, and lowAt the last that found no queue.
	heardAt, lowAt time.Duration
	// base is the least delay, with the offset between the clocks, and length how far the last probe's lay above it.
	base, length time.Duration
	// peak is the greatest length of the last few round trips, which it had at peakAt.
	peak, peakAt time.Duration
}

func (q *queue) measure(now time.Duration, p Probe) {
	delay := now - p.Sent
	switch {
	case q.heardAt == 0 || p.Path != q.last.Path || now-q.heardAt > forgetAfter:
		q.base = delay
	case p.Sent <= q.last.Sent: // a replay
		return
	}
	q.base = min(q.base+(now-q.heardAt)/drift, delay)
	q.last, q.heardAt, q.length = p, now, min(max(delay-q.base, 0), longestQueue)
	if q.length >= q.peak || now-q.peakAt > peakTrips*p.Trip {
		q.peak, q.peakAt = q.length, now
	}
	if q.length < q.threshold() {
		q.lowAt = now
	}
}

func (q *queue) threshold() time.Duration { return leastQueue + q.last.Trip/20 }

// stands passes over the short and brief queues that jitter and a sender's bursts make, and over one that is draining.
// That has room, and its senders have already been told.
func (q *queue) stands() bool {
	if q.length < q.peak-q.peak/5 {
		return false
	}
	lasting, long := q.heardAt-q.lowAt > max(q.last.Trip, 100*time.Millisecond), q.length > q.threshold()+q.last.Trip/4
	return lasting || long
}

const (
	// The usual loss is that of about the last memory. Until it is known it is taken for one run in guessedEvery packets.
	memory, guessedEvery = 30 * time.Second, 100
	// No line is taken to lose over mostUsual of its packets by itself, once it has shown that in provedBy runs.
	// Such a loss is that of a buffer too small for the sender's bursts, which repairs would only make longer.
	mostUsual, provedBy = 0.07, 5
	// Repairs pause after a surge: that many runs of lost packets beyond twice the usual.
	surge = 10
	// The first pause lasts two round trips. Each further one is twice as long, up to longestPause, until forgetAfter has passed with none.
	longestPause = 64 * time.Second
	// The pace is that of about the last paceMemory. A sender has slowed once it is under slowed times what it was.
	paceMemory, slowed = time.Second, 0.75
)

// A tally counts packets, those of them that were lost, and the runs that those make.
type tally struct{ packets, lost, runs float64 }

func (t *tally) lose(packets int) { t.lost, t.runs = t.lost+float64(packets), t.runs+1 }

// A trend compares the losses with the usual ones, by a cumulative sum. It counts runs, so that a burst is one event.
type trend struct {
	// The tally and jams fade with memory, and were last faded at fadedAt. jams counts the times that a queue lost packets, the last at jammedAt.
	tally
	jams              float64
	fadedAt, jammedAt time.Duration
	// bulkAt is when the last large packet came.
	bulkAt time.Duration
	// excess is the runs that have lately come beyond twice the usual.
	excess float64
	// The sender has reacted to the last surge by reactedAt, and repairs go on from resumeAt.
	pause, reactedAt, resumeAt time.Duration
	// pace counts packets, and was surgePace at the last surge.
	pace, surgePace float64
	// since counts what has come since the sender reacted to that.
	since tally
}

func (t *trend) usual() float64 { return (t.runs + 1) / (t.packets + guessedEvery) }

func (t *trend) paused(now time.Duration) bool {
	return now < t.resumeAt || t.runs >= provedBy && t.share() > mostUsual
}

// share is the part of the packets that the line loses by itself.
func (t *trend) share() float64 { return t.lost / (t.packets + guessedEvery) }

func (t *trend) sent(now time.Duration, packets int) {
	kept := math.Exp(-(now - t.fadedAt).Seconds() / memory.Seconds())
	t.packets, t.lost, t.runs = t.packets*kept+float64(packets), t.lost*kept, t.runs*kept
	t.pace = t.pace*math.Exp(-(now-t.fadedAt).Seconds()/paceMemory.Seconds()) + float64(packets)
	t.jams, t.fadedAt = t.jams*kept, now
	if now >= t.reactedAt {
		t.since.packets += float64(packets)
	}
	t.excess = max(t.excess-2*t.usual()*float64(packets), 0)
}

// bulk notes a packet of an upload. A clean past says nothing of a new one's weather, and would make ordinary losses a surge.
func (t *trend) bulk(now time.Duration) {
	if now-t.bulkAt > restedAfter && t.runs < t.packets/rareLoss {
		t.tally = tally{}
	}
	t.bulkAt = now
}

// retract takes back a run that was only late.
func (t *trend) retract(packets int) {
	t.lost, t.runs, t.excess = max(t.lost-float64(packets), 0), max(t.runs-1, 0), max(t.excess-1, 0)
}

// congested takes a loss in a queue. Those that come before its sender can react are one event.
func (t *trend) congested(now, trip time.Duration) {
	if now-t.jammedAt > 2*trip {
		t.jams, t.jammedAt = t.jams+1, now
	}
}

// outlastsSlowing reports whether the losses of the last surge have gone on, although the sender has slowed. Then the line has changed.
func (t *trend) outlastsSlowing(now time.Duration) bool {
	return now-t.resumeAt < memory && t.pace < slowed*t.surgePace && t.since.runs > t.usual()*t.since.packets
}

// excuses takes a run of packets that were lost with no queue, and reports whether to repair it.
func (t *trend) excuses(now time.Duration, packets int, trip time.Duration) bool {
	if now >= t.reactedAt {
		t.lose(packets)
		t.since.lose(packets)
	}
	if t.paused(now) {
		return false
	}
	if t.excess++; t.excess <= surge {
		return true
	}
	if t.outlastsSlowing(now) {
		t.tally, t.excess, t.surgePace = t.since, 0, 0
		return !t.paused(now)
	}
	t.surgePace, t.since = t.pace, tally{}
	if now-t.resumeAt > forgetAfter {
		t.pause = 0
	}
	t.pause = min(2*max(t.pause, trip), longestPause)
	t.excess, t.reactedAt, t.resumeAt = 0, now+2*trip, now+t.pause
	return false
}
