package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"qmesh/internal/proof/lab/record"
)

// forever is later than any run, with room to add to it.
const forever = record.Time(math.MaxInt64 - int64(1000*time.Hour))

// A period includes its start and not its end.
type period struct{ from, to record.Time }

func (p period) length() time.Duration { return p.to.Sub(p.from) }

var always = period{0, forever}

// periods may overlap, and are in no order unless they come from open and close.
type periods []period

// open starts a period, unless the last is still open.
func (ps *periods) open(t record.Time) {
	if n := len(*ps); n == 0 || (*ps)[n-1].to != forever {
		*ps = append(*ps, period{t, forever})
	}
}

// close ends the last period, if it is open.
func (ps *periods) close(t record.Time) {
	if n := len(*ps); n > 0 && (*ps)[n-1].to == forever {
		(*ps)[n-1].to = t
	}
}

func (ps *periods) set(t record.Time, on bool) {
	if on {
		ps.open(t)
	} else {
		ps.close(t)
	}
}

func (ps periods) hold(t record.Time) bool { return ps.touch(period{t, t + 1}) }

func (ps periods) touch(q period) bool {
	return slices.ContainsFunc(ps, func(p period) bool { return p.from < q.to && q.from < p.to })
}

// widened starts each period earlier and ends it later.
func (ps periods) widened(before, after time.Duration) periods {
	wide := make(periods, len(ps))
	for i, p := range ps {
		wide[i] = period{p.from.Add(-before), p.to.Add(after)}
	}
	return wide
}

// gaps returns, in order, the parts of within that no period covers.
func (ps periods) gaps(within period) periods {
	var gaps periods
	for _, p := range slices.SortedFunc(slices.Values(ps), func(a, b period) int { return cmp.Compare(a.from, b.from) }) {
		if end := min(p.from, within.to); end > within.from {
			gaps = append(gaps, period{within.from, end})
		}
		within.from = max(within.from, p.to)
	}
	if within.from < within.to {
		gaps = append(gaps, within)
	}
	return gaps
}

// within returns, in order, the times that both cover.
func (ps periods) within(others periods) periods {
	return slices.Concat(ps.gaps(always), others.gaps(always)).gaps(always)
}

// firstGap returns the first such part that lasts long enough.
func (ps periods) firstGap(within period, length time.Duration) (period, bool) {
	for _, gap := range ps.gaps(within) {
		if gap.length() >= length {
			return gap, true
		}
	}
	return period{}, false
}

// sentAt estimates when one probe of a span was sent.
func sentAt(s *record.Span, seq uint64) record.Time {
	if s.First == s.Last {
		return s.FirstSent
	}
	return s.FirstSent + record.Time(float64(s.LastSent-s.FirstSent)*float64(seq-s.First)/float64(s.Last-s.First))
}

// sentIn counts the probes of a span that were sent in a period.
func sentIn(s *record.Span, p period) uint64 {
	before := func(t record.Time) uint64 {
		switch {
		case t <= s.FirstSent:
			return 0
		case t > s.LastSent:
			return s.Count()
		default:
			return min(uint64(math.Ceil(float64(t-s.FirstSent)/float64(s.LastSent-s.FirstSent)*float64(s.Last-s.First))), s.Last-s.First)
		}
	}
	if p.to <= p.from {
		return 0
	}
	return before(p.to) - before(p.from)
}
