package check

import (
	"cmp"
	"slices"
	"time"

	"qmesh/internal/proof/lab/record"
)

// slowestProbes is the longest time between probes at which a flow still times an outage.
const slowestProbes = 1100 * time.Millisecond

// A delay is a time for which a connected device had not cut a key off, or a flow that could have worked was silent.
type delay struct {
	period
	// at is the device that waited, and other the removed device or the flow's sender.
	at, other *device
	// busy is true if at was carrying traffic when the wait for an order began.
	busy bool
	// dark is how much of that wait its site, or the site where the order was signed, spent in a blackout.
	dark time.Duration
}

func (d delay) time() time.Duration { return d.length() - d.dark }

// delays holds all of a run's.
type delays struct {
	cutOffs, flows []delay
	// timed holds the times in which a flow could have worked, whether or not it fell silent.
	timed []delay
}

func (w *world) readDelays() {
	w.delays.cutOffs = w.cutOffDelays()
	w.delays.flows, w.delays.timed = w.flowDelays()
}

// cutOffDelays returns, for each removal and device, the longest that the device went
// without cutting the key off while it was connected to one that held the order.
func (w *world) cutOffDelays() (delays []delay) {
	traffic, blackouts := w.carrying(), map[string]periods{}
	for _, e := range w.events[record.Blackout] {
		blackouts[e.Text] = append(blackouts[e.Text], period{e.At, e.At.Add(e.Span.Lasted)})
	}
	for _, c := range w.changes {
		if !c.removal {
			continue
		}
		claims, signedAt := w.claims(c), ""
		if command := w.decider(c); command != nil {
			claims = append(claims, claim{w.handed(command), w.named([]string{command.Device})})
			for _, desk := range w.named([]string{command.Device}) {
				signedAt = desk.Site
			}
		}
		for _, d := range w.own {
			if p := w.longestWait(d, c.device, claims); p.length() > 0 && d != c.device {
				busy := traffic[d.Name].touch(period{p.from.Add(-beforehand), p.from})
				wait := delay{period: p, at: d, other: c.device, busy: busy}
				if d.Site != signedAt {
					for _, dark := range slices.Concat(blackouts[d.Site], blackouts[signedAt]).within(periods{p}) {
						wait.dark += dark.length()
					}
				}
				delays = append(delays, wait)
			}
		}
	}
	return delays
}

func (w *world) longestWait(d, key *device, claims []claim) (longest period) {
	done := w.run.to
	if times := d.barred[key.Name]; len(times) > 0 {
		done = min(done, max(times[0], w.lastHeard(d, key, forever)))
	} else if d.Joining && w.admittedAt(d) > key.leaving {
		return period{} // it may never have known the key
	}
	for _, claim := range claims {
		if done.Sub(claim.from) <= longest.length() {
			continue
		}
		for _, gap := range slices.Concat(w.obstacles(d, claim.sources), w.enrolling(d, key)).gaps(period{claim.from, done}) {
			if gap.length() > longest.length() {
				longest = gap
			}
		}
	}
	return longest
}

// carrying returns when each device sent or took traffic through a tunnel.
func (w *world) carrying() map[string]periods {
	traffic := map[string]periods{}
	for _, e := range w.events[record.Heard] {
		p := period{firstHeard(e), e.At + 1}
		traffic[e.Device], traffic[e.Peer] = append(traffic[e.Device], p), append(traffic[e.Peer], p)
	}
	for _, e := range w.events[record.Transferred] {
		if p := (period{e.Transfer.Began, e.At}); e.Transfer.Error == "" {
			traffic[e.Device], traffic[e.Peer] = append(traffic[e.Device], p), append(traffic[e.Peer], p)
		}
	}
	return traffic
}

// flowDelays returns each silence of a flow of probes at its receiver, less the times when a fault stood between
// its ends. It allows nothing for recovery.
func (w *world) flowDelays() (silences, timed []delay) {
	for _, s := range w.streams {
		every := s.every()
		if every > slowestProbes {
			continue
		}
		sending := period{s.sent[0].Span.FirstSent.Add(opening), min(s.sent[len(s.sent)-1].Span.LastSent, w.run.to.Add(-inFlight))}
		possible := w.excuses(s.from, s.to, probing).gaps(sending)
		var heard periods
		for _, e := range s.heard {
			heard = append(heard, period{firstHeard(e), e.At.Add(every)})
		}
		for _, p := range possible {
			timed = append(timed, delay{period: p, at: s.to, other: s.from})
			for _, silence := range heard.gaps(p) {
				silences = append(silences, delay{period: silence, at: s.to, other: s.from})
			}
		}
	}
	return silences, timed
}

// firstHeard returns when a run of probes began to arrive. A record that does not say is taken to have kept their pace.
func firstHeard(e *record.Event) record.Time {
	return e.At.Add(-cmp.Or(e.Span.Lasted, e.Span.LastSent.Sub(e.Span.FirstSent)))
}

// every returns the time between the stream's probes. It is very long if that cannot be told.
func (s *stream) every() time.Duration {
	if len(s.sent) == 0 {
		return always.length()
	}
	first, last := s.sent[0].Span, s.sent[len(s.sent)-1].Span
	if last.Last <= first.First {
		return always.length()
	}
	// A sender that stood still makes the mean too long, so prefer its longest even run.
	if run := slices.MaxFunc(s.sent, func(a, b *record.Event) int { return cmp.Compare(a.Span.Count(), b.Span.Count()) }).Span; run.Count() > 1 {
		first, last = run, run
	}
	return last.LastSent.Sub(first.FirstSent) / time.Duration(last.Last-first.First)
}
