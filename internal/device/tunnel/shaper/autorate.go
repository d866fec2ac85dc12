package shaper

import (
	"cmp"
	"math"
	"time"
)

// A tunnel is in one of three states:
//
//	free ──a queue stands──> limited ──cuts do not empty it──> competing ──after a pause──> free
//
// While it is limited its rate climbs until a queue stands again, and is then cut to just below what arrived meanwhile.
// All tunnels behind one modem see that queue at once, so all cut, and it empties. If it does not, it is some other
// sender's, to which further cuts would only give the link away. The tunnel then competes, with no limit.
// TCP shares a full queue in proportion to its windows, and regains a lost window only over minutes. So a limited tunnel
// lets each TCP flow keep here about the queue that it would have kept in the modem, and has that to compete with.

const (
	// No rate is learnt outside these bounds. A limit that doubles with no queue is lifted.
	leastRate, mostRate = 96 * Kbit, 120 * Mbit
	// A queue stands once it has been over the threshold for standsAfter or provedAfter. leastThreshold is that of a fast, near and steady path.
	leastThreshold, standsAfter, provedAfter = 10 * time.Millisecond, 35 * time.Millisecond, 400 * time.Millisecond
	// A free tunnel also waits for provedBy probes, which are far apart while a connection starts.
	provedBy = 6
	// A free tunnel stays so while the queue is within harmless of the threshold, as behind a modem that keeps it short by itself.
	harmless = 25 * time.Millisecond
	// Only the first drainingCuts in a row take back what is queued, or lower a rate that the path delivers. More would only make way for a rival.
	drainingCuts = 2
	// cutTo is the part of the delivered rate that a cut leaves.
	cutTo = 0.93
	// A rate climbs gently up to gentleUpTo times the last share.
	gentleUpTo = 1.05
	// While a queue grows, a tunnel sends at most holdTo times its last share. A link that lets bursts through shows no queue until the rate is far too high.
	holdTo = 1.1
	// A tunnel also competes if its round trip is over far, and it gets under collapsed of its best rate of late.
	far, collapsed = 250 * time.Millisecond, 0.25
	// A tunnel competes once its strain is over patience, and what a far or slow path needs for a few cuts.
	patience = 4 * time.Second
	// It competes at once if its cuts have left it under yielded of its share, and over that part of the queue.
	yielded = 0.7
	// reserve is the queue that a TCP flow may keep behind a learnt rate.
	reserve = 250 * time.Millisecond
	// It tries again at the next multiple of retryEvery by the time of day. So its neighbours do too, or each would take the others for rivals.
	retryEvery = 20 * time.Second
	// Until sureAfter cuts have emptied the queue, a limit is forgotten after unsureFor without bulk data.
	sureAfter, unsureFor = 3, 3 * time.Second
	// peakLasts is the time constant by which the highest rate is forgotten.
	peakLasts = 30 * time.Second
)

// An autorate learns the rate of one tunnel's path.
type autorate struct {
	gauge gauge
	limit
	// A queue that stays over the threshold until standsAt, by the peer's clock, stands. It is 0 while there is none.
	standsAt time.Duration
	// highFrom is the bytes that had been sent when that queue began.
	highFrom uint64
	// It competes until freeAt.
	freeAt time.Duration
}

// A limit is the state of a limited tunnel, and otherwise zero.
type limit struct {
	// share is what arrived before the last cut, peak about the highest share, and used what is being sent.
	rate, share, peak, used Rate
	// Until drainedAt it sends at half the rate, to take back what it had queued.
	drainedAt time.Duration
	// cuts counts those since the queue was empty. emptied counts the times that it then was.
	cuts, emptied int
	// firstShare and firstQueue are as they were at the first of those cuts.
	firstShare Rate
	firstQueue time.Duration
	// longest is the longest queue that it has cut for.
	longest time.Duration
	// strain grows while the queue is over the threshold, and shrinks while it is not.
	strain time.Duration
}

// current returns the rate to send at.
func (a *autorate) current(now time.Duration) Rate {
	memory := forgetAfter
	if a.emptied < sureAfter {
		memory = unsureFor + a.gauge.rtt + a.gauge.queued
	}
	if now-a.gauge.last.Sent > memory {
		a.limit = limit{}
	}
	switch g := &a.gauge; {
	case now < a.drainedAt && a.cuts <= drainingCuts:
		return a.rate / 2
	case g.growing && g.queued > a.threshold()/2:
		return min(a.rate, holdTo*a.share)
	}
	return a.rate
}

// tolerance gives a flow the half of a round trip that CUBIC needs to keep the link full. Only that flow waits for it.
func (a *autorate) tolerance(now time.Duration, uplink Rate) tolerance {
	target := max(5*time.Millisecond, a.gauge.rtt/2+a.gauge.jitter.usual, cmp.Or(a.current(now), uplink).timeFor(2*fullPacket))
	moved := 2 * a.strain // a cut moves the queue here, and may prove needless
	t := tolerance{target: target + moved, rtt: a.gauge.rtt}
	if onlyGiven := uplink > 0 && a.rate == 0 && now >= a.freeAt; !onlyGiven {
		t.forTCP = reserve + moved
	}
	return t
}

// threshold is the least queue that counts. Waiting for one packet to cross a slow link does not.
func (a *autorate) threshold() time.Duration {
	g := &a.gauge
	return leastThreshold + g.rtt/20 + crossing(a.rate) + 2*g.jitter.usual
}

func (a *autorate) observe(now time.Duration, wall time.Time, e Echo, tcp bool) {
	g, previous := &a.gauge, a.gauge.last
	if e.Sent <= previous.Sent || e.Sent > now || now-e.Sent > lateEcho {
		return
	}
	if !g.continues(e) {
		*a = autorate{gauge: newGauge(now, e)}
		return
	}
	threshold := a.threshold()
	g.measure(now, e, threshold)
	if gap := min(e.Sent-previous.Sent, probeWithin); a.rate > 0 && g.queued >= threshold {
		a.strain += gap
	} else {
		a.strain = max(a.strain-gap/2, 0)
	}
	switch {
	case e.Sent < a.drainedAt:
		g.restart()
	case g.queued < threshold:
		a.standsAt = 0
		a.climb(previous, g.queued < threshold/2)
	case a.rate == 0 && e.Sent-previous.Sent > g.queued: // the link may have idled between two bursts
		g.restart()
		a.standsAt = 0
	case a.standsAt == 0 || g.from == e:
		a.standsAt, a.highFrom = e.Arrived+a.wait(), e.SentBytes
	case e.Arrived >= a.standsAt && (a.rate > 0 || e.SentBytes-a.highFrom >= provedBy*probeBytes):
		a.answerQueue(now, wall, tcp)
	}
}

// wait is how long a new queue must last. One that a climbing rate has filled needs little proof, and any other may be jitter.
func (a *autorate) wait() time.Duration {
	// A rate above the last share fills the queue by its excess, from each probe to the next.
	explained := max(a.share.timeFor(probeBytes)-a.rate.timeFor(probeBytes), 0)
	if a.rate > 0 && a.cuts == 0 && a.gauge.jitter.leap < leastThreshold/2+crossing(a.rate)/2+explained {
		return standsAfter
	}
	return provedAfter
}

// answerQueue acts on a queue that stands.
func (a *autorate) answerQueue(now time.Duration, wall time.Time, tcp bool) {
	g := &a.gauge
	// A steady stream, such as a video call, did not fill the queue unless it overruns the path. Holding it back would only delay it.
	fills := (tcp || g.overrun()) && g.queued > a.threshold()+harmless
	switch {
	case now < a.freeAt, a.rate == 0 && g.delivered() > mostRate:
	case a.strain > patience+4*g.rtt+a.rate.timeFor(8*probeBytes), a.givingWay():
		a.compete(now, wall, 0)
	case a.fading():
		a.compete(now, wall, retryEvery)
	case fills, a.rate > 0 && g.offered() > a.rate/2:
		a.cut(now)
	}
}

// compete lifts the limit until the first retry that is more than least away.
func (a *autorate) compete(now time.Duration, wall time.Time, least time.Duration) {
	a.limit, a.freeAt = limit{}, now+wall.Add(least+retryEvery).Truncate(retryEvery).Sub(wall)
}

// fading reports whether a far path has lately lost most of its rate, as a satellite's does in rain.
// A rate that was learnt then would take ten round trips to notice that the path is back.
func (a *autorate) fading() bool {
	g := &a.gauge
	return g.rtt > far && g.delivered() < collapsed*g.best
}

// givingWay reports whether the cuts have only let another sender take the link.
func (a *autorate) givingWay() bool {
	g := &a.gauge
	return a.cuts > 0 && g.delivered() < yielded*a.firstShare && g.queued.Seconds() > yielded*a.firstQueue.Seconds()
}

// cut lowers the rate, but not below half its peak while the path delivers that. So a mistake cannot starve the tunnel.
func (a *autorate) cut(now time.Duration) {
	g := &a.gauge
	share := min(g.delivered(), cmp.Or(a.rate, mostRate))
	if a.cuts > 0 && g.queued > 2*a.threshold()+harmless && share < 0.7*a.rate {
		a.peak = share
	}
	if a.cuts == 0 {
		a.firstShare, a.firstQueue = share, g.queued
	}
	a.peak = max(a.peak, share)
	switch {
	case a.cuts == 0 || share < 0.9*a.rate:
		a.rate = max(cutTo*share, a.peak/2, leastRate)
		a.share = a.rate / cutTo
	case a.cuts < drainingCuts:
		a.rate = max(cutTo*a.rate, leastRate)
	}
	a.used = a.rate
	a.drainedAt, a.standsAt = now+2*min(g.queued, time.Second), 0
	a.cuts, a.longest = a.cuts+1, max(a.longest, g.queued)
}

// climb raises a rate that is in use: gently near the last share, and ever faster beyond it while the queue stays empty.
// A slow tunnel climbs more steeply than a fast one, so those behind one modem tend to equal shares.
func (a *autorate) climb(previous Echo, empty bool) {
	if a.rate == 0 {
		return
	}
	g := &a.gauge
	gap, period := g.last.Sent-previous.Sent, max(g.rtt, 100*time.Millisecond)
	periods := Rate(min(gap, 2*period)) / Rate(period)
	a.used += (rateOf(g.last.SentBytes-previous.SentBytes, gap) - a.used) * min(periods, 1)
	gain := Rate(0.008 * math.Cbrt(float64(10*Mbit/min(a.rate, 10*Mbit))))
	if empty {
		gain += min(max(a.rate/a.share-gentleUpTo, 0)/2, 0.25)
		a.peak -= a.peak * Rate(min(gap, period)) / Rate(peakLasts)
		a.emptied, a.cuts = a.emptied+min(a.cuts, 1), 0
	}
	if a.used > 0.75*a.rate {
		a.rate *= 1 + gain*periods
	}
	if outgrown, mistaken := a.rate > 2*a.share, a.longest < 2*g.jitter.usual; outgrown || mistaken {
		a.limit = limit{}
	}
}
